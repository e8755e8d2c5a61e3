package rollout

import (
	"maps"
	"slices"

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
		l.endSessions()
	}
}

// endSessions ends every session of an earlier release. No witness of this one can speak for those,
// so as after a restore, nothing is confirmed until each host that has ever joined does so again.
func (l *Ledger) endSessions() {
	l.panel, l.previous = Panel{}, Panel{}
	for _, host := range slices.Sorted(maps.Keys(l.hosts)) {
		if h := l.hosts[host]; h.Latest != 0 && !h.Off {
			h.Sessions, h.Awaited, l.held = nil, true, true
			l.changed(h)
		}
	}
}
