package names

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A tenant's hosts together ask the controllers 2,000 questions a second, and each at most 50, beyond a burst of its own.
const (
	askGapPerHost, leastAskGap = 500 * time.Microsecond, 20 * time.Millisecond
	mostAskDebt, leastAskBurst = 20 * time.Second, 16
)

// debt is the time at which some work will have been paid for.
type debt time.Duration

func (d debt) owed(now time.Duration) time.Duration { return max(0, time.Duration(d)-now) }
func (d *debt) add(now, price time.Duration)        { *d = debt(now + d.owed(now) + price) }

func (p *page) mayAsk(now time.Duration) bool {
	return now >= p.pauseEnds && p.asks.owed(now) < max(mostAskDebt, leastAskBurst*p.askGap)
}

// A Ticket is for one question.
type Ticket struct {
	page *page
	at   time.Duration
}

// BeginAsking comes before a Question's Head is read. It reports false if the tenant has had its share of the controllers.
func (b *Book) BeginAsking(now time.Duration, t id.Tenant) (Ticket, bool) {
	p := b.page(t)
	if !p.mayAsk(now) {
		return Ticket{}, false
	}
	p.asks.add(now, p.askGap)
	return Ticket{p, now}, true
}

// Learn takes the answer to a question.
func (b *Book) Learn(t Ticket, n Name, a Answer) {
	p := t.page
	if p == nil || p != b.pages[p.tenant] {
		return
	}
	p.askGap = max(leastAskGap, time.Duration(a.Hosts)*askGapPerHost)
	p.pauseEnds = t.at + a.Pause
	b.update(p, &entry{Fact: a.Fact, name: n, doubted: b.outlived(p, a.Fact)})
}

// outlived reports whether the deletion of an answer's VM may have overtaken it. Later ops on that address are then another VM's.
func (b *Book) outlived(p *page, f Fact) bool {
	if f.Target.VM == 0 || f.At >= p.editedAt {
		return false
	}
	v, serves := b.directory.VMAt(p.tenant, f.Target.Addr)
	return !serves || v.ID != f.Target.VM
}

// update takes a fact, unless the book is sure of a later one.
func (b *Book) update(p *page, e *entry) {
	was, known := p.entries.Peek(e.name)
	if e.doubted = e.doubted || e.At < p.renamedAt; known && !was.doubted && was.At > e.At {
		return
	}
	e.vacated = known && !e.name.isID() && (was.vacated || was.Target != Target{}) && e.Target == Target{}
	e.doubted = e.doubted || e.vacated && !e.lasts() && e.At < p.editedAt // A creation or a load may have overtaken it.
	b.put(p, e)
}

// Doubted gives, of each tenant, a name in use to ask for before a VM next does, so that an outage finds it known.
// It leaves half of the tenant's burst to its VMs.
func (b *Book) Doubted(now time.Duration) map[id.Tenant]Name {
	next := map[id.Tenant]Name{}
	for t, p := range b.doubting {
		if p.loaded {
			b.checkLoad(p)
		}
		queue := p.doubted
		if len(queue) == 0 {
			queue = p.doubtedAbsent
		}
		if len(queue) == 0 && !p.loaded {
			delete(b.doubting, t)
		}
		if !p.mayAsk(now) || p.asks.owed(now) >= mostAskDebt/2 {
			continue
		}
		for n := range queue {
			next[t] = n
			break
		}
	}
	return next
}
