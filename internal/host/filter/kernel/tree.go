package kernel

import (
	"cmp"
	"math"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Each node of a tree bounds the ones below it, which follow it in the store. So a search skips
// whatever cannot match by adding a node's size to its place, and needs no stack.
const fanout = 4

// treeSize is about how many cells a tree takes.
func treeSize(rules int) int { return rules*fanout/(fanout-1) + 1 }

var (
	noSpan    = span{math.MaxUint32, 0}
	wholeSpan = span{0, math.MaxUint32}
)

func (s span) join(t span) span { return span{min(s.first, t.first), max(s.last, t.last)} }
func (s span) order() uint64    { return uint64(s.first)<<32 | uint64(s.last) }

func byService(a, b box) int { return cmp.Compare(a.services.order(), b.services.order()) }

func byPeer(a, b box) int {
	return cmp.Or(cmp.Compare(a.addrs.order(), b.addrs.order()), cmp.Compare(a.groups.first, b.groups.first), byService(a, b))
}

func rangeBox(first, last policy.Addr) box {
	return box{addrs: span{uint32(first), uint32(last)}, groups: noSpan, services: wholeSpan, to: id.Forever}
}

// ruleBox has every version.
func ruleBox(r *policy.Rule) box {
	b := rangeBox(r.CIDR.Addr, r.CIDR.Last())
	if r.Peer != 0 {
		b.addrs, b.groups = noSpan, span{uint32(r.Peer), uint32(r.Peer)}
	}
	if r.Proto != policy.AnyProto {
		b.services = span{uint32(r.Proto)<<16 | uint32(r.Lo), uint32(r.Proto)<<16 | uint32(r.Hi)}
	}
	return b
}

// boxes returns what a tree holds.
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

// newTree holds those of the boxes that are within the window.
func newTree(boxes []box, floor id.Version) []cell {
	boxes = slices.DeleteFunc(boxes, func(b box) bool { return b.to <= max(b.from, floor) })
	if len(boxes) == 0 {
		boxes = []box{{}} // which no version is within
	}
	return appendTree(make([]cell, 0, treeSize(len(boxes))+fanout), boxes)
}

// divide parts boxes by when they end, latest first, so that a search of one version passes over the others, and can go on
// from each rule to the one that it replaced. Those that end together it parts by their services or, if crowded, by their peers.
func divide(boxes []box) (parts [][]box, timed, crowded bool) {
	if timed = slices.ContainsFunc(boxes, func(b box) bool { return b.to != boxes[0].to }); timed {
		slices.SortFunc(boxes, func(a, b box) int { return cmp.Compare(b.to, a.to) })
		if living := slices.IndexFunc(boxes, func(b box) bool { return b.to != id.Forever }); living > 0 {
			return [][]box{boxes[:living], boxes[living:]}, true, false
		}
	} else {
		slices.SortFunc(boxes, byService)
		middle, sharing := boxes[len(boxes)/2].services.first, 0
		for _, b := range boxes {
			if b.services.first <= middle && middle <= b.services.last {
				sharing++
			}
		}
		if crowded = len(boxes) > fanout && sharing > len(boxes)/2; crowded {
			slices.SortFunc(boxes, byPeer)
		}
	}
	each := 1
	for each*fanout < len(boxes) {
		each *= fanout
	}
	return slices.AppendSeq(make([][]box, 0, fanout), slices.Chunk(boxes, each)), timed, crowded
}

func appendTree(cells []cell, boxes []box) []cell {
	root, bounds := len(cells), boxes[0]
	cells = append(cells, cell{})
	if len(boxes) > 1 {
		parts, timed, crowded := divide(boxes)
		for _, part := range parts {
			child := len(cells)
			cells = appendTree(cells, part)
			b := &as[node](&cells[child]).box
			bounds = box{bounds.addrs.join(b.addrs), bounds.groups.join(b.groups), bounds.services.join(b.services), min(bounds.from, b.from), max(bounds.to, b.to)}
		}
		for child := root + 1; child < len(cells) && !timed; child += int(as[node](&cells[child]).cells) {
			if n := as[node](&cells[child]); !crowded {
				n.rest = uint32(len(cells) - child)
			} else if bounds.groups == noSpan {
				n.restByAddr = uint32(len(cells) - child)
			}
		}
	}
	size := uint32(len(cells) - root)
	*as[node](&cells[root]) = node{record{cells: size}, bounds, size, 0}
	return cells
}

// ruleList is a tree's rules, and what an update does to them.
type ruleList struct {
	boxes []box
	edits []ruleEdit
	adds  int
	tree  []cell // the result
}

type ruleEdit struct {
	rule    box // a ruleBox
	version id.Version
	kind    policy.OpKind
}

func (l *ruleList) note(v id.Version, op *policy.Op) {
	l.edits = append(l.edits, ruleEdit{ruleBox(&op.Rule), v, op.Kind})
	if op.Kind == policy.AddRule {
		l.adds++
	}
}

func (l *ruleList) build(floor id.Version) {
	boxes := slices.Grow(l.boxes, l.adds)
	live := make(map[box]int, len(boxes)+l.adds) // the place of each rule that has not ended, by its ruleBox
	for i, b := range boxes {
		if b.from = 0; b.to == id.Forever {
			live[b] = i
		}
	}
	for _, e := range l.edits {
		switch i, lives := live[e.rule]; {
		case e.kind == policy.ClearIngress:
			for _, i := range live {
				boxes[i].to = e.version
			}
			clear(live)
		case e.kind == policy.AddRule && !lives:
			live[e.rule] = len(boxes)
			e.rule.from = e.version
			boxes = append(boxes, e.rule)
		case e.kind == policy.RemoveRule && lives:
			boxes[i].to = e.version
			delete(live, e.rule)
		}
	}
	l.tree = newTree(boxes, floor)
}
