package scheduler

import (
	"cmp"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/slim"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// lane is all urgent writes, or all others. A tenant has a share of each, so its grants never cost its revocations a turn.
type lane struct {
	all node
	// nodes has those that have a ticket.
	nodes     map[nodeName]*node
	mostNodes int
	pace      pace
	parked    int // requests, in parked flows
}

type nodeName struct {
	parent *node
	name   uint64
}

// pace measures how fast a lane has been served since none last waited there, to foretell a wait.
type pace struct {
	// age is all of that time, and took is the part that has not faded.
	age, took time.Duration
	// served is the work of all tenants, and share is what each one that waited throughout was given of it.
	served, share int
}

// find returns nil if no such node has a ticket.
func (l *lane) find(parent *node, name uint64) *node { return l.nodes[nodeName{parent, name}] }

// join counts a ticket in each node on a request's path, and returns its flow.
func (l *lane) join(r *Request) *node {
	n := &l.all
	for _, name := range [...]uint64{uint64(r.Tenant), r.Token, r.flow()} {
		child := l.find(n, name)
		if child == nil {
			child = &node{parent: n, name: name}
			l.nodes[nodeName{n, name}] = child
		}
		child.tickets++
		n = child
	}
	return n
}

// leave undoes a join.
func (l *lane) leave(flow *node) {
	for n := flow; n.parent != nil; n = n.parent {
		n.tickets--
		if n.tickets == 0 {
			delete(l.nodes, nodeName{n.parent, n.name})
			l.nodes, l.all.turns = slim.Map(l.nodes, &l.mostNodes), slim.Slice(l.all.turns)
		}
	}
}

// tick adds time, and lets what is older fade. load stands in for a measurement at first.
func (l *lane) tick(d time.Duration, load int) {
	p := &l.pace
	if l.all.queued == 0 {
		return
	}
	if p.age == 0 {
		p.served += 2 * load
	}
	p.age, p.took = p.age+d, p.took+d
	if p.took > timing.Turn {
		p.took, p.served, p.share = p.took/2, p.served/2, p.share/2
	}
}

// overfull reports whether the lane's line, or else the token's, would hold a further request of some price for longer than a limit.
func (l *lane) overfull(tenant, token *node, price int, limit time.Duration) (whole, own bool) {
	p := &l.pace
	ahead := func(n *node, each int) int {
		if n == nil {
			return price
		}
		return min(each*max(len(n.turns), 1), n.queued+price)
	}
	over := func(work, served int) bool {
		return float64(work)*p.took.Seconds() > float64(served)*limit.Seconds()
	}
	if over(ahead(&l.all, price), p.served) {
		return price <= ownWindow, true // a large request's wait says nothing of an ordinary one's
	}
	tokens := price
	if token != nil {
		tokens += token.queued
	}
	tenants := ahead(tenant, tokens)
	if p.age <= limit { // shares grow as a passing backlog drains, so at first only what waits now is counted
		return false, over(ahead(&l.all, tenants), p.served)
	}
	return false, over(tenants, p.share)
}

// next returns the request whose turn it is, among the tenants that may start one. Few can be past their part of the window, so it looks only at the top of the heap.
func (l *lane) next(mayStart func(tenant *node) bool) *Ticket {
	const top = 31
	turns, best := l.all.turns, -1
	for i := range min(len(turns), top) {
		if (best < 0 || turns.Less(i, best)) && mayStart(turns[i]) {
			best = i
		}
		if best == 0 {
			break
		}
	}
	if best < 0 {
		return nil
	}
	return turns[best].next
}

// charge moves the clocks to a request that starts.
func (l *lane) charge(t *Ticket) {
	price, tenant := t.price(), t.flow.parent.parent
	l.pace.served += price
	l.pace.share += max(tenant.due-l.all.clock, 0)
	for n := t.flow; n.parent != nil; n = n.parent {
		n.parent.clock = max(n.parent.clock, n.due)
		n.used = max(n.used+price, n.parent.clock)
	}
}

// queue adds to the price of what waits below a node, or takes from it.
func (l *lane) queue(now time.Time, n *node, price int) {
	n.queue(price)
	// A flood empties the line now and then, and is no new burst each time.
	if l.all.queued == 0 && !l.all.refusing(now) {
		l.pace = pace{}
	}
}

// setParked takes a flow out of the turns, or puts it back.
func (l *lane) setParked(now time.Time, flow *node, parked bool) {
	if flow.parked == parked {
		return
	}
	flow.parked = parked
	if parked {
		l.parked += flow.line.Len()
		l.queue(now, flow.parent, -flow.queued)
	} else {
		l.parked -= flow.line.Len()
		l.queue(now, flow.parent, flow.queued)
	}
	flow.review()
}

// tenant returns an empty node for one that has no ticket.
func (l *lane) tenant(t id.Tenant) *node {
	return cmp.Or(l.find(&l.all, uint64(t)), &idle)
}

var idle node
