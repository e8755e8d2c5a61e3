package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestATenantsOpenConditionsAreBoundedTogether(t *testing.T) {
	f := newFixture(t, 16, "10.0.0.0/21")
	f.change(createVM("web"))
	f.clear(f.tenant)
	f.says(vm.Running)
	var starts, deletes []change.Edit
	for _, v := range f.change(change.Edit{CreateVM: &change.CreateVM{Count: model.MaxVMsPerChange}}).VMs {
		starts, deletes = append(starts, change.Edit{StartVM: &model.VMRef{ID: v}}), append(deletes, change.Edit{DeleteVM: &model.VMRef{ID: v}})
	}
	again := &apply.Command{Actor: f.operator, At: f.now, Change: &change.Change{Tenant: f.tenant, Edits: starts}}
	for range change.MaxOpenConditions/model.MaxVMsPerChange - 1 {
		if err := f.Apply(again).Err; err != nil {
			t.Fatal(err)
		}
	}
	for name, s := range map[string]*Live{"the state": f.Live, "its snapshot": reload(t, f.Live)} {
		if _, err := again.DryRun(s.View); err == nil || err.Code != model.CodeWindowFull {
			t.Errorf("past the bound, %s gave %v", name, err)
		}
	}
	f.change(rebootWeb) // it owes nothing
	f.change(stopWeb)
	f.change(deletes...)
	f.clear(f.tenant)
	f.change(startWeb)
	equal(t, "the conditions left", f.OpenConditions(f.tenant), 3)
}
