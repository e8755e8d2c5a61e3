package store

import (
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
)

// OpenHosts holds the hosts that placement may choose, in one tree for each class. Like the containers of package cow,
// a copy shares the original's memory until it is written in a generation of its own.
type OpenHosts struct {
	owner cow.Generation
	Trees []*SlotTree // none is nil, and their order has no meaning
	Count int
}

// class is what decides, apart from room, which VMs a host can take.
type class struct {
	Zone string
	// guests says that it runs real guests and nothing else. sound says that it can start one.
	guests, sound bool
	// lacksRepository goes by the host's last look, even if the repository has been named again since.
	lacksRepository bool
}

// treeOf returns the index of a class's tree, or -1, once the list may be written.
func (o *OpenHosts) treeOf(g cow.Generation, c class) int {
	if o.owner != g {
		o.owner, o.Trees = g, slices.Clone(o.Trees)
	}
	return slices.IndexFunc(o.Trees, func(t *SlotTree) bool { return t.Slot.class == c })
}

func (o *OpenHosts) Add(g cow.Generation, s Slot) {
	i := o.treeOf(g, s.class)
	if i < 0 {
		i, o.Trees = len(o.Trees), append(o.Trees, nil)
	}
	o.Trees[i] = o.Trees[i].with(g, &s)
	o.Count++
}

// Remove takes a slot that is there.
func (o *OpenHosts) Remove(g cow.Generation, s Slot) {
	i := o.treeOf(g, s.class)
	o.Trees[i] = o.Trees[i].without(g, &s)
	if o.Trees[i] == nil {
		o.Trees = slices.Delete(o.Trees, i, i+1)
	}
	o.Count--
}

// WithRoom yields every slot that has an amount free, class by class.
func (o *OpenHosts) WithRoom(least Load) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for _, t := range o.Trees {
			if !t.Visit(least, yield) {
				return
			}
		}
	}
}

// SlotTree is a treap of slots, the least loaded first. Each node knows the most that is free beneath it,
// which no library's tree does. So a search passes over hosts that are too full without looking at them.
type SlotTree struct {
	owner       cow.Generation
	Slot        *Slot
	left, right *SlotTree
	mostFree    Load // of each resource by itself
}

// priority mixes the host's id, so that the tree is as shallow as a random one, whatever the order of the slots.
func (s *Slot) priority() uint64 {
	x := uint64(s.Host) * 0x9e3779b97f4a7c15
	return (x ^ x>>32) * 0xd6e8feb86659fd93
}

// over returns the node with other children. It is a copy unless the generation owns the node.
func (t *SlotTree) over(g cow.Generation, left, right *SlotTree) *SlotTree {
	if t.owner != g {
		t = &SlotTree{owner: g, Slot: t.Slot}
	}
	t.left, t.right, t.mostFree = left, right, t.Slot.free()
	for _, child := range [...]*SlotTree{left, right} {
		if child != nil {
			t.mostFree = t.mostFree.orMore(child.mostFree)
		}
	}
	return t
}

func (t *SlotTree) with(g cow.Generation, s *Slot) *SlotTree {
	switch {
	case t == nil || s.priority() > t.Slot.priority():
		left, right := t.split(g, s)
		return (&SlotTree{owner: g, Slot: s}).over(g, left, right)
	case s.Before(t.Slot):
		return t.over(g, t.left.with(g, s), t.right)
	}
	return t.over(g, t.left, t.right.with(g, s))
}

func (t *SlotTree) split(g cow.Generation, at *Slot) (before, after *SlotTree) {
	switch {
	case t == nil:
		return nil, nil
	case at.Before(t.Slot):
		before, after = t.left.split(g, at)
		return before, t.over(g, after, t.right)
	}
	before, after = t.right.split(g, at)
	return t.over(g, t.left, before), after
}

func (t *SlotTree) without(g cow.Generation, s *Slot) *SlotTree {
	switch {
	case t.Slot.Host == s.Host:
		return t.left.join(g, t.right)
	case s.Before(t.Slot):
		return t.over(g, t.left.without(g, s), t.right)
	}
	return t.over(g, t.left, t.right.without(g, s))
}

// join takes a tree whose slots all come later.
func (t *SlotTree) join(g cow.Generation, later *SlotTree) *SlotTree {
	switch {
	case t == nil:
		return later
	case later == nil:
		return t
	case t.Slot.priority() > later.Slot.priority():
		return t.over(g, t.left, t.right.join(g, later))
	}
	return later.over(g, t.join(g, later.left), later.right)
}

// Visit yields, in order, the slots that have an amount free. It reports whether it came to their end.
func (t *SlotTree) Visit(least Load, yield func(Slot) bool) bool {
	if t == nil || !t.mostFree.covers(least) {
		return true
	}
	return t.left.Visit(least, yield) && (!t.Slot.free().covers(least) || yield(*t.Slot)) && t.right.Visit(least, yield)
}

// OpenHosts returns a copy, which its holder may write to in a generation of its own.
func (s *View) OpenHosts() OpenHosts { return s.openHosts }
