package core

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// After a restore, hosts that have yet to rejoin go on serving what came after the backup, where one of its
// addresses may be another VM's. So until their leases are over, a host that has rejoined serves its VMs
// only if it knows that none of their addresses can have been passed on.

// withholds is for a host that enters an epoch. A machine that has gained an address since the backup takes VMs' calls there too, until the hold ends.
func (c *Core) withholds(now time.Time, pulled *Pulled) bool {
	return !c.keptAddresses(now, pulled) || c.memo.Bars != barsOf(pulled.Update.Profile)
}

func barsOf(p *wire.Profile) fingerprint.Sum {
	return fingerprint.Of(p.Network.Outside.Reported).Then(fingerprint.Sum(p.Network.MovedAt))
}

// keptAddresses reports whether the host, as it enters an epoch, knows that. An address leaves a host only once that
// has heard so or lost its lease, and the old controllers were off before the restore.
func (c *Core) keptAddresses(now time.Time, pulled *Pulled) bool {
	m := &c.memo
	return !m.Withholds && m.UnboundAt != 0 && m.UnboundAt == pulled.Update.Profile.UnboundAt && c.wasLeased(now, pulled.RestoredAgo)
}

// keptFloating is keptAddresses for the floating ones alone, which rest if it is false.
func (c *Core) keptFloating(now time.Time, pulled *Pulled) bool {
	m, p := &c.memo, pulled.Update.Profile
	noneLeft := m.DetachedAt != 0 && m.DetachedAt == p.DetachedAt || m.FloatingAt != 0 && m.FloatingAt == p.FloatingAt
	return c.keptAddresses(now, pulled) || noneLeft && c.wasLeased(now, pulled.RestoredAgo)
}

func (c *Core) wasLeased(now time.Time, ago time.Duration) bool {
	return c.leasedUntil.After(now.Add(ago/49 - ago)) // two clocks may each be 1% off
}

// followRestore takes a profile of the memo's epoch.
func (m *memo) followRestore(p *wire.Profile) {
	if m.Bars = barsOf(p); p.Restoring == nil {
		m.UnboundAt, m.DetachedAt, m.FloatingAt, m.Withholds, m.KeptFloating = p.UnboundAt, p.DetachedAt, p.FloatingAt, false, false
		return
	}
	// A new memo knows nothing of its addresses. And the restore may have taken some that another backup has.
	m.UnboundAt, m.Withholds = id.Forever, m.Withholds || m.UnboundAt == 0
	if m.KeptFloating {
		m.FloatingAt = p.FloatingAt
	}
}

// tenants returns those that the filter should hold.
func (m *memo) tenants(p *wire.Profile) []id.Tenant {
	if p.Restoring != nil && !m.Withholds {
		return p.Restoring.Tenants
	}
	return p.Tenants
}
