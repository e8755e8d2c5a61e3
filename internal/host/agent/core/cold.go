package core

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// A dark host returns in two steps, and takes each only at a moment when no tenant is behind. Its join brings it its rack's rounds,
// and new VMs. Its first grant makes barriers wait for it, since the leader excuses a session that has had none.

// isCold reports that the host is dark, is no witness, and has asked for no lease in its present session.
func (c *Core) isCold(now time.Time) bool {
	return now.After(c.leasedUntil) && !c.memo.Seated && !c.memo.Leased && !c.claimed
}

// catchesUp reports that a cold host must not take its next step yet.
// Only one that has a grant can shed a tenant that floods it. So this ends after a timing.Recovery, unless its pull has yet to get a turn.
func (c *Core) catchesUp(now time.Time) bool {
	return c.isCold(now) && slices.ContainsFunc(c.behind, func(l lag) bool {
		queued := func(p *Pull) bool { return !l.cut && p.answer == nil && p.asksFor(l.tenant, false) }
		return now.Sub(l.began) < timing.Recovery || c.pulls.count(queued) > 0
	})
}

// followCatchUp has a host that was catching up take its next step before it falls behind again.
func (c *Core) followCatchUp(now time.Time, was bool) {
	if was && !c.catchesUp(now) {
		c.holder.Rest(now, 0)
	}
}

// claim returns the session for which a request asks a lease, or zero.
func (c *Core) claim(now time.Time) id.Session {
	if c.catchesUp(now) {
		return 0
	}
	c.claimed = c.memo.Session != 0
	return c.memo.Session
}
