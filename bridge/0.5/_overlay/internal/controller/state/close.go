package state

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// Closing returns the command that finishes any earlier upgrade and ends the log. No earlier release can decode it,
// so none can go on from a folder that has been handed over.
func Closing(at Time, maintained *[]id.Host) *Command {
	return &Command{At: at, Revision: revision.Current, Maintained: maintained, Close: true}
}

// Closed reports whether the log has ended. Later commands change nothing, and take no version.
func (s *State) Closed() bool { return s.closed }

func (w *write) closeLog(c *Command) {
	w.closed = true
	if w.ledger.Epoch() != 0 {
		w.upgrade(c.Revision)
		w.agreeOnMaintenance(c.Maintained)
	}
}

// RaiseBackup converts the records of a backup as its restore would have. They are dated by the next version,
// which is that of the restore, so the backup keeps its own.
func (s *State) RaiseBackup(at Time) {
	s.frozen = nil
	w := &write{State: s, at: at, version: s.ledger.Next()}
	s.ledger.Date(int64(at))
	w.raise(revision.Current)
	s.ledger.GiveVersionBack()
}
