package policy

import (
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// vmChange gives an address another VM, another form of its VM, or none.
type vmChange struct {
	version       id.Version
	addr          Addr
	previous      uint32 // the address's last change
	before, after packedVM
	// The address has had this VM, in forms that continue each other, from placed on, and with this floating address from floated on.
	placed, floated id.Version
	tenures         Tenures
}

// inherit notes how long what the change keeps has lasted.
func (t *Table) inherit(c *vmChange) {
	var wasBuf, isBuf [packedGroups]id.Group
	was, is, last := t.unpack(0, &c.before, &wasBuf), t.unpack(0, &c.after, &isBuf), t.vmChanges.at(c.previous)
	if last == nil {
		last = new(vmChange)
	}
	c.placed, c.floated, c.tenures = c.version, c.version, last.tenures.Next(was.Groups, is.Groups, c.version-last.version)
	if is.Continues(&was) {
		c.placed = last.placed
		if was.Floating == is.Floating {
			c.floated = last.floated
		}
	}
}

// binding reads what an address is bound to, from the newest version back to the floor.
type binding struct {
	vm     packedVM
	change *vmChange // the one that made vm, or nil if the floor has it
}

func (t *Table) newest(a Addr) binding {
	p := t.vms.Get(a)
	if p.alias(0) != markChanging {
		return binding{vm: p}
	}
	c := t.vmChanges.at(uint32(p.host))
	return binding{c.after, c}
}

// older steps back over one change, and reports whether there was one.
func (t *Table) older(b *binding) bool {
	if b.change == nil {
		return false
	}
	*b = binding{b.change.before, t.vmChanges.at(b.change.previous)}
	return true
}

// since is the version of the binding's change, or zero.
func (b *binding) since() id.Version {
	if b.change == nil {
		return 0
	}
	return b.change.version
}

// joined is a version from which the binding's VM has been in its i-th group.
func (b *binding) joined(i int) id.Version {
	if b.change == nil {
		return 0
	}
	return b.change.version - b.change.tenures.Of(i)
}

// rebind binds the address to a VM, or with nil to none.
func (t *Table) rebind(v id.Version, a Addr, vm *VM) {
	was, next := t.newest(a), packedVM{}
	if vm != nil {
		next = t.pack(vm, &was.vm)
	}
	switch {
	case was.vm.id() == 0 && next.id() == 0:
	case v <= t.floor && was.change == nil:
		t.release(&was.vm)
		t.settleVM(a, next)
	case was.vm.id() == 0 && was.change != nil && was.change.version == v:
		was.change.after = next // no version lacks a VM
		t.inherit(was.change)
	default:
		slot, previous := t.vms.At(a), t.vmChanges.none()
		if was.change != nil {
			previous = uint32(slot.host)
		}
		n := t.vmChanges.push(vmChange{version: v, addr: a, previous: previous, before: was.vm, after: next})
		t.inherit(t.vmChanges.at(n))
		*slot = packedVM{host: id.Host(n), rest: [2]uint32{uint32(markChanging)}}
	}
}

func (t *Table) settleVM(a Addr, vm packedVM) {
	if vm.id() == 0 {
		t.vms.Remove(a)
	} else {
		*t.vms.At(a) = vm
	}
}

func (t *Table) advanceVMs() {
	t.vmChanges.popWhile(func(n uint32, c *vmChange) bool {
		if c.version > t.floor {
			return false
		}
		t.release(&c.before)
		if uint32(t.vms.Find(c.addr).host) == n {
			t.settleVM(c.addr, c.after)
		}
		return true
	})
}

// Lookup returns the VM that has the address, and its host, if both are the same
// over the whole window. Otherwise the address can take part in no flow, and both are zero.
func (t *Table) Lookup(a Addr) (id.VM, id.Host) { return t.steady(t.newest(a)) }

func (t *Table) steady(b binding) (id.VM, id.Host) {
	if b.change != nil && b.change.placed > t.floor {
		return 0, 0
	}
	return b.vm.id(), b.vm.host
}

// Newest returns the VM that has the address at the newest version. Its ID is zero if there is none.
func (t *Table) Newest(a Addr) VM {
	var buf [packedGroups]id.Group
	b := t.newest(a)
	vm := t.unpack(a, &b.vm, &buf)
	return VM{ID: vm.ID, Addr: a, Host: vm.Host, Second: vm.Second, Groups: slices.Clone(vm.Groups), Floating: vm.Floating}
}

// Spans returns what the address is bound to over the window, oldest first.
func (t *Table) Spans(a Addr) (spans []VMSpan) {
	var buf [packedGroups]id.Group
	for b, to, more := t.newest(a), id.Forever, true; more; more = t.older(&b) {
		if vm := t.unpack(a, &b.vm, &buf); vm.ID != 0 {
			kept := VM{ID: vm.ID, Addr: a, Host: vm.Host, Second: vm.Second, Groups: slices.Clone(vm.Groups), Floating: vm.Floating}
			spans = append(spans, VMSpan{kept, Span{b.since(), to}})
		}
		to = b.since()
	}
	slices.Reverse(spans)
	return spans
}

// Len is the number of addresses that are bound at some version of the window.
func (t *Table) Len() int { return t.vms.Len() }

// Bound reports whether the address is bound at some version of the window.
func (t *Table) Bound(a Addr) bool { return t.vms.Find(a) != nil }

// Addrs yields, in no order, every address that is bound at some version of the window.
func (t *Table) Addrs() iter.Seq[Addr] { return t.vms.Keys }
