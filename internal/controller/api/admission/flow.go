package admission

import (
	"cmp"
	"container/heap"
	"container/list"
)

// kind is one of a token's two lines.
type kind int

const (
	revocation kind = iota
	grant           // or any other write that takes no access away
	kinds
)

// flow is a node in the tree of those who share the log: everyone, a tenant, or one of its tokens.
// Siblings take turns by self-clocked fair queueing: the next is the one that will have used least.
type flow struct {
	parent   *flow
	name     uint64
	children map[uint64]*flow
	turns    turns // the children that have a request waiting
	clock    int   // the due of the last child served

	lines  [kinds]list.List // of *Ticket; only a token has any
	passed int              // how many revocations have passed its first grant

	used  int     // by its parent's clock
	due   int     // used, and the price of next unless that is a revocation, which pays afterwards
	next  *Ticket // nil if and only if it is not in its parent's turns
	place int     // there

	queued [kinds]int // the price of all that waits
	load   int        // the cost of all in flight; not 0 while anything is
}

// mostPassed lets a grant that was accepted be served, however many revocations its own token goes on sending.
const mostPassed = 3

func (f *flow) child(name uint64) *flow {
	c := f.children[name]
	if c == nil {
		if f.children == nil {
			f.children = map[uint64]*flow{}
		}
		c = &flow{parent: f, name: name}
		f.children[name] = c
	}
	return c
}

func (f *flow) first() *Ticket {
	if len(f.turns) > 0 {
		return f.turns[0].next
	}
	first, second := f.lines[revocation].Front(), f.lines[grant].Front()
	if f.passed >= mostPassed {
		first, second = second, first
	}
	if e := cmp.Or(first, second); e != nil {
		return e.Value.(*Ticket)
	}
	return nil
}

// review brings the turns of a flow and of those above it up to date, and forgets the idle ones.
func (f *flow) review() {
	for ; f.parent != nil; f = f.parent {
		turns, queued := &f.parent.turns, f.next != nil
		if f.next = f.first(); f.next == nil {
			if queued {
				heap.Remove(turns, f.place)
			}
			if f.load == 0 {
				delete(f.parent.children, f.name)
			}
			continue
		}
		if !queued {
			f.used = max(f.used, f.parent.clock)
			heap.Push(turns, f)
		}
		if f.due = f.used; !f.next.Revokes {
			f.due += f.next.price()
		}
		heap.Fix(turns, f.place)
	}
}

// turns is a heap of flows, by due and then by arrival.
type turns []*flow

func (h turns) Len() int { return len(h) }

func (h turns) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].due, h[j].due), cmp.Compare(h[i].next.number, h[j].next.number)) < 0
}

func (h turns) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *turns) Push(f any) {
	f.(*flow).place = len(*h)
	*h = append(*h, f.(*flow))
}

func (h *turns) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = nil, (*h)[:last]
	return nil
}
