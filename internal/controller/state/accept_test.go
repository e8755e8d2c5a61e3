package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// The operator goes back to a store for another VM's sake.
func TestGoingBackToAStoreLeavesItsOlderDisksOld(t *testing.T) {
	f := guestFixture(t)
	d := f.runGuest("web")
	f.survey(d.Host, folderOf(d, 5))
	f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: d.Host, AcceptStore: true}})
	equal(t, "the older disk boots", f.survey(d.Host, folderOf(d, 2)), false)
	equal(t, "the log's generation", f.disk("web").Generation, 5)
}

func TestNoOldDiskBootsBecauseTheLaterOnesStoreWasReplaced(t *testing.T) {
	for when, reported := range map[string]bool{"before the census": false, "after it": true} {
		f, from, _ := moveFixture(t)
		old, backup := f.disk("db"), reload(t, f.Live)
		later := f.discardAndReset()
		f.survey(later.Host, folderOf(later, 2))
		f.restoreFrom(backup)
		f.survey(from, folderOf(old, 3))
		if reported {
			f.survey(later.Host, folderOf(later, 2))
		}
		f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: later.Host, AcceptStore: true}})
		f.survey(later.Host)
		f.Live = reload(t, f.Live)
		f.survey(from, folderOf(old, 3))
		f.survey(later.Host)
		equal(t, "the old disk boots if a store is accepted "+when, f.survey(from, folderOf(old, 3)), false)
		equal(t, "its problem names the later", f.problemNames(later.ID), true)
		f.must(apply.Command{AcceptDisk: old.ID})
		f.survey(from, folderOf(old, 3))
		f.survey(later.Host)
		equal(t, "it boots once it is accepted", f.survey(from, folderOf(old, 3)), true)
	}
}

func TestAnAcceptanceHoldsForOneOldCopyOnce(t *testing.T) {
	for name, end := range map[string]func(f *fixture, d *model.Disk){
		"the host has raised the copy": func(f *fixture, d *model.Disk) { f.survey(d.Host, folderOf(d, 9)) },
		"the real disk is back":        func(f *fixture, d *model.Disk) { f.survey(d.Host, folderOf(d, 5)) },
		"the copy is gone":             func(f *fixture, d *model.Disk) { f.survey(d.Host) },
		"a store is accepted": func(f *fixture, d *model.Disk) {
			f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: d.Host, AcceptStore: true}})
		},
		"a backup is restored": func(f *fixture, _ *model.Disk) { f.restore() },
	} {
		f := guestFixture(t)
		d := f.runGuest("web")
		accept := apply.Command{AcceptDisk: d.ID}
		order := func() string {
			spec := f.Assignment(d.Host).Disks[0]
			return fmt.Sprint(spec.Accepted, spec.Generation)
		}
		f.survey(d.Host, folderOf(d, 5))
		f.refused(accept, model.CodeConflict, "nothing to accept")
		f.survey(d.Host, folderOf(d, 2))
		f.refused(apply.Command{Actor: f.tenantToken(f.tenant), AcceptDisk: d.ID}, model.CodeForbidden)
		f.noteStore(d.Host, vm.StoreStatus{Problem: "away"})
		f.refused(accept, model.CodeConflict, "lacks its store")
		f.survey(d.Host, folderOf(d, 2))
		f.must(accept)
		f.Live = reload(t, f.Live)
		equal(t, "it boots before it is raised", f.survey(d.Host, folderOf(d, 2)), false)
		equal(t, "the order", order(), "true 5")
		end(f, d)
		equal(t, "the order stands once "+name, f.Assignment(d.Host).Disks[0].Accepted, false)
	}
}

func TestARestoreFromBeforeAnAcceptanceBootsTheAcceptedDisk(t *testing.T) {
	f := guestFixture(t)
	d := f.runGuest("web")
	f.survey(d.Host, folderOf(d, 5))
	backup := reload(t, f.Live)
	f.survey(d.Host, folderOf(d, 2))
	f.must(apply.Command{AcceptDisk: d.ID})
	raised := folderOf(d, f.Assignment(d.Host).Disks[0].Generation+1)
	f.survey(d.Host, raised)
	f.Live = backup
	f.restore()
	f.rejoin()
	for _, h := range f.hostIDs {
		if h != d.Host {
			f.survey(h)
		}
	}
	equal(t, "it boots", f.survey(d.Host, raised), true)
}

func TestAReportFromBeforeAnAcceptanceDoesNotUseItUp(t *testing.T) {
	f := snapshotFixture(t)
	h := f.disk("db").Host
	for _, mounted := range []id.Store{98, 99} {
		former := f.HostEntry(h).Store
		accepted := f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: h, AcceptStore: true}}).Version
		f.noteStore(h, vm.StoreStatus{ID: former.ID, Generation: former.Generation, Accepted: former.Accepted})
		f.noteStore(h, vm.StoreStatus{ID: mounted, Generation: 1, Accepted: accepted})
		equal(t, "its store", f.HostEntry(h).Store.ID, mounted)
	}
}
