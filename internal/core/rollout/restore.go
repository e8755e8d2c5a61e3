package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// restoration is one restore: the version of its backup, and its own. It undid all between.
type restoration struct {
	_          struct{} `cbor:",toarray"`
	Backup, At id.Version
}

// Restore starts a new epoch on a ledger read from a backup. Hosts may be ahead of
// it, so no floor moves until each has joined again or is declared off, and a lease has passed.
func (l *Ledger) Restore(epoch id.Epoch, atLeast id.Version) {
	backup := l.version - 1
	l.epoch, l.version, l.held = epoch, max(l.version, atLeast), true
	l.panel, l.previous = Panel{}, Panel{}
	for _, h := range l.hosts {
		h.Sessions, h.Superseded, h.Cloned, h.Awaited = nil, nil, false, true
	}
	if !l.revised {
		return
	}
	l.restorations = append(l.restorations, restoration{Backup: backup, At: l.version})
	// To its hosts a tenant's backup is one more change, which may grant anything.
	for _, t := range l.Tenants() {
		l.open(l.windows[t])
	}
}

// RestoredAt is the version of the latest restore, or zero.
func (l *Ledger) RestoredAt() id.Version {
	if len(l.restorations) == 0 {
		return 0
	}
	return l.restorations[len(l.restorations)-1].At
}

// Restoring reports whether a host may still serve what came after the backup, and so any of its addresses.
func (l *Ledger) Restoring() bool { return l.held && l.RestoredAt() != 0 }

// Undone reports whether a restore went back to before a version.
func (l *Ledger) Undone(v id.Version) bool {
	return slices.ContainsFunc(l.restorations, func(r restoration) bool { return r.Backup < v && v < r.At })
}
