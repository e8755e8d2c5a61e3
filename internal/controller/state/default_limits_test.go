package state

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestLimitsReachTheHostWithNoRestart(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("db"))
	boot := f.vm("db").Boot
	told := func(want vm.Limits) {
		t.Helper()
		specs, reassigned := f.Assignments(f.vm("db").Host)
		equal(t, "the limits", specs[0].Limits, want)
		equal(t, "the boot", specs[0].Boot, boot)
		equal(t, "when the host was told", reassigned, f.Ledger().Version())
	}
	limit := func(p change.LimitsPatch) change.Edit {
		return change.Edit{LimitVM: &change.LimitVM{VM: model.VMRef{Name: "db"}, Limits: p}}
	}
	told(store.BuiltInLimits)
	f.change(limit(change.LimitsPatch{Bandwidth: new(2000)}))
	told(vm.Limits{Bandwidth: 2000}.Or(store.BuiltInLimits))
	f.must(apply.Command{DefaultLimits: &change.LimitsPatch{Bandwidth: new(100), DiskIOPS: new(50), DiskMiB: new(7)}})
	f.Live = reload(t, f.Live)
	told(vm.Limits{Bandwidth: 2000, DiskIOPS: 50, DiskMiB: 7})
	f.change(limit(change.LimitsPatch{Bandwidth: new(0), DiskMiB: new(9)}))
	told(vm.Limits{Bandwidth: 100, DiskIOPS: 50, DiskMiB: 9})
	for _, mark := range []*string{new(" mine "), nil} {
		f.change(change.Edit{LimitVM: &change.LimitVM{VM: model.VMRef{Name: "db"}, Limits: change.LimitsPatch{DiskMiB: new(9)}, Mark: mark}})
		f.Live = reload(t, f.Live)
		equal(t, "the mark", f.vm("db").LimitsMark, "mine")
	}
	for _, bad := range []change.LimitsPatch{{}, {Bandwidth: new(-1)}, {DiskIOPS: new(1 << 32)}} {
		f.refused(f.edits(limit(bad)), model.CodeInvalid)
		f.refused(apply.Command{DefaultLimits: &bad}, model.CodeInvalid)
	}
}

func TestLimitsReachTheTargetOfALiveMove(t *testing.T) {
	f, _, to, _ := handoverFixture(t)
	told := f.Assignment(to)
	parts := f.change(change.Edit{LimitVM: &change.LimitVM{VM: model.VMRef{Name: "db"}, Limits: change.LimitsPatch{DiskIOPS: new(50)}}}).Amended
	told.Amend(new(f.Amendment(to, slices.DeleteFunc(parts, func(part model.Amended) bool { return part.Host != to }))))
	equal(t, "the limits that come with the disk", told.Disks[0].Limits, vm.Limits{DiskIOPS: 50}.Or(store.BuiltInLimits))
}
