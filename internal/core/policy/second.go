package policy

import "github.com/palisade-cloud/palisade/internal/core/id"

// A live move takes a VM through four forms, and its address stays bound throughout:
//
//	Host    Second
//	source  none
//	source  target   a grant, which must be enforced before the guest may leave
//	target  source   once the guest has left
//	target  none     a revocation
//
// A second host counts from the head, and not from the floor. That lets nothing pass early, since no guest runs there until the
// grant is enforced, and by then that host has the VM's ingress rules over its whole window.

// On reports whether a host, which is not zero, is one of the VM's.
func (vm *VM) On(host id.Host) bool { return vm.Host == host || vm.Second == host }

// Hosts yields the VM's one or two hosts.
func (vm *VM) Hosts(yield func(id.Host) bool) {
	if yield(vm.Host) && vm.Second != 0 {
		yield(vm.Second)
	}
}

// Continues reports whether a form takes over the flows of the one before it. Any other change of host ends them, and waits for the floor.
func (vm *VM) Continues(was *VM) bool {
	return vm.ID == was.ID && (vm.Host == was.Host || vm.Host == was.Second && vm.Second == was.Host)
}

// Second returns the second host of the VM that Lookup finds, or zero.
func (t *Table) Second(a Addr) id.Host {
	if b := t.newest(a); b.vm.alias(0) == markWide {
		return t.wide.items[b.vm.wideIndex()].second
	}
	return 0
}
