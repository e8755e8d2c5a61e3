package state

import (
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// surveyWithoutNotes is survey for a host whose file of notes has been deleted. It reports whether the host has made that whole again.
func (f *fixture) surveyWithoutNotes(h id.Host, folders ...vm.Folder) (mended bool) {
	f.notes[h] = vm.Notes{}
	for range 3 {
		want := f.Assignment(h)
		found := &vm.Inventory{ID: want.Store.ID, Generation: 99, HoldsMiB: 1000, Folders: folders, Notes: f.notes[h], NotesLost: !mended}
		plan := reconcile.Decide(&want, reconcile.Seen{Store: found}, "")
		f.noteStore(h, plan.Store)
		if slices.Contains(plan.Actions, reconcile.Action{Task: reconcile.NoteSwitches}) {
			for _, n := range want.Notes {
				f.notes[h][n.Disk] = n
			}
			mended = mended || want.Store.AllNotes
		}
	}
	return mended
}

func TestNoLeftDiskBootsBecauseAHostHasLostItsNotes(t *testing.T) {
	for _, beforeTheRestore := range []bool{true, false} {
		f, _, _ := moveFixture(t)
		f.addGuestHost(1000)
		old, backup := f.disk("db"), reload(t, f.Live)
		later := f.discardAndReset()
		bystander := f.otherHosts(old.Host, later.Host)[0]
		f.survey(later.Host, folderOf(later, 2))
		f.survey(bystander)
		equal(t, "the later disk boots", f.survey(later.Host, folderOf(later, 2)), true)
		if beforeTheRestore {
			equal(t, "the host gets its notes again", f.surveyWithoutNotes(bystander), true)
			equal(t, "the notes that it is still sent", len(f.Assignment(bystander).Notes), 0)
		}
		f.restoreFrom(backup)
		f.declareOff(later.Host)
		if beforeTheRestore {
			f.survey(bystander)
		} else {
			f.surveyWithoutNotes(bystander)
		}
		f.survey(old.Host, folderOf(old, 3))
		f.survey(bystander)
		equal(t, "the old disk boots", f.survey(old.Host, folderOf(old, 3)), false)
		equal(t, "its problem names the later", f.problemNames(later.ID), beforeTheRestore)
		equal(t, "its problem names lost notes", strings.Contains(f.disk("db").Problem(), "lost their notes"), !beforeTheRestore)
		f.must(apply.Command{AcceptDisk: old.ID})
		f.survey(old.Host, folderOf(old, 3))
		f.survey(bystander)
		equal(t, "it boots once it is accepted", f.survey(old.Host, folderOf(old, 3)), true)
	}
}

// Only the two hosts of a move note it.
func TestADiskWhoseOwnHostHasLostItsNotesBootsOnlyIfEveryOtherIsHeard(t *testing.T) {
	for _, allAreHeard := range []bool{true, false} {
		f, from, to := moveFixture(t)
		for range 3 {
			f.addGuestHost(1000)
		}
		d := f.disk("db")
		f.restoreFrom(f.Live)
		if allAreHeard {
			f.survey(to)
		} else {
			f.declareOff(to)
		}
		for _, h := range f.otherHosts(from, to) {
			f.survey(h)
		}
		f.surveyWithoutNotes(from, folderOf(d, 3))
		equal(t, "it boots", f.survey(from, folderOf(d, 3)), allAreHeard)
	}
}
