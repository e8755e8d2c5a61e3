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
func (l Writer) Restore(epoch id.Epoch, atLeast id.Version) {
	backup := l.version - 1
	l.epoch, l.version, l.held, l.onlyUpgrading = epoch, max(l.version, atLeast), true, false
	l.notePanelsAsFormer()
	l.panel, l.previous = Panel{}, Panel{}
	for _, h := range l.hosts {
		h.Sessions, h.Superseded, h.Cloned, h.Awaited = nil, nil, false, true
		h.Off = false // It may have been switched on since.
		l.republishHost(h)
	}
	l.restorations = append(l.restorations, restoration{Backup: backup, At: l.version})
	for t := range l.rolling { // their waits begin again, however old the backup
		w := l.edit(t)
		w.ownPending(0)
		for i := range w.pending {
			w.pending[i].DateMS = l.dateMS
		}
	}
	l.replaceSecretAfterRestore()
	// To its hosts a tenant's backup is one more change, which may grant anything.
	for _, t := range l.Tenants() {
		l.open(t)
	}
}

// Doubt has the latest restore count as undone its backup's versions from one on.
func (l Writer) Doubt(from id.Version) {
	l.restorations = slices.Clone(l.restorations) // a snapshot may share it
	latest := &l.restorations[len(l.restorations)-1]
	latest.Backup = min(latest.Backup, from-1)
}

// notePanelsAsFormer has the hold wait for the witnesses that hosts know now.
func (l *Ledger) notePanelsAsFormer() {
	l.former = slices.DeleteFunc(slices.Concat(l.former, []Panel{l.panel, l.previous}), Panel.silenced)
}

// MayHoldOldLease reports whether a host that has no session may still pass traffic, on a lease from before a restore or an upgrade.
func (l *Ledger) MayHoldOldLease(h *Host) bool { return l.Held() && len(h.Sessions) == 0 && !h.Off }

// HoldsFor reports whether the hold waits for a host: it must join again, or it has a seat on a former panel that can still vouch.
func (l *Ledger) HoldsFor(h *Host) bool {
	return h.Awaited || slices.ContainsFunc(l.former, func(p Panel) bool { return p.sits(h.ID) })
}

// leaveFormer notes which of a host's seats from before a restore or an upgrade vouch no more. A join from another address says nothing
// of a seat, since the machine there may be running still. So the host stays awaited for as long as that panel has a majority left.
func (l *Ledger) leaveFormer(host id.Host, left func(Seat) bool) {
	before := l.former
	l.former = nil
	for _, p := range before {
		p.Seats = slices.Clone(p.Seats)
		for i, s := range p.Seats {
			p.Seats[i].Off = s.Off || s.Host == host && left(s)
		}
		if !p.silenced() {
			l.former = append(l.former, p)
		}
	}
	for _, p := range before {
		for _, s := range p.Seats {
			if h := l.hosts[s.Host]; h != nil && len(h.Sessions) > 0 { // it has joined since the restore
				h.Awaited = slices.ContainsFunc(l.former, func(p Panel) bool { return p.sits(h.ID) })
				l.republishHost(h)
			}
		}
	}
}

// RestoredAt is the version of the latest restore, or zero.
func (l *Ledger) RestoredAt() id.Version {
	if len(l.restorations) == 0 {
		return 0
	}
	return l.restorations[len(l.restorations)-1].At
}

// Restores lists the versions of all restores.
func (l *Ledger) Restores() (versions []id.Version) {
	for _, r := range l.restorations {
		versions = append(versions, r.At)
	}
	return versions
}

// Restoring reports whether a host may still serve what came after the backup, and so any of its addresses.
func (l *Ledger) Restoring() bool { return l.held && !l.onlyUpgrading && l.RestoredAt() != 0 }

// Undone reports whether a restore went back to before a version.
func (l *Ledger) Undone(v id.Version) bool { return l.UndoneAll(v, v) }

// UndoneAll reports whether one restore undid every version from first to last.
func (l *Ledger) UndoneAll(first, last id.Version) bool {
	return slices.ContainsFunc(l.restorations, func(r restoration) bool { return r.Backup < first && last < r.At })
}
