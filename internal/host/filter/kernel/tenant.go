package kernel

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// tenant is a store that holds what a policy.Table does. Every fact has its life,
// which the program holds against the floor, so a move of the floor rewrites nothing.
type tenant struct {
	*store
	host id.Host
	// moved has the addresses whose VMs on this host have changed since the last commit.
	moved []policy.Addr
	// staged, unless nil, follows the last of its edits.
	staged *staged
	edits  uint64

	// newest is the version of its last op. The program has settled, and next takes its place once turns more have passed.
	newest        id.Version
	settled, next checkpoint
	turns         int
}

// A checkpoint says that no update after this one changed a version before this one. So a flow that was allowed since
// need not be judged by those versions again, and an open flow pays for a long window only once. The zero value says nothing.
type checkpoint struct {
	update  uint64
	version id.Version
}

const checkpointTurns = 32

func loadTenant(outerMap *outerMap, host id.Host, table *policy.Table) (*tenant, error) {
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

// edit costs a cell for each VM that it changes, and the size of each list of rules.
func (t *tenant) edit(ops []byte, floor id.Version) error {
	t.floor = max(t.floor, floor)
	lists := t.trees(ops)
	var d policy.Decoder
	for d.Reset(ops); d.Next(); {
		op := &d.Op
		if d.Version != t.newest {
			t.newest, t.turns = d.Version, t.turns-1
		}
		if op.Kind == policy.PutVM || op.Kind == policy.DeleteVM {
			err := t.rebind(d.Version, op)
			if err == nil && op.Kind == policy.PutVM && op.VM.Host == t.host {
				err = t.float(d.Version, &op.VM)
			}
			if err != nil {
				return err
			}
		}
	}
	cells := 0
	for _, l := range lists {
		cells += len(l.tree)
	}
	err := t.reserve(cells) // so that the store moves once at most
	for k, l := range lists {
		if err == nil {
			err = t.put(k, l.tree)
		}
	}
	return err
}

// checkpoint returns the one that the program gets with the update in hand, whose edits have been made.
func (t *tenant) checkpoint() checkpoint {
	if t.turns <= 0 {
		t.settled, t.next, t.turns = t.next, checkpoint{t.update, t.newest}, checkpointTurns
	}
	return t.settled
}

// binding returns the address's newest form and its cell, or else one that has ended.
func (t *tenant) binding(a policy.Addr) (binding, uint32) {
	if n := t.find(bindingKey | key(a)); n != 0 {
		return *at[binding](t.store, n), n
	}
	return binding{vm: endedFlag}, 0
}

func (t *tenant) rebind(v id.Version, op *policy.Op) error {
	var cells [3]cell
	if err := t.reserve(len(cells)); err != nil {
		return err
	}
	vm, b, size := &op.VM, as[binding](&cells), 1
	was, n := t.binding(vm.Addr)
	switch {
	case op.Kind == policy.DeleteVM && was.ended():
		return nil
	case op.Kind == policy.DeleteVM:
		*b = binding{vm: was.vm | endedFlag, host: was.host, since: was.since, from: v, older: n}
	case was.vm&^endedFlag == vm.ID && was.host == vm.Host && (!was.ended() || was.from == v):
		*b = binding{vm: vm.ID, host: vm.Host, since: was.since, from: v, older: n}
	default:
		*b = binding{vm: vm.ID, host: vm.Host, since: v, from: v}
	}
	groups := unsafe.Slice(&b.groups[0], mostGroups)
	if copy(groups, vm.Groups) < len(vm.Groups) {
		return fmt.Errorf("%s is in %d groups, and the kernel filter has room for %d", vm.ID, len(vm.Groups), len(groups))
	}
	if slices.Sort(groups[:len(vm.Groups)]); len(vm.Groups) > len(b.groups) {
		size++
	}
	if !b.ended() && b.older != 0 && v > t.floor {
		if was.ended() { // No version lacks the VM.
			b.older = was.older
		}
		*as[policy.Tenures](&cells[2]), size = t.tenures(b.older, groups[:len(vm.Groups)], v), 3
	}
	if b.host == t.host {
		t.moved = append(t.moved, vm.Addr)
	}
	return t.put(bindingKey|key(vm.Addr), cells[:size])
}

// tenures are those of a form that follows the one in a cell.
func (t *tenant) tenures(older uint32, groups []id.Group, from id.Version) policy.Tenures {
	var cells [3]cell
	copy(cells[:], t.cells[older:][:at[record](t.store, older).cells])
	was := as[binding](&cells)
	return as[policy.Tenures](&cells[2]).Next(unsafe.Slice(&was.groups[0], mostGroups), groups, from-was.from)
}
