package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestATenantsOpenConditionsAreBoundedTogether(t *testing.T) {
	f := newFixture(t, 16, "10.0.0.0/21")
	f.change(createVM("web"))
	f.clear(f.tenant)
	f.says(vm.Running)
	var starts, deletes []Edit
	for _, v := range f.change(Edit{CreateVM: &CreateVM{Count: MaxVMsPerChange}}).VMs {
		starts, deletes = append(starts, Edit{StartVM: &VMRef{ID: v}}), append(deletes, Edit{DeleteVM: &VMRef{ID: v}})
	}
	again := &Command{Actor: f.operator, At: f.now, Change: &Change{Tenant: f.tenant, Edits: starts}}
	for range maxOpenConditions/MaxVMsPerChange - 1 {
		if err := f.Apply(again).Err; err != nil {
			t.Fatal(err)
		}
	}
	for name, s := range map[string]*State{"the state": f.State, "its snapshot": reload(t, f.State)} {
		if _, err := s.DryRun(again); err == nil || err.Code != CodeWindowFull {
			t.Errorf("past the bound, %s gave %v", name, err)
		}
	}
	f.change(rebootWeb) // it owes nothing
	f.change(stopWeb)
	f.change(deletes...)
	f.clear(f.tenant)
	f.change(startWeb)
	equal(t, "the conditions left", f.operations.openCount.Get(f.tenant), 3)
}
