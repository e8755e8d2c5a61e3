package kernel

import (
	"cmp"
	"math"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A tree holds boxes in the order of compareBoxes. Each node bounds the ones below it, which follow it in the
// store, so a search skips whatever cannot match by adding a node's size to its place, and needs no stack.
const fanout = 4

// compareBoxes puts the lives of one rule side by side, with the one that has not ended last.
func compareBoxes(a, b box) int {
	return cmp.Or(cmp.Compare(a.firstPeer, b.firstPeer), cmp.Compare(a.lastPeer, b.lastPeer),
		cmp.Compare(a.firstService, b.firstService), cmp.Compare(a.lastService, b.lastService), cmp.Compare(a.to, b.to))
}

func blockBox(p policy.Prefix) box {
	return box{firstPeer: uint64(p.Addr), lastPeer: uint64(p.Addr) | math.MaxUint32>>p.Bits, lastService: math.MaxUint32, to: id.Forever}
}

func ruleBox(r *policy.Rule, from id.Version) box {
	b := blockBox(r.CIDR)
	if b.from = from; r.Peer != 0 {
		b.firstPeer, b.lastPeer = groupPeer|uint64(r.Peer), groupPeer|uint64(r.Peer)
	}
	if r.Proto != policy.AnyProto {
		b.firstService, b.lastService = uint32(r.Proto)<<16|uint32(r.Lo), uint32(r.Proto)<<16|uint32(r.Hi)
	}
	return b
}

// boxes returns what a tree holds, in order.
func (s *store) boxes(k key) (boxes []box) {
	if root := s.find(k); root != 0 {
		boxes = make([]box, 0, at[node](s, root).cells+1)
		for n := root; n < root+at[node](s, root).cells; n++ {
			if n := at[node](s, n); n.cells == 1 {
				boxes = append(boxes, n.box)
			}
		}
	}
	return boxes
}

// setTree replaces a tree with those of the boxes, which are in order, that are within the window.
func (s *store) setTree(k key, boxes []box) error {
	boxes = slices.DeleteFunc(boxes, func(b box) bool { return b.to <= max(b.from, s.floor) })
	if len(boxes) == 0 {
		boxes = []box{{}} // which no version is within
	}
	return s.put(k, appendTree(make([]cell, 0, 2*len(boxes)), boxes))
}

func appendTree(cells []cell, boxes []box) []cell {
	root, bounds := len(cells), boxes[0]
	cells = append(cells, cell{})
	if len(boxes) > 1 {
		each := 1
		for each*fanout < len(boxes) {
			each *= fanout
		}
		for part := range slices.Chunk(boxes, each) {
			child := len(cells)
			cells = appendTree(cells, part)
			b := &as[node](&cells[child]).box
			bounds.lastPeer = max(bounds.lastPeer, b.lastPeer)
			bounds.firstService, bounds.lastService = min(bounds.firstService, b.firstService), max(bounds.lastService, b.lastService)
			bounds.from, bounds.to = min(bounds.from, b.from), max(bounds.to, b.to)
		}
	}
	*as[node](&cells[root]) = node{record{cells: uint32(len(cells) - root)}, bounds}
	return cells
}
