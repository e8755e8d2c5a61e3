package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// discardAndReset gives VM db a blank disk on another host, since its own is dead, and has that host make it.
func (f *fixture) discardAndReset() *model.Disk {
	from := f.vm("db").Host
	f.lose(from)
	f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from, LoseDisks: true}})
	f.report(f.vm("db"), vm.Stopped, "")
	f.change(change.Edit{ResetDisk: &model.VMRef{Name: "db"}})
	f.change(change.Edit{StartVM: &model.VMRef{Name: "db"}})
	f.claim("db")
	return f.disk("db")
}

func (f *fixture) otherHosts(than ...id.Host) []id.Host {
	return slices.DeleteFunc(slices.Clone(f.hostIDs), func(h id.Host) bool { return slices.Contains(than, h) })
}

func (f *fixture) problemNames(d id.Disk) bool {
	return strings.Contains(f.disk("db").Problem(), d.String())
}

func TestAMovedDiskBootsOnceBothHostsHaveNotedIt(t *testing.T) {
	f, from, to := moveFixture(t)
	bystander, old := f.addGuestHost(1000), f.disk("db")
	moved := f.moveCold(to)
	f.Live = reload(t, f.Live)
	equal(t, "it boots before the source has its note", f.survey(to, folderOf(moved, 2)), false)
	equal(t, "the notes of a bystander", len(f.Assignment(bystander).Notes), 0)
	f.survey(from, folderOf(old, 3))
	equal(t, "it boots", f.survey(to, folderOf(moved, 2)), true)
}

func TestNoOldDiskBootsIfTheLaterOnesHostIsDeclaredOff(t *testing.T) {
	for name, leave := range map[string]func(f *fixture, old *model.Disk, to id.Host) *model.Disk{
		"its host was dead": func(f *fixture, _ *model.Disk, _ id.Host) *model.Disk { return f.discardAndReset() },
		"its host could not write": func(f *fixture, old *model.Disk, to id.Host) *model.Disk {
			moved := f.moveCold(to)
			f.reportDisk(&model.Disk{ID: moved.ID, Host: old.Host}, vm.DiskStatus{Condition: vm.DiskUnnoted, Note: f.disk("db").Note()})
			return moved
		},
		"its host was removed": func(f *fixture, old *model.Disk, _ id.Host) *model.Disk {
			blank := f.discardAndReset()
			f.clear(id.Fleet, f.tenant)
			f.declareOff(old.Host)
			f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: old.Host}})
			return blank
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, _, to := moveFixture(t)
			f.addGuestHost(1000)
			old, backup := f.disk("db"), reload(t, f.Live)
			later := leave(f, old, to)
			bystander := f.otherHosts(old.Host, later.Host)[0]
			equal(t, "it boots before the bystander has its note", f.survey(later.Host, folderOf(later, 2)), false)
			f.survey(bystander)
			equal(t, "it boots", f.survey(later.Host, folderOf(later, 2)), true)

			f.restoreFrom(backup)
			f.declareOff(later.Host)
			f.survey(bystander)
			equal(t, "the old disk boots", f.survey(old.Host, folderOf(old, 3)), false)
			equal(t, "its problem names the later", f.problemNames(later.ID), true)
			f.must(apply.Command{AcceptDisk: old.ID})
			f.survey(old.Host, folderOf(old, 3))
			f.survey(bystander)
			equal(t, "it boots once it is accepted", f.survey(old.Host, folderOf(old, 3)), true)
		})
	}
}

func TestAHostThatReturnsNotesTheSwitchThatItMissed(t *testing.T) {
	f, from, _ := moveFixture(t)
	old := f.disk("db")
	later := f.discardAndReset()
	equal(t, "one host of two will do", f.survey(later.Host, folderOf(later, 2)), true)
	f.join(from)
	f.survey(from, folderOf(old, 3))
	equal(t, "it has the note", f.notes[from].Has(f.disk("db").Note()), true)
}

func TestANoteWaitsWhileMostHostsAreAway(t *testing.T) {
	f, from, _ := moveFixture(t)
	f.addGuestHost(1000)
	later := f.discardAndReset()
	start, bystander := f.change(change.Edit{StartVM: &model.VMRef{Name: "db"}}).Version, f.otherHosts(from, later.Host)[0]
	f.lose(bystander)
	equal(t, "it boots", f.survey(later.Host, folderOf(later, 2)), false)
	f.outcomeHas(start, "most of them are down")
	f.declareOff(bystander)
	equal(t, "it boots once they are declared off", f.survey(later.Host, folderOf(later, 2)), true)
}

func TestAWideNoteAsksABoundedNumberOfHosts(t *testing.T) {
	f, _, _ := moveFixture(t)
	for range store.MaxNoters + 5 {
		f.addGuestHost(1000)
	}
	f.reportDisk(f.discardAndReset(), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 1, SizeMiB: imageMiB})
	if asked := len(f.disk("db").Noting.Awaited); asked != store.MaxNoters && asked != store.MaxNoters+1 {
		t.Errorf("%d hosts are asked", asked)
	}
}

func TestNoVMIsHeldForADiskThatItNeverWentOnWith(t *testing.T) {
	for name, begin := range map[string]func(f *fixture, to id.Host) (*model.Disk, vm.Generation){
		"a copy that was cut short": func(f *fixture, to id.Host) (*model.Disk, vm.Generation) {
			f.change(moveTo("db", to))
			moveSteps[0](f, "db")
			moveSteps[1](f, "db")
			return f.staged("db"), 0
		},
		"a whole copy": func(f *fixture, to id.Host) (*model.Disk, vm.Generation) {
			f.change(moveTo("db", to))
			moveSteps[0](f, "db")
			moveSteps[1](f, "db")
			return f.staged("db"), 1
		},
		"a blank disk that was never made": func(f *fixture, _ id.Host) (*model.Disk, vm.Generation) {
			from, blank := f.vm("db").Host, f.discardAndReset()
			f.join(from)
			return blank, 0
		},
	} {
		f, _, to := moveFixture(t)
		old, backup := f.disk("db"), reload(t, f.Live)
		other, generation := begin(f, to)
		f.survey(old.Host, folderOf(old, 3))
		left := folderOf(other, generation)
		f.restoreFrom(backup)
		if generation == 0 {
			f.declareOff(to) // So only the source's notes speak.
		} else {
			f.survey(old.Host, folderOf(old, 3))
			f.survey(to, left)
			f.survey(old.Host, folderOf(old, 3))
			f.survey(to, left)
		}
		equal(t, "it boots beside "+name, f.survey(old.Host, folderOf(old, 3)), true)
	}
}

func TestARestoreThatHearsFewHostsBootsOnlyAcceptedDisks(t *testing.T) {
	for name, settle := range map[string]func(f *fixture, d *model.Disk){
		"it is accepted": func(f *fixture, d *model.Disk) { f.must(apply.Command{AcceptDisk: d.ID}) },
		"a host returns": func(f *fixture, _ *model.Disk) {
			f.join(f.hostIDs[2])
			f.survey(f.hostIDs[2])
		},
	} {
		f, _, to := moveFixture(t)
		third, d := f.addGuestHost(1000), f.disk("db")
		f.restoreFrom(f.Live)
		f.declareOff(to, third)
		f.clear(id.Fleet, f.tenant)
		f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: to}})
		equal(t, "it boots", f.survey(d.Host, folderOf(d, 3)), false)
		equal(t, "its problem says why", strings.Contains(f.disk("db").Problem(), "most hosts have not reported"), true)
		settle(f, d)
		equal(t, "it boots once "+name, f.survey(d.Host, folderOf(d, 3)), true)
	}
}

// The first disk stays on a dead host while the VM goes through two more.
func TestARestoreNamesTheLatestDiskThatIsLeft(t *testing.T) {
	f, from, _ := moveFixture(t)
	f.addGuestHost(1000)
	old, backup := f.disk("db"), reload(t, f.Live)
	middle := f.discardAndReset()
	third := f.otherHosts(from, middle.Host)[0]
	f.survey(middle.Host, folderOf(middle, 2))
	f.survey(third)
	f.report(f.vm("db"), vm.Running, "")
	last := f.moveCold(third)
	spared := func() bool { return new(f.Assignment(middle.Host)).Disk(middle.ID).Spared }
	equal(t, "the middle disk is spared", spared(), true)
	f.survey(middle.Host, folderOf(middle, 3))
	f.survey(third, folderOf(last, 2))
	equal(t, "it is spared once the last is noted", spared(), false)

	f.restoreFrom(backup)
	f.survey(middle.Host, folderOf(middle, 3))
	f.survey(third, folderOf(last, 2))
	for _, latest := range []*model.Disk{last, middle} {
		equal(t, "the old disk boots", f.survey(from, folderOf(old, 3)), false)
		equal(t, "its problem names the latest", f.problemNames(latest.ID), true)
		f.must(apply.Command{DeleteDisk: &apply.DeleteDisk{Disk: latest.ID}})
		f.survey(latest.Host)
	}
	equal(t, "it boots", f.survey(from, folderOf(old, 3)), true)
}

func TestAVerdictHoldsItsDiskAsANoteDoes(t *testing.T) {
	f, from, to := moveFixture(t)
	old, backup := f.disk("db"), reload(t, f.Live)
	later, source := &model.Disk{ID: 99, Host: to, Tenant: old.Tenant, VM: old.VM}, folderOf(old, 3)
	source.Verdict = vm.Departure{Offer: later.ID, To: to, At: f.Ledger().Version()}.Verdict()
	f.restoreFrom(backup)
	f.survey(from, source)
	f.refused(apply.Command{AcceptDisk: old.ID}, model.CodeConflict, "try again")
	f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: from, AcceptStore: true}})
	f.survey(from, source)
	f.survey(to, folderOf(later, 2))
	f.survey(from, source)
	equal(t, "the verdict is overruled", f.disk("db").Reclaimed, false)
	equal(t, "its problem names the later disk", f.problemNames(later.ID), true)
	f.must(apply.Command{DeleteDisk: &apply.DeleteDisk{Disk: later.ID}})
	equal(t, "it is overruled once that is deleted", f.disk("db").Reclaimed, true)
}

func TestAGuestThatRunsWithNoNetworkCanBeSavedInACensus(t *testing.T) {
	f := snapshotFixture(t)
	d, spec := f.disk("db"), f.spec("db")
	f.restoreFrom(f.Live)
	f.refused(f.snapshotOfDB("early"), model.CodeConflict, "every host has reported")
	f.surveyWith(d.Host, []vm.Status{{ID: spec.ID, Boot: spec.Boot, Phase: vm.Running, Instance: spec.Instance(), Size: spec.Size()}}, folderOf(d, 2))
	status, reason := f.Status(f.vm("db"))
	equal(t, "its status", fmt.Sprint(status, strings.Contains(reason, "its guest runs")), "startingtrue")
	f.must(f.snapshotOfDB("late"))
}

// Its host was cut off, and the VM went on elsewhere.
func TestAGuestThatHasRunOnDoesNotClearItsDisk(t *testing.T) {
	f, from, _ := moveFixture(t)
	old, backup := f.disk("db"), reload(t, f.Live)
	later := f.discardAndReset()
	f.survey(later.Host, folderOf(later, 2))
	f.restoreFrom(backup)
	f.report(f.vm("db"), vm.Running, "")
	f.survey(later.Host, folderOf(later, 2))
	equal(t, "it boots again", f.survey(from, folderOf(old, 3)), false)
	equal(t, "its problem names the later disk", f.problemNames(later.ID), true)
	equal(t, "its guest is shut down", new(f.Assignment(from)).Disk(old.ID).EndsGuest, true)
}

func TestAVMWhoseDataIsDiscardedStaysOffUntilItsOwnerActs(t *testing.T) {
	db := model.VMRef{Name: "db"}
	for name, act := range map[string]func(*fixture){
		"a reset": func(f *fixture) { f.change(change.Edit{ResetDisk: &db}) },
		"a restore": func(f *fixture) {
			f.change(change.Edit{ImportDisk: &change.ImportDisk{VM: db, Snapshot: model.SnapshotRef{Name: "nightly"}}})
			f.report(f.vm("db"), vm.Stopped, "")
			f.filled("db")
		},
	} {
		f := snapshotFixture(t)
		f.takeSnapshot("nightly")
		old := f.disk("db")
		f.lose(old.Host)
		result := f.must(apply.Command{DrainHost: &apply.DrainHost{Host: old.Host, LoseDisks: true}})
		drain, told := result.Version, result.Records[slices.IndexFunc(result.Records, func(r model.Record) bool { return r.VMs != nil })]
		equal(t, "what the trail says of the disk", *told.VMs[0].Disk, model.DiskChange{Erased: old.ID, Kept: true})
		f.clear(f.tenant)
		f.Live = reload(t, f.Live)
		equal(t, "it boots", f.survey(f.vm("db").Host), false)
		f.outcomeHas(drain, "done")
		status, reason := f.Status(f.vm("db"))
		equal(t, "its status", fmt.Sprint(status, strings.Contains(reason, "its data is gone")), "failedtrue")
		for _, start := range []change.Edit{{StartVM: &db}, {RebootVM: &db}, {RescueVM: &change.RescueVM{VM: db, Image: "debian"}}} {
			f.refused(f.edits(start), model.CodeConflict, "its data is gone")
		}
		act(f)
		equal(t, "it is still lost after "+name, f.vm("db").DiskLost, false)
		f.change(change.Edit{StartVM: &db})
	}
}
