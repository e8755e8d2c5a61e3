package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// survey has the real reconciler speak for a host with those folders and no guest. It reports whether the host would boot one.
func (f *fixture) survey(h id.Host, folders ...vm.Folder) (boots bool) {
	return f.surveyWith(h, nil, folders...)
}

func (f *fixture) surveyWith(h id.Host, guests []vm.Status, folders ...vm.Folder) (boots bool) {
	if f.notes == nil {
		f.notes = map[id.Host]vm.Notes{}
	}
	if f.notes[h] == nil {
		f.notes[h] = vm.Notes{}
	}
	for range 6 {
		want := f.Assignment(h)
		if guests != nil {
			want.Unloaded = []id.Tenant{f.tenant}
		}
		found := &vm.Inventory{ID: want.Store.ID, Generation: 99, HoldsMiB: 1000, Folders: folders, Notes: f.notes[h]}
		plan := reconcile.Decide(&want, reconcile.Seen{VMs: guests, Store: found}, "")
		for _, status := range plan.Disks {
			f.reportDisk(&model.Disk{ID: status.ID, Host: h}, status)
		}
		for _, status := range plan.VMs {
			f.must(apply.Command{Reports: []model.VMReport{{Host: h, Status: status}}})
		}
		f.noteStore(h, plan.Store) // as an agent does, with a census
		for _, n := range want.Notes {
			f.notes[h][n.Disk] = n
		}
		boots = boots || slices.ContainsFunc(plan.Actions, func(a reconcile.Action) bool { return a.Task == reconcile.Start })
	}
	return boots
}

// restoreFrom has every host rejoin.
func (f *fixture) restoreFrom(backup *Live) {
	newest := f.Ledger().Version()
	f.Live = reload(f.t, backup)
	f.must(apply.Command{Restore: &apply.Restore{Epoch: f.Ledger().Epoch() + 1, AtLeast: newest + 1, Revision: revision.Current}})
	f.hostIDs = slices.DeleteFunc(f.hostIDs, func(h id.Host) bool { return f.HostEntry(h) == nil })
	for _, h := range f.hostIDs {
		f.join(h)
	}
	f.rejoin()
}

func (f *fixture) declareOff(hosts ...id.Host) {
	for _, h := range hosts {
		f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: h}})
	}
}

// moveCold ends with the switch, of which no host has heard.
func (f *fixture) moveCold(to id.Host) *model.Disk {
	f.change(moveTo("db", to))
	for _, step := range moveSteps {
		step(f, "db")
	}
	return f.disk("db")
}

// forgottenMove restores a backup from before a cold move. The source has noted the switch, and could not delete the old disk.
func forgottenMove(t *testing.T) (f *fixture, old, later *model.Disk) {
	f, _, to := moveFixture(t)
	old, backup := f.disk("db"), reload(t, f.Live)
	later = f.moveCold(to)
	f.survey(old.Host, folderOf(old, 3))
	equal(t, "the later disk boots", f.survey(later.Host, folderOf(later, 2)), true)
	f.restoreFrom(backup)
	return f, old, later
}

// restoredMove goes on from there until the source has reported.
func restoredMove(t *testing.T) (f *fixture, old, later *model.Disk) {
	f, old, later = forgottenMove(t)
	equal(t, "it boots before the other host has spoken", f.survey(old.Host, folderOf(old, 3)), false)
	return f, old, later
}

func folderOf(d *model.Disk, generation vm.Generation) vm.Folder {
	return vm.Folder{Disk: d.ID, Tenant: d.Tenant, VM: d.VM, Attached: generation > 1, Generation: generation, SizeMiB: imageMiB}
}

func TestARestoreBootsNoDiskThatAColdMoveLeftBehind(t *testing.T) {
	f, old, later := restoredMove(t)
	move := f.change(moveTo("db", later.Host)).Version
	moveSteps[0](f, "db")
	equal(t, "it may be copied", f.order("db").Frozen, false)
	f.survey(later.Host, folderOf(later, 2))
	f.outcomeHas(move, "failed")
	f.Live = reload(t, f.Live)
	equal(t, "it boots", f.survey(old.Host, folderOf(old, 3)), false)
	f.refused(apply.Command{AcceptDisk: old.ID}, model.CodeConflict, later.ID.String())
	f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: old.Host, AcceptStore: true}})
	equal(t, "it boots once its store is accepted", f.survey(old.Host, folderOf(old, 3)), false)
	equal(t, "its problem names the later disk", strings.Contains(f.disk("db").Problem(), later.ID.String()), true)
	deleted := f.must(apply.Command{DeleteDisk: &apply.DeleteDisk{Disk: later.ID}})
	f.survey(later.Host)
	equal(t, "its host is told, and it boots, once the later disk is deleted",
		fmt.Sprint(slices.Contains(deleted.Reassigned, old.Host), f.survey(old.Host, folderOf(old, 3))), "true true")
}

func TestNoAcceptanceInACensusBootsADiskThatHasALaterOne(t *testing.T) {
	for name, ownIsLast := range map[string]bool{"another host has yet to report": false, "its own host was declared off": true} {
		for _, hasLater := range []bool{false, true} {
			f, old, later := forgottenMove(t)
			source, others := folderOf(old, 3), []vm.Folder{}
			if hasLater {
				others = append(others, folderOf(later, 2))
			}
			if ownIsLast {
				f.survey(later.Host, others...)
				f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: old.Host}})
				f.rejoin()
			}
			f.refused(apply.Command{AcceptDisk: old.ID}, model.CodeConflict)
			f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: old.Host, AcceptStore: true}})
			if !ownIsLast {
				equal(t, "it boots in the census", f.survey(old.Host, source), false)
				f.survey(later.Host, others...)
			}
			equal(t, "it boots, where "+name, f.survey(old.Host, source), !hasLater)
		}
	}
}

func TestADiskIsNeitherSavedNorExportedWhileALaterOneMayExist(t *testing.T) {
	for name, returnsLate := range map[string]bool{"its host is up": false, "its host was declared off": true} {
		t.Run(name, func(t *testing.T) {
			f := snapshotFixture(t)
			f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}})
			f.report(f.vm("db"), vm.Stopped, "")
			old, other := f.disk("db"), f.hostIDs[1]
			refused := func(why string) {
				t.Helper()
				f.refused(f.snapshotOfDB("early"), model.CodeConflict, why)
				if _, err := f.Exportable(f.vm("db")); err == nil || !strings.Contains(err.Message, why) {
					t.Fatalf("an export gives %v", err)
				}
			}
			f.restore()
			f.rejoin()
			if returnsLate {
				f.survey(other)
				f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: old.Host}})
				f.rejoin()
				f.report(f.vm("db"), vm.Stopped, "")
			} else {
				f.survey(old.Host, folderOf(old, 3))
			}
			refused("every host has reported")
			f.notes[other] = vm.Notes{99: {Tenant: old.Tenant, VM: old.VM, Disk: 99, Host: other, Version: f.Ledger().RestoredAt()}}
			f.survey(other, folderOf(&model.Disk{ID: 99, Tenant: old.Tenant, VM: old.VM}, 2))
			f.survey(old.Host, folderOf(old, 3))
			refused("may have run on a later disk")
			f.must(apply.Command{DeleteDisk: &apply.DeleteDisk{Disk: 99}})
			f.survey(old.Host, folderOf(old, 3))
			if _, err := f.Exportable(f.vm("db")); err != nil {
				t.Error(err)
			}
			f.must(f.snapshotOfDB("late"))
		})
	}
}

func TestARestoredDiskBootsOnceNoHostCanHaveALaterOne(t *testing.T) {
	for name, answer := range map[string]func(*fixture, *model.Disk){
		"it has no disk":                         func(f *fixture, later *model.Disk) { f.survey(later.Host) },
		"it has a copy of another host's folder": func(f *fixture, later *model.Disk) { f.survey(later.Host, folderOf(f.disk("db"), 3)) },
	} {
		f, old, later := restoredMove(t)
		f.noteStore(later.Host, vm.StoreStatus{Problem: "it lacks its mount"})
		f.outcomeHas(f.change(change.Edit{StartVM: &model.VMRef{Name: "db"}}).Version, "may have a later disk")
		answer(f, later)
		equal(t, "it boots if, of the other host, "+name, f.survey(old.Host, folderOf(old, 3)), true)
	}
}

func TestACensusAsksAHostThatTheBackupHasNeverHeard(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	old, unheard := f.disk("db"), f.enrol(model.Size{CPUs: 8, MemoryMiB: 8192})
	f.restore()
	f.rejoin()
	equal(t, "it boots", f.survey(old.Host, folderOf(old, 3)), false)
	f.must(apply.Command{Note: &model.HostNote{Host: unheard, Kind: vm.Namespaces}})
	equal(t, "it boots once that host has said that it runs no guests", f.survey(old.Host, folderOf(old, 3)), true)
}

func TestARestoreRemembersKeptDisksButNotTheirForce(t *testing.T) {
	f := guestFixture(t)
	h := &apply.HostCommand{Host: f.hostIDs[0]}
	f.reportDisk(&model.Disk{ID: 99, Host: h.Host}, vm.DiskStatus{Condition: vm.DiskPresent, Stray: true, Tenant: f.tenant, VM: 7, Generation: 2, SizeMiB: imageMiB})
	forced := func() bool { return f.Assignment(h.Host).Disks[0].Force }
	f.refused(apply.Command{Actor: f.tenantToken(f.tenant), CutPowerOnDisk: 99}, model.CodeForbidden)
	f.must(apply.Command{CutPowerOnDisk: 99})
	equal(t, "its guest's power is cut", forced(), true)
	f.restoreClosed()
	f.must(apply.Command{DeclareHostOff: h})
	f.refused(apply.Command{RemoveHost: h}, model.CodeInUse, "still keeps")
	equal(t, "a later guest's power is cut", forced(), false)
}

func TestADrainFailsWhileAGuestMayRunOnAKeptDisk(t *testing.T) {
	f, _, later := restoredMove(t)
	drain := func(want string) {
		t.Helper()
		result := f.must(apply.Command{DrainHost: &apply.DrainHost{Host: later.Host, Maintenance: true}})
		f.outcomeHas(result.Version, want)
		equal(t, "its answer looks for a failure", result.WaitsForVMs, want != "done")
	}
	drain("has yet to say")
	f.survey(later.Host, folderOf(later, 2))
	f.reportDisk(later, vm.DiskStatus{Condition: vm.DiskPresent, Signs: vm.Occupied})
	drain("disk cut-power " + later.ID.String())
	f.survey(later.Host, folderOf(later, 3))
	drain("done")
}

func TestMaintenanceFailsWhileAGuestMayRunOnADiscardedDisk(t *testing.T) {
	for _, seemsUp := range []bool{false, true} {
		f, from, _ := moveFixture(t)
		old := f.disk("db")
		if !seemsUp {
			f.lose(from)
		}
		drain := f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from, LoseDisks: true}})
		if seemsUp {
			f.lose(from)
		}
		f.clear(f.tenant)
		f.report(f.vm("db"), vm.Stopped, "")
		f.outcomeHas(drain.Version, "done")
		maintenance := func() id.Version {
			return f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from, Maintenance: true}}).Version
		}
		f.outcomeHas(maintenance(), "has yet to say")
		f.join(from)
		f.reportDisk(old, vm.DiskStatus{Condition: vm.DiskPresent}) // It has yet to hear of the drain.
		f.outcomeHas(maintenance(), "has yet to say")
		f.survey(from, folderOf(old, 3))
		f.outcomeHas(maintenance(), "done")
	}
}

func TestMaintenanceFailsIfItsHostGoesAwayBeforeItHasErasedADiscardedDisk(t *testing.T) {
	for erases, want := range map[bool]string{true: "done", false: "has yet to say"} {
		f, from, _ := moveFixture(t)
		old := f.disk("db")
		first := f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from, LoseDisks: true, Maintenance: true}})
		second := f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from, Maintenance: true}})
		f.Live = reload(t, f.Live)
		if erases {
			f.reportDisk(old, vm.DiskStatus{Condition: vm.DiskAbsent})
		}
		f.lose(from)
		f.clear(f.tenant)
		f.report(f.vm("db"), vm.Stopped, "")
		f.outcomeHas(first.Version, want)
		f.outcomeHas(second.Version, want)
	}
}

func TestAHostThatLacksItsStoreGoesIntoMaintenanceOnceItRunsNoGuest(t *testing.T) {
	f, from, _ := moveFixture(t)
	old := f.disk("db")
	f.noteStore(from, vm.StoreStatus{Problem: "it lacks its mount"})
	f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from, LoseDisks: true}})
	f.clear(f.tenant)
	f.report(f.vm("db"), vm.Stopped, "")
	maintenanceWith := func(guests ...vm.Status) id.Version {
		for _, status := range reconcile.Decide(new(f.Assignment(from)), reconcile.Seen{VMs: guests, Store: &vm.Inventory{}}, "").Disks {
			f.reportDisk(old, status)
		}
		return f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from, Maintenance: true}}).Version
	}
	f.outcomeHas(maintenanceWith(vm.Status{ID: old.VM, Phase: vm.Running}), "has yet to say")
	f.outcomeHas(maintenanceWith(), "done")
	equal(t, "the disk", f.Disk(old.ID).State, vm.DiskKept)
}

func TestAHostIsToldThatItsCensusHasEnded(t *testing.T) {
	f, old, _ := forgottenMove(t)
	told, want := f.HostEntry(old.Host).Reassigned, f.Assignment(old.Host).Store
	f.noteStore(old.Host, vm.StoreStatus{ID: want.ID, Generation: want.Generation, Census: want.Census})
	equal(t, "it is told", f.HostEntry(old.Host).Reassigned > told, true)
}

func TestAGuestThatAwaitsACensusIsNotBilledAndSaysWhy(t *testing.T) {
	f, _, _ := restoredMove(t)
	status, reason := f.Status(f.vm("db"))
	equal(t, "its status", status, model.StatusStarting)
	equal(t, "it says what it waits for", strings.Contains(reason, "has reported its disks"), true)
	equal(t, "the CPUs that it holds", f.vm("db").Holds()[model.HeldCPUs], 0)
}

func TestTheImportOfASuccessorKeepsTheDiskThatItReplaces(t *testing.T) {
	f, old, other := restoredMove(t)
	f.survey(other.Host, folderOf(other, 2))
	f.survey(old.Host, folderOf(old, 5))
	f.change(change.Edit{ImportDisk: &change.ImportDisk{VM: model.VMRef{Name: "db"}, Kept: other.ID}})
	f.report(f.vm("db"), vm.Stopped, "")
	f.reportDisk(f.staged("db"), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 1, SizeMiB: imageMiB})
	equal(t, "the backup's disk", f.Disk(old.ID).State, vm.DiskKept)
}

func TestADiskThatWasDiscardedBeforeTheBackupHoldsNothingUp(t *testing.T) {
	f, from, to := moveFixture(t)
	discarded := f.disk("db")
	f.lose(from)
	f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from, LoseDisks: true}})
	f.clear(id.Fleet, f.tenant)
	f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: from}})
	f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: from}})
	f.hostIDs, f.Live = []id.Host{to}, reload(t, f.Live)
	f.restore()
	f.hostIDs = nil // The repaired host enrols under its former name.
	repaired := f.addGuestHost(1000)
	f.survey(repaired, folderOf(discarded, 3))
	f.survey(to, folderOf(f.disk("db"), 3))
	equal(t, "its problem", f.disk("db").Problem(), "")
	equal(t, "the discarded disk", f.Disk(discarded.ID).State, vm.DiskKept)
	equal(t, "its VM's switches are noted widely", f.vm("db").HasUnlistedDisk, true)
}
