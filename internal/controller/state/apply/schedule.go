package apply

import (
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// RunSchedules gives some schedules their turn, if that has come by the command's time. So a new leader needs to know nothing of the last one's.
type RunSchedules struct{}

const (
	// SchedulesAtOnce bounds the work of one command.
	SchedulesAtOnce = 64
	// A schedule that has failed tries again after a pause that doubles, and one that waits looks again after the longest. Neither exceeds its interval.
	firstRetry, longestRetry = 10 * time.Second, 5 * time.Minute
	// A snapshot of a VM that is younger than firstBoot may hold little but its image, so another follows at that age.
	firstBoot = 10 * time.Minute
)

func (w *write) runSchedules() {
	turns := w.SchedulesToRun(w.at, SchedulesAtOnce)
	unrecovered := w.recoverOverdue(turns)
	for _, turn := range turns {
		w.runSchedule(w.VM(turn.Tenant, model.VMRef{ID: turn.VM}), unrecovered[turn.VM])
	}
	if w.Clock().Stopped != 0 && len(turns) < SchedulesAtOnce {
		w.restartSchedules()
	}
}

// editSchedule passes over a VM that has none.
func (w *write) editSchedule(v id.VM, edit func(*model.Schedule)) {
	if was := w.Schedule(v); was != nil {
		now := *was
		if edit(&now); now != *was {
			w.StoreSchedule(model.Diff[model.Schedule]{Before: was, After: &now})
		}
	}
}

// runSchedule takes what has kept the VM from being recovered, if anything has.
func (w *write) runSchedule(v *model.VM, unrecovered string) {
	t := w.TenantEntry(v.Tenant)
	wait := func(pause time.Duration, why string) { // Its earlier failures are no longer what holds it up.
		w.editSchedule(v.ID, func(s *model.Schedule) {
			s.Turn, s.Queued, s.Failures, s.Problem = w.at.Add(min(pause, s.Every.Duration())), false, 0, why
		})
	}
	switch {
	case t.Suspension() != nil || v.DiskLost: // Nothing new is written, and snapshots would only push the earlier ones out.
		w.editSchedule(v.ID, func(s *model.Schedule) { s.Since = w.at })
		wait(longestRetry, "it rests while the tenant is suspended, or the VM has no data")
	case !w.HostEntry(v.Host).TakesSnapshotWork():
		w.failSchedule(v.ID, "the VM's host is down or lacks its store"+unrecovered, false)
		w.awaitRecovery(v.ID)
	case w.Schedule(v.ID).Due > w.at: // The turn was for a recovery.
		w.editSchedule(v.ID, func(s *model.Schedule) { s.Turn = s.Due })
	case v.IsLeavingDisk() || !w.Disk(v.Disk).IsMade():
		wait(firstRetry, "it waits until the VM's disk has been made, moved or replaced")
	case w.Disk(v.Disk).AwaitsCensus: // Its guest may be an old copy, whose snapshots must not push the others out.
		wait(firstRetry, "it waits until every host has reported its disks since the cluster was restored, or is declared off")
	case w.IsBusyFor(w.Schedule(v.ID)):
		w.editSchedule(v.ID, func(s *model.Schedule) {
			if s.Turn, s.Queued = w.at.Add(min(longestRetry, s.Every.Duration())), true; s.Failures == 0 {
				s.Problem = "it waits for the tenant's other snapshots on the VM's host"
			}
		})
	default:
		if err := w.takeSnapshot(t, v, "", true); err != nil {
			w.failSchedule(v.ID, err.Message, err.Code == model.CodeQuota)
			w.prune(v) // What it had to keep for a time may have filled the quota.
			return
		}
		w.editSchedule(v.ID, func(s *model.Schedule) {
			s.Due = w.byFirstBoot(v, s.NextSlot(w.at))
			if s.Turn, s.Queued = s.Due, false; s.Failures == 0 {
				s.Problem = ""
			}
		})
	}
}

// byFirstBoot brings a new VM's next snapshot forward.
func (w *write) byFirstBoot(v *model.VM, due model.Time) model.Time {
	if booted := v.Created.Add(firstBoot); w.at < booted {
		return min(due, booted)
	}
	return due
}

// failSchedule tells the trail only of the failure that makes the schedule a failing one.
func (w *write) failSchedule(v id.VM, why string, byTenant bool) {
	w.editSchedule(v, func(s *model.Schedule) {
		s.Due, s.Turn = min(s.Due, w.at), w.at.Add(timing.Backoff(firstRetry, s.Failures, min(longestRetry, s.Every.Duration())))
		wasFailing := s.IsFailing()
		s.Failures, s.Problem, s.ByTenant, s.Queued = s.Failures+1, why, byTenant, false
		if s.IsFailing() && !wasFailing {
			w.toTell = append(w.toTell, tiding{s.Tenant, v, fmt.Sprintf("the scheduled snapshots of %s are failing: %s", v, why)})
		}
	})
}

// followSchedule comes before an edit is stored of a VM that has a schedule, or had one. Only its first snapshot is taken at once:
// any other that came out of turn would push an older one out.
func (w *write) followSchedule(was, now *model.VM) {
	switch {
	case now == nil || now.Safeguards.SnapshotEvery == 0:
		w.StoreSchedule(model.Diff[model.Schedule]{Before: w.Schedule(was.ID)})
	case was == nil || was.Safeguards.SnapshotEvery == 0:
		first := &model.Schedule{VM: now.ID, Tenant: now.Tenant, Host: now.Host, Every: now.Safeguards.SnapshotEvery, Due: w.at, Turn: w.at, Since: w.at}
		first.RecoverAfter, first.Began = now.Safeguards.RecoverAfter, w.version
		w.StoreSchedule(model.Diff[model.Schedule]{After: first})
		w.followSaved(now.ID)
	default:
		w.editSchedule(now.ID, func(s *model.Schedule) {
			if every := now.Safeguards.SnapshotEvery; s.Every != every && s.Due > w.at {
				last := min(max(s.Due.Add(-s.Every.Duration()), s.Saved), w.at)
				s.Due = w.byFirstBoot(now, max(last.Add(every.Duration()), w.at))
				s.Turn = s.Due
			}
			if s.Every != now.Safeguards.SnapshotEvery {
				s.Since = w.at
			}
			s.Host, s.Every, s.RecoverAfter = now.Host, now.Safeguards.SnapshotEvery, now.Safeguards.RecoverAfter
			s.Paused = now.KeepDoubted || now.RecoveryDoubted
			if was.Host != now.Host { // Its failures were those of the other host.
				s.Failures, s.Problem = 0, ""
			}
			if s.Due <= w.at || w.RecoveryDue(s) != 0 { // The edit may have removed what was in the way.
				s.Turn = min(s.Turn, w.at)
			}
		})
	}
}

// giveWay calls off a scheduled snapshot that is being taken, if an edit grows, replaces or ends its disk, or lets a transfer begin on it.
func (w *write) giveWay(was, now *model.VM) {
	if was == nil || now == nil || was.DiskMiB == now.DiskMiB && was.Disk == now.Disk && !now.IsLeavingDisk() {
		return
	}
	if s := w.Capturing(now.ID); s != nil && s.Scheduled {
		w.callOffScheduled(s)
	}
}

func (w *write) callOffScheduled(taken *model.DiskSnapshot) {
	w.toAdvance = append(w.toAdvance, taken.Host)
	w.retireSnapshot(taken)
	w.followSeries(taken)
	w.toTell = append(w.toTell, tiding{taken.Tenant, taken.VM, fmt.Sprintf("call off the scheduled %s", taken)})
	w.editSchedule(taken.VM, func(s *model.Schedule) { s.Due, s.Turn = min(s.Due, w.at), min(s.Turn, w.at.Add(firstRetry)) })
}

// followSaved follows any change of a VM's snapshots. If doubt has fallen on the last sound one, another is due.
func (w *write) followSaved(v id.VM) {
	w.editSchedule(v, func(s *model.Schedule) {
		if newest := w.NewestSound(v); newest != nil {
			s.Saved = newest.Created
			return
		}
		if s.Saved != 0 && slices.ContainsFunc(w.SnapshotsOfVM(v), func(s *model.DiskSnapshot) bool { return s.State == model.SnapshotReady }) && w.Capturing(v) == nil {
			s.Due, s.Turn = min(s.Due, w.at), min(s.Turn, w.at.Add(firstRetry))
		}
		s.Saved = 0
	})
}

// followScheduled follows the end of a scheduled snapshot's capture.
func (w *write) followScheduled(taken *model.DiskSnapshot) {
	of := w.Schedule(taken.VM)
	if of == nil {
		return
	}
	if taken.State == model.SnapshotFailed {
		w.failSchedule(taken.VM, taken.Problem, taken.Signs.Has(vm.BrokenOff))
		return
	}
	w.editSchedule(taken.VM, func(s *model.Schedule) { s.Failures, s.Problem = 0, "" })
	w.prune(w.VM(of.Tenant, model.VMRef{ID: of.VM}))
}

func (w *write) prune(v *model.VM) {
	if w.HoldsPruning(v) {
		return
	}
	for _, old := range w.Prunable(w.Schedule(v.ID), int(v.Safeguards.Keep)) {
		w.retireSnapshot(old)
		w.followSeries(old)
		w.toTell = append(w.toTell, tiding{old.Tenant, old.VM, fmt.Sprintf("prune %s", old)})
	}
}

// wakeQueued follows the end of any capture. Of the schedules that may have waited for it, the one that has done so longest gets a turn.
func (w *write) wakeQueued(ended *model.DiskSnapshot) {
	for s := range w.SchedulesAt(ended.Host, w.at) {
		if s.Queued && s.Tenant == ended.Tenant && !w.IsBusyFor(s) {
			w.editSchedule(s.VM, func(s *model.Schedule) { s.Turn = s.Due })
			return
		}
	}
}

// restartSchedules is for a stop of the clock and its end, since a guess may have put their times far ahead.
func (w *write) restartSchedules() {
	for _, s := range w.AllSchedules() {
		if max(s.Due, s.Turn, s.Since).Sub(w.at) > s.Every.Duration() {
			w.editSchedule(s.VM, func(s *model.Schedule) { s.Due, s.Turn, s.Since = w.at, w.at, w.at })
		}
	}
}

// wakeSchedulesAt follows a host's return, so that its VMs are saved without waiting out their pauses.
func (w *write) wakeSchedulesAt(h id.Host) {
	for _, s := range slices.Collect(w.SchedulesAt(h, w.at)) {
		w.editSchedule(s.VM, func(s *model.Schedule) { s.Turn = min(s.Turn, w.at.Add(time.Second)) })
	}
}
