package replay

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// Scale shrinks a workload's hosts, tenants and VMs to a share of what they are. Its rates stay, and so does its mix of commands.
func Scale(spec *workload.Spec, share float64) error {
	if !(share > 0 && share <= 1) {
		return fmt.Errorf("the scale is %v, and must be above 0 and at most 1", share)
	}
	phases, spare := slices.Clone(spec.Phases), spec.SpareAddresses
	err := workload.Override{Hosts: max(1, int(share*float64(spec.Fleet.Hosts)))}.Apply(spec)
	spec.Phases, spec.SpareAddresses = phases, spare
	return err
}
