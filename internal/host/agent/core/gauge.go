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
	// pushes are the last two updates of over a packet.
	pushes [2]push
}

type push struct {
	at   time.Time
	size int
}

func (g *gauge) notePush(now time.Time, size int) {
	if size > wire.PartSize {
		g.pushes = [...]push{g.pushes[1], {now, size}}
	}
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

// deafened is for a host that hears neither replicas nor witnesses. If large updates reach it all the same, those are filling its link.
// Smaller ones are no sign: when a whole fleet wakes from a stall, each host gets some, and the witnesses are slow to reply.
func (g *gauge) deafened(now time.Time) (slow bool) {
	lately := 0
	for _, p := range g.pushes {
		if now.Sub(p.at) < timing.Late {
			lately += p.size
		}
	}
	if lately >= wire.MaxUpdate/2 {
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
