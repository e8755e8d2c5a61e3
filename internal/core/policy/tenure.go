package policy

import (
	"math"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Tenures says, for each group of a form of a VM, how many versions before that form the VM joined it. With that, a verdict
// passes over the forms that a membership outlasts. A tenure may be too short, which only costs a verdict another step.
type Tenures [16]uint32

// Of is the tenure of the form's i-th group.
func (t *Tenures) Of(i int) id.Version {
	if i >= len(t) {
		return 0
	}
	return id.Version(t[i])
}

// Next gives the tenures of the form that follows, so many versions later.
func (t *Tenures) Next(was, is []id.Group, later id.Version) (next Tenures) {
	for i, g := range is[:min(len(is), len(next))] {
		if j := slices.Index(was, g); j >= 0 {
			next[i] = uint32(min(later+t.Of(j), math.MaxUint32))
		}
	}
	return next
}
