package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// survey has the real reconciler speak for a host with those folders and no guest. It reports whether the host would boot one.
func (f *fixture) survey(h id.Host, folders ...vm.Folder) (boots bool) {
	for range 3 {
		want := f.Assignment(h)
		plan := reconcile.Decide(&want, reconcile.Seen{Store: &vm.Inventory{ID: want.Store.ID, Generation: 99, HoldsMiB: 1000, Folders: folders}}, "")
		for _, status := range plan.Disks {
			f.reportDisk(&Disk{ID: status.ID, Host: h}, status)
		}
		for _, status := range plan.VMs {
			f.must(Command{Reports: []VMReport{{Host: h, Status: status}}})
		}
		f.noteStore(h, plan.Store) // as an agent does, with a census
		boots = boots || slices.ContainsFunc(plan.Actions, func(a reconcile.Action) bool { return a.Task == reconcile.Start })
	}
	return boots
}

func folderOf(d *Disk, generation vm.Generation) vm.Folder {
	return vm.Folder{Disk: d.ID, Tenant: d.Tenant, VM: d.VM, Attached: generation > 1, Generation: generation, SizeMiB: imageMiB}
}

// forgottenMove restores a backup from before a cold move. The source never heard that it was to delete the old disk.
func forgottenMove(t *testing.T) (f *fixture, old, later *Disk) {
	f, _, to := moveFixture(t)
	old, backup := f.disk("db"), reload(t, f.State)
	f.change(moveTo("db", to))
	for _, step := range moveSteps {
		step(f, "db")
	}
	later, f.State = f.disk("db"), backup
	f.restore()
	f.rejoin()
	return f, old, later
}

// restoredMove goes on from there with a source that could not note its disk's heir.
func restoredMove(t *testing.T) (f *fixture, old, later *Disk) {
	f, old, later = forgottenMove(t)
	equal(t, "it boots before the other host has spoken", f.survey(old.Host, folderOf(old, 3)), false)
	return f, old, later
}

func TestARestoreBootsNoDiskThatAColdMoveLeftBehind(t *testing.T) {
	f, old, later := restoredMove(t)
	move := f.change(moveTo("db", later.Host)).Version
	moveSteps[0](f, "db")
	moveSteps[1](f, "db")
	equal(t, "it may be copied", f.order("db").Frozen, false)
	f.survey(later.Host, folderOf(later, 2))
	f.outcomeHas(move, "failed")
	f.State = reload(t, f.State)
	equal(t, "it boots", f.survey(old.Host, folderOf(old, 3)), false)
	f.refused(Command{AcceptDisk: old.ID}, CodeConflict, later.ID.String())
	f.must(Command{UpdateHost: &UpdateHost{Host: old.Host, AcceptStore: true}})
	equal(t, "it boots once its store is accepted", f.survey(old.Host, folderOf(old, 3)), false)
	equal(t, "its problem names the later disk", strings.Contains(f.disk("db").Problem(), later.ID.String()), true)
	deleted := f.must(Command{DeleteDisk: &DeleteDisk{Disk: later.ID}})
	equal(t, "its host is told, and it boots, once the later disk is deleted",
		fmt.Sprint(slices.Contains(deleted.Reassigned, old.Host), f.survey(old.Host, folderOf(old, 3))), "true true")
}

func TestNoAcceptanceInACensusBootsADiskThatHasALaterOne(t *testing.T) {
	for name, ownIsLast := range map[string]bool{"another host has yet to report": false, "its own host was declared off": true} {
		for _, hasLater := range []bool{false, true} {
			f, old, later := forgottenMove(t)
			source, others := folderOf(old, 3), []vm.Folder{}
			if hasLater {
				source.Heir, others = later.ID, append(others, folderOf(later, 2))
			}
			if ownIsLast {
				f.survey(later.Host)
				f.must(Command{DeclareHostOff: &HostCommand{Host: old.Host}})
				f.rejoin()
			}
			f.refused(Command{AcceptDisk: old.ID}, CodeConflict)
			f.must(Command{UpdateHost: &UpdateHost{Host: old.Host, AcceptStore: true}})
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
			f.change(Edit{StopVM: &VMRef{Name: "db"}})
			f.report(f.vm("db"), vm.Stopped, "")
			old, other := f.disk("db"), f.hostIDs[1]
			refused := func(why string) {
				t.Helper()
				f.refused(f.snapshotOfDB("early"), CodeConflict, why)
				if _, err := f.Exportable(f.vm("db")); err == nil || !strings.Contains(err.Message, why) {
					t.Fatalf("an export gives %v", err)
				}
			}
			f.restore()
			f.rejoin()
			if returnsLate {
				f.survey(other)
				f.must(Command{DeclareHostOff: &HostCommand{Host: old.Host}})
				f.rejoin()
				f.report(f.vm("db"), vm.Stopped, "")
			} else {
				f.survey(old.Host, folderOf(old, 3))
			}
			refused("every host has reported")
			f.survey(other, folderOf(&Disk{ID: 99, Tenant: old.Tenant, VM: old.VM}, 2))
			f.survey(old.Host, folderOf(old, 3))
			refused("may have run on a later disk")
			f.must(Command{DeleteDisk: &DeleteDisk{Disk: 99}})
			f.survey(old.Host, folderOf(old, 3))
			if _, err := f.Exportable(f.vm("db")); err != nil {
				t.Error(err)
			}
			f.must(f.snapshotOfDB("late"))
		})
	}
}

// The guest runs on, and its host does not say so.
func TestKnownACensusRefusesTheSnapshotOfAGuestThatIsNotReported(t *testing.T) {
	f := snapshotFixture(t)
	f.restore()
	f.rejoin()
	known.Issue(t, f.checkNotLeft(f.vm("db")) != nil)
}

func TestARestoredDiskBootsOnceNoHostCanHaveALaterOne(t *testing.T) {
	for name, answer := range map[string]func(*fixture, *Disk){
		"it has no disk":                         func(f *fixture, later *Disk) { f.survey(later.Host) },
		"its copy never ran":                     func(f *fixture, later *Disk) { f.survey(later.Host, folderOf(later, 1)) },
		"it has a copy of another host's folder": func(f *fixture, later *Disk) { f.survey(later.Host, folderOf(f.disk("db"), 3)) },
		"it is declared off":                     func(f *fixture, later *Disk) { f.must(Command{DeclareHostOff: &HostCommand{Host: later.Host}}) },
	} {
		f, old, later := restoredMove(t)
		f.noteStore(later.Host, vm.StoreStatus{Problem: "it lacks its mount"})
		f.outcomeHas(f.change(Edit{StartVM: &VMRef{Name: "db"}}).Version, "may have a later disk")
		answer(f, later)
		equal(t, "it boots if, of the other host, "+name, f.survey(old.Host, folderOf(old, 3)), true)
	}
}

func TestARestoreNamesNoneOfSeveralLaterDisksAsTheLatest(t *testing.T) {
	f, old, later := restoredMove(t)
	other := *later
	other.ID++
	f.survey(later.Host, folderOf(later, 3), folderOf(&other, 3))
	equal(t, "it boots", f.survey(old.Host, folderOf(old, 3)), false)
	if problem := f.disk("db").Problem(); !strings.Contains(problem, "on 2 disks") || !strings.Contains(problem, "import that") {
		t.Errorf("its problem is %q", problem)
	}
	f.must(Command{DeleteDisk: &DeleteDisk{Disk: later.ID}})
	equal(t, "it boots once one is deleted", f.survey(old.Host, folderOf(old, 3)), false)
	equal(t, "its problem names the other", strings.Contains(f.disk("db").Problem(), other.ID.String()), true)
}

func TestARestoreFindsALaterDiskThatWasNeverAttached(t *testing.T) {
	for _, ofTheBackups := range []bool{true, false} {
		f, old, later := restoredMove(t)
		copied := folderOf(later, 1)
		if copied.CopyOf = 99; ofTheBackups {
			copied.CopyOf = old.ID
		}
		f.survey(later.Host, copied)
		equal(t, "the backup's disk boots", f.survey(old.Host, folderOf(old, 3)), ofTheBackups)
	}
}

func TestARestoredDiskStaysOffWhileItsHeirIsMissing(t *testing.T) {
	for name, settle := range map[string]func(f *fixture, old, later *Disk){
		"the heir never ran": func(f *fixture, _, later *Disk) { f.survey(later.Host, folderOf(later, 1)) },
		"the disk that the heir was moved to is deleted": func(f *fixture, _, later *Disk) {
			f.survey(later.Host, folderOf(&Disk{ID: 99, Tenant: later.Tenant, VM: later.VM}, 2))
			f.must(Command{DeleteDisk: &DeleteDisk{Disk: 99}})
		},
		"the disk is accepted": func(f *fixture, old, _ *Disk) {
			f.must(Command{AcceptDisk: old.ID})
		},
	} {
		for _, sourceFirst := range []bool{true, false} {
			f, old, later := forgottenMove(t)
			source := folderOf(old, 3)
			source.Heir = later.ID
			if sourceFirst {
				f.survey(old.Host, source)
				equal(t, "its problem during the census", f.disk("db").Problem(), "")
			}
			f.must(Command{DeclareHostOff: &HostCommand{Host: later.Host}})
			f.State = reload(t, f.State)
			equal(t, "it boots", f.survey(old.Host, source), false)
			equal(t, "its problem names the heir", strings.Contains(f.disk("db").Problem(), later.ID.String()), true)
			f.rejoin()
			settle(f, old, later)
			equal(t, "it boots once "+name, f.survey(old.Host, source), true)
		}
	}
}

func TestARestoreNamesTheMissingHeirOfALaterDisk(t *testing.T) {
	for name, generation := range map[string]vm.Generation{"it was attached": 2, "it was not": 1} {
		t.Run(name, func(t *testing.T) {
			f, old, later := forgottenMove(t)
			source, middle, last := folderOf(old, 3), folderOf(later, generation), folderOf(later, 1)
			last.Disk, last.CopyOf = 99, later.ID
			source.Heir, middle.CopyOf, middle.Heir = later.ID, old.ID, last.Disk
			names := func(d id.Disk) bool {
				equal(t, "it boots", f.survey(old.Host, source), false)
				return strings.Contains(f.disk("db").Problem(), d.String())
			}
			f.survey(later.Host, middle)
			f.State = reload(t, f.State)
			equal(t, "its problem names both", names(middle.Disk) && names(last.Disk), true)
			told := f.hosts.Get(old.Host).Reassigned
			f.reportDisk(&Disk{ID: last.Disk, Host: later.Host}, vm.DiskStatus{Condition: vm.DiskPresent, Stray: true, Tenant: old.Tenant, VM: old.VM, CopyOf: later.ID})
			equal(t, "its host is told", f.hosts.Get(old.Host).Reassigned > told, true)
			equal(t, "it names an heir that never ran", names(last.Disk), false)
		})
	}
}

func TestACensusAsksAHostThatTheBackupHasNeverHeard(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	old, unheard := f.disk("db"), f.enrol(Size{8, 8192})
	f.restore()
	f.rejoin()
	equal(t, "it boots", f.survey(old.Host, folderOf(old, 3)), false)
	f.must(Command{Note: &HostNote{Host: unheard, Kind: vm.Namespaces}})
	equal(t, "it boots once that host has said that it runs no guests", f.survey(old.Host, folderOf(old, 3)), true)
}

func TestARestoreRemembersKeptDisksButNotTheirForce(t *testing.T) {
	f := guestFixture(t)
	h := &HostCommand{Host: f.hostIDs[0]}
	f.reportDisk(&Disk{ID: 99, Host: h.Host}, vm.DiskStatus{Condition: vm.DiskPresent, Stray: true, Tenant: f.tenant, VM: 7, Generation: 2, SizeMiB: imageMiB})
	forced := func() bool { return f.Assignment(h.Host).Disks[0].Force }
	f.refused(Command{Actor: f.tenantToken(f.tenant), CutPowerOnDisk: 99}, CodeForbidden)
	f.must(Command{CutPowerOnDisk: 99})
	equal(t, "its guest's power is cut", forced(), true)
	f.restoreClosed()
	f.must(Command{DeclareHostOff: h})
	f.refused(Command{RemoveHost: h}, CodeInUse, "still keeps")
	equal(t, "a later guest's power is cut", forced(), false)
}

func TestADrainFailsWhileAGuestMayRunOnAKeptDisk(t *testing.T) {
	f, _, later := restoredMove(t)
	drain := func(want string) {
		t.Helper()
		result := f.must(Command{DrainHost: &DrainHost{Host: later.Host, Maintenance: true}})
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
		drain := f.must(Command{DrainHost: &DrainHost{Host: from, LoseDisks: true}})
		if seemsUp {
			f.lose(from)
		}
		f.clear(f.tenant)
		f.report(f.vm("db"), vm.Running, "")
		f.outcomeHas(drain.Version, "done")
		maintenance := func() id.Version {
			return f.must(Command{DrainHost: &DrainHost{Host: from, Maintenance: true}}).Version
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
		first := f.must(Command{DrainHost: &DrainHost{Host: from, LoseDisks: true, Maintenance: true}})
		second := f.must(Command{DrainHost: &DrainHost{Host: from, Maintenance: true}})
		f.State = reload(t, f.State)
		if erases {
			f.reportDisk(old, vm.DiskStatus{Condition: vm.DiskAbsent})
		}
		f.lose(from)
		f.clear(f.tenant)
		f.report(f.vm("db"), vm.Running, "")
		f.outcomeHas(first.Version, want)
		f.outcomeHas(second.Version, want)
	}
}

func TestAHostThatLacksItsStoreGoesIntoMaintenanceOnceItRunsNoGuest(t *testing.T) {
	f, from, _ := moveFixture(t)
	old := f.disk("db")
	f.noteStore(from, vm.StoreStatus{Problem: "it lacks its mount"})
	f.must(Command{DrainHost: &DrainHost{Host: from, LoseDisks: true}})
	f.clear(f.tenant)
	f.report(f.vm("db"), vm.Running, "")
	maintenanceWith := func(guests ...vm.Status) id.Version {
		for _, status := range reconcile.Decide(new(f.Assignment(from)), reconcile.Seen{VMs: guests, Store: &vm.Inventory{}}, "").Disks {
			f.reportDisk(old, status)
		}
		return f.must(Command{DrainHost: &DrainHost{Host: from, Maintenance: true}}).Version
	}
	f.outcomeHas(maintenanceWith(vm.Status{ID: old.VM, Phase: vm.Running}), "has yet to say")
	f.outcomeHas(maintenanceWith(), "done")
	equal(t, "the disk", f.Disk(old.ID).State, vm.DiskKept)
}

// discarded returns a disk whose VM has been given another, which is not yet made, and a backup from before that.
func discarded(t *testing.T) (f *fixture, old *Disk, backup *State) {
	f, from, _ := moveFixture(t)
	old, backup = f.disk("db"), reload(t, f.State)
	f.lose(from)
	f.must(Command{DrainHost: &DrainHost{Host: from, LoseDisks: true}})
	return f, old, backup
}

// Its host may be away by the time that the VM runs on the new one.
func TestADiscardedDiskHasAnHeirBeforeThatIsMade(t *testing.T) {
	f, old, _ := discarded(t)
	equal(t, "its heir", f.heirOf(f.Disk(old.ID)), f.disk("db").ID)
}

func TestKnownAnHeirThatWasNeverMadeHoldsItsVM(t *testing.T) {
	f, old, backup := discarded(t)
	source, unmade := folderOf(old, 3), f.disk("db")
	source.Heir, f.State = f.heirOf(f.Disk(old.ID)), backup
	f.restore()
	f.rejoin()
	f.survey(unmade.Host)
	known.Issue(t, !f.survey(old.Host, source))
}

func TestAHostIsToldThatItsCensusHasEnded(t *testing.T) {
	f, old, _ := forgottenMove(t)
	told, want := f.hosts.Get(old.Host).Reassigned, f.Assignment(old.Host).Store
	f.noteStore(old.Host, vm.StoreStatus{ID: want.ID, Generation: want.Generation, Census: want.Census})
	equal(t, "it is told", f.hosts.Get(old.Host).Reassigned > told, true)
}

func TestKnownACopyThatWasCutShortAtItsVeryEndHoldsItsVM(t *testing.T) {
	f, old, later := forgottenMove(t)
	source, blank := folderOf(old, 3), folderOf(later, 0)
	source.Heir, blank.Blank = later.ID, true
	f.survey(later.Host, blank)
	known.Issue(t, !f.survey(old.Host, source))
}

// The heir's host has been away since it reserved that, and the VM has run on another disk, whose host is now declared off.
func TestAnHeirThatIsFoundBlankDoesNotShowThatItsVMStayed(t *testing.T) {
	f, from, to := moveFixture(t)
	third := f.addGuestHost(1000)
	old, backup := f.disk("db"), reload(t, f.State)
	f.lose(from)
	f.must(Command{DrainHost: &DrainHost{Host: from, LoseDisks: true}})
	unmade, source := f.disk("db"), folderOf(old, 3)
	blank := folderOf(unmade, 0)
	source.Heir, blank.Blank = f.heirOf(f.Disk(old.ID)), true
	f.lose(unmade.Host)
	f.must(Command{DrainHost: &DrainHost{Host: unmade.Host}})
	later := f.disk("db")
	equal(t, "the VM has gone on to the last host", later.Host != unmade.Host && (later.Host == to || later.Host == third), true)
	f.State = backup
	f.restore()
	f.rejoin()
	f.survey(old.Host, source)
	f.survey(unmade.Host, blank)
	f.must(Command{DeclareHostOff: &HostCommand{Host: later.Host}})
	equal(t, "it boots", f.survey(old.Host, source), false)
}

func TestAGuestThatAwaitsACensusIsNotBilledAndSaysWhy(t *testing.T) {
	f, _, _ := restoredMove(t)
	status, reason := f.Status(f.vm("db"))
	equal(t, "its status", status, StatusStarting)
	equal(t, "it says what it waits for", strings.Contains(reason, "has reported its disks"), true)
	equal(t, "the CPUs that it holds", f.vm("db").holds()[HeldCPUs], 0)
}

func TestARestoreTakesNoDiskForLaterThatItsVMLeftForTheBackups(t *testing.T) {
	f, old, abandoned := restoredMove(t)
	left := folderOf(abandoned, 2)
	left.Heir = old.ID
	f.survey(abandoned.Host, left)
	equal(t, "it boots", f.survey(old.Host, folderOf(old, 5)), true)
}

func TestTheImportOfASuccessorKeepsTheDiskThatItReplaces(t *testing.T) {
	f, old, other := restoredMove(t)
	f.survey(other.Host, folderOf(other, 2))
	f.survey(old.Host, folderOf(old, 5))
	equal(t, "its problem admits the doubt", strings.Contains(f.disk("db").Problem(), "nothing shows which"), true)
	f.change(Edit{ImportDisk: &ImportDisk{VM: VMRef{Name: "db"}, Kept: other.ID}})
	f.report(f.vm("db"), vm.Stopped, "")
	f.reportDisk(f.staged("db"), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 1, SizeMiB: imageMiB})
	equal(t, "the backup's disk", f.Disk(old.ID).State, vm.DiskKept)
}

func TestADiskThatWasDiscardedBeforeTheBackupHoldsNothingUp(t *testing.T) {
	f, from, to := moveFixture(t)
	discarded := f.disk("db")
	f.lose(from)
	f.must(Command{DrainHost: &DrainHost{Host: from, LoseDisks: true}})
	f.clear(id.Fleet, f.tenant)
	f.must(Command{DeclareHostOff: &HostCommand{Host: from}})
	f.must(Command{RemoveHost: &HostCommand{Host: from}})
	f.hostIDs, f.State = []id.Host{to}, reload(t, f.State)
	f.restore()
	f.hostIDs = nil // The repaired host enrols under its former name.
	repaired := f.addGuestHost(1000)
	f.survey(repaired, folderOf(discarded, 3))
	f.survey(to, folderOf(f.disk("db"), 3))
	equal(t, "its problem", f.disk("db").Problem(), "")
	equal(t, "the discarded disk", f.Disk(discarded.ID).State, vm.DiskKept)
	f.survey(repaired, folderOf(discarded, 3), folderOf(&Disk{ID: 99, Tenant: discarded.Tenant, VM: discarded.VM}, 3))
	f.survey(to, folderOf(f.disk("db"), 3))
	equal(t, "a disk that the backup never knew holds it", strings.Contains(f.disk("db").Problem(), id.Disk(99).String()), true)
}

func TestKnownARestoreBootsAnUnnotedOldDiskIfTheLaterOnesHostIsDeclaredOff(t *testing.T) {
	f, old, later := restoredMove(t)
	f.must(Command{DeclareHostOff: &HostCommand{Host: later.Host}})
	known.Issue(t, f.survey(old.Host, folderOf(old, 3)))
}
