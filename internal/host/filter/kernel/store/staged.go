package store

import (
	"bytes"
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

type ruleLists map[layout.Key]*ruleList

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

func listsOf(ops []byte) ruleLists {
	lists := ruleLists{}
	var d policy.Decoder
	for d.Reset(ops); d.Next(); {
		switch op := &d.Op; op.Kind {
		case policy.PutVM, policy.DeleteVM, policy.Renamed:
		case policy.AddEntries, policy.RemoveEntries:
			for entry := range op.Entries.All {
				lists.of(layout.EntryShelf(entry.Shelf())).note(d.Version, op.Kind, entryBox(op.Group, entry))
			}
		default:
			lists.of(treeOf(op)).note(d.Version, op.Kind, ruleBox(&op.Rule))
		}
	}
	return lists
}

func (lists ruleLists) of(k layout.Key) *ruleList {
	l := lists[k]
	if l == nil {
		l = new(ruleList)
		lists[k] = l
	}
	return l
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

// start gives each list the rules that it has now.
func (lists ruleLists) start(s *store) {
	for k, l := range lists {
		l.boxes = s.boxes(k)
	}
}

// longList is the length from which a list is worth another core.
const longList = 256

func (lists ruleLists) build(floor id.Version) {
	var building sync.WaitGroup
	for _, l := range lists {
		if len(l.boxes)+l.adds >= longList && len(lists) > 1 {
			building.Go(func() { l.build(floor) })
		} else {
			l.build(floor)
		}
	}
	building.Wait()
}
