package apply

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (w *write) changeChore(diff model.Diff[model.Chore]) {
	w.StoreChore(diff)
	for _, c := range [...]*model.Chore{diff.Before, diff.After} {
		if c != nil && c.Host != 0 {
			w.reassign(w.EditHost(c.Host))
		}
	}
}

// sweepAgainLater follows the sweep of a snapshot that is not known to have had every write answered.
func (w *write) sweepAgainLater(swept *model.DiskSnapshot) {
	if swept.Stored.Settled {
		return
	}
	diff := w.ChoreFor(swept)
	now := diff.After
	now.Writer, now.Lasting, now.Rounds = max(now.Writer, swept.Version), true, 0
	if now.Host == 0 {
		now.Due = w.at.Add(model.FirstChoreRest)
	}
	w.StoreChore(diff) // The host of a round that is in hand need not hear of it, since the next follows soon.
	w.limitChores(swept.Tenant)
}

// limitChores forgets the tenant's series that has been swept most often.
func (w *write) limitChores(t id.Tenant) {
	var count int
	var oldest *model.Chore
	for c := range w.ChoresOf(t) {
		if c.Plain != 0 || c.Seeks {
			continue
		}
		if count++; oldest == nil || cmp.Or(cmp.Compare(oldest.Rounds, c.Rounds), cmp.Compare(c.Writer, oldest.Writer)) < 0 {
			oldest = c
		}
	}
	if count > model.MaxLastingChores {
		w.changeChore(model.Diff[model.Chore]{Before: oldest})
	}
}

func (w *write) beginChores() {
	random := w.random()
	for _, c := range w.ChoresToBegin(w.at) {
		for c.Job.ID == 0 || w.FindSnapshot(c.Job.ID) != nil {
			random = model.Mix(random)
			c.Job = vm.SnapshotJob{ID: id.Snapshot(random | 1), Task: vm.SweepAgain}
		}
		if c.Seeks {
			c.Job.Task = vm.FindSnapshots
		} else if c.Plain != 0 {
			c.Job.Task = vm.EncryptSeries
		}
		w.changeChore(model.Diff[model.Chore]{Before: w.ChoreOf(c.Series), After: c})
	}
}

// endChore leaves it due if it has only missed a snapshot that was deleted since it began, which the next round will not look for.
func (w *write) endChore(was *model.Chore, failure string, blamed id.Version) {
	if was.Job.Task == vm.FindSnapshots {
		w.endSeek(was, failure, blamed)
		return
	}
	if blamed != 0 && !slices.ContainsFunc(w.Kept(was.VM, was.Series.First), func(o vm.Object) bool { return o.Writer == blamed }) {
		w.callOffChoreAt(was.Host)
		return
	}
	now := *was
	now.Host, now.Job, now.Problem, now.Rounds = 0, vm.SnapshotJob{}, failure, was.Rounds+1
	now.Due = w.at.Add(timing.Backoff(model.FirstChoreRest, was.Rounds, model.LongestChoreRest))
	if failure == "" {
		now.Plain = 0
	}
	if now.Plain == 0 && !now.Lasting {
		w.changeChore(model.Diff[model.Chore]{Before: was})
	} else {
		w.changeChore(model.Diff[model.Chore]{Before: was, After: &now})
	}
}

// callOffChoreAt leaves a host's chore due, if it has one.
func (w *write) callOffChoreAt(h id.Host) {
	if was := w.ChoreAt(h); was != nil {
		now := *was
		now.Host, now.Job = 0, vm.SnapshotJob{}
		w.changeChore(model.Diff[model.Chore]{Before: was, After: &now})
	}
}

func (w *write) callOffChores() {
	for _, h := range w.HostsWithChores() {
		w.callOffChoreAt(h)
	}
}
