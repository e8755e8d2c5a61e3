package apply

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// An earlier release's records are converted here if that needs the time, randomness or the live rules.
// Each step runs once: in the first command that follows the import, or in the restore of an earlier release's backup.

// raise brings the state to a revision, unless it is there already, and reports whether it has done so.
func (w *write) raise(to revision.Number) bool {
	from := w.Ledger().Revision()
	if from >= to {
		return false
	}
	w.Ledger().Revise(to)
	w.followLeases()
	if from < revision.Release060 {
		w.raiseTo060()
	}
	if from < revision.Release070 {
		w.raiseTo070()
	}
	return true
}

// raiseTo060 has the steps for a state of 0.5 or earlier. They would harm a later one.
func (w *write) raiseTo060() {
	w.EncryptOldSnapshots()
	w.askForZones()
	w.Ledger().ReplaceSecret()
}

// raiseTo070 has the steps for a state of 0.6 or earlier.
func (w *write) raiseTo070() {
	w.markShutOut()
	w.markMaybeLost()
	w.refuseSourcelessDisks()
}

// markMaybeLost finds the snapshots whose doubt only their text told.
func (w *write) markMaybeLost() {
	for _, s := range w.AllSnapshots() {
		if s.Problem == MaybeLost {
			doubted := *s
			doubted.MaybeLost = true
			w.putSnapshot(&doubted)
		}
	}
}

// refuseSourcelessDisks is for the unmade disks that a reset together with a move has tied to a deleted snapshot. They hold nothing.
func (w *write) refuseSourcelessDisks() {
	for _, d := range w.AllDisks() {
		if from := w.FindSnapshot(d.Snapshot); !d.InUse() || !d.ReadsSnapshot() || from != nil && from.State == model.SnapshotReady {
			continue
		}
		refused := *d
		refused.State, refused.Snapshot = vm.DiskNew, 0
		refused.Refusal = "the snapshot that its disk was to be made of is deleted; reset the disk again, or restore another snapshot, or import a disk"
		w.putDisk(&refused)
		w.reviewLater(d.VM)
		w.touch(d.Tenant)
	}
}

// upgrade is raise for a cluster that is running, whose trail then shows the step.
func (w *write) upgrade(to revision.Number) {
	from := w.Ledger().Revision()
	if !w.raise(to) {
		return
	}
	if from < revision.Release060 {
		w.noteEarlierSwitches()
	}
	w.result.Upgraded = true
	w.record(id.Fleet, "finish the controllers' upgrade to release 0.7.0")
}

// followLeases notes that the upgrade has ended every host's session.
func (w *write) followLeases() {
	for _, h := range w.HostsByName() {
		w.followLease(w.EditHost(h))
	}
}
