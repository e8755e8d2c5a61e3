package cow

import (
	"bytes"
	"slices"
	"unsafe"
)

// Set adds a key, or replaces its value. It copies both.
func (t *Tree) Set(g Generation, key, value []byte) {
	g.mustWrite()
	if len(key) > MaxKey {
		panic("cow: a key is too long")
	}
	if t.root == nil {
		t.root = unsafe.Pointer(newPage(g, []pair{{key, value}}))
		return
	}
	t.write(g, &edit{add: 1, sought: seek(key), value: value})
}

// Delete ignores a missing key.
func (t *Tree) Delete(g Generation, key []byte) {
	g.mustWrite()
	if t.root != nil {
		t.write(g, &edit{sought: seek(key)})
	}
}

// child is a node with its lower bound.
type child struct {
	bound []byte
	node  unsafe.Pointer
}

func (t *Tree) write(g Generation, e *edit) {
	root, pieces := t.edited(g, e, true)
	if pieces != nil {
		root = unsafe.Pointer(newBranch(g, pieces))
		t.height++
	}
	for root != nil && t.height > 0 && (*branch)(root).bounds.count == 1 {
		root, t.height = (*branch)(root).children[0], t.height-1
	}
	if t.root = root; root == nil {
		t.height = 0
	}
}

// edited returns the node that replaces the root of a subtree, which is nil if that is left empty, or else the pieces that it has split into.
// last says that no key of the whole tree comes after the subtree.
func (t Tree) edited(g Generation, e *edit, last bool) (unsafe.Pointer, []child) {
	if t.height == 0 {
		return editedLeaf(g, (*page)(t.root), e, last)
	}
	b := (*branch)(t.root)
	i := b.childFor(e.sought)
	below := Tree{b.children[i], t.height - 1}
	node, pieces := below.edited(g, e, last && i == int(b.bounds.count)-1)
	if pieces != nil || node == nil {
		return b.replaced(g, i, i+1, pieces)
	}
	if below.root = node; e.drop > 0 && below.sparse() {
		if first, merged := b.merged(g, i, below); merged != nil {
			return b.replaced(g, first, first+2, []child{{node: merged}})
		}
	}
	if node != b.children[i] {
		if b.owner != g {
			b = &branch{g, b.bounds, b.children}
		}
		b.children[i] = node
	}
	return unsafe.Pointer(b), nil
}

func editedLeaf(g Generation, p *page, e *edit, last bool) (unsafe.Pointer, []child) {
	var found bool
	if e.at, found = p.search(e.sought); found {
		e.drop = 1
	}
	size := p.sizeAfter(e)
	switch {
	case e.drop == 0 && e.add == 0:
		return unsafe.Pointer(p), nil
	case size == emptySize:
		return nil, nil
	case size <= pageSize && p.size <= pageSize:
		return unsafe.Pointer(p.with(g, e, size)), nil
	case p.count == 1 && found:
		return unsafe.Pointer(newPage(g, []pair{{e.key, e.value}})), nil
	case e.at == int(p.count) && (last || p.count == 1): // Keys that come in order leave full leaves, and a large value stays where it is.
		added := newPage(g, []pair{{e.key, e.value}})
		return nil, []child{{node: unsafe.Pointer(p)}, {boundBetween(p.key(e.at-1), added.key(0)), unsafe.Pointer(added)}}
	}
	entries := p.appendEntries(make([]pair, 0, p.count+1))
	// Without the clones, every caller's key and value would have to be on the heap.
	entries = slices.Replace(entries, e.at, e.at+e.drop, pair{bytes.Clone(e.key), bytes.Clone(e.value)})
	return nil, appendLeaves(nil, g, nil, entries)
}

// appendLeaves halves a list of entries until each part fits in a leaf.
func appendLeaves(to []child, g Generation, bound []byte, entries []pair) []child {
	size := sizeOf(entries)
	if size <= pageSize || len(entries) == 1 {
		return append(to, child{bound, unsafe.Pointer(newPage(g, entries))})
	}
	n := 1
	for left := entries[0].size(); n < len(entries)-1 && left+entries[n].size()/2 < size/2; n++ {
		left += entries[n].size()
	}
	return appendLeaves(appendLeaves(to, g, bound, entries[:n]), g, boundBetween(entries[n-1].key, entries[n].key), entries[n:])
}

// boundBetween returns the shortest start of a key that is above an earlier key.
func boundBetween(earlier, key []byte) []byte {
	n := 0
	for n < len(earlier) && earlier[n] == key[n] {
		n++
	}
	return key[:n+1]
}

// newBranch ignores the first child's bound.
func newBranch(g Generation, children []child) *branch {
	b := &branch{owner: g}
	var bounds [branchSize]pair
	for i, c := range children {
		bounds[i].key, b.children[i] = c.bound, c.node
	}
	bounds[0].key = nil
	b.bounds = newPage(0, bounds[:len(children)])
	return b
}

func (b *branch) appendChildren(to []child) []child {
	for i, node := range b.children[:b.bounds.count] {
		to = append(to, child{b.bounds.key(i), node})
	}
	return to
}

// replaced is edited, for a branch whose children from one index up to another give way to others.
func (b *branch) replaced(g Generation, from, to int, others []child) (unsafe.Pointer, []child) {
	if len(others) > 0 {
		others[0].bound = b.bounds.key(from)
	}
	children := slices.Replace(b.appendChildren(make([]child, 0, 2*branchSize)), from, to, others...)
	switch half := len(children) / 2; {
	case len(children) == 0:
		return nil, nil
	case len(children) <= branchSize:
		return unsafe.Pointer(newBranch(g, children)), nil
	default:
		return nil, []child{{node: unsafe.Pointer(newBranch(g, children[:half]))}, {children[half].bound, unsafe.Pointer(newBranch(g, children[half:]))}}
	}
}

// fill is how much the root holds, and how much it can.
func (t Tree) fill() (used, most int) {
	if t.height == 0 {
		return int((*page)(t.root).size), pageSize
	}
	return int((*branch)(t.root).bounds.count), branchSize
}

func (t Tree) sparse() bool {
	used, most := t.fill()
	return used <= most/4
}

// merged joins the new form of a child with a neighbour, if the two leave room to grow. It returns the index of the first, and nil if there is none.
func (b *branch) merged(g Generation, i int, now Tree) (int, unsafe.Pointer) {
	used, most := now.fill()
	for _, other := range [...]int{i - 1, i + 1} {
		if other < 0 || other == int(b.bounds.count) {
			continue
		}
		if more, _ := (Tree{b.children[other], now.height}).fill(); used+more > most*7/8 {
			continue
		}
		first, left, right := i, now.root, b.children[other]
		if other < i {
			first, left, right = other, right, left
		}
		if now.height == 0 {
			entries := make([]pair, 0, (*page)(left).count+(*page)(right).count)
			return first, unsafe.Pointer(newPage(g, (*page)(right).appendEntries((*page)(left).appendEntries(entries))))
		}
		children := (*branch)(right).appendChildren((*branch)(left).appendChildren(make([]child, 0, branchSize)))
		children[(*branch)(left).bounds.count].bound = b.bounds.key(first + 1)
		return first, unsafe.Pointer(newBranch(g, children))
	}
	return 0, nil
}
