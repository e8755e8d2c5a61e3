package state

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// moveFixture has the running guest db on the first of two hosts.
func moveFixture(t *testing.T) (f *fixture, from, to id.Host) {
	f = guestFixture(t)
	f.runGuest("db")
	f.clear(f.tenant)
	return f, f.hostIDs[0], f.addGuestHost(1000)
}

func moveTo(name string, h id.Host) change.Edit {
	return change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{Name: name}, Host: h}}
}

func (f *fixture) staged(name string) *model.Disk { return f.Disk(f.vm(name).NextDisk) }

// order is what the host of a VM's staged disk is told of its source.
func (f *fixture) order(name string) vm.Source {
	told := f.Assignment(f.staged(name).Host)
	return *told.Disk(f.staged(name).ID).Source
}

func (f *fixture) prepared(name string) {
	f.reportDisk(f.staged(name), vm.DiskStatus{Condition: vm.DiskReserved})
}

func (f *fixture) filled(name string) {
	f.reportDisk(f.staged(name), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 1, SizeMiB: imageMiB, BaseMiB: imageFileMiB})
}

// moveSteps are what hosts report in a move, in order.
var moveSteps = []func(f *fixture, name string){
	(*fixture).prepared,
	func(f *fixture, name string) { f.report(f.vm(name), vm.Stopped, "") },
	(*fixture).filled,
}

// outcome words an operation. It also checks that a snapshot has all of the state, and the same indexes.
func (f *fixture) outcome(v id.Version) string {
	f.t.Helper()
	loaded := reload(f.t, f.Live)
	equal(f.t, "a snapshot's snapshot is the same", bytes.Equal(snapshot(f.t, loaded), snapshot(f.t, f.Live)), true)
	for _, h := range f.hostIDs {
		equal(f.t, "what a host has in use, in a snapshot", loaded.HostEntry(h).Used, f.HostEntry(h).Used)
		equal(f.t, "its transfers, in a snapshot", len(loaded.StagedAt(h)), len(f.StagedAt(h)))
	}
	switch op := f.Operation(id.Fleet, v); {
	case op.Failure != nil:
		return "failed: " + op.Problem()
	case op.Open != nil:
		return strings.TrimSuffix("open: "+op.Problem(), ": ")
	}
	return "done"
}

func (f *fixture) outcomeHas(v id.Version, want string) {
	f.t.Helper()
	if got := f.outcome(v); !strings.Contains(got, want) {
		f.t.Errorf("the operation is %q, want %q", got, want)
	}
}

func TestAMoveStopsCopiesSwitchesAndStarts(t *testing.T) {
	f, from, to := moveFixture(t)
	old, used := f.disk("db"), f.HostEntry(from).Used
	move := f.change(moveTo("db", 0)).Version
	staged := f.staged("db")
	source := f.Assignment(from)
	equal(t, "who may read the disk", source.Disk(old.ID).Reader, f.HostEntry(to).Key)
	equal(t, "what the target has reserved", f.HostEntry(to).Used, used)
	for i, want := range []string{"running false false", "moving true false", "moving true true"} {
		status, _ := f.Status(f.vm("db"))
		equal(t, "its status, held off, frozen", fmt.Sprint(status, " ", f.spec("db").Stopped, f.order("db").Frozen), want)
		equal(t, "its disk", f.vm("db").Disk, old.ID)
		equal(t, "the move", f.outcome(move), "open")
		moveSteps[i](f, "db")
	}
	equal(t, "its host, disk and power", fmt.Sprint(f.vm("db").Host, f.spec("db").Disk, f.spec("db").Stopped), fmt.Sprint(to, staged.ID, false))
	equal(t, "the old disk", f.stateOf(old), vm.DiskDeleting)
	equal(t, "what the hosts have in use", [...]model.Size{f.HostEntry(from).Used, f.HostEntry(to).Used}, [...]model.Size{{}, used})
	f.clear(f.tenant)
	equal(t, "the move before the start", f.outcome(move), "open")
	f.report(f.vm("db"), vm.Running, "")
	equal(t, "the move", f.outcome(move), "done")
}

func TestAMoveAsksForNoOlderCopyThanTheLogKnows(t *testing.T) {
	f, _, to := moveFixture(t)
	f.change(moveTo("db", to))
	f.prepared("db")
	equal(t, "the generation in the order", f.order("db").Generation, 2)
	f.reportDisk(f.disk("db"), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 3})
	f.report(f.vm("db"), vm.Stopped, "")
	equal(t, "the one after a later boot", f.order("db").Generation, 3)
}

func TestAMoveSwitchesToNoDiskThatIsNotWhole(t *testing.T) {
	for _, status := range []vm.DiskStatus{
		{Condition: vm.DiskReserved}, {Condition: vm.DiskAbsent}, {Condition: vm.DiskUnusable}, {Condition: vm.DiskUnusable, Reason: "it is cut short"},
	} {
		f, from, to := moveFixture(t)
		old := f.disk("db")
		f.change(moveTo("db", to))
		moveSteps[0](f, "db")
		moveSteps[1](f, "db")
		f.reportDisk(f.staged("db"), status)
		equal(t, fmt.Sprintf("its host and disk after %+v", status), fmt.Sprint(f.vm("db").Host, f.vm("db").Disk, f.stateOf(old)), fmt.Sprint(from, old.ID, vm.DiskReady))
	}
}

func TestWhateverEndsAMoveEarlyLeavesTheVMItsDisk(t *testing.T) {
	for want, end := range map[string]func(f *fixture, from, to id.Host){
		"called off": func(f *fixture, from, _ id.Host) { f.change(moveTo("db", from)) },
		"cordoned": func(f *fixture, _, to id.Host) {
			f.must(apply.Command{CordonHost: &apply.CordonHost{Host: to, Cordoned: true}})
		},
		"revoked":  func(f *fixture, _, to id.Host) { f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: to}}) },
		"restored": func(f *fixture, _, _ id.Host) { f.restore() },
		"no route": func(f *fixture, _, _ id.Host) {
			f.reportDisk(f.staged("db"), vm.DiskStatus{Condition: vm.DiskReserved, Reason: "no route"})
		},
	} {
		for steps := range moveSteps {
			f, from, to := moveFixture(t)
			old, move := f.disk("db"), f.change(moveTo("db", to)).Version
			for _, step := range moveSteps[:steps] {
				step(f, "db")
			}
			staged := f.staged("db")
			end(f, from, to)
			f.reportDisk(staged, vm.DiskStatus{Condition: vm.DiskPresent, Generation: 1}) // it comes too late
			f.outcomeHas(move, "failed")
			f.outcomeHas(move, want)
			spec, told := f.spec("db"), f.Assignment(from)
			equal(t, want+": its host, disk and power", fmt.Sprint(f.vm("db").Host, spec.Disk, spec.Stopped), fmt.Sprint(from, old.ID, false))
			equal(t, "a guest that still runs is left alone", spec.Resumes || spec.Restored || steps == 0, true)
			equal(t, "who may read its disk", told.Disk(old.ID).Reader, vm.HostKey{})
			equal(t, "what the target has in use", fmt.Sprint(f.HostEntry(to).Used, f.HostEntry(to).ReservedMiB), fmt.Sprint(model.Size{}, 0))
		}
	}
}

func TestAMoveOutwaitsASlowShutdownAndCutsNoPowerUnasked(t *testing.T) {
	for _, force := range []bool{false, true} {
		f, _, to := moveFixture(t)
		move := f.change(moveTo("db", to)).Version
		f.prepared("db")
		f.report(f.vm("db"), vm.Ignored, "")
		f.outcomeHas(move, "open: the guest of VM db has not obeyed")
		status, _ := f.Status(f.vm("db"))
		equal(t, "its status, and whether its power is cut", fmt.Sprint(status, " ", f.spec("db").Force), "running false")

		again := f.change(change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{Name: "db"}, Force: force}}).Version
		equal(t, "the move, run again", f.outcome(again), "open")
		equal(t, "its power is cut", f.spec("db").Force, force)
		moveSteps[1](f, "db")
		moveSteps[2](f, "db")
		equal(t, "it is to run on the target", f.vm("db").Host == to && !f.spec("db").Stopped, true)
	}
}

func TestAnOwnerCannotStartAGuestUnderItsCopyAndIsNotKeptWaiting(t *testing.T) {
	f, _, to := moveFixture(t)
	db := &model.VMRef{Name: "db"}
	move := f.change(moveTo("db", to)).Version
	stop := f.change(change.Edit{StopVM: db}).Version
	f.report(f.vm("db"), vm.Stopped, "")
	equal(t, "the stop and the move", f.outcome(stop)+" "+f.outcome(move), "done open")
	f.prepared("db")
	f.report(f.vm("db"), vm.Stopped, "")
	start := f.change(change.Edit{StartVM: db}).Version
	f.report(f.vm("db"), vm.Stopped, "")
	equal(t, "it is held off", f.spec("db").Stopped, true)
	equal(t, "the start", f.outcome(start), "open")
	for _, edit := range []change.Edit{{ResetDisk: db}, {UpdateVM: &change.UpdateVM{VM: *db, DiskMiB: 200}}, {UpdateVM: &change.UpdateVM{VM: *db, Size: &model.Size{CPUs: 2}}}} {
		f.refused(f.edits(edit), model.CodeConflict, "being moved")
	}
	f.filled("db")
	f.clear(f.tenant)
	f.report(f.vm("db"), vm.Running, "")
	equal(t, "the start and the move", f.outcome(start)+" "+f.outcome(move), "done done")
}

func TestAMoveOutlastsTheLossOfEitherHost(t *testing.T) {
	for _, loseSource := range []bool{true, false} {
		f, from, to := moveFixture(t)
		move := f.change(moveTo("db", to)).Version
		moveSteps[0](f, "db")
		moveSteps[1](f, "db")
		staged, lost := f.staged("db").ID, map[bool]id.Host{true: from, false: to}[loseSource]
		f.lose(lost)
		f.outcomeHas(move, "open: the host that")
		again := f.change(moveTo("db", to)).Version
		f.join(lost)
		equal(t, "the target is told", f.HostEntry(to).Reassigned, f.Ledger().Version())
		equal(t, "the same copy goes on", f.staged("db").ID, staged)
		f.filled("db")
		f.clear(f.tenant)
		f.report(f.vm("db"), vm.Running, "")
		equal(t, "both commands", f.outcome(move)+" "+f.outcome(again), "done done")
	}
}

func TestADrainKeepsFewGuestsDownAndResumes(t *testing.T) {
	f, from, _ := moveFixture(t)
	names := []string{"db", "a", "b", "c"}
	f.must(apply.Command{CordonHost: &apply.CordonHost{Host: f.hostIDs[1], Cordoned: true}})
	for _, name := range names[1:] {
		f.runGuest(name)
	}
	f.change(createGuest("new"))
	to := f.addGuestHost(1000)
	drain := apply.Command{DrainHost: &apply.DrainHost{Host: from}}
	first := f.must(drain).Version
	equal(t, "a VM with no data has moved at once", f.vm("new").Host, to)
	f.change(deleteVM("new"))
	for _, name := range names {
		f.prepared(name)
	}
	for left := len(names); left > 0; left-- {
		var down []string
		for _, name := range names {
			if f.spec(name).Stopped {
				down = append(down, name)
			}
		}
		equal(t, "how many are down", len(down), min(left, store.MaxTurns))
		staged := f.staged(down[0]).ID
		f.must(drain)
		moveSteps[1](f, down[0])
		moveSteps[2](f, down[0])
		equal(t, "its disk", f.vm(down[0]).Disk, staged)
	}
	f.clear(f.tenant)
	last := f.must(drain).Version
	for _, name := range names {
		equal(t, "the drains", f.outcome(first)+" "+f.outcome(last), "open open")
		f.report(f.vm(name), vm.Running, "")
	}
	equal(t, "the drains", f.outcome(first)+" "+f.outcome(last), "done done")
}

func TestADiskThatCannotBeCopiedIsNotLeftBehindUnasked(t *testing.T) {
	f, from, to := moveFixture(t)
	f.reportDisk(f.disk("db"), vm.DiskStatus{Condition: vm.DiskAbsent})
	f.refused(f.edits(moveTo("db", to)), model.CodeWouldLoseDisks, "missing")
	f.refused(apply.Command{DrainHost: &apply.DrainHost{Host: from}}, model.CodeWouldLoseDisks, "acme/db", "missing")
	f.lose(from)
	f.refused(apply.Command{DrainHost: &apply.DrainHost{Host: from}}, model.CodeWouldLoseDisks, "/db is down")
}

func TestADiskThatWasNeverMadeMovesAsANewOne(t *testing.T) {
	for _, made := range []bool{false, true} {
		f := guestFixture(t)
		f.change(createGuest("db"))
		f.claim("db")
		from, to := f.hostIDs[0], f.addGuestHost(1000)
		move := f.change(moveTo("db", to)).Version
		f.report(f.vm("db"), vm.Stopped, "")
		if made {
			f.reportDisk(f.disk("db"), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 1})
		}
		f.reportDisk(f.staged("db"), vm.DiskStatus{Condition: vm.DiskReserved, Reason: "worded anew", Signs: vm.NeverMade})
		equal(t, "its host", f.vm("db").Host, map[bool]id.Host{false: to, true: from}[made])
		f.outcomeHas(move, map[bool]string{false: "open", true: "failed"}[made])
	}
}

func TestAnImportReplacesADiskOnlyOnceItIsWhole(t *testing.T) {
	f, from, _ := moveFixture(t)
	db, old := model.VMRef{Name: "db"}, f.disk("db")
	upload := func(sizeMiB int) apply.Command {
		return f.edits(change.Edit{ImportDisk: &change.ImportDisk{VM: db, Upload: 1, Host: from, SizeMiB: sizeMiB}})
	}
	f.refused(upload(200), model.CodeConflict, "must be stopped")
	f.change(change.Edit{StopVM: &db})
	f.report(f.vm("db"), vm.Ignored, "")
	f.refused(upload(200), model.CodeConflict, "must be stopped", "its host has not said")
	f.report(f.vm("db"), vm.Stopped, "")
	fits, byQuota := f.LargestImport(f.vm("db"))
	f.refused(upload(fits+1), model.CodeNoCapacity)
	equal(t, "the room bounds an upload", fits > 600 && !byQuota, true)
	quotas := f.TenantEntry(f.tenant).Quotas
	quotas.DiskMiB = new(200)
	f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Quotas: quotas}})
	f.refused(upload(201), model.CodeQuota)

	failed := f.must(upload(200)).Version
	f.reportDisk(f.staged("db"), vm.DiskStatus{Condition: vm.DiskReserved, Reason: "it is gone"})
	f.outcomeHas(failed, "failed: VM db keeps the disk that it had: it is gone")
	equal(t, "its size", f.vm("db").DiskMiB, imageMiB)
	f.report(f.vm("db"), vm.Stopped, "")

	imported := f.must(upload(200)).Version
	f.filled("db")
	equal(t, "its disk while the guest may run", f.vm("db").Disk, old.ID)
	f.report(f.vm("db"), vm.Stopped, "")
	equal(t, "the old disk", f.stateOf(old), vm.DiskDeleting)
	equal(t, "the tenant's usage", f.TenantEntry(f.tenant).Usage.DiskMiB, 200)
	f.report(f.vm("db"), vm.Stopped, "")
	equal(t, "the import", f.outcome(imported), "done")
}

func TestOnlyAnOperatorGivesAVMACopyOfAKeptDisk(t *testing.T) {
	f, _, other := moveFixture(t)
	const stray = 77
	f.must(apply.Command{DiskReports: []model.DiskReport{{Host: other, Status: vm.DiskStatus{ID: stray, Condition: vm.DiskPresent, Stray: true, SizeMiB: 150}}}})
	f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}})
	f.report(f.vm("db"), vm.Stopped, "")
	importOf := func(d id.Disk) apply.Command {
		return f.edits(change.Edit{ImportDisk: &change.ImportDisk{VM: model.VMRef{Name: "db"}, Kept: d}})
	}
	asTenant := importOf(stray)
	asTenant.Actor = f.tenantToken(f.tenant)
	f.refused(asTenant, model.CodeForbidden)
	f.refused(importOf(f.vm("db").Disk), model.CodeConflict, "not a kept one")

	f.must(importOf(stray))
	equal(t, "its source", f.order("db").Key, f.HostEntry(other).Key)
	moveSteps[1](f, "db")
	moveSteps[2](f, "db")
	equal(t, "its size, and the kept disk", fmt.Sprint(f.vm("db").DiskMiB, f.Disk(stray).State), fmt.Sprint(150, vm.DiskKept))

	f.report(f.vm("db"), vm.Stopped, "")
	again := f.must(importOf(stray)).Version
	f.must(apply.Command{DeleteDisk: &apply.DeleteDisk{Disk: stray}})
	f.outcomeHas(again, "failed: VM db keeps the disk that it had: the kept disk is gone")
}

func TestAnImageTakesANewURLAndHostsHearOfItsRemoval(t *testing.T) {
	f, host, _ := moveFixture(t)
	moved := debian
	moved.URL = "https://mirror.example/debian"
	f.must(apply.Command{AddImage: &moved})
	equal(t, "the URL, and whether the host is told", fmt.Sprint(f.spec("db").Image.URL, f.HostEntry(host).Reassigned), fmt.Sprint(moved.URL, f.Ledger().Version()))
	equal(t, "the size that was measured", f.Image("debian").DiskMiB, imageMiB)
	moved.SHA256[0]++
	f.refused(apply.Command{AddImage: &moved}, model.CodeNameTaken)

	alias := debian
	alias.Name = "alias"
	f.change(deleteVM("db"))
	for i, c := range []apply.Command{{AddImage: &alias}, {RemoveImage: &apply.RemoveImage{Name: "debian"}}, {RemoveImage: &apply.RemoveImage{Name: "alias"}}, {AddImage: &alias}} {
		f.must(c)
		equal(t, "how many images hosts may drop", len(reload(t, f.Live).Assignment(host).RemovedImages), model.CountTrue(i == 2))
	}
}

func TestTheTrailNamesARebootThatOvertakesAMove(t *testing.T) {
	f, _, to := moveFixture(t)
	f.change(moveTo("db", to))
	f.prepared("db")
	reboot := f.change(change.Edit{RebootVM: &model.VMRef{Name: "db"}})
	equal(t, "what it did", fmt.Sprint(reboot.Records[0].VMs[0].Did), "[reboot]")
}

func TestTheMoveOfAPausedGuestNamesTheFullStore(t *testing.T) {
	f, _, to := moveFixture(t)
	f.reportSigns(f.vm("db"), vm.Paused, vm.NoRoom)
	move := f.change(moveTo("db", to)).Version
	f.prepared("db")
	f.reportSigns(f.vm("db"), vm.Ignored, vm.NoRoom)
	f.outcomeHas(move, "open: the guest of VM db is paused, since its host's store is full")
}

func TestTheMoveOfAVMThatHadCrashedSucceeds(t *testing.T) {
	f, _, to := moveFixture(t)
	f.report(f.vm("db"), vm.Crashed, "it panicked")
	move := f.change(change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{Name: "db"}, Host: to}}).Version
	f.prepared("db")
	f.filled("db")
	equal(t, "its host", f.vm("db").Host, to)
	equal(t, "the move before its rollout", f.outcome(move), "open")
	f.clear(f.tenant)
	equal(t, "the move", f.outcome(move), "done")
}

func TestAMoveSaysThatItWaitsBehindMovesThatCannotGoOn(t *testing.T) {
	f, from, to := moveFixture(t)
	other := f.addGuestHost(1000)
	for name, on := range map[string]id.Host{"web": from, "late": other} {
		f.change(change.Edit{CreateVM: &change.CreateVM{Name: name, Image: "debian", Host: on}})
		f.claim(name)
		f.reportDisk(f.disk(name), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 2, SizeMiB: imageMiB})
	}
	for _, name := range []string{"db", "web"} {
		f.change(moveTo(name, to))
		f.prepared(name)
	}
	late := f.change(moveTo("late", to)).Version
	f.prepared("late")
	equal(t, "its move", f.outcome(late), "open")
	f.lose(from)
	f.outcomeHas(late, "waits for its turn")
}
