package rollout

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// protocol030 is the host protocol that release 0.3.0 logged. Later ones come with their revision.
const protocol030 = 2

// Revision says which rules hold.
func (l *Ledger) Revision() revision.Number { return l.revision }

// Serves reports whether the cluster has begun, and is ready for hosts of this release.
func (l *Ledger) Serves() bool { return l.epoch != 0 && l.revision == revision.Current }

// Revise brings in the rules of the next revision.
func (l *Ledger) Revise(next revision.Number) {
	l.revision = next
	if next == revision.Release031 {
		l.forgetClones()
	}
	if next.Has(revision.UpgradeHolds) {
		l.holdForUpgrade()
	}
	if next.Has(revision.UpgradeReloads) {
		l.reloadAt = l.version
	}
}

// Upgrading reports whether the cluster is held for an upgrade alone.
func (l *Ledger) Upgrading() bool { return l.held && l.onlyUpgrading }

// ReloadAt is the version that a host may pass only by loading all its tables again.
func (l *Ledger) ReloadAt() id.Version { return l.reloadAt }

// holdForUpgrade ends the sessions of the earlier release, whose hosts the controllers can no longer hear.
// Those hosts keep their leases only while most of an old panel vouches for them. So the hold waits until
// no old panel has a majority left, and then for one lease. It need not wait for any other host.
func (l *Ledger) holdForUpgrade() {
	l.onlyUpgrading = !l.Restoring()
	if l.revision == revision.Release040 && l.protocol != protocol030 { // the witnesses of earlier releases followed other rules
		l.endSessions(true)
		return
	}
	l.notePanelsAsFormer()
	l.endSessions(false)
}

// endSessions ends every session, and begins a hold if any host has had one. With awaitAll, each of those must join again.
func (l *Ledger) endSessions(awaitAll bool) {
	l.panel, l.previous = Panel{}, Panel{}
	for _, host := range slices.Sorted(maps.Keys(l.hosts)) {
		if h := l.hosts[host]; h.Latest != 0 && !h.Off {
			h.Sessions, h.Awaited, l.held = nil, h.Awaited || awaitAll, true
			l.changed(h)
		}
	}
}

// OtherAddrs are the addresses, besides its tunnel's, that a host of release 0.3.1 reported. Zero is an empty place.
type OtherAddrs [8]policy.Addr

// All visits the addresses.
func (o OtherAddrs) All(yield func(policy.Addr) bool) {
	for _, a := range o {
		if a != 0 && !yield(a) {
			return
		}
	}
}

// SetOthers replaces a host's OtherAddrs.
func (l *Ledger) SetOthers(host id.Host, others OtherAddrs) {
	if h := l.hosts[host]; h.Others != others {
		h.Others = others
		l.changed(h)
	}
}
