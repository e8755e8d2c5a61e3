package core

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Witnesses keep a host's lease through an outage, in which no leader logs the end of a rule. So the agent ends such rules by itself,
// before each request for a lease. An agent that cannot do that extends none, and its filter closes within a lease.
// If many end together it does so in strides, and meanwhile extends the lease only as far as the most overdue of them may last.
// Once even that would end, it sheds the tenants that are left, since it would otherwise go dark for all.
//
// No rule ends by the host's time of day. Each grant tells the cluster's time, and the agent counts on from there.
// If the controllers do not know that time and neither does the host, it ends every rule that has an end, and loads those again later.

type expiry struct {
	// timeOfDay goes with every update, and deadlines is as the filter last gave it.
	timeOfDay policy.Time
	deadlines policy.Expiry
	// keepsExpired says that the filter may hold a rule that it should have ended.
	keepsExpired bool
	// newMark says that the filter has yet to hear the time by the present mark. After a reboot it has heard none.
	newMark bool
	// unspent is the part of what a mark may be late by that the present one is known not to be.
	unspent time.Duration
	// lastsUntil is zero, or how long the filter may stay open with the rules that have yet to be ended.
	lastsUntil time.Time
	// expiryDue is zero, or when Tick next attends to those. rested says that the core will by then have had time for other events.
	expiryDue time.Time
	rested    bool
	// strideTook is how long the longest of these strides has taken.
	strideTook time.Duration
	// restsUntil is the latest end of the present rest.
	restsUntil time.Time
}

// timeMark says that a time had passed by a reading of the filter's clock. The zero value knows no time.
type timeMark struct {
	Time policy.Time `cbor:"1,keyasint"`
	At   int64       `cbor:"2,keyasint"` // in nanoseconds
	// Unspent is expiry.unspent for the next agent, rounded down so that it seldom changes.
	Unspent time.Duration `cbor:"3,keyasint,omitempty"`
}

func (m timeMark) knowsTime() bool { return m.Time != 0 && m.Time < wire.NoTime }

// by returns a time that has passed by now, even if the host's clock runs 1% fast.
func (m timeMark) by(now time.Time) policy.Time {
	if m.Time == 0 {
		return 0
	}
	elapsed := now.Sub(time.Unix(0, m.At))
	return m.Time + policy.Time((elapsed - elapsed/101).Milliseconds())
}

// markSlack is how far a mark may fall behind before it is written again.
const markSlack = timing.WitnessRenew

// markTime takes the time that a replica read between a request and now. The memo keeps it for the next agent.
func (c *Core) markTime(now, asked time.Time, said policy.Time) error {
	trip := now.Sub(asked)
	ahead := time.Duration(c.memo.Mark.by(now)-said) * time.Millisecond
	if said == 0 || trip >= timing.Lease || said == wire.NoTime && c.memo.Mark.Time != 0 {
		return nil
	}
	if c.deadlines.Last > said+policy.Time((trip+timing.Late).Milliseconds()) && !c.needsReset() {
		c.Log.Warn("rules were ended before their time, which was not known; loading the filter again")
		c.loseHead()
	}
	unspent := max(0, timing.Fence-trip)
	kept := unspent.Truncate(timing.Renew / 2)
	if -markSlack <= ahead && ahead <= timing.Outlast(trip)+time.Millisecond {
		if m := c.memo; m.Mark.Unspent != kept {
			m.Mark.Unspent = kept
			if err := c.remember(m); err != nil {
				return err
			}
		}
		c.unspent = unspent
		return nil
	}
	// A rule outlasts its time by the mark's lateness and a lease. So what a very slow trip could add to those is taken off.
	m := c.memo
	m.Mark = timeMark{said + policy.Time(max(0, trip-timing.Fence).Milliseconds()), now.UnixNano(), kept}
	c.timeOfDay, c.newMark = min(c.timeOfDay, m.Mark.Time), true
	if err := c.remember(m); err != nil {
		c.unspent = 0
		return err
	}
	c.unspent = unspent
	return nil
}

// reportClocks counts at the clock's own rate, since that is the best guess.
func (c *Core) reportClocks(now time.Time, q *wire.Request) {
	if m := c.memo.Mark; m.knowsTime() {
		q.Time = m.Time + policy.Time(now.Sub(time.Unix(0, m.At)).Milliseconds())
	}
	if c.Wall != nil {
		q.Wall = c.Wall().UnixMilli()
	}
}

// expireRules ends a stride of the rules whose time is up, and has every later update do the same for those that it brings.
func (c *Core) expireRules(now time.Time) {
	c.timeStride(now)
	c.timeOfDay = c.memo.Mark.by(now)
	err := c.tellTime(now)
	if err != nil && !c.keepsExpired {
		c.Log.Error("cannot end the rules that have expired, and so cannot keep the lease", "err", err)
	}
	c.keepsExpired, c.newMark = err != nil, c.newMark && err != nil
	if err == nil && c.deadlines.Next.Passed(c.timeOfDay) {
		c.lastsUntil, c.expiryDue, c.rested = now.Add(c.mayLast(c.deadlines.Next)), now, false
	} else if !c.expiryDue.IsZero() {
		c.lastsUntil, c.expiryDue, c.strideTook = time.Time{}, time.Time{}, 0
		c.holder.Hurry()
	}
}

func (x *expiry) timeStride(now time.Time) {
	if !x.expiryDue.IsZero() && !x.rested {
		x.strideTook = max(x.strideTook, now.Sub(x.expiryDue))
	}
}

// mayLast is how much longer a rule whose deadline has passed may stay in an open filter.
func (x *expiry) mayLast(deadline policy.Time) time.Duration {
	overdue := time.Duration(min(x.timeOfDay-deadline, policy.Time(time.Hour.Milliseconds()))) * time.Millisecond
	return timing.Lease + x.unspent - timing.Outlast(overdue)
}

// hasOverdueRules reports that strides have yet to reach a tenant. The host is then too slow for its logged expiries too.
func (c *Core) hasOverdueRules(t id.Tenant) bool {
	return !c.expiryDue.IsZero() && slices.ContainsFunc(c.deadlines.Overdue, func(o policy.Overdue) bool { return o.Tenant == t })
}

// outOfTime returns the tenants whose rules would end the lease before one more stride and a renewal were over.
// There are none in an outage, since they would be denied until it ended.
func (c *Core) outOfTime(now time.Time) (tenants []id.Tenant) {
	needed, left := c.strideTook+lastChance, c.leasedUntil.Sub(now)
	if left <= 0 || left >= needed || c.needsReset() || c.HearsNoController(now) {
		return nil
	}
	for _, o := range c.deadlines.Overdue {
		if has(c.held, o.Tenant) && c.mayLast(o.Since) < needed+timing.Renew {
			tenants = append(tenants, o.Tenant)
		}
	}
	slices.Sort(tenants)
	return tenants
}

// tickExpiry alternates strides with rests. Only the Tick after a stride knows when that ended.
func (c *Core) tickExpiry(now time.Time) {
	switch {
	case c.expiryDue.IsZero() || c.expiryDue.After(now):
	case c.rested && c.awaitsLease(now):
		c.expiryDue = now.Add(timing.Batch)
	case c.rested:
		if len(c.grants) > 0 && now.Sub(c.newestGrant().asked) < timing.Shed { // an older one may be from before an outage
			c.shedIfDue(now, 0, c.newestGrant().version)
			c.useGrants(now)
		}
		c.expireRules(now)
	default:
		c.timeStride(now)
		c.expiryDue, c.restsUntil, c.rested = now.Add(timing.Batch), now.Add(c.strideTook/2), true
	}
}

// awaitsLease reports that the next stride should leave more time for an answer. Both take long on a host that is short of CPU.
func (c *Core) awaitsLease(now time.Time) bool {
	return now.Before(c.restsUntil) && c.leasedUntil.Before(c.lastsUntil) && c.leasedUntil.Sub(now) < timing.Late+c.strideTook
}

// boundLease shortens a lease that would let an expired rule last too long, and reports whether any of it is of use.
func (c *Core) boundLease(until time.Time) (time.Time, bool) {
	if c.keepsExpired || c.lastsUntil.IsZero() || until.Before(c.lastsUntil) {
		return until, !c.keepsExpired
	}
	return c.lastsUntil, c.lastsUntil.After(c.leasedUntil) && c.lastsUntil.After(c.expiryDue)
}

func (c *Core) tellTime(now time.Time) error {
	if !c.newMark && !c.deadlines.Next.Passed(c.timeOfDay) {
		return nil
	}
	s, err := c.Filter.State() // After an error the agent does not know where the filter stands.
	if err != nil {
		return err
	}
	c.followFilter(now, &s)
	if !c.deadlines.Next.Passed(c.timeOfDay) {
		return nil
	}
	if tenants := c.outOfTime(now); len(tenants) > 0 {
		c.Log.Warn("cannot end some tenants' expired rules in time; denying their traffic until they are loaded again", "tenants", tenants)
		err = c.shed(now, tenants)
		c.holder.Hurry()
	} else {
		err = c.Filter.Apply(&policy.Update{Epoch: s.Epoch, From: s.Head, To: s.Head, Behind: s.Behind, Time: c.timeOfDay})
	}
	if err != nil {
		if !c.needsReset() {
			c.loseHead()
		}
		return err
	}
	if s, err = c.Filter.State(); err == nil {
		c.followFilter(now, &s)
	}
	return err
}

// AgreedTime says how far the controllers' time of day is ahead of the filter's clock.
func (c *Core) AgreedTime() (ahead time.Duration, known bool) {
	mark := c.memo.Mark
	return time.UnixMilli(int64(mark.Time)).Sub(time.Unix(0, mark.At)), mark.knowsTime()
}
