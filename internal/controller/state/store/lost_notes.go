package store

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// withLostNotes adds, for a host that has lost its notes, that of each VM whose earlier disk a restore could boot.
// It looks through all disks, which only such a host costs.
func (s *View) withLostNotes(h *HostEntry, notes []vm.Note) []vm.Note {
	if !h.Store.AwaitsNotes() {
		return notes
	}
	assigned := notes
	for _, d := range s.AllDisks() {
		v, noted := s.FindVM(d.VM), d.Since > vm.Undated && (d.Noting != nil || !d.Unnoted)
		if v != nil && v.Disk == d.ID && noted && s.HasOtherDisk(v) && !slices.Contains(assigned, d.Note()) {
			notes = append(notes, d.Note())
		}
	}
	return notes
}
