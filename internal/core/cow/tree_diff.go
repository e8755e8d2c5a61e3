package cow

import (
	"bytes"
	"iter"
)

// Difference is a key whose value differs between two trees. A value is nil where the key is missing.
type Difference struct{ Key, Before, After []byte }

// Since yields, in order, what differs from another tree. It skips all that the two share, so for an earlier copy its cost is that of the writes since.
func (t Tree) Since(earlier Tree) iter.Seq[Difference] {
	return func(yield func(Difference) bool) {
		was, now := cursor{next: earlier}, cursor{next: t}
		for {
			skipShared(&was, &now)
			var d Difference
			switch order := was.compare(&now); {
			case was.leaf == nil && now.leaf == nil:
				return
			case order < 0:
				d.Key, d.Before = was.take()
			case order > 0:
				d.Key, d.After = now.take()
			default:
				_, d.Before = was.take()
				if d.Key, d.After = now.take(); bytes.Equal(d.Before, d.After) {
					continue
				}
			}
			if !yield(d) {
				return
			}
		}
	}
}

// maxHeight is out of reach, since each level takes over ten times as many writes as the one below.
const maxHeight = 16

// cursor is what is left of a tree: the rest of a leaf, unless that is nil, and then a subtree, unless that is empty, and all that follows it.
type cursor struct {
	leaf *page
	at   int
	next Tree
	// path has the branches above next, from the root, and the index of the child that leads there.
	path [maxHeight]struct {
		branch *branch
		child  int
	}
	depth int
}

// skipShared leaves each cursor in a leaf, or at its end.
func skipShared(a, b *cursor) {
	for a.leaf == nil && b.leaf == nil && !a.next.Empty() && !b.next.Empty() {
		switch {
		case a.next == b.next:
			a.skip()
			b.skip()
		case a.next.height >= b.next.height:
			a.open()
		default:
			b.open()
		}
	}
	for _, c := range [...]*cursor{a, b} {
		for c.leaf == nil && !c.next.Empty() {
			c.open()
		}
	}
}

// open goes down into the next subtree.
func (c *cursor) open() {
	if c.next.height == 0 {
		c.leaf, c.at = (*page)(c.next.root), 0
		c.skip()
		return
	}
	b := (*branch)(c.next.root)
	c.path[c.depth].branch, c.path[c.depth].child = b, 0
	c.next, c.depth = Tree{b.children[0], c.next.height - 1}, c.depth+1
}

// skip passes over the next subtree.
func (c *cursor) skip() {
	for height := c.next.height; c.depth > 0; height, c.depth = height+1, c.depth-1 {
		above := &c.path[c.depth-1]
		if above.child++; above.child < int(above.branch.bounds.count) {
			c.next = Tree{above.branch.children[above.child], height}
			return
		}
	}
	c.next = Tree{}
}

// compare orders the next keys, with a cursor's end after any.
func (c *cursor) compare(other *cursor) int {
	switch {
	case c.leaf == nil:
		return 1
	case other.leaf == nil:
		return -1
	}
	return bytes.Compare(c.leaf.key(c.at), other.leaf.key(other.at))
}

func (c *cursor) take() (key, value []byte) {
	key, value = c.leaf.key(c.at), c.leaf.value(c.at)
	if c.at++; c.at == int(c.leaf.count) {
		c.leaf = nil
	}
	return key, value
}
