package store

import (
	"bytes"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// largeEdit is the size from which an edit is worth staging.
const largeEdit = 16 << 10

// staged is an edit whose trees were built beside other updates. They hold until the tenant's next edit.
type staged struct {
	ops   []byte
	floor id.Version
	lists ruleLists
}

type ruleLists []ruleList

// Stage builds an edit's trees, and holds up updates only to copy the rules that it starts from.
func (t *Tables) Stage(e policy.Edit) {
	if len(e.Ops) < largeEdit {
		return
	}
	s := &staged{ops: e.Ops, lists: listsOf(e.Ops)}
	t.editing.Lock()
	tenant := t.tenants[e.Tenant]
	if tenant == nil {
		t.editing.Unlock()
		return
	}
	edits := tenant.edits
	s.floor = max(tenant.floor, e.Floor)
	s.lists.start(tenant.store)
	t.editing.Unlock()

	s.lists.build(s.floor)
	t.editing.Lock()
	defer t.editing.Unlock()
	if tenant.edits == edits {
		tenant.staged = s
	}
}

// trees returns the lists that an edit leaves, which it builds unless they were staged.
func (t *tenant) trees(ops []byte) ruleLists {
	s := t.staged
	t.staged, t.edits = nil, t.edits+1
	if s != nil && s.floor <= t.floor && bytes.Equal(s.ops, ops) {
		return s.lists
	}
	lists := listsOf(ops)
	lists.start(t.store)
	lists.build(t.floor)
	return lists
}

// listsOf gathers the edits of each list by sorting. A swap of an address list touches a shelf for nearly every entry, which a map would make costly.
func listsOf(ops []byte) (lists ruleLists) {
	var edits []ruleEdit
	var order []uint64 // each edit's key, and below that its place
	note := func(k layout.Key, e ruleEdit) {
		order, edits = append(order, uint64(k)<<layout.CellBits|uint64(len(edits))), append(edits, e)
	}
	var d policy.Decoder
	for d.Reset(ops); d.Next(); {
		switch op := &d.Op; op.Kind {
		case policy.PutVM, policy.DeleteVM, policy.Renamed, policy.AddDomain, policy.RemoveDomain:
		case policy.AddEntries, policy.RemoveEntries:
			order, edits = slices.Grow(order, op.Entries.Len()), slices.Grow(edits, op.Entries.Len())
			for entry := range op.Entries.All {
				note(layout.EntryShelf(entry.Shelf()), newRuleEdit(d.Version, op.Kind, entryBox(op.Group, entry)))
			}
		default:
			note(treeOf(op), newRuleEdit(d.Version, op.Kind, ruleBox(&op.Rule)))
		}
	}
	slices.Sort(order)
	keys := 0
	for i := range order {
		if i == 0 || order[i]>>layout.CellBits != order[i-1]>>layout.CellBits {
			keys++
		}
	}
	lists, sorted := make(ruleLists, 0, keys), make([]*ruleEdit, len(order))
	for i, place := range order {
		if k := layout.Key(place >> layout.CellBits); i == 0 || k != lists[len(lists)-1].key {
			lists = append(lists, ruleList{key: k, edits: sorted[i:i]})
		}
		lists[len(lists)-1].note(&edits[place&(1<<layout.CellBits-1)])
	}
	return lists
}

func treeOf(op *policy.Op) layout.Key {
	switch {
	case op.Kind == policy.AddBlock || op.Kind == policy.RemoveBlock:
		return layout.BlockShelf(op.Rule.Direction, op.Rule.CIDR.Shelf())
	case op.Rule.Direction == policy.Egress:
		return layout.EgressKey | layout.Key(op.Group)
	}
	return layout.IngressKey | layout.Key(op.Group)
}

// carve returns an empty slice with room for n, from memory that it allocates for several of the lists that are left.
func carve[T any](free *[]T, n, left int) (room []T) {
	if len(*free) < n {
		*free = make([]T, max(n, min(n*left, 1024)))
	}
	room, *free = (*free)[:0:n], (*free)[n:]
	return room
}

// start gives each list the rules that it has now.
func (lists ruleLists) start(s *store) {
	var free []layout.Box
	for i := range lists {
		l := &lists[i]
		root := s.find(l.key)
		l.boxes = s.appendBoxes(carve(&free, s.treeCells(root)+l.adds, len(lists)-i), root)
	}
}

// longList is the length from which a list is worth another core.
const longList = 256

func (lists ruleLists) build(floor id.Version) {
	var building sync.WaitGroup
	var free []layout.Cell
	for i := range lists {
		l := &lists[i]
		n := len(l.boxes) + l.adds
		l.tree = carve(&free, treeSize(n)+min(n/2, fanout), len(lists)-i)
		if n >= longList && len(lists) > 1 {
			building.Go(func() { l.build(floor) })
		} else {
			l.build(floor)
		}
	}
	building.Wait()
}
