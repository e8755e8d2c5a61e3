package state

import (
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
)

// openHosts holds the hosts that placement may choose, in one tree for each class. Like the containers of package cow,
// a copy shares the original's memory until it is written in a generation of its own.
type openHosts struct {
	owner cow.Generation
	trees []*slotTree // none is nil, and their order has no meaning
	count int
}

// class is what decides, apart from room, which VMs a host can take.
type class struct {
	zone string
	// guests says that it runs real guests and nothing else. sound says that it can start one.
	guests, sound bool
	// lacksRepository goes by the host's last look, even if the repository has been named again since.
	lacksRepository bool
}

// treeOf returns the index of a class's tree, or -1, once the list may be written.
func (o *openHosts) treeOf(g cow.Generation, c class) int {
	if o.owner != g {
		o.owner, o.trees = g, slices.Clone(o.trees)
	}
	return slices.IndexFunc(o.trees, func(t *slotTree) bool { return t.slot.class == c })
}

func (o *openHosts) add(g cow.Generation, s slot) {
	i := o.treeOf(g, s.class)
	if i < 0 {
		i, o.trees = len(o.trees), append(o.trees, nil)
	}
	o.trees[i] = o.trees[i].with(g, &s)
	o.count++
}

// remove takes a slot that is there.
func (o *openHosts) remove(g cow.Generation, s slot) {
	i := o.treeOf(g, s.class)
	o.trees[i] = o.trees[i].without(g, &s)
	if o.trees[i] == nil {
		o.trees = slices.Delete(o.trees, i, i+1)
	}
	o.count--
}

// withRoom yields every slot that has an amount free, class by class.
func (o *openHosts) withRoom(least load) iter.Seq[slot] {
	return func(yield func(slot) bool) {
		for _, t := range o.trees {
			if !t.visit(least, yield) {
				return
			}
		}
	}
}

// slotTree is a treap of slots, the least loaded first. Each node knows the most that is free beneath it,
// which no library's tree does. So a search passes over hosts that are too full without looking at them.
type slotTree struct {
	owner       cow.Generation
	slot        *slot
	left, right *slotTree
	mostFree    load // of each resource by itself
}

// priority mixes the host's id, so that the tree is as shallow as a random one, whatever the order of the slots.
func (s *slot) priority() uint64 {
	x := uint64(s.host) * 0x9e3779b97f4a7c15
	return (x ^ x>>32) * 0xd6e8feb86659fd93
}

// over returns the node with other children. It is a copy unless the generation owns the node.
func (t *slotTree) over(g cow.Generation, left, right *slotTree) *slotTree {
	if t.owner != g {
		t = &slotTree{owner: g, slot: t.slot}
	}
	t.left, t.right, t.mostFree = left, right, t.slot.free()
	for _, child := range [...]*slotTree{left, right} {
		if child != nil {
			t.mostFree = t.mostFree.orMore(child.mostFree)
		}
	}
	return t
}

func (t *slotTree) with(g cow.Generation, s *slot) *slotTree {
	switch {
	case t == nil || s.priority() > t.slot.priority():
		left, right := t.split(g, s)
		return (&slotTree{owner: g, slot: s}).over(g, left, right)
	case s.before(t.slot):
		return t.over(g, t.left.with(g, s), t.right)
	}
	return t.over(g, t.left, t.right.with(g, s))
}

func (t *slotTree) split(g cow.Generation, at *slot) (before, after *slotTree) {
	switch {
	case t == nil:
		return nil, nil
	case at.before(t.slot):
		before, after = t.left.split(g, at)
		return before, t.over(g, after, t.right)
	}
	before, after = t.right.split(g, at)
	return t.over(g, t.left, before), after
}

func (t *slotTree) without(g cow.Generation, s *slot) *slotTree {
	switch {
	case t.slot.host == s.host:
		return t.left.join(g, t.right)
	case s.before(t.slot):
		return t.over(g, t.left.without(g, s), t.right)
	}
	return t.over(g, t.left, t.right.without(g, s))
}

// join takes a tree whose slots all come later.
func (t *slotTree) join(g cow.Generation, later *slotTree) *slotTree {
	switch {
	case t == nil:
		return later
	case later == nil:
		return t
	case t.slot.priority() > later.slot.priority():
		return t.over(g, t.left, t.right.join(g, later))
	}
	return later.over(g, t.join(g, later.left), later.right)
}

// visit yields, in order, the slots that have an amount free. It reports whether it came to their end.
func (t *slotTree) visit(least load, yield func(slot) bool) bool {
	if t == nil || !t.mostFree.covers(least) {
		return true
	}
	return t.left.visit(least, yield) && (!t.slot.free().covers(least) || yield(*t.slot)) && t.right.visit(least, yield)
}
