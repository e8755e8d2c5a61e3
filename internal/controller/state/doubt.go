package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Doubt follows a Restore, before any log has the state. It says that the backup's versions from one on may have been
// overruled, so that clients and hosts may know other changes by those numbers.
func (s *State) Doubt(from id.Version) {
	s.frozen = nil
	s.ledger.Doubt(from)
	for _, key := range s.hostNames.Values() {
		h := s.editHost(key)
		mayHaveGained := func(v *VM) bool { return v.Floating != 0 && v.Version >= from }
		if max(h.UnboundAt, h.Reassigned) >= from || slices.ContainsFunc(s.vmsOn(h), mayHaveGained) {
			h.DetachedAt, h.FloatingAt = s.ledger.RestoredAt(), s.ledger.RestoredAt()
			h.UnboundAt = s.ledger.RestoredAt() // which no host knows, so that it withholds its VMs until the hold ends
		}
	}
}
