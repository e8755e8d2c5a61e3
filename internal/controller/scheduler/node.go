package scheduler

import (
	"cmp"
	"container/heap"
	"container/list"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// node is a part of the tree of those who share a lane: everyone, a tenant, one of its tokens, or one of that token's flows.
// Siblings take turns by self-clocked fair queueing: the next is the one that will have used least.
type node struct {
	parent *node
	name   uint64
	turns  turns // the children that have a request ready
	clock  int   // the due of the last child served

	used  int     // by its parent's clock
	due   int     // used, and the price of next
	next  *Ticket // nil if and only if it is not in its parent's turns
	place int     // there

	tickets int // that wait or are in flight below it
	queued  int // the price of all that waits below it, but in parked flows
	load    int // the cost of all in flight

	refusedAt time.Time // when its line was last too long

	// Only a flow has the rest.
	line list.List // of *Ticket
	// parked says that its first request waits for hosts or for the slot, and so is not ready.
	parked bool
	// heldSince is when hosts first held its present line back, or zero.
	heldSince time.Time
	// slotsLasted adds up the slots of its own tenant for which it has waited.
	slotsLasted time.Duration
}

// refusing reports whether its line, or one above it, has lately been too long.
func (n *node) refusing(now time.Time) bool {
	return n != nil && (now.Sub(n.refusedAt) < timing.Turn || n.parent.refusing(now))
}

func (n *node) carry(load int) {
	for ; n != nil; n = n.parent {
		n.load += load
	}
}

// queue adds to the price of what waits. A parked flow keeps that to itself, since the log is not what it waits for.
func (n *node) queue(price int) {
	for ; n != nil; n = n.parent {
		n.queued += price
		if n.parked {
			return
		}
	}
}

func (n *node) first() *Ticket {
	if len(n.turns) > 0 {
		return n.turns[0].next
	}
	if e := n.line.Front(); e != nil && !n.parked {
		return e.Value.(*Ticket)
	}
	return nil
}

// review brings the turns of a node, and of those above it, up to date.
func (n *node) review() {
	for ; n.parent != nil; n = n.parent {
		turns, wasReady := &n.parent.turns, n.next != nil
		n.next = n.first()
		if n.next == nil {
			if wasReady {
				heap.Remove(turns, n.place)
			}
			continue
		}
		if !wasReady {
			n.used = max(n.used, n.parent.clock)
			heap.Push(turns, n)
		}
		n.due = n.used + n.next.price()
		heap.Fix(turns, n.place)
	}
}

// turns is a heap of nodes, by due and then by arrival.
type turns []*node

func (h turns) Len() int { return len(h) }

func (h turns) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].due, h[j].due), cmp.Compare(h[i].next.number, h[j].next.number)) < 0
}

func (h turns) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *turns) Push(n any) {
	n.(*node).place = len(*h)
	*h = append(*h, n.(*node))
}

func (h *turns) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = nil, (*h)[:last]
	return nil
}
