package state

import (
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// troubles indexes what hosts have reported to be wrong with VMs.
type troubles struct {
	// down has the VMs whose status is crashed or failed.
	down                 cow.Sorted[id.VM, struct{}]
	crashed, atFlowLimit int
}

func (v *VM) isDown() bool {
	return v.Reported == vm.Crashed || v.Reported == vm.Failed && (v.Stopped || !v.halted())
}

func (s *tenancy) indexTroubles(was, now *VM) {
	t := &s.troubles
	t.atFlowLimit += set(now.Signs.Has(vm.AtFlowLimit)) - set(was.Signs.Has(vm.AtFlowLimit))
	t.crashed += set(now.Reported == vm.Crashed) - set(was.Reported == vm.Crashed)
	if was.isDown() != now.isDown() {
		include(s.gen, &t.down, max(was.ID, now.ID), now.isDown())
	}
}

// FailedVMs lists the crashed and the failed VMs of all tenants, by id.
func (s *tenancy) FailedVMs(cursor string, limit int) Page[*VM] {
	return s.pageOfVMs(&s.troubles.down, cursor, limit)
}
