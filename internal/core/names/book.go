package names

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

const (
	// Capacity is how many names a host keeps, in about 5 MB. A list of members counts as one more for every membersPerPlace.
	Capacity, membersPerPlace = 1 << 14, 64

	// A tenant's hosts together ask the controllers 2,000 questions a second, and each at most 50, beyond a burst of its own.
	askGapPerHost, leastAskGap = 500 * time.Microsecond, 20 * time.Millisecond
	mostAskDebt, leastAskBurst = 20 * time.Second, 16
)

// Book is the names that a host's VMs have used. It is not safe for concurrent use.
type Book struct {
	directory Directory
	rand      *rand.Rand
	epoch     id.Epoch
	pages     map[id.Tenant]*page
	size      int
	// Writes grows whenever Saved may have changed.
	Writes uint64
}

// NewBook returns an empty one.
func NewBook(d Directory, r *rand.Rand) *Book {
	return &Book{directory: d, rand: r, pages: map[id.Tenant]*page{}}
}

// page is one tenant's part.
type page struct {
	entries *simplelru.LRU[Name, *entry]
	// nameOf leads from each target's renamable to its one entry, but for those that go by an id.
	nameOf map[Target]Name
	lists  map[id.Group]*list
	size   int
	news   news
	// asks and scans are what the tenant has had of the controllers, and of the filter.
	asks, scans       debt
	askGap, pauseEnds time.Duration
}

// news counts what a host has heard of a tenant.
type news struct {
	// edits may have given a name an address. doubts are the times that a rename may have gone unheard.
	edits, renames, doubts uint64
}

type entry struct {
	target Target
	// asked is the page's news from before the question.
	asked news
}

// debt is the time at which some work will have been paid for.
type debt time.Duration

func (d debt) owed(now time.Duration) time.Duration { return max(0, time.Duration(d)-now) }
func (d *debt) add(now, price time.Duration)        { *d = debt(now + d.owed(now) + price) }

func (b *Book) page(t id.Tenant) *page {
	p := b.pages[t]
	if p == nil {
		p = &page{nameOf: map[Target]Name{}, lists: map[id.Group]*list{}, news: news{doubts: 1}, askGap: leastAskGap}
		p.entries, _ = simplelru.NewLRU(Capacity, func(n Name, e *entry) { // It fails only for a size below 1.
			b.grow(p, -1)
			b.useList(p, e.target.Group, -1)
			if p.nameOf[e.target.renamable()] == n {
				delete(p.nameOf, e.target.renamable())
			}
		})
		b.pages[t] = p
	}
	return p
}

func (b *Book) grow(p *page, by int) { p.size, b.size = p.size+by, b.size+by }

func (b *Book) put(p *page, n Name, e *entry) {
	b.useList(p, e.target.Group, +1)
	p.entries.Remove(n)
	if key := e.target.renamable(); key != (Target{}) && !n.isID() {
		if former, known := p.nameOf[key]; known {
			p.entries.Remove(former)
		}
		p.nameOf[key] = n
	}
	p.entries.Add(n, e)
	b.grow(p, +1)
	b.trim()
}

// trim takes the longest unused names of the tenant that has the most, so that no tenant pushes out those of one that has fewer.
func (b *Book) trim() {
	for b.size > Capacity {
		var fullest *page
		for _, p := range b.pages {
			if fullest == nil || p.size > fullest.size {
				fullest = p
			}
		}
		fullest.entries.RemoveOldest()
	}
}

// A Ticket dates a question.
type Ticket struct {
	tenant id.Tenant
	page   *page
	news   news
	at     time.Duration
}

// BeginAsking comes before a Question's Head is read. It reports false if the tenant has had its share of the controllers.
func (b *Book) BeginAsking(now time.Duration, t id.Tenant) (Ticket, bool) {
	p := b.page(t)
	if now < p.pauseEnds || p.asks.owed(now) >= max(mostAskDebt, leastAskBurst*p.askGap) {
		return Ticket{}, false
	}
	p.asks.add(now, p.askGap)
	return Ticket{t, p, p.news, now}, true
}

// Learn takes the answer to a question.
func (b *Book) Learn(t Ticket, n Name, a Answer) {
	p := b.pages[t.tenant]
	if p != t.page {
		return
	}
	p.askGap = max(leastAskGap, time.Duration(a.Hosts)*askGapPerHost)
	p.pauseEnds = t.at + a.Pause
	e := &entry{target: a.Target, asked: t.news}
	if t.news.renames != p.news.renames {
		e.asked.doubts = 0 // The answer may be older than that rename.
	}
	if old, known := p.entries.Peek(n); known && old.target != e.target || !known && e.target != (Target{}) {
		b.Writes++
	}
	b.put(p, n, e)
}

// Follow takes each update that the filter has applied, before the host acknowledges it.
func (b *Book) Follow(u *policy.Update) {
	if u.Reset || u.Epoch != b.epoch {
		for t := range b.pages {
			// After a restore, an id and an address may come to another VM together.
			if u.Epoch != b.epoch || !slices.ContainsFunc(u.Loads, func(l policy.Load) bool { return l.Tenant == t }) {
				b.forget(t)
			}
		}
		b.epoch = u.Epoch
	}
	for _, t := range u.Drops {
		b.forget(t)
	}
	for _, l := range u.Loads {
		if p := b.pages[l.Tenant]; p != nil {
			p.news.edits, p.news.doubts = p.news.edits+1, p.news.doubts+1
			for _, members := range p.lists {
				members.whole = false
			}
		}
	}
	for _, e := range u.Edits {
		if p := b.pages[e.Tenant]; p != nil {
			b.followOps(p, e.Ops)
		}
	}
	b.trim()
}

func (b *Book) forget(t id.Tenant) {
	if p := b.pages[t]; p != nil {
		b.size, b.Writes = b.size-p.size, b.Writes+1
		delete(b.pages, t)
	}
}

func (b *Book) followOps(p *page, ops []byte) {
	var d policy.Decoder
	for d.Reset(ops); d.Next(); {
		switch d.Op.Kind {
		case policy.PutVM:
			p.news.edits++
			b.join(p, &d.Op.VM)
		case policy.Renamed:
			p.news.edits, p.news.renames = p.news.edits+1, p.news.renames+1
			if n, known := p.nameOf[Target{Addr: d.Op.VM.Addr, Group: d.Op.Group}]; known {
				p.entries.Remove(n)
				b.Writes++
			}
		}
	}
}

// Saved is what an agent keeps of its Book for the next.
type Saved struct {
	Epoch   id.Epoch     `cbor:"1,keyasint"`
	Entries []SavedEntry `cbor:"2,keyasint"`
}

// SavedEntry is one name.
type SavedEntry struct {
	_      struct{} `cbor:",toarray"`
	Tenant id.Tenant
	Name   Name
	Target Target
}

// Save returns the names that something has.
func (b *Book) Save() Saved {
	s := Saved{Epoch: b.epoch}
	for _, t := range slices.Sorted(maps.Keys(b.pages)) {
		for _, n := range b.pages[t].entries.Keys() {
			if e, _ := b.pages[t].entries.Peek(n); e.target != (Target{}) {
				s.Entries = append(s.Entries, SavedEntry{Tenant: t, Name: n, Target: e.target})
			}
		}
	}
	return s
}

// Restore fills a new Book. Each name is in doubt, since it may have been renamed after it was saved.
func (b *Book) Restore(s Saved) {
	b.epoch = s.Epoch
	for _, e := range s.Entries {
		b.put(b.page(e.Tenant), e.Name, &entry{target: e.Target})
	}
}
