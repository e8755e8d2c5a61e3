package admission

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// lane is all revocations, or all other writes. A tenant has a share of each, so its grants never cost its revocations a turn.
type lane struct {
	all  class
	pace pace
}

// pace measures how fast a lane has been served since none last waited there, to foretell a wait.
type pace struct {
	// age is all of that time, and took is the part that has not faded.
	age, took time.Duration
	// served is the work of all tenants, and share is what each one that waited throughout was given of it.
	served, share int
}

func (l *lane) token(r *Request) *class { return l.all.child(uint64(r.Tenant)).child(r.Token) }

// tick adds time, and lets what is older fade. load stands in for a measurement at first.
func (l *lane) tick(d time.Duration, load int) {
	p := &l.pace
	if l.all.queued == 0 {
		return
	}
	if p.age == 0 {
		p.served += 2 * load
	}
	if p.age, p.took = p.age+d, p.took+d; p.took > timing.Turn {
		p.took, p.served, p.share = p.took/2, p.served/2, p.share/2
	}
}

// overfull returns the lane's class or the token's, if its line would hold a further request of some price for longer than a limit.
func (l *lane) overfull(token *class, price int, limit time.Duration) *class {
	p := &l.pace
	work := func(c *class, each int) int { return min(each*max(len(c.turns), 1), c.queued+price) }
	over := func(work, served int) bool {
		return float64(work)*p.took.Seconds() > float64(served)*limit.Seconds()
	}
	tenants := work(token.parent, token.queued+price)
	switch {
	case over(work(&l.all, price), p.served):
		if price > ownWindow { // that says nothing of an ordinary request's wait
			return token
		}
		return &l.all
	// Shares grow as a passing backlog drains, so at first only what waits now is counted.
	case p.age <= limit && over(work(&l.all, tenants), p.served), p.age > limit && over(tenants, p.share):
		return token
	}
	return nil
}

// next returns the request whose turn it is, among the tenants that may start one. Few can be past their part of the window, so it looks only at the top of the heap.
func (l *lane) next(mayStart func(tenant *class) bool) *Ticket {
	const top = 31
	turns, best := l.all.turns, -1
	for i := range min(len(turns), top) {
		if (best < 0 || turns.Less(i, best)) && mayStart(turns[i]) {
			best = i
		}
	}
	if best < 0 {
		return nil
	}
	return turns[best].next
}

// charge moves the clocks to a request that starts.
func (l *lane) charge(t *Ticket) {
	l.pace.served += t.price()
	l.pace.share += max(t.token.parent.due-l.all.clock, 0)
	for c := t.token; c.parent != nil; c = c.parent {
		c.parent.clock = max(c.parent.clock, c.due)
		c.used = max(c.used+t.price(), c.parent.clock)
	}
}

// count adds a request to what waits, or takes it away.
func (l *lane) count(now time.Time, t *Ticket, sign int) {
	for c := t.token; c != nil; c = c.parent {
		c.queued += sign * t.price()
	}
	// A flood empties the line now and then, and is no new burst each time.
	if l.all.queued == 0 && !l.all.refusing(now) {
		l.pace = pace{}
	}
}

// queued is the price of what a tenant has waiting.
func (l *lane) queued(tenant id.Tenant) int {
	if c := l.all.children[uint64(tenant)]; c != nil {
		return c.queued
	}
	return 0
}

// load is what a tenant has in flight.
func (l *lane) load(tenant uint64) int {
	if c := l.all.children[tenant]; c != nil {
		return c.load
	}
	return 0
}
