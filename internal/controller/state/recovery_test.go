package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func recoverVM(name string) change.Edit { return change.Edit{RecoverVM: &model.VMRef{Name: name}} }

func drainFromSnapshots(h id.Host) apply.Command {
	return apply.Command{DrainHost: &apply.DrainHost{Host: h, FromSnapshots: true}}
}

// madeOf is the name of the snapshot that the VM's host is told to make its disk of, if any.
func (f *fixture) madeOf(name string) string {
	f.Live = reload(f.t, f.Live)
	v := f.vm(name)
	if want := f.Assignment(v.Host); want.Disk(v.Disk).Snapshot != nil && want.Disk(v.Disk).Refusal == "" {
		return f.FindSnapshot(f.disk(name).Snapshot).Name
	}
	return ""
}

func TestARecoveryKeepsTheOldDiskAndBootsOnlyOnceItIsNoted(t *testing.T) {
	for _, ask := range []func(*fixture) apply.Command{
		func(f *fixture) apply.Command { return f.edits(recoverVM("db")) },
		func(f *fixture) apply.Command { return drainFromSnapshots(f.hostIDs[0]) },
	} {
		f := snapshotFixture(t)
		f.takeSnapshot("old")
		newest := f.takeSnapshot("new")
		f.change(protect("db", true))
		f.must(f.snapshotOfDB("unfinished"))
		was, old, unfinished := f.vm("db"), f.disk("db"), f.shot("unfinished")
		f.refused(ask(f), model.CodeConflict)
		f.lose(f.hostIDs[0])
		f.must(ask(f))
		now := f.vm("db")
		equal(t, "the VM", fmt.Sprint(now.Host, now.Addr, now.Groups, now.Stopped), fmt.Sprint(f.hostIDs[1], was.Addr, was.Groups, false))
		equal(t, "its disks", fmt.Sprint(f.madeOf("db"), f.disk("db").RecoveredTo, f.disk("db").Unnoted, f.stateOf(old)), fmt.Sprint("new", newest.Created, true, vm.DiskKept))
		f.refused(f.deletion("new"), model.CodeInUse)
		f.must(ask(f))
		equal(t, "the disk after a repeat", f.vm("db").Disk, now.Disk)

		f.join(f.hostIDs[0])
		f.ends(unfinished, "")
		equal(t, "the old copy's snapshot, and its disk", fmt.Sprint(f.shot("unfinished").State, f.stateOf(old)), fmt.Sprint(model.SnapshotFailed, vm.DiskKept))
		f.claim("db")
		f.reportDisk(f.disk("db"), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 1, SizeMiB: imageMiB})
		equal(t, "it is made, and waits for its note", f.vm("db").Recovering == 0 && f.disk("db").Noting != nil, true)
		f.must(f.deletion("new"))
	}
}

func TestADrainLeavesAndNamesAVMThatHasNoSnapshot(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("a")
	f.must(apply.Command{CordonHost: &apply.CordonHost{Host: f.hostIDs[1], Cordoned: true}})
	unsaved := f.runGuest("web")
	f.must(apply.Command{CordonHost: &apply.CordonHost{Host: f.hostIDs[1]}})
	f.lose(f.hostIDs[0])
	f.refused(f.edits(recoverVM("web")), model.CodeConflict, "no sound snapshot")
	failure := f.Operation(id.Fleet, f.must(drainFromSnapshots(f.hostIDs[0])).Version).Failure
	equal(t, "it is named", strings.Contains(failure.Why, "/web (it has no sound snapshot)"), true)
	equal(t, "the VMs", fmt.Sprint(f.madeOf("db"), f.vm("web").Disk, f.stateOf(unsaved)), fmt.Sprint("a", unsaved.ID, vm.DiskReady))
}

func TestARecoveryNeverEndsInABlankDisk(t *testing.T) {
	for name, then := range map[string]func(*fixture){
		"its new host dies":       func(f *fixture) { f.lose(f.vm("db").Host) },
		"its new host is drained": func(f *fixture) { f.must(apply.Command{DrainHost: &apply.DrainHost{Host: f.vm("db").Host}}) },
		"that dies after its claim": func(f *fixture) {
			f.claim("db")
			f.lose(f.vm("db").Host)
			f.change(recoverVM("db"))
		},
	} {
		f := snapshotFixture(t)
		f.addGuestHost(1000)
		f.takeSnapshot("a")
		f.lose(f.hostIDs[0])
		f.change(recoverVM("db"))
		first := f.vm("db").Host
		then(f)
		equal(t, name, fmt.Sprint(f.madeOf("db"), f.vm("db").Host == first), fmt.Sprint("a", false))
	}
}

func TestARecoveryThatMeetsDamageGoesBackASnapshot(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("old")
	f.takeSnapshot("new")
	f.lose(f.hostIDs[0])
	asked := f.change(recoverVM("db")).Version
	for range 2 {
		f.claim("db")
		f.reportSigns(f.vm("db"), vm.Failed, vm.SnapshotDamaged)
		equal(t, "what it is made of", f.madeOf("db"), "old")
	}
	equal(t, "the write that named the newer has failed", f.Operation(f.tenant, asked).Failure != nil, true)
	equal(t, "with both damaged, the VM", f.vm("db").Reported, vm.Failed)
}

func TestAStoppedVMIsRecoveredAndStaysOff(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("a")
	f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}})
	f.lose(f.hostIDs[0])
	f.change(recoverVM("db"))
	equal(t, "its spec", fmt.Sprint(f.spec("db").Stopped, f.spec("db").MakesDisk, f.madeOf("db")), fmt.Sprint(true, true, "a"))
}

func TestNoVMIsRecoveredWhileARestoreMayHaveForgottenALaterDisk(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("a")
	f.restore()
	f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: f.hostIDs[0]}})
	f.refused(f.edits(recoverVM("db")), model.CodeConflict, "may have a later one")
}

// The drain has printed the time of the newer snapshot, so it must not hide that the VM went further back.
func TestADrainThatLeavesAVMAwaitsTheOthersAndNamesTheirDamage(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("old")
	f.takeSnapshot("new")
	f.must(apply.Command{CordonHost: &apply.CordonHost{Host: f.hostIDs[1], Cordoned: true}})
	f.runGuest("web")
	f.must(apply.Command{CordonHost: &apply.CordonHost{Host: f.hostIDs[1]}})
	f.lose(f.hostIDs[0])
	asked := f.must(drainFromSnapshots(f.hostIDs[0])).Version
	problem := func() string { return new(f.Operation(id.Fleet, asked)).Problem() }
	equal(t, "what ends the wait while db is being recovered", problem(), "")
	f.claim("db")
	f.reportSigns(f.vm("db"), vm.Failed, vm.SnapshotDamaged)
	if said := problem(); !strings.Contains(said, "/web (it has no sound snapshot)") || !strings.Contains(said, "VM db ") {
		t.Errorf("the drain says %q", said)
	}
}

func (f *fixture) nameRepositoryAgain(accept bool) {
	f.must(apply.Command{SetRepository: &apply.SetRepository{Location: f.Repository().Location, Accept: accept}})
}

func TestNoRecoveryGivesADiskUpForOneThatCannotBoot(t *testing.T) {
	for why, before := range map[string]func(*fixture){
		"while most hosts are down": func(f *fixture) {
			for _, h := range f.hostIDs[3:] {
				f.must(apply.Command{CordonHost: &apply.CordonHost{Host: h, Cordoned: true}})
				f.lose(h)
			}
		},
		"may have lost all its snapshots": func(f *fixture) { f.nameRepositoryAgain(true) },
	} {
		f := autoFixture(t)
		before(f)
		f.lose(f.hostIDs[0])
		equal(t, "an automatic recovery "+why, f.recoversAfter(), -1)
		f.refused(f.edits(recoverVM("db")), model.CodeConflict, why)
		failure := f.Operation(id.Fleet, f.must(drainFromSnapshots(f.hostIDs[0])).Version).Failure
		equal(t, "a drain says why the VM stays", strings.Contains(failure.Why, why) && f.vm("db").Host == f.hostIDs[0], true)
	}
}

func TestAScheduleReplacesItsLastSoundSnapshotAtOnce(t *testing.T) {
	f := autoFixture(t)
	f.nameRepositoryAgain(true)
	equal(t, "its turn is near", f.schedule("db").Turn.Sub(f.now) < time.Minute && f.schedule("db").Due <= f.now, true)
}

func TestARecoveryBeginsAgainFromTheNewestSnapshotOnceTheRepositoryIsMended(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("old")
	f.takeSnapshot("new")
	f.lose(f.hostIDs[0])
	f.change(recoverVM("db"))
	for range 2 { // The first time, it has not been mended after all.
		for range 2 {
			f.claim("db")
			f.reportSigns(f.vm("db"), vm.Failed, vm.SnapshotDamaged)
		}
		equal(t, "what it has failed on", f.madeOf("db"), "old")
		f.nameRepositoryAgain(false)
		equal(t, "what it is made of, and its phase", fmt.Sprint(f.madeOf("db"), f.vm("db").Reported), fmt.Sprint("new", vm.Phase(0)))
	}
}

func TestARecoveryAvoidsTheHostOfAFormerGuest(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("a")
	f.lose(f.hostIDs[0])
	f.change(recoverVM("db"))
	f.claim("db")
	f.join(f.hostIDs[0])
	f.lose(f.hostIDs[1])
	f.refused(f.edits(recoverVM("db")), model.CodeNoCapacity, "its former guest may still run")
	third := f.addGuestHost(1000)
	f.change(recoverVM("db"))
	equal(t, "its host", f.vm("db").Host, third)
}

func TestADrainFromSnapshotsRecoversTheVMsThatFit(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("a")
	for _, name := range []string{"left", "right"} {
		f.change(change.Edit{CreateVM: &change.CreateVM{Name: name, Image: f.vm("db").Image, Spread: model.Spread{Group: "pair"}}})
	}
	stays := map[bool]string{true: "left", false: "right"}[f.vm("left").Host == f.hostIDs[0]]
	f.lose(f.hostIDs[0])
	failure := f.Operation(id.Fleet, f.must(drainFromSnapshots(f.hostIDs[0])).Version).Failure
	equal(t, "it is named", strings.Contains(failure.Why, "/"+stays+" (") && strings.Contains(failure.Why, "spread group pair"), true)
	equal(t, "the other's snapshot", f.madeOf("db"), "a")
}

func TestNoDiskIsGivenUpForASnapshotThatHasBeenPrunedSinceTheBackup(t *testing.T) {
	for age, refused := range map[time.Duration]bool{90 * time.Minute: false, 3 * time.Hour: true} {
		f := snapshotFixture(t)
		f.change(hourly("db", 2))
		for range 3 {
			f.save("db")
		}
		f.now = f.now.Add(age)
		f.restoreAndSettle()
		f.lose(f.hostIDs[0])
		from, obstacle := f.RecoveryOf(f.vm("db"))
		equal(t, fmt.Sprint("whether it is refused after ", age, ": ", obstacle), from == nil, refused)
	}
}

func TestARecoveryLeavesAVMThatWasInRescueStopped(t *testing.T) {
	for _, ask := range []func(*fixture) apply.Command{
		func(f *fixture) apply.Command { return f.edits(recoverVM("db")) },
		func(f *fixture) apply.Command { return drainFromSnapshots(f.hostIDs[0]) },
	} {
		f := snapshotFixture(t)
		f.takeSnapshot("a")
		f.change(change.Edit{RescueVM: &change.RescueVM{VM: model.VMRef{Name: "db"}, Image: f.vm("db").Image}})
		f.lose(f.hostIDs[0])
		f.must(ask(f))
		equal(t, "its spec", fmt.Sprint(f.spec("db").Stopped, f.spec("db").MakesDisk, f.madeOf("db")), fmt.Sprint(true, true, "a"))
	}
}

func TestARepeatedRecoverySaysWhatTheVMWentBackTo(t *testing.T) {
	f := snapshotFixture(t)
	from := f.takeSnapshot("a")
	f.lose(f.hostIDs[0])
	f.change(recoverVM("db"))
	f.claim("db")
	f.reportDisk(f.disk("db"), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 1, SizeMiB: imageMiB})
	repeat := f.change(recoverVM("db")).Version
	equal(t, "a repeat before the boot", f.outcome(repeat), "open")
	f.report(f.vm("db"), vm.Running, "")
	f.refused(f.edits(recoverVM("db")), model.CodeConflict, fmt.Sprint("went back to ", f.Calendar().Date(from.Created), ", from snapshot ", from.ID))
}

func TestARecoveryTriesASnapshotThatOnlyCouldNotBeRead(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("old")
	f.takeSnapshot("new")
	f.change(createFrom("trial", "new"))
	f.claim("trial")
	f.reportSigns(f.vm("trial"), vm.Failed, vm.SnapshotUnread)
	equal(t, "the operator is told", len(f.NewlyDamaged(5)), 1)
	f.lose(f.hostIDs[0])
	f.change(recoverVM("db"))
	equal(t, "what it is made of", f.madeOf("db"), "new")
}

func TestTheUpgradeFindsTheSnapshotsThatAnAcceptedRepositoryMayLack(t *testing.T) {
	f := &fixture{Live: New(), t: t}
	f.operator = f.must(apply.Command{Genesis: &apply.Genesis{Epoch: 7, Revision: revision.Release060}}).Token
	f.tenant = f.newTenant("acme")
	problems := []string{"", apply.MaybeDamaged, apply.MaybeLost}
	f.txn.Begin()
	for i, problem := range problems {
		key := id.Snapshot(i + 1)
		s := &model.DiskSnapshot{ID: key, Series: key, Tenant: f.tenant, Name: key.String(), State: model.SnapshotReady, Problem: problem}
		f.txn.StoreSnapshot(model.Diff[model.DiskSnapshot]{After: s})
	}
	f.must(apply.Command{Revision: revision.Current})
	for i, problem := range problems {
		equal(t, "whether one may be lost that has the problem: "+problem, f.FindSnapshot(id.Snapshot(i+1)).MaybeLost, problem == apply.MaybeLost)
	}
}
