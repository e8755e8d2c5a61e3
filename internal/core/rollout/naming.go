package rollout

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Naming is what keeps the names that a tenant's hosts give true.
type Naming struct {
	// RenamedAt is no older than the last policy.Renamed. A host that is sent the whole tenant learns from it whether it has missed one.
	RenamedAt id.Version `cbor:"1,keyasint,omitempty"`
	// GroupsSince is zero, or the version from which a change of members concerns all of the tenant's hosts.
	// No host gives a group's members before it has that version, so a tenant that never asks for any does not pay for it.
	GroupsSince id.Version `cbor:"2,keyasint,omitempty"`
}

// Naming returns a tenant's.
func (l *Ledger) Naming(t id.Tenant) Naming { return l.window(t).naming }

func (l *Ledger) noteRename(w *window) {
	w.naming.RenamedAt = l.version
}

// nameGroups wakes the tenant's hosts, since one of them is waiting for this version.
func (l *Ledger) nameGroups(t id.Tenant) {
	if w := l.windows.Get(t); t != id.Fleet && w != nil && w.naming.GroupsSince == 0 {
		l.edit(t).naming.GroupsSince = l.version
		l.open(t)
	}
}
