package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestADrainWaitsForAGuestThatMayBeArriving(t *testing.T) {
	for left, want := range map[bool]string{false: "done", true: "drain that again"} {
		f, _, to, _ := handoverFixture(t)
		maintain := apply.Command{DrainHost: &apply.DrainHost{Host: to, Live: true, Maintenance: true}}
		drains := []model.Result{f.must(maintain), f.must(maintain)}
		f.filled("db")
		for _, drain := range drains {
			equal(t, "before the verdict", fmt.Sprint(drain.WaitsForVMs, f.outcome(drain.Version)), "trueopen")
		}
		f.decided(f.disk("db"), left)
		f.clear(f.tenant)
		for _, drain := range drains {
			f.outcomeHas(drain.Version, want)
		}
	}
}

func TestAStartNeverFallsBackOnAHostInMaintenance(t *testing.T) {
	for steps := range 3 {
		f, from, _ := moveFixture(t)
		db := &model.VMRef{Name: "db"}
		start := f.edits(change.Edit{StartVM: db})
		start.Actor = f.tenantToken(f.tenant)
		f.change(change.Edit{StopVM: db})
		f.report(f.vm("db"), vm.Stopped, "")
		f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from, Live: true, Maintenance: true}})
		for _, step := range moveSteps[:steps] {
			step(f, "db")
		}
		started, other := f.must(start).Version, f.addGuestHost(1000)
		f.change(moveLive("db", other))
		equal(t, "it is held off for another target", fmt.Sprint(f.spec("db").Stopped, f.outcome(started)), "trueopen")
		f.must(apply.Command{CordonHost: &apply.CordonHost{Host: other, Cordoned: true}})
		equal(t, "it stays off", f.spec("db").Stopped, true)
		f.outcomeHas(started, "failed: the host of VM db is in maintenance")
		f.refused(start, model.CodeConflict, "is in maintenance")
	}
}

func TestALiveMoveNeverGoesOnWithAColdOne(t *testing.T) {
	for _, drains := range []bool{false, true} {
		f, from, to := moveFixture(t)
		live := f.edits(moveLive("db", to))
		if drains {
			live = apply.Command{DrainHost: &apply.DrainHost{Host: from, Live: true}}
		}
		f.change(moveTo("db", to))
		f.refused(live, model.CodeConflict, "is being moved cold")
		f.prepared("db")
		f.refused(live, model.CodeConflict, "is being moved cold")
		f.report(f.vm("db"), vm.Ignored, "")
		f.must(live)
		spec := f.spec("db")
		equal(t, "the move, and the guest", fmt.Sprint(f.vm("db").Transfer, spec.Stopped, spec.Resumes), "preparing, live false true")
	}
}

func TestACrashOutlivesAMove(t *testing.T) {
	f, _, to, move := handoverFixture(t)
	f.report(f.vm("db"), vm.Crashed, "it panicked")
	f.decided(f.disk("db"), false)
	for _, step := range moveSteps {
		f.clear(f.tenant)
		step(f, "db")
	}
	f.clear(f.tenant)
	f.report(f.vm("db"), vm.Stopped, "")
	equal(t, "its host, and the move", fmt.Sprint(f.vm("db").Host, f.outcome(move)), fmt.Sprint(to, "failed: VM db is crashed: it panicked"))
	checkIndexes(t, f.Live)
	f.change(change.Edit{StartVM: &model.VMRef{Name: "db"}})
	f.report(f.vm("db"), vm.Running, "")
	status, _ := f.Status(f.vm("db"))
	equal(t, "after a start", status, model.StatusRunning)
}

func TestTheCrashOfAVMWithNoDiskOutlivesItsMove(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	f.change(createVM("web"))
	from := f.vm("web").Host
	f.report(f.vm("web"), vm.Crashed, "it was killed")
	move := f.change(change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{Name: "web"}}}).Version
	f.clear(f.tenant)
	f.report(f.vm("web"), vm.Stopped, "")
	status, why := f.Status(f.vm("web"))
	equal(t, "moved, its status, and the move", fmt.Sprintln(f.vm("web").Host != from, status, why, f.outcome(move)), "true crashed it was killed done\n")
	checkIndexes(t, f.Live)
}
