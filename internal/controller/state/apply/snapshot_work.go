package apply

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// putSnapshot tells the hosts whose orders it changes.
func (w *write) putSnapshot(now *model.DiskSnapshot) {
	w.changeSnapshot(model.Diff[model.DiskSnapshot]{Before: w.FindSnapshot(now.ID), After: now})
}

func (w *write) changeSnapshot(diff model.Diff[model.DiskSnapshot]) {
	w.StoreSnapshot(diff)
	w.touch(diff.Either().Tenant)
	w.followSaved(diff.Either().VM)
	if was, now := diff.Before, diff.After; was != nil && was.State == model.SnapshotCreating && (now == nil || now.State != was.State) {
		w.wakeQueued(was)
	}
	for _, s := range [...]*model.DiskSnapshot{diff.Before, diff.After} {
		if s != nil {
			w.tellHostOf(s)
		}
	}
}

// tellHostOf passes over a snapshot that has no host.
func (w *write) tellHostOf(s *model.DiskSnapshot) {
	if h := w.EditHost(s.Host); h != nil {
		w.reassign(h)
	}
}

// followSeries tells those who sweep a snapshot's series that what they must keep has changed.
func (w *write) followSeries(of *model.DiskSnapshot) {
	for _, s := range w.SeriesOf(of) {
		w.tellHostOf(s)
	}
}

// retireSnapshot deletes one. A failed one that has been swept has nothing left to delete.
func (w *write) retireSnapshot(s *model.DiskSnapshot) {
	if s.State == model.SnapshotFailed && s.Host == 0 {
		w.changeSnapshot(model.Diff[model.DiskSnapshot]{Before: s})
		return
	}
	retired := *s
	retired.State, retired.Problem, retired.Signs = model.SnapshotDeleting, "", 0
	if !s.Writing {
		retired.Host = w.SweeperFor(s)
	} else if !w.Sweeps(w.HostEntry(s.Host)) {
		retired.Problem, retired.Signs = vm.WriterAway.String(), vm.WriterAway
	}
	w.putSnapshot(&retired)
}

// failSnapshot leaves the sweep to the host that was taking it, however long that is away. No other can tell when it has stopped writing.
func (w *write) failSnapshot(s *model.DiskSnapshot, why string) {
	failed := *s
	failed.State, failed.Problem = model.SnapshotFailed, why
	w.endCapture(&failed, fmt.Sprintf("%s has failed: %s", s, why))
}

// completeSnapshot also tells the owner of any damage that the host has found in the parent. The new snapshot shares none of that.
func (w *write) completeSnapshot(s *model.DiskSnapshot, stored vm.Stored) {
	ready, what := *s, fmt.Sprintf("%s is stored", s)
	ready.State, ready.Stored, ready.Host, ready.Writing = model.SnapshotReady, stored, 0, false
	if parent := w.FindSnapshot(s.Parent); parent != nil && stored.ParentDamaged {
		w.markDamaged(parent, vm.SnapshotDamaged)
		ready.Suspect = true
		what += fmt.Sprintf(", and the earlier %s is damaged", parent)
	} else if parent != nil && stored.ParentUnread {
		w.markDamaged(parent, vm.SnapshotUnread)
		ready.Suspect = true
		what += fmt.Sprintf(", and a part of the earlier %s cannot be read", parent)
	}
	w.endCapture(&ready, what)
}

func (w *write) endCapture(s *model.DiskSnapshot, what string) {
	w.toAdvance = append(w.toAdvance, w.FindSnapshot(s.ID).Host) // The VM's move has waited for this.
	w.putSnapshot(s)
	w.followSeries(s)
	w.toTell = append(w.toTell, tiding{s.Tenant, s.VM, what})
	if s.Scheduled {
		w.followScheduled(s)
	}
}

// A tiding is an effect that a command's own handler does not know of. It joins the command's entry once that is made.
type tiding struct {
	tenant id.Tenant
	vm     id.VM
	what   string
}

// forgetSnapshotsUnderWay is for a restore. Each may have become ready since the backup, so none may be swept as a failed one is.
func (w *write) forgetSnapshotsUnderWay() {
	w.callOffChores()
	w.doubtPruned()
	w.seekRestored()
	for _, s := range w.SnapshotsUnderWay() {
		w.changeSnapshot(model.Diff[model.DiskSnapshot]{Before: s})
		w.toTell = append(w.toTell, tiding{s.Tenant, s.VM, fmt.Sprintf("forget %s, which was being taken then", s)})
		w.editSchedule(s.VM, func(s *model.Schedule) { s.Due, s.Turn = min(s.Due, w.at), min(s.Turn, w.at) })
	}
}

// failCaptureOf follows the end of the disk that a VM had.
func (w *write) failCaptureOf(v *model.VM) {
	if s := w.Capturing(v.ID); s != nil {
		w.failSnapshot(s, "its VM was deleted, or lost its disk, before the snapshot was whole")
	}
}

// followSnapshotsOfHost follows any change in whether a host reaches its store or the repository.
func (w *write) followSnapshotsOfHost(h *store.HostEntry) {
	if w.Settings().Repository.Version == 0 {
		return
	}
	w.followMarker(h)
	if w.Sweeps(h) {
		for _, s := range slices.Concat(w.SnapshotsAt(0), w.SnapshotsAt(h.ID)) {
			if s.Host == 0 || s.Signs.Has(vm.WriterAway) {
				w.assignSweep(s, h.ID, 0)
			}
		}
		w.relieveReaders(h.ID)
		w.wakeSchedulesAt(h.ID)
		return
	}
	w.callOffChoreAt(h.ID)
	if w.Ledger().Host(h.ID).Off {
		w.endWritesOf(h)
	}
	other := sync.OnceValue(w.AnyHostForSnapshots)
	for _, s := range w.SnapshotsAt(h.ID) {
		switch {
		case s.State == model.SnapshotDeleting && s.Writing:
			w.assignSweep(s, h.ID, vm.WriterAway)
		case s.State == model.SnapshotDeleting:
			w.assignSweep(s, other(), 0)
		case s.State == model.SnapshotCreating && w.IsDown(h.ID):
			w.failSnapshot(s, "its VM's host went down, or lost its store, before the snapshot was whole")
		}
	}
}

func (w *write) assignSweep(s *model.DiskSnapshot, to id.Host, signs vm.Signs) {
	if problem := signs.String(); s.Host != to || s.Problem != problem {
		assigned := *s
		assigned.Host, assigned.Problem, assigned.Signs = to, problem, signs
		w.putSnapshot(&assigned)
	}
}

// endWritesOf takes the operator's word that a host has stopped, so that any other may sweep what it wrote.
func (w *write) endWritesOf(h *store.HostEntry) {
	for _, s := range w.SnapshotsAt(h.ID) {
		if s.Writing {
			ended := *s
			ended.Writing = false
			w.putSnapshot(&ended)
		}
	}
}

// releaseSnapshotsAt is for a host that is removed. It is down, so it has only the sweeps of snapshots that it did not finish.
func (w *write) releaseSnapshotsAt(h *store.HostEntry) {
	w.endWritesOf(h)
	w.callOffChoreAt(h.ID)
	for _, s := range w.SnapshotsAt(h.ID) {
		w.retireSnapshot(s)
		if s.State == model.SnapshotFailed {
			w.toTell = append(w.toTell, tiding{s.Tenant, s.VM, fmt.Sprintf("delete the failed %s", s)})
		}
	}
}

func (w *write) reportSnapshots(reports []model.SnapshotReport) {
	for _, r := range reports {
		if !w.SnapshotReportChanges(r) {
			continue
		}
		was, failure := w.FindSnapshot(r.Status.ID), model.Shorten(r.Status.Failure, model.MaxReasonLength)
		if c := w.ChoreReported(r); c != nil {
			w.endChore(c, failure, r.Status.Blamed)
			continue
		}
		switch now := *was; {
		case was.State == model.SnapshotCreating && failure != "":
			now.Signs = r.Status.Signs & vm.BrokenOff
			w.failSnapshot(&now, failure)
		case was.State == model.SnapshotCreating:
			w.completeSnapshot(was, r.Status.Stored)
		case failure != "":
			w.failSweep(was, r.Status)
		case was.State == model.SnapshotFailed:
			now.Host, now.Writing = 0, false
			w.putSnapshot(&now)
			w.sweepAgainLater(was)
		default:
			w.changeSnapshot(model.Diff[model.DiskSnapshot]{Before: was})
			w.sweepAgainLater(was)
			w.toTell = append(w.toTell, tiding{was.Tenant, was.VM, fmt.Sprintf("the data of %s is deleted", was)})
		}
	}
}

// tellTidings is among the last steps of every command. A tenant's trail ends with its deletion, so later news is the operator's.
func (w *write) tellTidings() {
	if len(w.toTell) == 0 {
		return
	}
	var trails []id.Tenant
	words, concerns := map[id.Tenant][]string{}, map[id.Tenant][]id.VM{}
	for _, t := range w.toTell {
		if w.TenantEntry(t.tenant) == nil {
			t.tenant = id.Fleet
		}
		if words[t.tenant] == nil {
			trails = append(trails, t.tenant)
		}
		words[t.tenant], concerns[t.tenant] = append(words[t.tenant], t.what), append(concerns[t.tenant], t.vm)
	}
	for _, t := range trails { // Once for each, since that copies all that its entry says.
		w.tell(t, strings.Join(words[t], "; "), concerns[t]...)
	}
}
