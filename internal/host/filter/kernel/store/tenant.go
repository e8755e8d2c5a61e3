package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/outermap"
)

// tenant is a store that holds what a policy.Table does. Every fact has its life,
// which the program holds against the floor, so a move of the floor rewrites nothing.
type tenant struct {
	*store
	host id.Host
	// moved has the addresses whose VMs on this host have changed since the last commit.
	moved []policy.Addr
	// writing is held to change the store, and by Stage to read it. It guards the next three too.
	writing sync.Mutex
	closed  bool
	// staged, unless nil, follows the last of its edits.
	staged *staged
	edits  uint64

	// newest is the version of its last op. The program has settled, and next takes its place once turns more have passed.
	newest        id.Version
	settled, next layout.Checkpoint
	turns         int

	deadlines policy.Deadlines
}

const checkpointTurns = 32

func loadTenant(outerMap *outermap.Map, host id.Host, table *policy.Table) (*tenant, error) {
	keys, cells := table.Len(), table.Len()
	for g := range table.Groups() {
		keys, cells = keys+2, cells+treeSize(len(table.Rules(g)))
	}
	s, err := newStore(outerMap, keys, cells)
	if err != nil {
		return nil, err
	}
	t := &tenant{store: s, host: host}
	if err := t.edit(table.Encode(), table.Floor()); err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *tenant) close() []uint32 {
	t.writing.Lock()
	defer t.writing.Unlock()
	t.unstage()
	t.closed = true
	return t.store.close()
}

// edit costs a cell for each VM that it changes, and the size of each list of rules.
func (t *tenant) edit(ops []byte, floor id.Version) error {
	t.floor = max(t.floor, floor)
	lists := t.trees(ops)
	var retimed []id.Group
	var blockKinds, entryKinds uint64
	var d policy.Decoder
	for d.Reset(ops); d.Next(); {
		op := &d.Op
		if d.Version != t.newest {
			t.newest, t.turns = d.Version, t.turns-1
		}
		if op.Kind == policy.AddBlock {
			blockKinds |= layout.BlockKind(op.Rule.Direction, op.Rule.CIDR.Shelf().Bits)
		}
		for entry := range op.Entries.All {
			entryKinds |= layout.EntryKind(entry.Shelf().Bits)
		}
		if op.EditsDomain() {
			entryKinds |= layout.DomainKind
			if err := t.setDomain(d.Version, op); err != nil {
				return err
			}
		}
		if t.deadlines.Follow(op) {
			retimed = append(retimed, op.Group)
		}
		if op.Kind == policy.PutVM || op.Kind == policy.DeleteVM {
			err := t.rebind(d.Version, op)
			if err == nil && op.Kind == policy.PutVM && op.VM.On(t.host) {
				err = t.float(d.Version, &op.VM)
			}
			if err != nil {
				return err
			}
		}
	}
	return errors.Join(t.putTrees(lists), t.addKinds(layout.BlockKindsKey, blockKinds), t.addKinds(layout.EntryKindsKey, entryKinds), t.saveDeadlines(retimed))
}

func (t *tenant) addKinds(k layout.Key, kinds uint64) error {
	if kinds == 0 || kinds&^t.fact(k)[0] == 0 {
		return nil
	}
	return t.setFact(k, kinds|t.fact(k)[0])
}

func (t *tenant) putTrees(lists ruleLists) error {
	err := t.reserve(len(lists), lists.cells()) // so that the store moves once at most
	for _, l := range lists {
		if err == nil {
			err = t.put(l.key, l.tree)
		}
	}
	return err
}

// checkpoint returns the one that the program gets with the update in hand, whose edits have been made.
func (t *tenant) checkpoint() layout.Checkpoint {
	if t.turns <= 0 {
		t.settled, t.next, t.turns = t.next, layout.Checkpoint{Update: t.update, Version: t.newest}, checkpointTurns
	}
	return t.settled
}

// hasRange reports whether the newest version has the address in a range.
func (t *tenant) hasRange(a policy.Addr) bool {
	return slices.ContainsFunc(t.appendBoxes(nil, t.find(layout.RangesKey)), func(b layout.Box) bool {
		return b.To == id.Forever && b.Addrs.First <= uint32(a) && uint32(a) <= b.Addrs.Last
	})
}

// binding returns the address's newest form and its cell, or else one that has ended.
func (t *tenant) binding(a policy.Addr) (layout.Binding, uint32) {
	if n := t.find(layout.BindingKey | layout.Key(a)); n != 0 {
		return *at[layout.Binding](t.store, n), n
	}
	return layout.Binding{VM: layout.EndedFlag}, 0
}

func (t *tenant) rebind(v id.Version, op *policy.Op) error {
	var cells [3]layout.Cell
	if err := t.reserve(1, len(cells)); err != nil {
		return err
	}
	vm, b, size := &op.VM, bpf.As[layout.Binding](&cells), 1
	was, n := t.binding(vm.Addr)
	switch {
	case op.Kind == policy.DeleteVM && was.Ended():
		return nil
	case op.Kind == policy.DeleteVM:
		*b = layout.Binding{VM: was.VM | layout.EndedFlag, Host: was.Host, Second: was.Second, Since: was.Since, From: v, Older: n}
	case vm.Continues(&policy.VM{ID: was.VM &^ layout.EndedFlag, Host: was.Host, Second: was.Second}) && (!was.Ended() || was.From == v):
		*b = layout.Binding{VM: vm.ID, Host: vm.Host, Second: vm.Second, Since: was.Since, From: v, Older: n}
	default:
		*b = layout.Binding{VM: vm.ID, Host: vm.Host, Second: vm.Second, Since: v, From: v}
	}
	groups := unsafe.Slice(&b.Groups[0], layout.MostGroups)
	if copy(groups, vm.Groups) < len(vm.Groups) {
		return fmt.Errorf("%s is in %d groups, and the kernel filter has room for %d", vm.ID, len(vm.Groups), len(groups))
	}
	slices.Sort(groups[:len(vm.Groups)])
	if len(vm.Groups) > len(b.Groups) {
		size++
	}
	if !b.Ended() && b.Older != 0 && v > t.floor {
		if was.Ended() { // No version lacks the VM.
			b.Older = was.Older
		}
		*bpf.As[policy.Tenures](&cells[2]), size = t.tenures(b.Older, groups[:len(vm.Groups)], v), 3
	}
	if b.On(t.host) {
		t.moved = append(t.moved, vm.Addr)
	}
	return t.put(layout.BindingKey|layout.Key(vm.Addr), cells[:size])
}

// tenures are those of a form that follows the one in a cell.
func (t *tenant) tenures(older uint32, groups []id.Group, from id.Version) policy.Tenures {
	var cells [3]layout.Cell
	copy(cells[:], t.cells[older:][:at[layout.Record](t.store, older).Cells])
	was := bpf.As[layout.Binding](&cells)
	return bpf.As[policy.Tenures](&cells[2]).Next(unsafe.Slice(&was.Groups[0], layout.MostGroups), groups, from-was.From)
}
