package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// Each node of a tree bounds the ones below it, which follow it in the store. So a search skips
// whatever cannot match by adding a node's size to its place, and needs no stack.
const fanout = 4

// treeSize is about how many cells a tree takes.
func treeSize(rules int) int { return rules*fanout/(fanout-1) + 1 }

var (
	noSpan    = layout.Span{First: math.MaxUint32, Last: 0}
	wholeSpan = layout.Span{First: 0, Last: math.MaxUint32}
)

func byService(a, b layout.Box) int { return cmp.Compare(a.Services.Order(), b.Services.Order()) }

func byPeer(a, b layout.Box) int {
	return cmp.Or(cmp.Compare(a.Addrs.Order(), b.Addrs.Order()), cmp.Compare(a.Groups.First, b.Groups.First), byService(a, b))
}

func rangeBox(first, last policy.Addr) layout.Box {
	return layout.Box{Addrs: layout.Span{First: uint32(first), Last: uint32(last)}, Groups: noSpan, Services: wholeSpan, To: id.Forever}
}

// ruleBox has every version.
func ruleBox(r *policy.Rule) layout.Box {
	b := rangeBox(r.CIDR.Addr, r.CIDR.Last())
	if r.Peer != 0 {
		b.Addrs, b.Groups = noSpan, layout.Span{First: uint32(r.Peer), Last: uint32(r.Peer)}
	}
	if r.Proto != policy.AnyProto {
		b.Services = layout.Span{First: uint32(r.Proto)<<16 | uint32(r.Lo), Last: uint32(r.Proto)<<16 | uint32(r.Hi)}
	}
	return b
}

func entryBox(list id.Group, entry policy.Prefix) layout.Box {
	b := rangeBox(entry.Addr, entry.Last())
	b.Groups = layout.Span{First: uint32(list), Last: uint32(list)}
	return b
}

// treeCells and appendBoxes take a tree's root, or zero for none.
func (s *store) treeCells(root uint32) int {
	if root == 0 {
		return 0
	}
	return int(at[layout.Node](s, root).Cells)
}

func (s *store) appendBoxes(boxes []layout.Box, root uint32) []layout.Box {
	for i := range uint32(s.treeCells(root)) {
		if n := at[layout.Node](s, root+i); n.Cells == 1 {
			boxes = append(boxes, n.Box)
		}
	}
	return boxes
}

// appendWindow appends a tree of those of the boxes that are within the window.
func appendWindow(cells []layout.Cell, boxes []layout.Box, floor id.Version) []layout.Cell {
	boxes = slices.DeleteFunc(boxes, func(b layout.Box) bool { return b.To <= max(b.From, floor) })
	if len(boxes) == 0 {
		boxes = append(boxes, layout.Box{}) // which no version is within
	}
	return appendTree(cells, boxes)
}

// divide parts boxes by when they end, latest first, so that a search of one version passes over the others, and can go on
// from each rule to the one that it replaced. Those that end together it parts by their services or, if crowded, by their peers.
func divide(boxes []layout.Box) (parts [][]layout.Box, timed, crowded bool) {
	if timed = slices.ContainsFunc(boxes, func(b layout.Box) bool { return b.To != boxes[0].To }); timed {
		slices.SortFunc(boxes, func(a, b layout.Box) int { return cmp.Compare(b.To, a.To) })
		if living := slices.IndexFunc(boxes, func(b layout.Box) bool { return b.To != id.Forever }); living > 0 {
			return [][]layout.Box{boxes[:living], boxes[living:]}, true, false
		}
	} else {
		slices.SortFunc(boxes, byService)
		middle, sharing := boxes[len(boxes)/2].Services.First, 0
		for _, b := range boxes {
			if b.Services.First <= middle && middle <= b.Services.Last {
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
	return slices.AppendSeq(make([][]layout.Box, 0, fanout), slices.Chunk(boxes, each)), timed, crowded
}

func appendTree(cells []layout.Cell, boxes []layout.Box) []layout.Cell {
	root, bounds := len(cells), boxes[0]
	cells = append(cells, layout.Cell{})
	if len(boxes) > 1 {
		parts, timed, crowded := divide(boxes)
		for _, part := range parts {
			child := len(cells)
			cells = appendTree(cells, part)
			b := &bpf.As[layout.Node](&cells[child]).Box
			bounds = layout.Box{
				Addrs: bounds.Addrs.Join(b.Addrs), Groups: bounds.Groups.Join(b.Groups), Services: bounds.Services.Join(b.Services),
				From: min(bounds.From, b.From), To: max(bounds.To, b.To),
			}
		}
		for child := root + 1; child < len(cells) && !timed; child += int(bpf.As[layout.Node](&cells[child]).Cells) {
			if n := bpf.As[layout.Node](&cells[child]); !crowded {
				n.Rest = uint32(len(cells) - child)
			} else if bounds.Groups == noSpan {
				n.RestByAddr = uint32(len(cells) - child)
			}
		}
	}
	size := uint32(len(cells) - root)
	*bpf.As[layout.Node](&cells[root]) = layout.Node{Record: layout.Record{Cells: size}, Box: bounds, Rest: size}
	return cells
}

// ruleList is a tree's rules, and what an update does to them.
type ruleList struct {
	key   layout.Key
	boxes []layout.Box
	edits []*ruleEdit
	adds  int
	tree  []layout.Cell // the result
}

type ruleEdit struct {
	rule    layout.Box // a ruleBox or an entryBox
	version id.Version
	kind    policy.OpKind
}

func newRuleEdit(v id.Version, kind policy.OpKind, rule layout.Box) ruleEdit {
	switch kind {
	case policy.AddBlock, policy.AddRange: // It counts for the whole window.
		kind, v = policy.AddRule, 0
	case policy.AddEntries:
		kind = policy.AddRule
	case policy.RemoveBlock, policy.RemoveEntries, policy.RemoveRange:
		kind = policy.RemoveRule
	}
	return ruleEdit{rule, v, kind}
}

func (l *ruleList) note(e *ruleEdit) {
	l.edits = append(l.edits, e)
	if e.kind == policy.AddRule {
		l.adds++
	}
}

func (l *ruleList) build(floor id.Version) {
	boxes := l.boxes
	live := make(map[layout.Box]int, len(boxes)+l.adds) // the place of each rule that has not ended, by its ruleBox
	for i, b := range boxes {
		b.From = 0
		if b.To == id.Forever {
			live[b] = i
		}
	}
	for _, e := range l.edits {
		switch i, lives := live[e.rule]; {
		case e.kind == policy.ClearIngress:
			for _, i := range live {
				boxes[i].To = e.version
			}
			clear(live)
		case e.kind == policy.AddRule && !lives:
			live[e.rule] = len(boxes)
			boxes = append(boxes, e.rule)
			boxes[len(boxes)-1].From = e.version
		case e.kind == policy.RemoveRule && lives:
			boxes[i].To = e.version
			delete(live, e.rule)
		}
	}
	l.tree = appendWindow(l.tree, boxes, floor)
}
