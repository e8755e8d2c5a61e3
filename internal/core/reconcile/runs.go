package reconcile

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Runs lists a host's VMs, each with the size that it is billed for now.
func Runs(want *vm.Assignment, listed []vm.Status, leased bool) []vm.Run {
	sizes := make(map[id.VM]vm.Size, len(listed))
	for _, s := range listed {
		spec := want.Spec(s.ID)
		if leased && spec != nil && s.Instance.Fits(spec.Instance()) && s.Phase == vm.Running && s.Reason != vm.NoRoom {
			sizes[s.ID] = cmp.Or(s.Size, spec.Size())
		}
	}
	runs := make([]vm.Run, len(want.Specs))
	for i, spec := range want.Specs {
		runs[i] = vm.Run{Tenant: spec.Tenant, VM: spec.ID, Size: sizes[spec.ID]}
	}
	return runs
}
