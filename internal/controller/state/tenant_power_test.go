package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestARestoreCutsNoGuestsPower(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	f.runGuest("web")
	f.change(Edit{RebootVM: &VMRef{Name: "db"}, Force: true}, Edit{StopVM: &VMRef{Name: "web"}, Force: true})
	f.report(f.vm("db"), vm.Running, "")
	f.report(f.vm("web"), vm.Stopped, "")
	f.restore()
	equal(t, "a power cut is ordered", f.spec("db").Force || f.spec("web").Force, false)
	f.change(Edit{StartVM: &VMRef{Name: "web"}})
	equal(t, "a start orders one", f.spec("web").Force, false)
	f.change(Edit{StopVM: &VMRef{Name: "db"}, Force: true})
	equal(t, "force still works", f.spec("db").Force, true)
}

func TestARestoredSuspensionCutsNoGuestsPower(t *testing.T) {
	f := newFixture(t, 40, "10.0.0.0/20")
	f.change(createVMs("a", SweptAtOnce+1))
	f.change(Edit{SuspendTenant: new(SuspendTenant), Force: true})
	last := f.tenants.Get(f.tenant).PowerSweep.Left[0]
	f.restore()
	f.must(Command{PowerSweep: f.tenant})
	equal(t, "stopped, and forced", [2]bool{f.FindVM(last).Stopped, f.FindVM(last).Force}, [2]bool{true, false})
}

func TestAResizeIsNotConfirmedWhileTheGuestHasItsOldSize(t *testing.T) {
	f, _, _ := moveFixture(t)
	db := VMRef{Name: "db"}
	resize := Edit{UpdateVM: &UpdateVM{VM: db, Size: &Size{CPUs: 3}}}
	f.change(resize)
	f.report(f.vm("db"), vm.Ignored, "")
	for _, edit := range []Edit{resize, {UpdateVM: &UpdateVM{VM: db, DiskMiB: 2 * imageMiB}}} {
		f.outcomeHas(f.change(edit).Version, "has not obeyed the power button")
	}
}

func TestASweepIsAwaitedEvenIfItsFirstStepAsksNothing(t *testing.T) {
	f := newFixture(t, 40, "10.0.0.0/20")
	f.change(createVMs("a", SweptAtOnce))
	f.change(suspendTenant)
	for _, v := range byKey(&f.vms) {
		f.report(v, vm.Stopped, "")
		f.change(Edit{StopVM: &VMRef{ID: v.ID}})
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
