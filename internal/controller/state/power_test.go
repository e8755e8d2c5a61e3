package state

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestARestoreCutsNoGuestsPower(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	f.runGuest("web")
	f.change(change.Edit{RebootVM: &model.VMRef{Name: "db"}, Force: true}, change.Edit{StopVM: &model.VMRef{Name: "web"}, Force: true})
	f.report(f.vm("db"), vm.Running, "")
	f.report(f.vm("web"), vm.Stopped, "")
	f.restore()
	equal(t, "a power cut is ordered", f.spec("db").Force || f.spec("web").Force, false)
	f.change(change.Edit{StartVM: &model.VMRef{Name: "web"}})
	equal(t, "a start orders one", f.spec("web").Force, false)
	f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}, Force: true})
	equal(t, "force still works", f.spec("db").Force, true)
}

func TestARestoredSuspensionCutsNoGuestsPower(t *testing.T) {
	f := newFixture(t, 40, "10.0.0.0/20")
	f.change(createVMs("a", model.SweptAtOnce+1))
	f.change(change.Edit{SuspendTenant: new(change.SuspendTenant), Force: true})
	last := f.TenantEntry(f.tenant).PowerSweep.Left[0]
	f.restore()
	f.must(apply.Command{PowerSweep: f.tenant})
	equal(t, "stopped, and forced", [2]bool{f.FindVM(last).Stopped, f.FindVM(last).Force}, [2]bool{true, false})
}

func TestAResizeIsNotConfirmedWhileTheGuestHasItsOldSize(t *testing.T) {
	f, _, _ := moveFixture(t)
	db := model.VMRef{Name: "db"}
	resize := change.Edit{UpdateVM: &change.UpdateVM{VM: db, Size: &model.Size{CPUs: 3}}}
	f.change(resize)
	f.report(f.vm("db"), vm.Ignored, "")
	for _, edit := range []change.Edit{resize, {UpdateVM: &change.UpdateVM{VM: db, DiskMiB: 2 * imageMiB}}} {
		f.outcomeHas(f.change(edit).Version, "has not obeyed the power button")
	}
}

func TestASweepIsAwaitedEvenIfItsFirstStepAsksNothing(t *testing.T) {
	f := newFixture(t, 40, "10.0.0.0/20")
	f.change(createVMs("a", model.SweptAtOnce))
	f.change(suspendTenant)
	for _, v := range slices.Collect(f.AllVMs()) {
		f.report(v, vm.Stopped, "")
		f.change(change.Edit{StopVM: &model.VMRef{ID: v.ID}})
	}
	f.change(resumeTenant, createVM("z"))
	f.clear(f.tenant)
	suspended := f.change(suspendTenant)
	equal(t, "the write and the trail wait", suspended.WaitsForVMs && f.AwaitsVMs(f.tenant, suspended.Version), true)
}

func TestARepeatedResumptionWaitsToo(t *testing.T) {
	f, _, _ := moveFixture(t)
	f.change(suspendTenant)
	f.report(f.vm("db"), vm.Stopped, "")
	f.change(resumeTenant)
	again := f.change(resumeTenant).Version
	f.clear(f.tenant)
	equal(t, "while the VM is off", f.outcome(again), "open")
	f.report(f.vm("db"), vm.Running, "")
	equal(t, "once it runs", f.outcome(again), "done")
}
