package admission

import (
	"cmp"
	"container/heap"
	"container/list"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// class is a node in the tree of those who share a lane: everyone, a tenant, or one of its tokens.
// Siblings take turns by self-clocked fair queueing: the next is the one that will have used least.
type class struct {
	parent   *class
	name     uint64
	children map[uint64]*class
	turns    turns     // the children that have a request waiting
	clock    int       // the due of the last child served
	line     list.List // of *Ticket; only a token has any

	used  int     // by its parent's clock
	due   int     // used, and the price of next
	next  *Ticket // nil if and only if it is not in its parent's turns
	place int     // there

	refusedAt time.Time // when its line was last too long
	since     time.Time // when a tenant last had nothing waiting
	queued    int       // the price of all that waits
	load      int       // the cost of all in flight; not 0 while anything is
}

func (c *class) child(name uint64) *class {
	child := c.children[name]
	if child == nil {
		if c.children == nil {
			c.children = map[uint64]*class{}
		}
		child = &class{parent: c, name: name}
		c.children[name] = child
	}
	return child
}

// refusing reports whether its line, or one above it, has lately been too long.
func (c *class) refusing(now time.Time) bool {
	return c != nil && (now.Sub(c.refusedAt) < timing.Turn || c.parent.refusing(now))
}

func (c *class) carry(load int) {
	for ; c != nil; c = c.parent {
		c.load += load
	}
}

func (c *class) first() *Ticket {
	if len(c.turns) > 0 {
		return c.turns[0].next
	}
	if e := c.line.Front(); e != nil {
		return e.Value.(*Ticket)
	}
	return nil
}

// review brings the turns of a class and of those above it up to date, and forgets the idle ones.
func (c *class) review() {
	for ; c.parent != nil; c = c.parent {
		turns, queued := &c.parent.turns, c.next != nil
		if c.next = c.first(); c.next == nil {
			if queued {
				heap.Remove(turns, c.place)
			}
			if c.load == 0 {
				delete(c.parent.children, c.name)
			}
			continue
		}
		if !queued {
			c.used = max(c.used, c.parent.clock)
			heap.Push(turns, c)
		}
		c.due = c.used + c.next.price()
		heap.Fix(turns, c.place)
	}
}

// turns is a heap of classes, by due and then by arrival.
type turns []*class

func (h turns) Len() int { return len(h) }

func (h turns) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].due, h[j].due), cmp.Compare(h[i].next.number, h[j].next.number)) < 0
}

func (h turns) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *turns) Push(c any) {
	c.(*class).place = len(*h)
	*h = append(*h, c.(*class))
}

func (h *turns) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = nil, (*h)[:last]
	return nil
}
