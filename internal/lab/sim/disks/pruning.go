package disks

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// The promises of pruning, as the manual has them.
const (
	PrunedWithCare Promise = "A schedule prunes only its own snapshots, and only those that enough sound ones follow"
	HistorySpans   Promise = "A schedule takes one snapshot in each interval, so what it keeps spans as many"
)

// A regime is what an owner has asked of a VM's schedule since that last began.
type regime struct {
	began id.Version
	// retimed is the last change of its interval, which may put two snapshots close together.
	retimed id.Version
}

// followRegimes comes after each command.
func (w *world) followRegimes(before *store.View) {
	for _, s := range w.log.AllSchedules() {
		switch was, r := before.FindVM(s.VM), w.regimes[s.VM]; {
		case was == nil || was.Safeguards.SnapshotEvery == 0:
			w.regimes[s.VM] = regime{began: w.log.Ledger().Version()}
		case was.Safeguards.SnapshotEvery != s.Every:
			w.regimes[s.VM] = regime{r.began, w.log.Ledger().Version()}
		}
	}
}

// checkPruned follows a command by which nobody has asked for a deletion.
func (w *world) checkPruned(before *store.View) {
	for _, s := range before.AllSnapshots() {
		if now := w.log.FindSnapshot(s.ID); s.State != model.SnapshotReady || now != nil && now.State == s.State {
			continue
		}
		w.saw("a snapshot is pruned", s.ID)
		w.truth.deleted[s.ID] = true
		v, r := w.log.FindVM(s.VM), w.regimes[s.VM]
		later := slices.DeleteFunc(w.log.SnapshotsOfVM(s.VM), func(other *model.DiskSnapshot) bool {
			return other.Version <= s.Version || !other.Scheduled || !other.IsSound()
		})
		isRead := slices.ContainsFunc(w.log.AllDisks(), func(d *model.Disk) bool { return d.ReadsSnapshot() && d.Snapshot == s.ID })
		isHeld := w.clockStopped || slices.ContainsFunc(slices.Concat(v.Quarantines, w.log.TenantEntry(v.Tenant).Quarantines), model.ByOperator)
		keep := int(v.Safeguards.Keep)
		if !s.Scheduled || s.Version < r.began || len(later) < keep || isRead || isHeld {
			w.fail(PrunedWithCare, "%s is pruned, with %d of %d later ones, by the schedule %+v; it is read: %v; it is held: %v", s, len(later), keep, r, isRead, isHeld)
			continue
		}
		intervals := keep - 1 - model.CountTrue(r.retimed != 0)
		if span := later[len(later)-1].Created.Sub(s.Created); span < time.Duration(intervals)*snapshotInterval && s.IsSound() {
			w.fail(HistorySpans, "%s is pruned after %v, by a schedule that keeps %d", s, span, keep)
		}
	}
}
