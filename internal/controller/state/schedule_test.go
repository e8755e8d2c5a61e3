package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func safeguard(name string, p change.SafeguardsPatch) change.Edit {
	return change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: name}, Safeguards: &p}}
}

func hourly(name string, keep int) change.Edit {
	return safeguard(name, change.SafeguardsPatch{SnapshotEvery: new(3600), Keep: &keep})
}

func (f *fixture) schedule(name string) *model.Schedule { return f.Schedule(f.vm(name).ID) }

// turn goes on to a VM's next turn, under a leader that has only the saved state. It returns the snapshot that is then being taken.
func (f *fixture) turn(name string) *model.DiskSnapshot {
	f.Live, f.now = reload(f.t, f.Live), max(f.now, f.schedule(name).Turn)
	f.must(apply.Command{RunSchedules: &apply.RunSchedules{}})
	return f.Capturing(f.vm(name).ID)
}

// saved lists the VM's snapshots that are ready, oldest first.
func (f *fixture) saved(name string) (names []string) {
	for _, s := range f.SnapshotsOfVM(f.vm(name).ID) {
		if s.State == model.SnapshotReady {
			names = append(names, s.Name)
		}
	}
	return names
}

func (f *fixture) save(name string) string {
	s := f.turn(name)
	f.ends(s, "")
	return s.Name
}

func (f *fixture) troubled() int { return len(slices.Collect(f.TroubledSchedules(f.now))) }

func TestAScheduleTakesASnapshotInEachIntervalAndPrunesOnlyItsOwn(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("by-hand")
	f.change(hourly("db", 2))
	var taken []string
	for last := f.now; len(taken) < 5; last = f.now {
		taken = append(taken, f.save("db"))
		equal(t, "it came within the hour, and nothing is late", f.now.Sub(last) <= time.Hour+time.Second && f.troubled() == 0, true)
	}
	equal(t, "what is kept", fmt.Sprint(f.saved("db")), fmt.Sprint([]string{"by-hand", taken[3], taken[4]}))
	equal(t, "the turns that are due", len(f.SchedulesToRun(f.now, 9)), 0)
	f.change(safeguard("db", change.SafeguardsPatch{SnapshotEvery: new(0)}))
	equal(t, "the schedules and snapshots after its end", fmt.Sprint(f.ScheduleCount(), len(f.saved("db"))), "0 3")
}

func TestAFailingScheduleIsShownAndPrunesNothing(t *testing.T) {
	f := snapshotFixture(t)
	f.change(hourly("db", 1))
	good := f.save("db")
	for attempt := range 30 {
		f.ends(f.turn("db"), "the repository is full")
		equal(t, "it is failing", f.troubled(), min(attempt, 1))
	}
	s := f.schedule("db")
	equal(t, "its state", fmt.Sprint(f.saved("db"), s.Problem, s.LateAt() <= f.now), fmt.Sprint([]string{good}, "the repository is full", true))
	next := f.save("db")
	equal(t, "once it is mended", fmt.Sprint(f.saved("db"), f.troubled(), f.schedule("db").Problem), fmt.Sprint([]string{next}, 0, ""))
}

func TestPruningCountsNoDamagedSnapshotAndSparesOneThatIsRead(t *testing.T) {
	f := snapshotFixture(t)
	f.change(hourly("db", 2))
	first, second := f.save("db"), f.save("db")
	f.change(createFrom("copy", first))
	third := f.save("db")
	equal(t, "what is kept", fmt.Sprint(f.saved("db")), fmt.Sprint([]string{first, second, third}))
	s := f.turn("db")
	report := blame(s, 0)
	report.Status.Failure, report.Status.Stored.Sum, report.Status.Stored.ParentDamaged = "", model.HashToken("x"), true
	f.must(apply.Command{SnapshotReports: []model.SnapshotReport{report}})
	equal(t, "what is kept while only one is sound", len(f.saved("db")), 4)
}

func TestSchedulesTakeTurnsOnAHostAndSpreadOverTheInterval(t *testing.T) {
	f := snapshotFixture(t)
	f.must(apply.Command{CordonHost: &apply.CordonHost{Host: f.hostIDs[1], Cordoned: true}})
	f.runGuest("web")
	f.change(hourly("db", 1), hourly("web", 1))
	db := f.turn("db")
	equal(t, "web waits", f.schedule("web").Queued && f.Capturing(f.vm("web").ID) == nil, true)
	f.ends(db, "")
	equal(t, "its turn has come", f.schedule("web").Turn <= f.now, true)
	f.save("web")

	var perTenth [10]int
	for v := range 10_000 {
		s := model.Schedule{VM: f.vm("db").ID + id.VM(v), Every: 3600}
		perTenth[s.NextSlot(f.now).Sub(f.now+1)/(6*time.Minute)]++
	}
	equal(t, "the load is even", slices.Max(perTenth[:]) < 1100, true)
}

func TestAScheduledSnapshotGivesWayToItsOwner(t *testing.T) {
	for _, ask := range []func(*fixture){
		func(f *fixture) {
			f.change(change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: "db"}, DiskMiB: 200}})
		},
		func(f *fixture) { f.takeSnapshot("by-hand") },
	} {
		f := snapshotFixture(t)
		f.change(hourly("db", 1))
		s := f.turn("db")
		ask(f)
		equal(t, "its state", f.FindSnapshot(s.ID).State, model.SnapshotDeleting)
		equal(t, "it is owed again, and has not failed", f.schedule("db").Due <= f.now && f.schedule("db").Failures == 0, true)
	}
}

func TestAScheduleOutlastsItsHostsAbsenceAndEndsWithItsVM(t *testing.T) {
	f := snapshotFixture(t)
	f.change(hourly("db", 1))
	f.save("db")
	db := model.Asset{Tenant: f.tenant, VM: f.vm("db").ID}
	f.lose(f.hostIDs[0])
	f.turn("db")
	f.turn("db")
	equal(t, "it says why it fails", f.troubled() == 1 && strings.Contains(f.schedule("db").Problem, "host is down"), true)
	before := f.Freeze()
	f.change(change.Edit{DeleteVM: &model.VMRef{Name: "db"}})
	equal(t, "the schedules", f.ScheduleCount(), 0)
	equal(t, "what its snapshot is billed as", fmt.Sprint(slices.Collect(f.Assets()), f.Holding(db).Name, f.Holding(db).Holds), fmt.Sprint([]model.Asset{db}, "db", model.Holds{model.HeldSnapshotMiB: 10}))
	equal(t, "what it was billed as before", before.Holding(db).Holds[model.HeldSnapshotMiB], 10)
	before = f.Freeze()
	f.must(f.deletion(f.SnapshotsOfVM(db.VM)[0].Name))
	equal(t, "what the deletion touches", fmt.Sprint(f.TouchedSince(before, func(id.Host) bool { return false }, func() {}), f.Holding(db).Holds), fmt.Sprint([]model.Asset{db}, model.Holds{}))
}

func TestABadScheduleIsRefusedWithItsCause(t *testing.T) {
	f := snapshotFixture(t)
	f.refused(f.edits(safeguard("db", change.SafeguardsPatch{SnapshotEvery: new(59)})), model.CodeInvalid, "from a minute")
	f.refused(f.edits(safeguard("db", change.SafeguardsPatch{SnapshotEvery: new(1<<32 + 3600)})), model.CodeInvalid, "from a minute")
	f.refused(f.edits(safeguard("db", change.SafeguardsPatch{Keep: new(3)})), model.CodeInvalid, "no schedule")
	f.refused(f.edits(hourly("db", 0)), model.CodeInvalid, "from 1 to")
	f.refused(f.edits(hourly("db", 257)), model.CodeInvalid, "from 1 to")
	bare := guestFixture(t)
	bare.runGuest("db")
	bare.refused(bare.edits(hourly("db", 1)), model.CodeConflict, "no place for snapshots")
}

func TestAScheduleSavesNoDiskThatARestoreMayHaveBroughtBack(t *testing.T) {
	f := snapshotFixture(t)
	f.change(hourly("db", 1))
	f.save("db")
	f.restore()
	f.report(f.vm("db"), vm.Running, "")
	equal(t, "it waits for the census", f.turn("db") == nil && strings.Contains(f.schedule("db").Problem, "every host has reported"), true)
}

func TestATokenThatMayNotDeleteSnapshotsCannotHaveAScheduleDoSo(t *testing.T) {
	f := snapshotFixture(t)
	as := func(tasks model.Tasks) func(change.Edit) apply.Command {
		token := f.must(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken(tasks.String()), Scope: model.Scope{Tasks: tasks}}}).Token
		return func(e change.Edit) apply.Command {
			c := f.edits(e)
			c.Actor = token
			return c
		}
	}
	deployer, keeper := as(model.TaskVM|model.TaskSnapshotCreate), as(model.TaskVM|model.TaskSnapshot)
	f.takeSnapshot("by-hand")
	f.must(deployer(hourly("db", 3)))
	f.save("db")
	f.refused(deployer(hourly("db", 1)), model.CodeForbidden, "allows snapshot")
	f.refused(deployer(every("db", 60)), model.CodeForbidden, "allows snapshot")
	f.refused(deployer(every("db", 3601)), model.CodeForbidden, "allows snapshot") // A new interval has its own times.
	for _, harmless := range []change.Edit{hourly("db", 3), hourly("db", 30), protect("db", true)} {
		f.must(deployer(harmless))
	}
	both := deployer(every("db", 0))
	both.Change.Edits = append(both.Change.Edits, hourly("db", 1))
	f.refused(both, model.CodeForbidden, "allows snapshot")
	had := f.saved("db")
	f.must(deployer(every("db", 0)))
	f.must(deployer(hourly("db", 2)))
	had = append(had, f.save("db"), f.save("db"))
	equal(t, "what a new schedule leaves", fmt.Sprint(f.saved("db")), fmt.Sprint(had))
	f.refused(deployer(hourly("db", 1)), model.CodeForbidden, "allows snapshot")
	f.must(keeper(hourly("db", 1)))
}

// restoreAndSettle goes on until the restore has left no disk in doubt.
func (f *fixture) restoreAndSettle() {
	f.restoreFrom(f.Live)
	for range 2 {
		f.survey(f.vm("db").Host, folderOf(f.disk("db"), 2))
		for _, h := range f.otherHosts(f.vm("db").Host) {
			f.survey(h)
		}
	}
	f.report(f.vm("db"), vm.Running, "")
	equal(f.t, "the disk is in doubt", f.disk("db").Doubted, false)
}

func TestAScheduleFromABackupPrunesNothingUntilItsKeepIsGivenAgain(t *testing.T) {
	f := snapshotFixture(t)
	f.change(hourly("db", 1))
	taken := []string{f.save("db")}
	f.restoreAndSettle()
	f.change(protect("db", true), safeguard("db", change.SafeguardsPatch{SnapshotEvery: new(7200)}))
	taken = append(taken, f.save("db"), f.save("db"))
	equal(t, "what is kept by a schedule that may have been changed", fmt.Sprint(f.saved("db")), fmt.Sprint(taken))

	again := safeguard("db", change.SafeguardsPatch{Keep: new(1)})
	deployer := f.edits(again)
	deployer.Actor = f.must(apply.Command{CreateToken: &apply.CreateToken{
		Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken("deployer"), Scope: model.Scope{Tasks: model.TaskVM | model.TaskSnapshotCreate},
	}}).Token
	f.refused(deployer, model.CodeForbidden, "allows snapshot")
	f.change(again)
	last := f.save("db")
	equal(t, "what is kept once its owner has said so", fmt.Sprint(f.saved("db")), fmt.Sprint([]string{last}))
}

func every(name string, seconds int) change.Edit {
	return safeguard(name, change.SafeguardsPatch{SnapshotEvery: &seconds})
}

// fullHistory has a daily schedule that keeps three, and has just taken its fifth.
func fullHistory(t *testing.T) (f *fixture, kept string) {
	f = snapshotFixture(t)
	f.change(every("db", 86400), safeguard("db", change.SafeguardsPatch{Keep: new(3)}))
	for range 5 {
		f.save("db")
	}
	return f, fmt.Sprint(f.saved("db"))
}

func TestNeitherARestoreNorALongerIntervalTakesASnapshotOutOfTurn(t *testing.T) {
	f, kept := fullHistory(t)
	taken := f.now
	f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}})
	for _, name := range slices.Backward(f.saved("db")) {
		was := f.vm("db").Disk
		f.report(f.vm("db"), vm.Stopped, "")
		f.change(change.Edit{ImportDisk: &change.ImportDisk{VM: model.VMRef{Name: "db"}, Snapshot: model.SnapshotRef{Name: name}}})
		f.report(f.vm("db"), vm.Stopped, "")
		f.clear(f.tenant)
		f.filled("db")
		equal(t, "it has been restored", f.vm("db").Disk != was, true)
		equal(t, "the hours until the snapshot after a restore", f.schedule("db").Due.Sub(taken).Round(time.Hour), 24*time.Hour)
	}
	for days := 2; days < 5; days++ {
		f.change(every("db", days*86400))
		equal(t, "the hours until the next snapshot", f.schedule("db").Due.Sub(taken).Round(time.Hour), time.Duration(days)*24*time.Hour)
	}
	equal(t, "what is kept", fmt.Sprint(f.saved("db")), kept)
	f.change(every("db", 3600))
	equal(t, "with a shorter interval", f.schedule("db").Turn.Sub(taken).Round(time.Minute), time.Hour)
}

func TestAScheduleThatBeginsAgainLeavesTheEarlierOnesSnapshots(t *testing.T) {
	f, _ := fullHistory(t)
	earlier := f.saved("db")
	f.change(every("db", 0))
	f.change(hourly("db", 1))
	f.save("db")
	last := f.save("db")
	equal(t, "what is kept", fmt.Sprint(f.saved("db")), fmt.Sprint(append(earlier, last)))
}

func TestAScheduleThatEndsAndBeginsInOneChangeKeepsAsMany(t *testing.T) {
	f := snapshotFixture(t)
	f.change(hourly("db", 100))
	f.restoreAndSettle()
	f.change(every("db", 0), every("db", 7200))
	equal(t, "how many it keeps, and whether its pruning is still paused", fmt.Sprint(f.vm("db").Safeguards.Keep, f.vm("db").KeepDoubted), "100 true")
}

func TestAnOperatorsQuarantineHoldsPruningAndAFullQuotaDoesNotOutlastIt(t *testing.T) {
	for _, target := range []*model.VMRef{nil, {Name: "db"}} {
		f := snapshotFixture(t)
		f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Patch: &apply.QuotaPatch{}, PatchSnapshots: new(3)}})
		f.change(hourly("db", 1), change.Edit{Cut: &change.Cut{VM: target}})
		taken := []string{f.save("db"), f.save("db"), f.save("db")}
		f.turn("db")
		equal(t, "what is kept as evidence", fmt.Sprint(f.saved("db")), fmt.Sprint(taken))
		f.change(change.Edit{Lift: &change.Lift{VM: target}})
		f.turn("db")
		equal(t, "what is kept afterwards", fmt.Sprint(f.saved("db")), fmt.Sprint(taken[2:]))
	}
}

func TestAStoppedClockHoldsPruningAndItsGuessDelaysNoSnapshot(t *testing.T) {
	f := snapshotFixture(t)
	f.change(hourly("db", 1))
	f.save("db")
	truth, guess := f.now, model.SteadyReading{Clock: model.Offline}
	f.now = f.now.Add(1000 * time.Hour)
	f.must(apply.Command{Steady: guess, RunSchedules: &apply.RunSchedules{}})
	report := blame(f.Capturing(f.vm("db").ID), 0)
	report.Status.Failure, report.Status.Stored.Sum = "", model.HashToken("x")
	f.must(apply.Command{Steady: guess, SnapshotReports: []model.SnapshotReport{report}})
	equal(t, "the snapshots", len(f.saved("db")), 2)
	f.now = truth.Add(time.Minute)
	f.change(protect("db", true))
	equal(t, "the next is within the hour", f.schedule("db").Turn.Sub(f.now) <= time.Hour, true)
}

func TestANewVMIsSavedAgainOnceItHasHadTimeToBoot(t *testing.T) {
	f := snapshotFixture(t)
	f.change(every("db", 365*86400))
	f.save("db")
	equal(t, "its age at the second snapshot", f.turn("db").Created.Sub(f.vm("db").Created).Round(time.Minute), 10*time.Minute)
	equal(t, "the third has its slot", f.schedule("db").Due.Sub(f.now) > time.Hour, true)
}

func TestAScheduleThatOnlyWaitsIsNotFailing(t *testing.T) {
	reset := []change.Edit{{StopVM: &model.VMRef{Name: "db"}}, {ResetDisk: &model.VMRef{Name: "db"}}}
	for name, failures := range map[string]int{"a reset in a snapshot": 0, "a reset after failures": 2} {
		f := snapshotFixture(t)
		f.change(hourly("db", 1), reset[0])
		f.report(f.vm("db"), vm.Stopped, "")
		for range failures {
			f.ends(f.turn("db"), "the repository is full")
		}
		taken := f.turn("db")
		f.change(reset[1])
		equal(t, "the snapshot after "+name, f.FindSnapshot(taken.ID).State, model.SnapshotDeleting)
		f.turn("db")
		equal(t, "the failures after "+name, f.schedule("db").Failures, 0)
	}
}

func TestAGuestIsSavedWhileItsLiveMoveAwaitsADeadTarget(t *testing.T) {
	f := snapshotFixture(t)
	f.clear(f.tenant)
	to := f.otherHosts(f.vm("db").Host)[0]
	f.change(hourly("db", 9))
	f.save("db")
	f.change(moveLive("db", to))
	f.prepared("db")
	f.lose(to)
	taken := f.turn("db")
	if equal(t, "the step", f.vm("db").Transfer.Step, model.TransferBinding); taken == nil {
		t.Fatalf("no snapshot is taken: %s", f.schedule("db").Problem)
	}
	f.join(to)
	f.noteStore(to, vm.StoreStatus{ID: id.Store(to), HoldsMiB: 1000})
	f.clear(f.tenant)
	equal(t, "the step during the snapshot", f.vm("db").Transfer.Step, model.TransferBinding)
	f.ends(taken, "")
	equal(t, "the step after it", f.vm("db").Transfer.Step, model.TransferMirroring)
}

func TestAGuessThatGoesBackDelaysNoSnapshotWhileTheClockStaysStopped(t *testing.T) {
	f := snapshotFixture(t)
	f.change(hourly("db", 1))
	f.save("db")
	truth, guess := f.now, model.SteadyReading{Clock: model.Offline}
	for _, f.now = range []model.Time{truth.Add(1000 * time.Hour), truth.Add(time.Minute)} {
		f.must(apply.Command{Steady: guess, RunSchedules: &apply.RunSchedules{}})
	}
	equal(t, "the next is within the hour", f.schedule("db").Turn.Sub(f.now) <= time.Hour, true)
}

func TestANewIntervalLeavesANewVMItsSecondSnapshot(t *testing.T) {
	f := snapshotFixture(t)
	f.change(every("db", 86400))
	f.save("db")
	f.change(every("db", 7*86400))
	equal(t, "it comes by the age of 10 minutes", f.turn("db").Created.Sub(f.vm("db").Created) <= 10*time.Minute+time.Second, true)
}
