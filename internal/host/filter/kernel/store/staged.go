package store

import (
	"bytes"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// staged is an edit whose trees were built beside other updates. They hold until the tenant's next edit.
type staged struct {
	ops   []byte
	floor id.Version
	lists ruleLists
	// next is nil, or a successor of the tenant's store that has the trees already, at roots.
	next  *store
	roots []uint32
}

type ruleLists []ruleList

// Stage does most of an edit's work. It holds up no update but one of the same tenant, and that only while it reads the store.
func (t *Tables) Stage(e policy.Edit) {
	if len(e.Ops) < filter.LargeEdit {
		return
	}
	s := &staged{ops: e.Ops, lists: listsOf(e.Ops)}
	t.editing.Lock()
	tenant := t.tenants[e.Tenant]
	t.editing.Unlock()
	var edits uint64
	started := tenant != nil && tenant.unlessClosed(func() {
		edits, s.floor = tenant.edits, max(tenant.floor, e.Floor)
		s.lists.start(tenant.store)
	})
	if !started {
		return
	}
	s.lists.build(s.floor)
	tenant.unlessClosed(func() {
		if tenant.edits == edits {
			s.fill(tenant.store)
			tenant.unstage()
			tenant.staged = s
		}
	})
}

// unlessClosed calls a function that reads the store beside updates, and reports whether it did.
func (t *tenant) unlessClosed(read func()) bool {
	t.writing.Lock()
	defer t.writing.Unlock()
	if !t.closed {
		read()
	}
	return !t.closed
}

// fill makes the store's successor, if the trees would move the store or are a good part of it. If it cannot, the edit says why.
func (s *staged) fill(old *store) {
	cells := s.lists.cells()
	if old.fits(len(s.lists), cells) && cells < int(old.header().Used)/8 {
		return
	}
	replaced := make([]bool, old.header().Used)
	for i := range s.lists {
		replaced[old.find(s.lists[i].key)] = true
	}
	next, err := old.successor(len(s.lists), cells, func(k layout.Key, n uint32) bool { return !replaced[n] && old.needs(k, n) })
	if err != nil {
		return
	}
	for i := range s.lists {
		s.roots = append(s.roots, next.header().Used)
		_ = next.put(s.lists[i].key, s.lists[i].tree) // there is space
	}
	s.next, s.lists = next, nil
}

func (t *tenant) unstage() {
	if t.staged != nil && t.staged.next != nil {
		t.staged.next.close()
	}
	t.staged = nil
}

// trees returns the lists that an edit has yet to put in the store. It builds them unless they were staged.
func (t *tenant) trees(ops []byte) ruleLists {
	s := t.staged
	t.edits++
	if s == nil || s.floor > t.floor || !bytes.Equal(s.ops, ops) {
		t.unstage()
		lists := listsOf(ops)
		lists.start(t.store)
		lists.build(t.floor)
		return lists
	}
	if t.staged = nil; s.next != nil {
		t.moveTo(s.next)
		for _, root := range s.roots {
			at[layout.Record](t.store, root).Update = t.update
		}
	}
	return s.lists
}

func (lists ruleLists) cells() (n int) {
	for i := range lists {
		n += len(lists[i].tree)
	}
	return n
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
	case op.EditsRange():
		return layout.RangesKey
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
