package apply

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// noteDamage follows a host's word on why it cannot make a disk.
func (w *write) noteDamage(d *model.Disk, why vm.Signs) {
	if doubtCastBy[why] != "" && d.ReadsSnapshot() {
		w.markDamaged(w.FindSnapshot(d.Snapshot), why)
	}
}

const (
	MaybeDamaged = "another snapshot of its VM, with which it may share data, has been found damaged, and only a restore can tell whether this one is whole"
	MaybeUnread  = "another snapshot of its VM, with which it may share data, could not be read, and only a restore can tell whether this one is whole"
)

// doubtCastBy has what hosts can find wrong with a snapshot, and what each means for the rest of its series.
var doubtCastBy = map[vm.Signs]string{vm.SnapshotDamaged: MaybeDamaged, vm.SnapshotUnread: MaybeUnread}

// markDamaged also ends the series, and puts the rest of it in doubt, since any of those may share what is damaged.
// Damage that is known already casts no new doubt on a snapshot that has been restored since.
func (w *write) markDamaged(damaged *model.DiskSnapshot, finding vm.Signs) {
	known := damaged.Signs.Has(finding | vm.SnapshotDamaged)
	for _, s := range w.SeriesOf(damaged) {
		suspect := *s
		suspect.Suspect = true
		switch {
		case s.State != model.SnapshotReady || known:
		case s.ID != damaged.ID:
			suspect.Problem = cmp.Or(s.Problem, doubtCastBy[finding])
		default:
			suspect.Problem, suspect.Signs, suspect.Damaged = finding.String(), finding, w.version
		}
		w.putSnapshot(&suspect)
	}
}

// failSweep names the snapshot that is in the way, if one is, since its owner must delete that.
func (w *write) failSweep(was *model.DiskSnapshot, status vm.SnapshotStatus) {
	now := *was
	problem, damaged := w.ExplainSweep(was, status)
	now.Problem, now.Signs = problem, 0
	w.StoreSnapshot(model.Diff[model.DiskSnapshot]{Before: was, After: &now})
	w.touch(was.Tenant)
	if damaged != nil {
		w.markDamaged(damaged, vm.SnapshotDamaged)
	}
}

const maybeMended = "it was found damaged before the operator last named the repository, and only a restore can tell whether it is whole now"

// forgetDamage takes the operator's naming of the repository for word that it may have been mended. A recovery that has gone back for damage begins again.
func (w *write) forgetDamage() {
	var vms []id.VM
	for _, s := range w.DamagedSince(0, math.MaxInt) {
		mended := *s
		if mended.Signs, mended.Damaged = 0, 0; s.Signs.Has(vm.SnapshotDamaged) {
			mended.Problem = maybeMended
		}
		w.putSnapshot(&mended)
		vms = append(vms, s.VM)
	}
	for _, target := range model.SortedSet(vms) {
		if v := w.FindVM(target); v != nil && w.awaitsRecoveredDisk(v) && !w.IsDown(v.Host) {
			w.recoverAgain(v, "begins again, since the repository may have been mended")
		}
	}
}

const maybePruned = "the cluster has been restored from a backup so old that its schedule may have deleted it since, and no host has looked for it yet"

// doubtPruned is for a restore, until hosts have looked. A schedule's newest snapshot lasts for as many of its slots as it keeps, and each earlier one for one fewer.
func (w *write) doubtPruned() {
	for _, of := range w.AllSchedules() {
		slots := int(w.FindVM(of.VM).Safeguards.Keep)
		for _, s := range slices.Backward(w.SnapshotsOfVM(of.VM)) {
			if !s.Scheduled || s.State != model.SnapshotReady || s.Version < of.Began {
				continue
			}
			if slots--; w.at.Sub(of.Due)/of.Every.Duration() >= time.Duration(slots) && w.at > of.Due {
				doubted := *s
				doubted.MaybeLost, doubted.Problem = true, cmp.Or(s.Problem, maybePruned)
				w.putSnapshot(&doubted)
			}
		}
	}
}

const MaybeLost = "the operator has since accepted a repository that may lack it, and only a restore can tell"

// doubtSnapshots is for a repository that is accepted as it is. No owner may go on counting on a snapshot that is gone.
func (w *write) doubtSnapshots() {
	var doubted []*model.DiskSnapshot
	for _, s := range w.SnapshotsByName() {
		if s.State == model.SnapshotReady {
			doubted = append(doubted, new(*s))
		}
	}
	for i, s := range doubted {
		s.Suspect, s.MaybeLost, s.Problem, s.Presence = true, true, MaybeLost, model.SnapshotPresent
		w.putSnapshot(s)
		if i == 0 || doubted[i-1].Tenant != s.Tenant {
			w.record(s.Tenant, "accept a snapshot repository that may lack the tenant's snapshots")
		}
	}
}

// noteSound follows a disk's having been made. The repository may have been mended since its snapshot was found damaged.
func (w *write) noteSound(d *model.Disk) {
	if s := w.FindSnapshot(d.Snapshot); s != nil && s.State == model.SnapshotReady && s.Problem != "" {
		sound := *s
		sound.Problem, sound.Signs, sound.Damaged, sound.MaybeLost = "", 0, 0, false
		w.putSnapshot(&sound)
	}
}
