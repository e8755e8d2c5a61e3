package rollout

import "github.com/palisade-cloud/palisade/internal/core/id"

// A machine takes every call at an address once all hosts keep VMs from it, and a backup knows no address that was gained after it.
// So a host whose bars differ from the backup's serves no VM during a restore's hold, and the hold lasts until every host has listed its addresses.

// NoteMove follows a join from other addresses. Every host must acknowledge it.
func (l Writer) NoteMove() {
	l.network.MovedAt = l.version
	l.changeNetwork()
}

// SetUnlisted says whether a host has yet to list all its further addresses after a restore.
func (l Writer) SetUnlisted(host id.Host, unlisted bool) {
	if h := l.hosts[host]; h.Unlisted != unlisted {
		h.Unlisted = unlisted
		l.republishHost(h)
	}
}

// AwaitsAddresses reports whether a restore's hold waits for a host's list.
func (l *Ledger) AwaitsAddresses(h *Host) bool { return l.Restoring() && h.Unlisted && !h.Off }
