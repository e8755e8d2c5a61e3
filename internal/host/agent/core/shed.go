package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A lease is for all of a host's tenants, so a host that cannot keep up with one tenant's changes would go dark for all.
// It sheds that tenant instead: it denies it whole, which enforces all its revocations, acknowledges, and loads it again.
// The tenant's grants wait for that load.
//
// That costs the tenant its traffic on the host, so it is the last resort. It is done only to use a replica's grant. So no tenant
// is shed in an outage, while witnesses keep the lease, or while so many hosts are late that the leader waives their grants' versions.

const (
	// lastChance is how little of a lease may be left before the next answer would come too late.
	lastChance = timing.MaxRetry + 2*timing.Retry
	// lastMoment is how little may be left before the host stops waiting for that answer, or for the witnesses.
	lastMoment = 2 * timing.Retry
	// bulky is the size from which changes can be why a host is late.
	bulky = wire.MaxUpdate / 4
	// asksBeforeShed is how often a host must have asked for its lease while a tenant was behind. One that stood still has not, and first gets the time to pull.
	asksBeforeShed = 4
)

// lastResortAt is when the host must try to use a grant that it has kept, or zero if none would outlast its lease by enough to be renewed.
// The lease runs down while replicas answer, since no witness vouches then. If they then fall silent, the first vouch can come too late.
func (c *Core) lastResortAt() time.Time {
	if len(c.grants) == 0 || c.lastResortFor.Equal(c.leasedUntil) || c.newestGrant().asked.Add(timing.Lease).Sub(c.leasedUntil) < lastChance {
		return time.Time{}
	}
	return c.leasedUntil.Add(-lastMoment)
}

// tryLastResort acts once for each end of the lease.
func (c *Core) tryLastResort(now time.Time) {
	if at := c.lastResortAt(); at.IsZero() || at.After(now) {
		return
	}
	c.lastResortFor = c.leasedUntil
	if now.Before(c.leasedUntil) {
		c.shedForGrant(now)
		if len(c.grants) > 0 {
			c.shedAll(now, c.lateTenants(now, c.newestGrant().version))
			c.useGrants(now)
		}
	}
}

// lateTenants are those that keep the host from a version, if it is worth shedding them though they may be only late.
// That is done for the sake of the others: with none left, to catch up is quicker than to load again. And if the replicas have
// just fallen silent, the witnesses will soon vouch, while a tenant that is shed would be denied for the whole outage.
func (c *Core) lateTenants(now time.Time, needed id.Version) (late []id.Tenant) {
	if c.head < needed || c.holder.Unanswered(now) {
		return nil
	}
	for _, l := range c.behind {
		if l.head >= needed {
			continue
		}
		if now.Sub(l.began) < timing.Renew {
			return nil
		}
		late = append(late, l.tenant)
	}
	if !slices.ContainsFunc(c.held, func(t id.Tenant) bool { return !has(late, t) }) {
		return nil
	}
	return late
}

// shedForGrant follows a grant, and the update that comes with it.
func (c *Core) shedForGrant(now time.Time) {
	if len(c.grants) > 0 && len(c.behind) > 0 {
		c.shedIfDue(now, c.overdue, c.newestGrant().version)
		c.useGrants(now)
	}
}

// shedIfDue sheds the tenants that are the cause of a lag. It takes the versions that the leader has called overdue, and has granted a lease at.
func (c *Core) shedIfDue(now time.Time, overdue, granted id.Version) {
	left := c.leasedUntil.Sub(now)
	var tenants []id.Tenant
	heavy, crowded := c.leastHeavy(), c.crowded()
	for _, l := range c.behind {
		needed, spare, lasted := overdue, timing.MaxRetry, now.Sub(l.began)
		if left > 0 && left < lastChance+c.strideTook*3/2 { // a stride of expiry may come before the next answer
			needed, spare = granted, 0
		}
		// A dark host denies the tenant already. But it may be one of thousands that return together, and to load again early would only slow them.
		stuckDark := left <= 0 && l.head < granted && lasted >= timing.Recovery && (l.replaced || c.overwhelms(now, l, heavy, 0))
		// To shed a tenant again costs it nothing, and its snapshot may be filling the link, so that even smaller changes are late.
		again := c.isShed(l.tenant)
		if again && (crowded || lasted >= timing.Shed-timing.Renew) { // the word that it is overdue may be lost on that link
			needed = granted
		}
		if stuckDark || l.head < needed && (again || lasted >= timing.Renew && (c.hasOverdueRules(l.tenant) || c.overwhelms(now, l, heavy, spare))) {
			tenants = append(tenants, l.tenant)
		}
	}
	c.shedAll(now, tenants)
}

func (c *Core) shedAll(now time.Time, tenants []id.Tenant) {
	if len(tenants) == 0 || c.needsReset() {
		return
	}
	c.Log.Warn("cannot keep up with some tenants' changes; denying their traffic until they are loaded again", "tenants", tenants)
	if err := c.shed(now, tenants); err != nil {
		c.Log.Error("cannot drop tenants; loading the filter again", "err", err)
		c.loseHead()
	}
}

// overwhelms reports whether a tenant's own changes are more than the host can take within a time: they need more strides,
// or the snapshot in their place is slow to prepare, or they are heavy and no transfer of them will end by then.
func (c *Core) overwhelms(now time.Time, l lag, heavy int, within time.Duration) bool {
	if l.asksPreparing >= asksBeforeShed && c.preparesSnapshot(l.tenant) {
		return true
	}
	// Only so many large tenants are pulled at once, so the size of one that still waits for its pull is unknown.
	queued := has(c.pulls.large, l.tenant) && c.pulls.count(func(p *Pull) bool { return p.asksFor(l.tenant, false) }) == 0 &&
		c.pulls.count(func(p *Pull) bool { return p.alone && p.answer != nil && p.asksFirstFor(false) }) > 0
	return l.cut || queued && l.asks >= asksBeforeShed || (l.asks >= asksBeforeShed || c.pulls.gauge.slow()) && c.bulkOf(l) >= heavy && !slices.ContainsFunc(c.pulls.open, func(p *Pull) bool {
		return p.asksFor(l.tenant, false) && p.answer != nil && p.timeLeft(now) < within && now.Sub(p.heard) < timing.Renew
	})
}

// leastHeavy is the bulk from which a tenant is among those that fill the link. None does whose own changes are not bulky.
func (c *Core) leastHeavy() int {
	most := 0
	for _, other := range c.behind {
		most = max(most, c.bulkOf(other))
	}
	return max(most/2, bulky)
}

// bulkOf is the size of the pulls of a tenant's changes since it fell behind, as far as the host knows it.
func (c *Core) bulkOf(l lag) int {
	bulk := l.pulled
	for _, p := range c.pulls.open {
		if p.asksFor(l.tenant, false) {
			bulk += len(p.answer) / len(p.Tenants)
		}
	}
	return bulk
}

// preparesSnapshot reports whether a tenant's snapshot has come in place of its changes, and is not yet ready for the filter.
func (c *Core) preparesSnapshot(t id.Tenant) bool {
	return slices.ContainsFunc(c.pulls.open, func(p *Pull) bool {
		if !p.whole() || !p.asksFor(t, false) {
			return false
		}
		var answer wire.Pulled
		_, encoded := wire.CutCopies(p.answer)
		return answer.Decode(encoded) == nil && slices.ContainsFunc(answer.Tenants, func(k wire.Catchup) bool { return k.Tenant == t && k.From == 0 })
	})
}

// countAsk follows each request for the lease.
func (c *Core) countAsk() {
	for i := range c.behind {
		l := &c.behind[i]
		l.asks++
		if c.preparesSnapshot(l.tenant) {
			l.asksPreparing++
		}
	}
}

func (c *Core) shed(now time.Time, tenants []id.Tenant) error {
	p := &policy.Update{Epoch: c.epoch, From: c.head, To: c.head}
	for _, t := range tenants {
		if has(c.held, t) {
			p.Drops, c.loading = append(p.Drops, t), append(c.loading, loading{tenant: t})
		}
	}
	slices.SortFunc(c.loading, func(a, b loading) int { return cmp.Compare(a.tenant, b.tenant) })
	c.held = slices.DeleteFunc(c.held, func(t id.Tenant) bool { return has(tenants, t) })
	for _, t := range tenants {
		l := c.findLoading(t)
		l.shed, l.resumesFrom = true, cmp.Or(l.resumesFrom, l.since)
		c.restartLoad(l, c.head)
	}
	c.cancelPulls(func(open *Pull) bool {
		if len(open.Tenants) != 1 {
			return false
		}
		asked := open.Tenants[0]
		return has(tenants, asked.Tenant) && asked.Head != c.findLoading(asked.Tenant).pulledUpTo()
	})
	if err := c.rememberSheds(); err != nil {
		return err
	}
	if err := c.toFilter(now, p); err != nil {
		return err
	}
	c.settle()
	// The floor can move once the host has acknowledged, and a snapshot then no longer holds the changes that were too much.
	c.pulls.due = now.Add(timing.Retry)
	c.followShed()
	return nil
}

// pulledUpTo is the version from which the load's next pull continues, or zero if it needs a snapshot.
func (l *loading) pulledUpTo() id.Version {
	if l.overtaken == nil {
		return 0
	}
	return l.overtaken.To
}

// resumes reports whether a tenant's load has an overtaken snapshot.
func (p *position) resumes(t id.Tenant) bool {
	l := p.findLoading(t)
	return l != nil && l.overtaken != nil
}

// resume takes what a pull has brought. If that completes an overtaken snapshot, it returns the whole, and otherwise its argument.
// A load that began afresh whenever its tenant was shed again would never end, if large changes came sooner than a snapshot could.
func (l *loading) resume(k Catchup) Catchup {
	switch old := l.overtaken; {
	case k.Table != nil:
		if l.resumesFrom != 0 && max(l.resumesFrom, l.pulledUpTo()) <= k.To {
			l.overtaken = &k
		}
	case old != nil && k.From <= old.To && old.To < k.To:
		old.Ops, old.Floor, old.To = append(old.Ops, policy.After(k.Ops, old.To)...), max(old.Floor, k.Floor), k.To
		if old.To >= l.since {
			return *old
		}
		if len(old.Ops) > keptForLoads {
			l.overtaken = nil
		}
	}
	return k
}

func (p *position) isShed(t id.Tenant) bool {
	l := p.findLoading(t)
	return l != nil && l.shed
}

func (p *position) shedTenants() (tenants []id.Tenant) {
	for i := range p.loading {
		if p.loading[i].shed {
			tenants = append(tenants, p.loading[i].tenant)
		}
	}
	return tenants
}

// presumeShed is for an agent that knows only from the memo that some tenant was shed.
func (p *position) presumeShed() {
	for i := range p.loading {
		p.loading[i].shed = true
	}
}

// rememberSheds tells the next agent whether a tenant is shed. Without a profile, this one cannot tell that none is.
func (c *Core) rememberSheds() error {
	m := c.memo
	m.Shed = len(c.shedTenants()) > 0 || m.Shed && c.profile == nil
	if m.Shed == c.memo.Shed {
		return nil
	}
	return c.remember(m)
}

// reportedFaults adds the tenants that are shed to the filter's faults, so that `status` and `explain` name them.
func (c *Core) reportedFaults() []string {
	shed := c.shedTenants()
	if len(shed) == 0 {
		return c.faults
	}
	return append(slices.Clip(c.faults[:min(len(c.faults), wire.MaxFaults-1)]), wire.ShedFault(shed))
}
