package apply

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// The mark shows only that a place has once been the repository, or is a copy of one. So after a move, each snapshot is in doubt until a host has found it there.

// seekSnapshots follows a change of address, and needs every chore called off.
func (w *write) seekSnapshots() {
	for _, s := range w.SnapshotsByName() {
		if s.State == model.SnapshotReady {
			w.seek(s, model.SnapshotSought)
		}
	}
}

// seekRestored follows a restore, and needs every chore called off. Any snapshot may have been deleted since the backup.
func (w *write) seekRestored() {
	for _, s := range w.SnapshotsByName() {
		if s.State == model.SnapshotReady {
			w.seek(s, cmp.Or(s.Presence, model.SnapshotUnchecked))
		}
	}
}

func (w *write) seek(s *model.DiskSnapshot, meanwhile model.SnapshotPresence) {
	w.setPresence(s, meanwhile)
	diff := w.ChoreFor(s)
	diff.After.Seeks, diff.After.Judged = true, 0
	w.StoreChore(diff)
}

const goneSinceBackup = "the repository lacks it, so it has probably been deleted since the backup from which the cluster was restored"

// noteFound also ends the doubt that a restore has cast on it.
func (w *write) noteFound(s *model.DiskSnapshot) {
	now := *s
	if now.Presence = model.SnapshotPresent; s.Problem == maybePruned || s.Problem == goneSinceBackup {
		now.Problem, now.MaybeLost = "", false
	}
	w.putSnapshot(&now)
}

// noteGone is for one that a restored backup lists in vain. It is sought again only when the operator names the repository.
func (w *write) noteGone(s *model.DiskSnapshot) {
	now := *s
	now.Presence, now.MaybeLost, now.Problem = model.SnapshotPresent, true, goneSinceBackup
	w.putSnapshot(&now)
}

// seekGone follows the operator's naming of the repository, whose copy may not have been complete at the restore.
func (w *write) seekGone() {
	gone := slices.DeleteFunc(w.SnapshotsByName(), func(s *model.DiskSnapshot) bool { return s.Problem != goneSinceBackup })
	if len(gone) > 0 {
		w.callOffChores()
	}
	for _, s := range gone {
		w.seek(s, model.SnapshotUnchecked)
	}
}

// hastenSeeks takes the operator's naming of the repository for word that what it lacked may have been copied.
func (w *write) hastenSeeks() {
	for _, was := range w.AllChores() {
		if was.Seeks && was.Host == 0 {
			now := *was
			now.Due, now.Rounds = w.at, 0
			w.StoreChore(model.Diff[model.Chore]{Before: was, After: &now})
		}
	}
}

func (w *write) setPresence(s *model.DiskSnapshot, to model.SnapshotPresence) {
	now := *s
	now.Presence = to
	w.putSnapshot(&now)
}

// endSeek goes on past a snapshot that is lacking. Once a pass has ended, another follows later for as long as any is.
func (w *write) endSeek(was *model.Chore, failure string, blamed id.Version) {
	now, unanswered := *was, failure != "" && blamed == 0
	now.Host, now.Job, now.Due, now.Judged, now.Seeks = 0, vm.SnapshotJob{}, w.at, blamed, false
	for _, s := range w.Unfound(was) {
		switch {
		case unanswered || s.Version <= was.Judged || blamed != 0 && s.Version > blamed:
			now.Seeks = true
		case s.Version == blamed && s.Presence == model.SnapshotUnchecked:
			w.noteGone(s)
		case s.Version == blamed:
			now.Seeks = true
			w.setPresence(s, model.SnapshotLacking)
		default:
			w.noteFound(s)
		}
	}
	if now.Seeks && blamed == 0 {
		now.Due, now.Rounds = w.at.Add(timing.Backoff(model.FirstChoreRest, was.Rounds, model.LongestSeekRest)), was.Rounds+1
	}
	if !now.Seeks && now.Plain == 0 && !now.Lasting {
		w.changeChore(model.Diff[model.Chore]{Before: was})
	} else {
		w.changeChore(model.Diff[model.Chore]{Before: was, After: &now})
	}
}
