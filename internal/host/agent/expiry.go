package agent

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Witnesses keep a host's lease through an outage, in which no leader logs the end of a rule. So the agent ends such rules by itself,
// before each request for a lease. An agent that cannot do that extends none, and its filter closes within a lease.
//
// It never reads the host's time of day. Each grant says what time the controllers agree on, and it counts on from there.

type expiry struct {
	// timeOfDay goes with every update, and deadlines is as the filter last gave it.
	timeOfDay policy.Time
	deadlines policy.Expiry
	// keepsExpired says that the filter may hold a rule that it should have ended.
	keepsExpired bool
	// newMark says that the filter has yet to hear the time by the present mark. After a reboot it has heard none.
	newMark bool
}

// timeMark says that a time of day had passed by a reading of the filter's clock. The zero value knows no time.
type timeMark struct {
	Time policy.Time `cbor:"1,keyasint"`
	At   int64       `cbor:"2,keyasint"` // in nanoseconds
}

// by returns a time of day that has passed by now, even if the host's clock runs 1% fast.
func (m timeMark) by(now time.Time) policy.Time {
	if m.Time == 0 {
		return 0
	}
	elapsed := now.Sub(time.Unix(0, m.At))
	return m.Time + policy.Time((elapsed - elapsed/101).Milliseconds())
}

// markSlack is how far a mark may fall behind before it is written again.
const markSlack = timing.WitnessRenew

// markTime takes the time of day that a replica read between a request and now. The memo keeps it for the next agent.
func (c *Core) markTime(now, asked time.Time, said policy.Time) error {
	trip := now.Sub(asked)
	ahead := time.Duration(c.memo.Mark.by(now)-said) * time.Millisecond
	if said == 0 || trip >= timing.Lease {
		return nil
	}
	if c.deadlines.Last > said+policy.Time((trip+timing.Late).Milliseconds()) && !c.needsReset() {
		c.Log.Warn("a clock was wrong, and rules were ended before their time; loading the filter again")
		c.loseHead()
	}
	if -markSlack <= ahead && ahead <= timing.Outlast(trip)+time.Millisecond {
		return nil
	}
	// A rule outlasts its time by the mark's lateness and a lease. So what a very slow trip could add to those is taken off.
	m := c.memo
	m.Mark = timeMark{said + policy.Time(max(0, trip-timing.Fence).Milliseconds()), now.UnixNano()}
	c.timeOfDay, c.newMark = min(c.timeOfDay, m.Mark.Time), true
	return c.remember(m)
}

// expireRules ends the rules whose time is up, and has every later update do the same for those that it brings.
func (c *Core) expireRules(now time.Time) {
	c.timeOfDay = c.memo.Mark.by(now)
	err := c.tellTime(now)
	if err != nil && !c.keepsExpired {
		c.Log.Error("cannot end the rules that have expired, and so cannot keep the lease", "err", err)
	}
	c.keepsExpired, c.newMark = err != nil, c.newMark && err != nil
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
	if err := c.Filter.Apply(&policy.Update{Epoch: s.Epoch, From: s.Head, To: s.Head, Behind: s.Behind, Time: c.timeOfDay}); err != nil {
		if !c.needsReset() {
			c.loseHead()
		}
		return err
	}
	c.deadlines.Next = 0
	return nil
}
