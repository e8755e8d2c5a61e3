package names

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Capacity is how many names a host keeps, in about 6 MB.
const Capacity = 1 << 14

// Position is how far a host's filter has got.
type Position struct {
	Epoch  id.Epoch
	Head   id.Version
	Behind policy.Lags
}

// Book is the names that a host's VMs have used. It is not safe for concurrent use.
type Book struct {
	directory Directory
	rand      *rand.Rand
	at        Position
	// delegation is nil while the host does not know it.
	delegation *policy.Delegation
	pages      map[id.Tenant]*page
	size       int
	// doubting has the pages with entries in doubt or a new load, among some that no longer have any.
	doubting map[id.Tenant]*page

	serial  Serial
	unsaved []Note
}

// NewBook returns an empty one.
func NewBook(d Directory, r *rand.Rand) *Book {
	return &Book{directory: d, rand: r, pages: map[id.Tenant]*page{}, doubting: map[id.Tenant]*page{}}
}

// page is one tenant's part.
type page struct {
	tenant  id.Tenant
	entries *simplelru.LRU[Name, *entry]
	// Each entry that has a subject is in one of these two.
	watched map[subject][]*entry
	doubted map[Name]*entry
	// doubtedAbsent has the vacated entries in doubt that have none. There may be thousands, so they are asked for last.
	doubtedAbsent map[Name]*entry
	// renamedAt is the last policy.Renamed that the watched entries have been held to.
	// editedAt is the last change that may have given or taken any name, or a member.
	renamedAt, editedAt id.Version
	roll                roll
	// loaded says that its VMs' names have yet to be held to a load, which may hide their deletion.
	loaded bool

	// asks is what the tenant has had of the controllers.
	asks              debt
	askGap, pauseEnds time.Duration
}

type entry struct {
	Fact
	name Name
	// doubted says that the fact may have ended since.
	doubted bool
	// vacated says that the name has had a holder, and so is kept, and followed to its next.
	vacated bool
}

// A subject is what an op names when it ends a fact. Just one field is set.
type subject struct {
	addr  policy.Addr
	group id.Group
}

// subject is zero for a fact that any VM's creation may end. Those are of names that give nothing, and only a VM has them asked for again.
func (e *entry) subject() subject {
	return subject{addr: e.Target.Addr, group: e.Target.Group}
}

func (e *entry) lasts() bool { return e.subject() != subject{} }

func (e *entry) isSaved() bool { return e.lasts() || e.vacated }

func (b *Book) page(t id.Tenant) *page {
	p := b.pages[t]
	if p == nil {
		p = &page{tenant: t, watched: map[subject][]*entry{}, doubted: map[Name]*entry{}, doubtedAbsent: map[Name]*entry{}, askGap: leastAskGap}
		p.entries, _ = simplelru.NewLRU(Capacity, func(n Name, e *entry) { // It fails only for a size below 1.
			b.size--
			if e.isSaved() {
				p.unwatch(e)
				delete(p.doubted, n)
				delete(p.doubtedAbsent, n)
				b.unsaved = append(b.unsaved, Note{Tenant: t, Name: n})
			}
		})
		b.pages[t] = p
	}
	return p
}

func (p *page) unwatch(e *entry) {
	p.setWatched(e.subject(), slices.DeleteFunc(p.watched[e.subject()], func(other *entry) bool { return other == e }))
}

func (p *page) setWatched(s subject, entries []*entry) {
	if len(entries) == 0 {
		delete(p.watched, s)
	} else {
		p.watched[s] = entries
	}
}

func (b *Book) put(p *page, e *entry) {
	p.entries.Remove(e.name)
	p.entries.Add(e.name, e)
	b.size++
	switch {
	case !e.isSaved():
	case e.doubted:
		b.doubt(p, e)
	case !e.lasts():
		b.unsaved = append(b.unsaved, p.note(e))
	default:
		p.watched[e.subject()] = append(p.watched[e.subject()], e)
		b.unsaved = append(b.unsaved, p.note(e))
	}
	b.trim()
}

// doubt takes an entry that is no longer watched.
func (b *Book) doubt(p *page, e *entry) {
	queue := p.doubted
	if !e.lasts() {
		queue = p.doubtedAbsent
	}
	e.doubted, queue[e.name], b.doubting[p.tenant] = true, e, p
	b.unsaved = append(b.unsaved, p.note(e))
}

// trim takes the longest unused names of the tenant that has the most, so that no tenant pushes out those of one that has fewer.
func (b *Book) trim() {
	for b.size > Capacity {
		var fullest *page
		for _, p := range b.pages {
			if fullest == nil || p.entries.Len() > fullest.entries.Len() {
				fullest = p
			}
		}
		fullest.entries.RemoveOldest()
	}
}

func (b *Book) forget(p *page) {
	b.size -= p.entries.Len()
	delete(b.pages, p.tenant)
	delete(b.doubting, p.tenant)
	b.unsaved = append(b.unsaved, Note{Tenant: p.tenant, Gone: true})
}
