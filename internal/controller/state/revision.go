package state

import "github.com/palisade-cloud/palisade/internal/core/id"

// Release 0.3.1 refuses commands that 0.3.0 accepted, and applies others differently. A log must mean one
// thing on every replica and at every replay, so those rules hold only from a command in the log that says so.
// Until then the state, its snapshots and its commands are exactly those of 0.3.0.

// Revised reports whether the rules of release 0.3.1 hold. No earlier release can follow the log from there on.
func (s *State) Revised() bool { return s.ledger.Revised() }

// revise brings in the rules of 0.3.1, and adapts the stored records to them.
func (w *write) revise() {
	w.ledger.Revise()
	for _, h := range w.hosts {
		w.unbind(h)
	}
}

// finishUpgrade revises a cluster that an earlier release began.
func (w *write) finishUpgrade() {
	if !w.Revised() {
		w.revise()
		w.record(id.Fleet, "finish the controllers' upgrade to release 0.3.1")
	}
}

// Unrevise fits a command to a log that replicas of 0.3.0 may still follow, or says why it cannot be logged there.
func (c *Command) Unrevise() *Error {
	c.unreviseReports()
	return nil
}
