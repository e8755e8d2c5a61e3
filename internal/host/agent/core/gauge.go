package core

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// gauge times the host's link by the parts of its pulls, which a replica sends in bursts.
type gauge struct {
	// slowAt is when the link was last found slow, or zero if that was over a lease ago.
	slowAt time.Time
	// large counts the updates of over a few packets that have come since the host began to wait for a grant.
	large int
}

// slowPart is the time for one part on a link that a full update would occupy for longer than any back-off.
const slowPart = timing.MaxRetry * wire.PartSize / wire.MaxUpdate

// time takes a turn of which some parts have come. It leaves out their longest gap, since a host that stood still once has no slow link.
func (g *gauge) time(t *turn) {
	if t.got > 2 && t.lastAt.Sub(t.firstAt)-t.longestGap > slowPart*time.Duration(t.got-2) {
		g.slowAt = t.lastAt
	}
}

// expire ends a mark that no pull has confirmed for a lease. A quick turn cannot end it sooner, since a shaped link lets a burst through after each pause.
func (g *gauge) expire(now time.Time) {
	if now.Sub(g.slowAt) > timing.Lease {
		g.slowAt = time.Time{}
	}
}

// deafened is for a host that hears neither replicas nor witnesses. If one large update after another reaches it all the same, those are filling its link.
func (g *gauge) deafened(now time.Time) (slow bool) {
	if g.large > 1 {
		g.slowAt = now
	}
	return g.slow()
}

func (g *gauge) slow() bool { return !g.slowAt.IsZero() }

// yieldsLink reports that a pull must wait for the answer to a request for the lease, since even its smallest turns may be crowding that out.
// That of a tenant which is loading also waits for the changes of those that pass traffic.
func (c *Core) yieldsLink(now time.Time, p *Pull) bool {
	if c.crowded() && (p.asksFirstFor(true) || len(p.Tenants) == 1 && c.isShed(p.Tenants[0].Tenant)) {
		return true
	}
	waited := now.Sub(c.unansweredSince)
	return c.pulls.gauge.slow() && timing.Retry < waited && waited < timing.Late
}

// crowded reports that a tenant which the filter holds is behind on a slow link.
func (c *Core) crowded() bool { return c.pulls.gauge.slow() && len(c.storedBehind) > 0 }
