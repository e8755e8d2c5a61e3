package apply

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// The importer converts an earlier release's records. The steps that need the time, randomness or the live rules are here.
// They run once: in the first command that follows the import, or in the restore of an earlier release's backup.

// raise brings the state to a revision, unless it is there already, and reports whether it has done so.
func (w *write) raise(to revision.Number) bool {
	if w.Ledger().Revision() >= to {
		return false
	}
	w.Ledger().Revise(to)
	w.followLeases()
	w.EncryptOldSnapshots()
	w.askForZones()
	w.Ledger().ReplaceSecret()
	return true
}

// upgrade is raise for a cluster that is running, whose trail then shows the step.
func (w *write) upgrade(to revision.Number) {
	if w.raise(to) {
		w.noteEarlierSwitches()
		w.result.Upgraded = true
		w.record(id.Fleet, "finish the controllers' upgrade to release 0.6.0")
	}
}

// followLeases notes that the upgrade has ended every host's session.
func (w *write) followLeases() {
	for _, h := range w.HostsByName() {
		w.followLease(w.EditHost(h))
	}
}
