package state

import (
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var (
	webRef                       = &model.VMRef{Name: "web"}
	startWeb, stopWeb, rebootWeb = change.Edit{StartVM: webRef}, change.Edit{StopVM: webRef}, change.Edit{RebootVM: webRef}
)

func withRunningWeb(t *testing.T) *fixture {
	f := newFixture(t, 2, "10.0.0.0/24")
	f.change(createVM("web"))
	f.clear(f.tenant)
	f.says(vm.Running)
	return f
}

func (f *fixture) says(phase vm.Phase) model.Result {
	v := f.vm("web")
	return f.must(apply.Command{Reports: []model.VMReport{{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Phase: phase, Reason: "so it is"}}}})
}

// stands words an operation, as a replica that has loaded a snapshot sees it.
func (f *fixture) stands(v id.Version) string {
	switch op := reload(f.t, f.Live).Operation(f.tenant, v); {
	case op.Failure != nil:
		return "failed"
	case op.Problem() != "":
		return "in trouble"
	case len(op.Open) > 0:
		return "open"
	case op.Forgotten:
		return "forgotten"
	}
	return "done"
}

func TestHowAnOperationEnds(t *testing.T) {
	says := func(p vm.Phase) func(*fixture) { return func(f *fixture) { f.says(p) } }
	does := func(e change.Edit) func(*fixture) { return func(f *fixture) { f.change(e) } }
	enforced := func(f *fixture) { f.clear(f.tenant) }
	lost := func(f *fixture) { f.lose(f.vm("web").Host) }
	type steps = []func(*fixture)
	for name, test := range map[string]struct {
		edit  change.Edit
		steps steps
		want  string // after each step
	}{
		"a stop":                     {stopWeb, steps{enforced, says(vm.Stopped)}, "open, done"},
		"a stop that is obeyed late": {stopWeb, steps{says(vm.Ignored), says(vm.Stopped)}, "in trouble, done"},
		"a stop that needs force":    {stopWeb, steps{says(vm.Ignored), does(change.Edit{StopVM: webRef, Force: true}), says(vm.Stopped)}, "in trouble, failed, failed"},
		"a stop that is called off":  {stopWeb, steps{says(vm.Ignored), does(startWeb), says(vm.Running)}, "in trouble, failed, failed"},
		"a stop and then a start":    {stopWeb, steps{does(startWeb), says(vm.Crashed)}, "open, done"},
		"a stop and then a delete":   {stopWeb, steps{does(deleteVM("web")), enforced}, "open, done"},
		"a stop and then a move":     {stopWeb, steps{does(change.Edit{MoveVM: &change.MoveVM{VM: *webRef}}), says(vm.Stopped), enforced}, "open, open, done"},
		"a stop on a lost host":      {stopWeb, steps{lost}, "in trouble"},
		"a start that is retried":    {rebootWeb, steps{says(vm.Failed), says(vm.Running)}, "in trouble, done"},
		"a failed VM is deleted":     {rebootWeb, steps{says(vm.Failed), does(deleteVM("web")), enforced}, "in trouble, failed, failed"},
		"a crash at the start":       {rebootWeb, steps{says(vm.Crashed), does(startWeb), says(vm.Running)}, "failed, failed, failed"},
		"a crash after the start":    {rebootWeb, steps{says(vm.Running), says(vm.Crashed)}, "done, done"},
		"a host that shuts down":     {rebootWeb, steps{says(vm.Stopped), says(vm.Running)}, "in trouble, done"},
		"a start that changes none":  {startWeb, steps{enforced}, "done"},
		"a start with no evidence":   {change.Edit{StartVM: webRef, Unseen: true}, steps{enforced, says(vm.Running)}, "open, done"},
		"a resize":                   {change.Edit{UpdateVM: &change.UpdateVM{VM: *webRef, Size: &model.Size{CPUs: 2}}}, steps{enforced, says(vm.Running)}, "open, done"},
	} {
		t.Run(name, func(t *testing.T) {
			f := withRunningWeb(t)
			version := f.change(test.edit).Version
			var got []string
			for _, step := range test.steps {
				step(f)
				got = append(got, f.stands(version))
			}
			equal(t, "it is", strings.Join(got, ", "), test.want)
			equal(t, "the trail waits", f.AwaitsVMs(f.tenant, version), got[len(got)-1] == "in trouble")
		})
	}
}

func TestTheTrailLearnsWhenAStopTookHold(t *testing.T) {
	f := withRunningWeb(t)
	stop := f.change(stopWeb)
	equal(t, "its record waits", stop.Records[0].WaitsForVMs, true)
	end := f.says(vm.Stopped).Records
	equal(t, "the report completes it", len(end) == 2 && end[0].Completes == stop.Version && end[0].At == f.now && end[1].VMEvents[0].Status == model.StatusStopped, true)
	equal(t, "nothing is left", lenOf(f.View, "operations.all")+lenOf(f.View, "operations.debts")+lenOf(f.View, "operations.conditions"), 0)
}

func TestACrashMakesAVMWantedOff(t *testing.T) {
	f := withRunningWeb(t)
	crash := f.says(vm.Crashed)
	equal(t, "its host is told", slices.Contains(crash.Reassigned, f.vm("web").Host) && f.vm("web").Stopped, true)
	equal(t, "the trail has it", crash.Records[0].VMs[0].After.Stopped, true)
	f.says(vm.Stopped)
	equal(t, "its status", f.status("web"), model.StatusCrashed)
	f.change(change.Edit{UpdateVM: &change.UpdateVM{VM: *webRef, Size: &model.Size{CPUs: 2}}})
	f.must(apply.Command{DrainHost: &apply.DrainHost{Host: f.vm("web").Host}})
	equal(t, "it is off after a resize and a drain", f.vm("web").Stopped, true)
	f.change(startWeb)
	equal(t, "it is off after a start", f.vm("web").Stopped, false)
}

func TestAtTheBoundOnlyAStopIsTaken(t *testing.T) {
	f := withRunningWeb(t)
	first := f.change(rebootWeb).Version
	for range model.MaxOpenAsks - 1 {
		f.change(rebootWeb)
	}
	f.refused(f.edits(rebootWeb), model.CodeWindowFull, "web")
	f.change(stopWeb)
	f.change(change.Edit{StopVM: webRef, Force: true})
	f.refused(f.edits(stopWeb), model.CodeWindowFull)
	f.refused(f.edits(startWeb), model.CodeWindowFull)
	equal(t, "the first", f.stands(first), "open")
	f.says(vm.Stopped)
	equal(t, "the first", f.stands(first), "done")
}

func TestAFailureThatIsForgottenIsNotTakenForASuccess(t *testing.T) {
	f := withRunningWeb(t)
	var versions []id.Version
	for range apply.FailuresKept + 1 {
		versions = append(versions, f.change(rebootWeb).Version)
		f.says(vm.Crashed)
	}
	equal(t, "the oldest two", f.stands(versions[0])+", "+f.stands(versions[1]), "forgotten, failed")
	f.must(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant}})
	equal(t, "operations left", lenOf(f.View, "operations.all"), 0)
}

func TestDuringAHoldAHostThatHasNotRejoinedMayHaveALease(t *testing.T) {
	f := withRunningWeb(t)
	reboot := f.change(rebootWeb).Version
	f.must(apply.Command{Restore: &apply.Restore{Epoch: 8}})
	equal(t, "the VM", f.status("web"), model.StatusUnknown)
	equal(t, "its reboot", f.stands(reboot), "open")
	f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: f.vm("web").Host}})
	equal(t, "once its host is off", f.status("web"), model.StatusUnreachable)
}

func TestAFencedHostsVMIsUnreachableOnlyOnceItsLeaseIsLost(t *testing.T) {
	f := withRunningWeb(t)
	host := f.vm("web").Host
	f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: host}})
	equal(t, "while its lease may run", f.status("web"), model.StatusUnknown)
	f.lose(host)
	equal(t, "afterwards", f.status("web"), model.StatusUnreachable)
}

func TestAnOperatorTakesNoForgottenFailureForASuccess(t *testing.T) {
	f := withRunningWeb(t)
	failed := f.change(rebootWeb).Version
	f.says(vm.Crashed)
	equal(t, "it is forgotten while it is kept", f.Operation(id.Fleet, failed).Forgotten, false)
	deleted := f.must(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant}}).Version
	s := reload(t, f.Live)
	equal(t, "it is forgotten with its tenant", s.Operation(id.Fleet, failed).Forgotten, true)
	equal(t, "so is a later write", s.Operation(id.Fleet, deleted).Forgotten, false)
}

func TestADrainsFailureOutlivesItsTenant(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	gone, stays := f.tenant, f.newTenant("stays")
	for _, f.tenant = range []id.Tenant{stays, gone} {
		f.change(createVM("web"))
		f.clear(f.tenant)
		f.says(vm.Running)
	}
	from := f.vm("web").Host
	f.join(f.enrol(model.Size{CPUs: 8, MemoryMiB: 8192}))
	drain := f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from}}).Version
	f.clear(gone, stays)
	f.says(vm.Crashed)
	f.must(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: gone}})
	f.tenant = stays
	end := f.says(vm.Running).Records
	failed := func(r model.Record) bool { return r.Tenant == id.Fleet && r.Completes == drain && r.Failure != nil }
	equal(t, "the trail has the failure", slices.ContainsFunc(end, failed), true)
	equal(t, "a wait has it", reload(t, f.Live).Operation(id.Fleet, drain).Failure != nil, true)
}

func TestAStartDoesNotSoftenAForcedStop(t *testing.T) {
	f, cut := withRunningWeb(t), change.Edit{StopVM: webRef, Force: true}
	f.change(cut)
	f.change(startWeb)
	equal(t, "a host that missed the stop cuts the power", f.spec("web").Force, true)
	f.change(rebootWeb)
	equal(t, "it cuts that of the next guest", f.spec("web").Force, false)
	f.change(cut)
	f.says(vm.Stopped)
	f.change(startWeb)
	equal(t, "a stop that is done is still forced", f.spec("web").Force, false)
}

func TestAGuestCountsAtItsFormerSizeUntilItHasEnded(t *testing.T) {
	resize := func(cpus, memoryMiB int) change.Edit {
		return change.Edit{UpdateVM: &change.UpdateVM{VM: *webRef, Size: &model.Size{CPUs: cpus, MemoryMiB: memoryMiB}}}
	}
	for name, test := range map[string]struct {
		edits []change.Edit
		end   vm.Phase
	}{
		"it runs":        {[]change.Edit{resize(2, 128)}, vm.Running},
		"twice":          {[]change.Edit{resize(1, 256), resize(2, 128)}, vm.Running},
		"it is stopping": {[]change.Edit{stopWeb, resize(2, 128)}, vm.Stopped},
	} {
		t.Run(name, func(t *testing.T) {
			f := withRunningWeb(t)
			counts := func(want model.Size) {
				t.Helper()
				for _, s := range []*Live{f.Live, reload(t, f.Live)} {
					equal(t, "its tenant's usage", s.TenantEntry(f.tenant).Usage.Size, want)
					equal(t, "its host's", s.HostEntry(f.vm("web").Host).Used, want)
				}
			}
			f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Patch: &apply.QuotaPatch{MemoryMiB: new(640)}}})
			for _, e := range test.edits {
				f.change(e)
			}
			f.says(vm.Ignored)
			counts(model.Size{CPUs: 2, MemoryMiB: 512})
			f.refused(f.edits(createVM("next")), model.CodeQuota, "memory")
			f.says(test.end)
			counts(model.Size{CPUs: 2, MemoryMiB: 128})
			f.change(createVM("next"))
		})
	}
}
