package state

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var (
	suspendTenant = change.Edit{SuspendTenant: &change.SuspendTenant{Reason: "unpaid"}}
	resumeTenant  = change.Edit{ResumeTenant: new(change.ResumeTenant)}
)

func TestASuspensionIsEnforcedThoughAGuestIgnoresIt(t *testing.T) {
	f := guestFixture(t)
	disk := f.runGuest("db")
	f.clear(f.tenant)
	suspended := f.change(suspendTenant)
	equal(t, "cut off before the barrier", f.CutOff(f.tenant, nil), false)
	f.report(f.vm("db"), vm.Ignored, "")
	f.clear(f.tenant)
	equal(t, "cut off", f.CutOff(f.tenant, nil) && f.Enforced(f.tenant, suspended.Version), true)
	op := f.Operation(f.tenant, suspended.Version)
	equal(t, "the wait names the guest", op.Problem() != "", true)

	f.change(change.Edit{SuspendTenant: new(change.SuspendTenant), Force: true})
	tenant, _ := f.Tenant(f.tenant)
	equal(t, "the reason", tenant.Suspension().Reason, "unpaid")
	equal(t, "its power is cut", f.vm("db").Force, true)
	f.report(f.vm("db"), vm.Stopped, "")

	f.Live = reload(t, f.Live)
	f.change(resumeTenant)
	equal(t, "stopped", f.vm("db").Stopped, false)
	equal(t, "its disk", f.vm("db").Disk, disk.ID)
	equal(t, "the disk's state", f.stateOf(disk), vm.DiskReady)
}

func TestResumingStartsOnlyWhatTheSuspensionStopped(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	f.change(createVM("ran"), createVM("stopped"), createVM("stopping"), createVM("crashed"), createVM("abuser"), createVM("crashes-later"))
	stop := func(name string) change.Edit { return change.Edit{StopVM: &model.VMRef{Name: name}} }
	f.change(stop("stopped"), stop("stopping"))
	f.report(f.vm("stopped"), vm.Stopped, "")
	f.report(f.vm("crashed"), vm.Crashed, "")

	f.change(createVM("new"), suspendTenant)
	f.report(f.vm("crashes-later"), vm.Crashed, "")
	f.change(suspendTenant, stop("abuser"))
	f.refused(f.edits(createVM("more")), model.CodeSuspended)
	f.change(resumeTenant)
	for name, runs := range map[string]bool{"ran": true, "new": true, "crashes-later": true, "stopped": false, "stopping": false, "crashed": false, "abuser": false} {
		equal(t, name+" is to run", !f.vm(name).Stopped, runs)
	}
}

func TestASuspendedTenantCanOnlyRevokeTokens(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	token, leaked := f.tenantToken(f.tenant), f.tenantToken(f.tenant)
	f.change(suspendTenant)
	for _, c := range []apply.Command{f.edits(deleteVM("db")), f.edits(resumeTenant), {OpenConsole: &apply.OpenConsole{Tenant: f.tenant, VM: f.vm("db").ID}}} {
		c.Actor = token
		f.refused(c, model.CodeSuspended, "unpaid")
	}
	f.must(apply.Command{Actor: leaked, RevokeToken: &apply.RevokeToken{Token: leaked}})
	other := f.newTenant("other")
	f.must(apply.Command{Actor: f.tenantToken(other), Change: &change.Change{Tenant: other, Edits: []change.Edit{createGroup("g")}}})
}

func TestALargeTenantIsSweptInStepsThatItsWriteWaitsFor(t *testing.T) {
	const all = model.SweptAtOnce + 20
	f := newFixture(t, 40, "10.0.0.0/20")
	f.change(createVMs("a", all))
	obey := func() (stopped int) {
		f.clear(f.tenant)
		var reports []model.VMReport
		for _, v := range slices.Collect(f.AllVMs()) {
			seen := vm.Running
			if v.Stopped {
				seen = vm.Stopped
				stopped++
			}
			reports = append(reports, model.VMReport{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Phase: seen}})
		}
		f.must(apply.Command{Reports: reports})
		return stopped
	}
	step := func() {
		f.Live = reload(t, f.Live)
		f.must(apply.Command{PowerSweep: f.NextPowerSweep(f.tenant)})
	}
	waits := func(r model.Result) bool {
		op := f.Operation(f.tenant, r.Version)
		equal(t, "the trail waits", f.AwaitsVMs(f.tenant, r.Version), op.Open != nil && r.Records != nil)
		return op.Open != nil && f.Expects(r.Version, op.Open[0])
	}
	obey()
	suspended := f.change(suspendTenant)
	equal(t, "stopped by the write itself", obey(), model.SweptAtOnce)
	equal(t, "cut off", f.CutOff(f.tenant, nil), true)
	forced := f.change(change.Edit{SuspendTenant: new(change.SuspendTenant), Force: true})
	obey()
	equal(t, "both wait for the rest", waits(suspended) && waits(forced), true)
	last := f.TenantEntry(f.tenant).PowerSweep.Left[0]
	step()
	equal(t, "and then for their hosts", waits(suspended) && waits(forced), true)
	equal(t, "their power is cut", f.FindVM(last).Force, true)
	equal(t, "stopped", obey(), all)
	equal(t, "either waits", waits(suspended) || waits(forced), false)

	resumed := f.change(resumeTenant)
	f.change(change.Edit{StopVM: &model.VMRef{ID: last}})
	step()
	equal(t, "left off", obey(), 1)
	equal(t, "the resumption waits", waits(resumed), false)

	f.change(suspendTenant)
	f.change(resumeTenant)
	step()
	equal(t, "off after a suspension that was overtaken", obey(), 1)
	f.change(suspendTenant)
	f.must(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant}})
	step()
	equal(t, "a deleted tenant's sweep", f.NextPowerSweep(0), 0)
}

// withLargestTenant gives the fixture's tenant 100,000 VMs.
func withLargestTenant(b *testing.B) *fixture {
	f := newFixture(b, 4000, "10.0.0.0/15")
	for _, name := range "abcdefghijklmnopqrstuvwxy" {
		for _, part := range "abcd" {
			f.change(createVMs(string(name)+string(part), 1000))
		}
		f.clear(f.tenant)
	}
	return f
}

// timeSweep runs a command and the steps that it leaves to the leader, and returns how long each took.
func (f *fixture) timeSweep(c apply.Command) (took []time.Duration) {
	for more := true; more; more = c.PowerSweep != 0 {
		began := time.Now()
		f.must(c)
		took = append(took, time.Since(began))
		c = apply.Command{PowerSweep: f.NextPowerSweep(0)}
	}
	return took
}

func reportCommands(b *testing.B, took []time.Duration) {
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "ms/median-command")
	b.ReportMetric(took[len(took)-1].Seconds()*1000, "ms/longest-command")
}

func BenchmarkSuspendAndResumeTheLargestTenant(b *testing.B) {
	f := withLargestTenant(b)
	var took []time.Duration
	for b.Loop() {
		took = slices.Concat(took, f.timeSweep(f.edits(suspendTenant)), f.timeSweep(f.edits(resumeTenant)))
	}
	reportCommands(b, took)
}
