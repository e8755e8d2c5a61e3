package state

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func patchVM(name string, p change.SafeguardsPatch) change.Edit {
	return change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: name}, Safeguards: &p}}
}

func ttl(name string, seconds int) change.Edit {
	return patchVM(name, change.SafeguardsPatch{Life: &seconds})
}

// serve lets time pass with no outage. The leader logs only the commands that show that.
func (f *fixture) serve(d time.Duration) {
	for end := f.now.Add(d); f.now < end; {
		if f.now = min(f.now.Add(4*time.Second), end); f.OwesBeat(f.now) {
			f.must(apply.Command{Expire: &apply.Expire{}})
		}
	}
}

// dueAfter serves for a time, and returns what the leader would then log to end VMs.
func (f *fixture) dueAfter(d time.Duration) *apply.Expire {
	f.serve(d)
	f.Live = reload(f.t, f.Live)
	if c := new(apply.ExpiryTurns).Next(f.View, f.now); c != nil && c.VMs != nil {
		return c
	}
	return nil
}

func (f *fixture) expireAfter(d time.Duration) {
	for c := f.dueAfter(d); c != nil; c = f.dueAfter(0) {
		f.must(apply.Command{Expire: c})
	}
}

func TestAVMIsDeletedOnTimeUnlessTheLogHasAnExtensionFirst(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	f.change(createVM("job"), createVM("longer"), createVM("kept"), ttl("job", 60), ttl("longer", 60), ttl("kept", 60))
	equal(t, "what is due early", f.dueAfter(59*time.Second), nil)
	planned := f.dueAfter(time.Second)
	f.change(ttl("longer", 60), ttl("kept", 0))
	entry := f.must(apply.Command{Expire: planned}).Records[0]
	equal(t, "the entry", entry.Expired && len(entry.VMs) == 1 && entry.VMs[0].Before.Name == "job" && entry.VMs[0].After == nil, true)
	equal(t, "VMs", f.VMCount(), 2)
	f.expireAfter(time.Hour)
	equal(t, "only one is left", f.VMCount() == 1 && f.vm("kept") != nil, true)
	checkIndexes(t, f.Live)
	f.refused(f.edits(ttl("kept", -1)), model.CodeInvalid, "a ttl is from 1 second")
}

func TestAVMCannotBeProtectedAndHaveATTL(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("db"), protect("db", true))
	f.refused(f.edits(ttl("db", 60)), model.CodeProtected, "both")
	f.change(patchVM("db", change.SafeguardsPatch{Protected: new(false), Life: new(60)}))
	f.refused(f.edits(protect("db", true)), model.CodeProtected, "both")
	planned := f.dueAfter(time.Hour)
	f.change(patchVM("db", change.SafeguardsPatch{Protected: new(true), Life: new(0)}))
	f.must(apply.Command{Expire: planned})
	equal(t, "VMs", f.VMCount(), 1)
}

func TestAVMThatAnOperatorHasCutOffOutlastsItsTTL(t *testing.T) {
	for _, target := range []*model.VMRef{nil, {Name: "job"}} {
		f := newFixture(t, 1, "10.0.0.0/24")
		f.change(createVM("job"), ttl("job", 60))
		planned := f.dueAfter(time.Hour)
		f.change(change.Edit{Cut: &change.Cut{VM: target}})
		f.must(apply.Command{Expire: planned})
		f.expireAfter(time.Hour)
		equal(t, "VMs in quarantine", f.VMCount(), 1)
		equal(t, "overdue", f.VMsOverdue(f.now), 0)
		f.change(change.Edit{Lift: &change.Lift{VM: target}})
		equal(t, "overdue", f.VMsOverdue(f.now).Truncate(time.Minute), 119*time.Minute)
		f.expireAfter(0)
		equal(t, "VMs afterwards", f.VMCount(), 0)
	}
}

func TestATTLFromABackupOnlyStopsItsVM(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("doubted"), createVM("renewed"), ttl("doubted", 5400), ttl("renewed", 60))
	f.restore()
	equal(t, "what is due in the hold", f.dueAfter(time.Hour), nil)
	f.must(apply.Command{Rollout: &rollout.Command{Resume: true}})
	f.change(ttl("renewed", 60))
	f.expireAfter(time.Hour)
	v := f.vm("doubted")
	if v == nil || !v.Stopped || v.Expires != 0 || f.vm("renewed") != nil {
		t.Errorf("the VM whose extension may be lost is %+v, and the other %+v", v, f.vm("renewed"))
	}
}

func TestAGuestThatPowersItselfOffIsStopped(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	made := f.change(createVM("job"))
	f.reportSigns(f.vm("job"), vm.Crashed, vm.PoweredOff)
	equal(t, "whether its create waits for its network", f.AwaitsVMs(f.tenant, made.Version), true)
	f.clear(f.tenant)
	status, _ := f.Status(f.vm("job"))
	equal(t, "its status", status, model.StatusStopped)
	equal(t, "whether it stays off", f.vm("job").Stopped, true)
	equal(t, "whether its create has succeeded", !f.AwaitsVMs(f.tenant, made.Version) && f.FailureOf(f.tenant, made.Version) == nil, true)
	equal(t, "crashed and failed VMs", [2]int{f.Counts().VMsCrashed, f.Counts().VMsFailed}, [2]int{})
	f.change(change.Edit{StartVM: &model.VMRef{Name: "job"}})
	f.report(f.vm("job"), vm.Crashed, "it panicked")
	equal(t, "crashed VMs", f.Counts().VMsCrashed, 1)
}

// A suspended tenant's extensions are refused, so its VMs must not go at the moment when it is resumed.
func TestATTLThatEndsInASuspensionOnlyStopsItsVM(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("ended"), createVM("later"), ttl("ended", 60), ttl("later", 7200))
	f.change(change.Edit{SuspendTenant: &change.SuspendTenant{}})
	f.expireAfter(time.Hour)
	f.change(change.Edit{ResumeTenant: &change.ResumeTenant{}})
	f.expireAfter(0)
	if v := f.vm("ended"); v == nil || !v.Stopped || v.Expires != 0 {
		t.Fatalf("the VM that its tenant could not extend is %+v", v)
	}
	equal(t, "whether the other is stopped", f.vm("later").Stopped, false)
	f.expireAfter(time.Hour)
	equal(t, "whether only the other is deleted", f.vm("later") == nil && f.VMCount() == 1, true)
	checkIndexes(t, f.Live)
}

func TestATTLThatItsOwnerCouldNotExtendOnlyStopsItsVM(t *testing.T) {
	early := &model.VMRef{Name: "early"}
	for name, hinder := range map[string]func(*fixture){
		"an outage": func(f *fixture) { f.now = f.now.Add(100 * time.Second) },
		"a stopped clock": func(f *fixture) {
			f.now = f.now.Add(99 * time.Second)
			f.must(apply.Command{Steady: model.SteadyReading{Clock: model.Offline}, Expire: &apply.Expire{}})
			f.now = f.now.Add(time.Second)
		},
		"a suspension": func(f *fixture) {
			f.change(change.Edit{SuspendTenant: &change.SuspendTenant{}})
			f.serve(100 * time.Second)
			f.change(change.Edit{ResumeTenant: &change.ResumeTenant{}})
		},
	} {
		f := newFixture(t, 1, "10.0.0.0/24")
		f.change(createVM("early"), createVM("soon"), createVM("late"), ttl("early", 60), ttl("soon", 129), ttl("late", 132), change.Edit{Cut: &change.Cut{VM: early}})
		hinder(f)
		f.change(change.Edit{Lift: &change.Lift{VM: early}})
		f.serve(time.Second)
		f.change(createVM("new"), ttl("new", 5))
		f.expireAfter(time.Minute)
		for vm, stays := range map[string]bool{"early": true, "soon": true, "late": false, "new": false} {
			equal(t, "after "+name+", whether "+vm+" is only stopped", f.vm(vm) != nil && f.vm(vm).Stopped, stays)
		}
		equal(t, "VMs", f.VMCount(), 2)
		checkIndexes(t, f.Live)
	}
}

func TestAnIdleLeaderLogsNothingUntilATTLIsNear(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	set := f.change(createVM("job"), ttl("job", 3600)).Version
	f.serve(59 * time.Minute)
	equal(t, "the version", f.Ledger().Version(), set)
}

// While the followers' disks stall, the leader goes on stamping commands, and they all commit at the end.
func TestATTLThatEndsWhileNothingCommitsOnlyStopsItsVM(t *testing.T) {
	for stall, stays := range map[time.Duration]bool{4 * time.Second: false, 25 * time.Second: true} {
		for _, life := range []int{3, 30} {
			f := newFixture(t, 1, "10.0.0.0/24")
			f.change(createVM("job"), ttl("job", life))
			var turns apply.ExpiryTurns
			f.serve(stall)
			turns.Took(stall)
			for range 40 {
				if c := turns.Next(f.View, f.now); c != nil {
					f.must(apply.Command{Expire: c})
					turns.Took(time.Millisecond)
				}
				f.now = f.now.Add(time.Second)
			}
			equal(t, "after a stall of "+stall.String()+", whether the VM stays", f.vm("job") != nil, stays)
			equal(t, "whether it runs", f.vm("job") != nil && !f.vm("job").Stopped, false)
		}
	}
}
