package store

import (
	"cmp"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

type schedules struct {
	all cow.Sorted[id.VM, *model.Schedule]

	// The rest is indexes.
	turns    cow.Set[scheduleKey] // by Turn
	byHost   cow.Set[scheduleKey] // by Host and Due
	troubles cow.Set[scheduleKey] // those that fail, and then by LateAt
	paused   cow.Set[scheduleKey] // those that are Paused
}

type scheduleKey struct {
	host id.Host
	at   model.Time
	vm   id.VM
}

func (a scheduleKey) Before(b scheduleKey) bool {
	return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.at, b.at), cmp.Compare(a.vm, b.vm)) < 0
}

func troubleKey(s *model.Schedule) scheduleKey {
	if s.IsFailing() {
		return scheduleKey{vm: s.VM}
	}
	return scheduleKey{at: s.LateAt(), vm: s.VM}
}

// StoreSchedule is the only writer of the schedules and their indexes.
func (s *Txn) StoreSchedule(diff model.Diff[model.Schedule]) {
	d := &s.schedules
	if was := diff.Before; was != nil {
		d.all.Delete(s.gen, was.VM)
		d.turns.Delete(s.gen, scheduleKey{at: was.Turn, vm: was.VM})
		d.byHost.Delete(s.gen, scheduleKey{was.Host, was.Due, was.VM})
		d.troubles.Delete(s.gen, troubleKey(was))
		if was.Paused {
			d.paused.Delete(s.gen, scheduleKey{vm: was.VM})
		}
	}
	if now := diff.After; now != nil {
		d.all.Set(s.gen, now.VM, now)
		d.turns.Add(s.gen, scheduleKey{at: now.Turn, vm: now.VM})
		d.byHost.Add(s.gen, scheduleKey{now.Host, now.Due, now.VM})
		d.troubles.Add(s.gen, troubleKey(now))
		if now.Paused {
			d.paused.Add(s.gen, scheduleKey{vm: now.VM})
		}
	}
}

// Schedule returns a VM's, or nil.
func (s *View) Schedule(v id.VM) *model.Schedule { return s.schedules.all.Get(v) }

// AllSchedules lists them by VM.
func (s *View) AllSchedules() []*model.Schedule { return s.schedules.all.Values() }

// ScheduleCount is that of all tenants.
func (s *View) ScheduleCount() int { return s.schedules.all.Len() }

func (d *schedules) upTo(index *cow.Set[scheduleKey], h id.Host, last model.Time) iter.Seq[*model.Schedule] {
	return func(yield func(*model.Schedule) bool) {
		for key := range index.From(scheduleKey{host: h}) {
			if key.host != h || key.at > last || !yield(d.all.Get(key.vm)) {
				return
			}
		}
	}
}

// SchedulesToRun returns some of those whose turn has come, the longest ago first.
func (s *View) SchedulesToRun(now model.Time, limit int) (due []*model.Schedule) {
	for found := range s.schedules.upTo(&s.schedules.turns, 0, now) {
		if len(due) == limit {
			break
		}
		due = append(due, found)
	}
	return due
}

// SchedulesAt yields those of a host's VMs that are due by a time, the longest overdue first.
func (s *View) SchedulesAt(h id.Host, by model.Time) iter.Seq[*model.Schedule] {
	return s.schedules.upTo(&s.schedules.byHost, h, by)
}

// TroubledSchedules yields those that are failing, and then the others that are late.
func (s *View) TroubledSchedules(now model.Time) iter.Seq[*model.Schedule] {
	return s.schedules.upTo(&s.schedules.troubles, 0, now)
}

// PausedSchedules yields those whose pruning or recovery awaits their owners, since the cluster was restored.
func (s *View) PausedSchedules() iter.Seq[*model.Schedule] {
	return s.schedules.upTo(&s.schedules.paused, 0, 0)
}

// NewestSound returns the last of a VM's snapshots that is sound, or nil.
func (s *View) NewestSound(v id.VM) *model.DiskSnapshot {
	for _, found := range slices.Backward(s.snapshots.ofVM(v)) {
		if found.IsSound() {
			return found
		}
	}
	return nil
}

// HoldsPruning reports whether a VM's schedule must keep all that it takes. In an operator's quarantine, its snapshots may be evidence.
func (s *View) HoldsPruning(v *model.VM) bool {
	return v.KeepDoubted || s.settings.Clock.Stopped != 0 || slices.ContainsFunc(slices.Concat(v.Quarantines, s.TenantEntry(v.Tenant).Quarantines), model.ByOperator)
}

// Prunable returns the snapshots of a schedule that are older than so many sound ones, but for any that a disk is still to be made of.
func (s *View) Prunable(of *model.Schedule, keep int) (surplus []*model.DiskSnapshot) {
	for _, found := range slices.Backward(s.snapshots.ofVM(of.VM)) {
		if found.Version < of.Began {
			break
		}
		switch {
		case !found.Scheduled || found.State != model.SnapshotReady:
		case keep > 0:
			keep -= model.CountTrue(found.IsSound())
		case s.SnapshotReaders(found.ID) == 0:
			surplus = append(surplus, found)
		}
	}
	return surplus
}

// IsBusyFor reports whether a VM's schedule waits for another snapshot: one of that VM, or a scheduled one of its tenant on its host.
// It waits for no others, which could go on for ever. The host shares its turns fairly with those.
func (s *View) IsBusyFor(of *model.Schedule) bool {
	return slices.ContainsFunc(s.snapshots.at(of.Host), func(other *model.DiskSnapshot) bool {
		return other.State == model.SnapshotCreating && (other.VM == of.VM || other.Scheduled && other.Tenant == of.Tenant)
	})
}
