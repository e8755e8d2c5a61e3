package cow

import (
	"bytes"
	"iter"
	"slices"
)

// Difference is a key whose value differs between two trees. A value is nil where the key is missing.
type Difference struct{ Key, Before, After []byte }

// Since yields, in order, what differs from another tree. It skips all that the two share, so for an earlier copy its cost is that of the writes since.
func (t Tree) Since(earlier Tree) iter.Seq[Difference] {
	return func(yield func(Difference) bool) {
		was, now := cursorAt(earlier), cursorAt(t)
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

// cursor is what is left of a tree: the rest of a leaf, unless that is nil, and then some subtrees, from the last to the first.
type cursor struct {
	leaf  *page
	at    int
	ahead []Tree
}

func cursorAt(t Tree) cursor {
	if t.root == nil {
		return cursor{}
	}
	return cursor{ahead: append(make([]Tree, 0, 1+t.height*branchSize), t)}
}

// skipShared leaves each cursor in a leaf, or at its end.
func skipShared(a, b *cursor) {
	for a.leaf == nil && b.leaf == nil && len(a.ahead) > 0 && len(b.ahead) > 0 {
		switch x, y := a.ahead[len(a.ahead)-1], b.ahead[len(b.ahead)-1]; {
		case x == y:
			a.ahead, b.ahead = a.ahead[:len(a.ahead)-1], b.ahead[:len(b.ahead)-1]
		case x.height >= y.height:
			a.open()
		default:
			b.open()
		}
	}
	for _, c := range [...]*cursor{a, b} {
		for c.leaf == nil && len(c.ahead) > 0 {
			c.open()
		}
	}
}

// open goes down into the next subtree.
func (c *cursor) open() {
	next := c.ahead[len(c.ahead)-1]
	c.ahead = c.ahead[:len(c.ahead)-1]
	if next.height == 0 {
		c.leaf, c.at = (*page)(next.root), 0
		return
	}
	b := (*branch)(next.root)
	for _, child := range slices.Backward(b.children[:b.bounds.count]) {
		c.ahead = append(c.ahead, Tree{child, next.height - 1})
	}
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
