package state

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// noteDamage follows a host's word on why it cannot make a disk.
func (w *write) noteDamage(d *Disk, why vm.Signs) {
	if doubtCastBy[why] != "" && d.readsSnapshot() {
		w.markDamaged(w.snapshots.all.Get(d.Snapshot), why)
	}
}

const (
	maybeDamaged = "another snapshot of its VM, with which it may share data, has been found damaged, and only a restore can tell whether this one is whole"
	maybeUnread  = "another snapshot of its VM, with which it may share data, could not be read, and only a restore can tell whether this one is whole"
)

// doubtCastBy has what hosts can find wrong with a snapshot, and what each means for the rest of its series.
var doubtCastBy = map[vm.Signs]string{vm.SnapshotDamaged: maybeDamaged, vm.SnapshotUnread: maybeUnread}

// markDamaged also ends the series, and puts the rest of it in doubt, since any of those may share what is damaged.
// Damage that is known already casts no new doubt on a snapshot that has been restored since.
func (w *write) markDamaged(damaged *DiskSnapshot, finding vm.Signs) {
	known := damaged.Signs.Has(finding | vm.SnapshotDamaged)
	for _, s := range w.snapshots.seriesOf(damaged) {
		suspect := *s
		suspect.Suspect = true
		switch {
		case s.State != SnapshotReady || known:
		case s.ID != damaged.ID:
			suspect.Problem = cmp.Or(s.Problem, doubtCastBy[finding])
		default:
			suspect.Problem, suspect.Signs, suspect.Damaged = finding.String(), finding, w.version
		}
		w.putSnapshot(&suspect)
	}
}

// NewlyDamaged returns up to so many of the snapshots in which damage has been found since the operator last named the repository.
func (s *State) NewlyDamaged(limit int) (found []*DiskSnapshot) {
	for key := range s.snapshots.damaged.From(snapshotKey{of: uint64(s.repository.Version)}) {
		if len(found) == limit {
			break
		}
		found = append(found, s.snapshots.all.Get(key.snapshot))
	}
	return found
}

// failSweep names the snapshot that is in the way, if one is, since its owner must delete that.
func (w *write) failSweep(was *DiskSnapshot, status vm.SnapshotStatus) {
	now := *was
	problem, damaged := w.explainSweep(was, status)
	now.Problem, now.Signs = problem, 0
	w.storeSnapshot(Diff[DiskSnapshot]{was, &now})
	w.touch(was.Tenant)
	if damaged != nil {
		w.markDamaged(damaged, vm.SnapshotDamaged)
	}
}

// explainSweep returns the Problem that a sweep's failure gives its snapshot.
func (s *State) explainSweep(of *DiskSnapshot, status vm.SnapshotStatus) (problem string, damaged *DiskSnapshot) {
	writer := status.Blamed
	if writer == 0 {
		return cut(status.Failure, maxReasonLength), nil
	}
	for _, other := range s.snapshots.seriesOf(of) {
		if other.Version == writer && s.isKept(other) {
			return fmt.Sprintf("%s is damaged or gone, so the data that they may share is kept until that one is deleted too", other), other
		}
	}
	return of.Problem, nil // That one has been deleted since the sweep began, so the next attempt will not look for it.
}

const maybeLost = "the operator has since accepted a repository that may lack it, and only a restore can tell"

// doubtSnapshots is for a repository that is accepted as it is. No owner may go on counting on a snapshot that is gone.
func (w *write) doubtSnapshots() {
	var doubted []*DiskSnapshot
	for _, s := range w.snapshots.listed.All() {
		if s.State == SnapshotReady {
			doubted = append(doubted, new(*s))
		}
	}
	for i, s := range doubted {
		s.Suspect, s.Problem = true, cmp.Or(s.Problem, maybeLost)
		w.putSnapshot(s)
		if i == 0 || doubted[i-1].Tenant != s.Tenant {
			w.record(s.Tenant, "accept a snapshot repository that may lack the tenant's snapshots")
		}
	}
}

// noteSound follows a disk's having been made. The repository may have been mended since its snapshot was found damaged.
func (w *write) noteSound(d *Disk) {
	if s := w.snapshots.all.Get(d.Snapshot); s != nil && s.State == SnapshotReady && s.Problem != "" {
		sound := *s
		sound.Problem, sound.Signs, sound.Damaged = "", 0, 0
		w.putSnapshot(&sound)
	}
}
