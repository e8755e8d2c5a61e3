package reconcile

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Runs lists a host's VMs, each with the size that it is billed for now. want is nil if the host has no assignment yet,
// and the list then has only running guests, and vm.Unlisted.
func Runs(want *vm.Assignment, listed []vm.Status, leased bool) (runs []vm.Run) {
	size := func(s vm.Status, assigned vm.Size) vm.Size {
		if leased && s.Phase == vm.Running && !s.Signs.Has(vm.NoRoom) {
			return cmp.Or(s.Size, assigned)
		}
		return vm.Size{}
	}
	statuses := make(map[id.VM]vm.Status, len(listed))
	for _, s := range listed {
		statuses[s.ID] = s
		if want == nil && s.Size != (vm.Size{}) { // Only a real guest's driver knows that.
			runs = append(runs, vm.Run{Tenant: s.Instance.Tenant, VM: s.ID, Size: size(s, s.Size)})
		}
	}
	if want == nil {
		return append(runs, vm.Run{VM: vm.Unlisted})
	}
	for _, spec := range want.Specs {
		run := vm.Run{Tenant: spec.Tenant, VM: spec.ID, Name: spec.Name, DiskMiB: spec.DiskMiB}
		if s := statuses[spec.ID]; s.Instance.Fits(spec.Instance()) {
			run.Size = size(s, spec.Size())
		}
		runs = append(runs, run)
	}
	// A live move can end with no controller, and the guest then runs here before it is assigned.
	for _, s := range listed {
		if disk := want.Disk(id.Disk(s.Instance.Serial)); disk.Arrives() && want.Spec(s.ID) == nil && !s.Signs.Has(vm.Arriving) {
			runs = append(runs, vm.Run{Tenant: disk.Tenant, VM: s.ID, Size: size(s, disk.Source.Guest.Size), DiskMiB: disk.SizeMiB})
		}
	}
	return runs
}
