package rollout

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// Revision is that of the release which has last written the log.
func (l *Ledger) Revision() revision.Number { return l.revision }

// Serves reports whether the cluster has begun, and is ready for hosts of this release.
func (l *Ledger) Serves() bool { return l.epoch != 0 && l.revision == revision.Current }

// Revise begins an upgrade to the next revision. Every host must then join again, and load its tables anew.
func (l Writer) Revise(next revision.Number) {
	l.revision = next
	l.holdForUpgrade()
	l.reloadAt = l.version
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
	l.network.MovedAt = l.version // Earlier releases did not note it.
	l.notePanelsAsFormer()
	l.panel, l.previous = Panel{}, Panel{}
	for _, host := range slices.Sorted(maps.Keys(l.hosts)) {
		if h := l.hosts[host]; h.Latest != 0 && !h.Off {
			h.Sessions, l.held = nil, true
			l.changed(h)
		}
	}
}
