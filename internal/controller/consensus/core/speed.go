package core

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Voters time their disks, their own pauses and their round trips, so each knows how long a commit would take if it led.
// A leader hands over when another would be much quicker. A replica with no vote times itself against the voters
// too, only to learn whether it is outpaced. Safety rests on none of this.
const (
	probeTicks = 2 * heartbeatTicks
	// slowTime is how long a leader must have been slow, which is longer than a leader may be silent.
	slowTime = maxElectionTicks * TickInterval
	// settleTime keeps a leadership that was handed over from being passed on. If leading is what makes a
	// replica slow, each must still lead long enough to wait out a lease.
	settleTime = 20 * slowTime
	// stuckTime is longer than a sound machine takes over one task. Shorter ones take every replica about as long.
	stuckTime = time.Second
)

// Probe is what a voter and any other replica tell each other of their speed.
type Probe struct {
	_ struct{} `cbor:",toarray"`
	// Echo is the Sent of the receiver's last probe, plus the time since that arrived. It is 0 before the first.
	Echo         time.Duration
	Disk, Commit time.Duration
	// Writing says that the sender's disk has yet to finish some write.
	Writing bool
}

// speed is what a replica has timed.
type speed struct {
	writes [2]time.Duration // the last two; the quicker counts, since one slow write says little
	pauses pauses
	stuck  time.Duration // how long the machine has been at its task, once that is stuckTime
	voters map[NodeID]timed
}

// pauses finds from late ticks how long a message waits, on average, for this process to run.
type pauses struct {
	tickedAt, gap time.Duration    // the last tick, and the time from the one before
	span          time.Duration    // since the last average
	squares       float64          // of the pauses in that span, in seconds
	waits         [2]time.Duration // the last two averages; the lesser counts, since one pause says little
}

func (p *pauses) tick(uptime time.Duration) {
	p.tickedAt, p.gap = uptime, uptime-p.tickedAt
	pause := max(p.gap-TickInterval, 0).Seconds()
	p.span, p.squares = p.span+p.gap, p.squares+pause*pause
	if p.span >= slowTime {
		p.waits = [2]time.Duration{time.Duration(p.squares / 2 / p.span.Seconds() * float64(time.Second)), p.waits[0]}
		p.span, p.squares = 0, 0
	}
}

// timed is another replica's last probe.
type timed struct {
	Probe
	sure                     bool
	sent, arrived, roundTrip time.Duration
}

// Applying reports, before each Tick, how long the machine has been at its present Task.
func (c *Core) Applying(since time.Duration) {
	c.speed.stuck = 0
	if since >= stuckTime {
		c.speed.stuck = since
	}
}

func (c *Core) probed(uptime time.Duration, m Message) {
	if c.speed.voters == nil {
		c.speed.voters = map[NodeID]timed{}
	}
	v := timed{Probe: *m.Probe, sure: m.Sure, sent: m.Sent, arrived: uptime}
	if v.Echo > 0 {
		v.roundTrip = max(uptime-v.Echo, 0)
	}
	c.speed.voters[m.From] = v
}

func (c *Core) probe() {
	// One slow write of the last two is no reason to give up the lead, but reason enough not to be offered it.
	disk, commit, votes := c.diskTime(), max(c.commitTime(), c.speed.writes[0], c.speed.writes[1]), c.members.isVoter(c.cfg.ID)
	for _, member := range c.members.Members {
		if (votes || member.Voter) && member.ID != c.cfg.ID {
			p := &Probe{Disk: disk, Commit: commit, Writing: c.writing()}
			if v, heard := c.speed.voters[member.ID]; heard {
				p.Echo = v.sent + c.uptime - v.arrived
			}
			c.send(member.ID, Message{Probe: p})
		}
	}
}

func (c *Core) writing() bool { return len(c.disk.pending) > 0 }

func (c *Core) diskTime() time.Duration {
	took := min(c.speed.writes[0], c.speed.writes[1])
	if c.writing() {
		took = max(took, c.uptime-c.disk.pending[0].issued)
	}
	return took
}

// overdue is how long a voter's next probe has been awaited.
func (c *Core) overdue(v timed) time.Duration { return c.uptime - v.arrived - probeTicks*TickInterval }

// commitTime is how long this replica's disk and the quickest majority would take over an entry, and its machine to get to it.
func (c *Core) commitTime() time.Duration {
	times := make([]time.Duration, 1, 8)
	for _, member := range c.members.Members {
		if member.Voter && member.ID != c.cfg.ID {
			v := c.speed.voters[member.ID]
			times = append(times, max(v.roundTrip+v.Disk, c.overdue(v)))
		}
	}
	slices.Sort(times)
	return max(c.diskTime(), c.speed.stuck, times[len(times)/2], min(c.speed.pauses.waits[0], c.speed.pauses.waits[1]))
}

// quorumTime is how long the quickest quorum of those that are heard takes to write and answer, or 0 if there is none.
func (c *Core) quorumTime() time.Duration {
	return c.leastOfAnyQuorum(func(v timed) time.Duration { return v.roundTrip + v.Disk })
}

// quorumTrip is the round trip to the nearest quorum of those that are heard, or 0 if there is none.
func (c *Core) quorumTrip() time.Duration {
	return c.leastOfAnyQuorum(func(v timed) time.Duration { return v.roundTrip })
}

// quorumIsWriting reports whether some quorum is heard, and each such quorum has a voter that is still writing.
func (c *Core) quorumIsWriting() bool {
	return c.leastOfAnyQuorum(func(v timed) time.Duration {
		if v.Writing {
			return 1
		}
		return 0
	}) > 0
}

// leastOfAnyQuorum is the least cost that no voter of some quorum exceeds. It counts only those that are heard, and is 0 if they are no quorum.
func (c *Core) leastOfAnyQuorum(cost func(timed) time.Duration) time.Duration {
	spare := c.agreed(c.members, func(id NodeID) (uint64, bool) {
		if id == c.cfg.ID {
			return all - uint64(cost(timed{Probe: Probe{Disk: c.diskTime(), Writing: c.writing()}})), c.sure
		}
		if v, heard := c.speed.voters[id]; heard && c.overdue(v) < slowTime {
			return all - uint64(cost(v)), v.sure
		}
		return 0, false
	})
	if spare == 0 {
		return 0
	}
	return time.Duration(all - spare)
}

// outpaced leaves out times that distance alone explains, since clients may be nearer to this replica than to a quicker one.
func (c *Core) outpaced() bool {
	own := c.commitTime()
	return own >= timing.SlowCommit && slices.ContainsFunc(c.members.Members, func(m Member) bool {
		v, heard := c.speed.voters[m.ID]
		return heard && m.Voter && v.Commit < own/2 && c.overdue(v) < stuckTime
	})
}

// justLostSpares reports that voters have lately fallen silent, and every commit now needs all the others. Another leader would then
// need this replica too. And if a zone has gone, it would begin the wait for that zone's leases again.
func (c *Core) justLostSpares() bool {
	voters, silent, lately := 0, 0, false
	for _, member := range c.members.Members {
		if !member.Voter {
			continue
		}
		voters++
		if overdue := c.overdue(c.speed.voters[member.ID]); member.ID != c.cfg.ID && overdue >= stuckTime {
			silent, lately = silent+1, lately || overdue < settleTime
		}
	}
	return lately && voters-silent == voters/2+1
}

// yieldIfSlow hands over once another voter would have committed in under half the time for a while.
func (c *Core) yieldIfSlow() {
	lead, own := &c.lead, c.commitTime()
	if c.hard.GetCommit() < lead.large && own < timing.SlowCommit {
		return // the entry fills its link, and would fill any leader's
	}
	if own < stuckTime && c.justLostSpares() {
		return
	}
	best, least := NodeID(0), (own-TickInterval)/2
	for _, member := range c.members.Members {
		if v, heard := c.speed.voters[member.ID]; heard && v.Commit < least && c.fitToLead(member.ID) {
			best, least = member.ID, v.Commit
		}
	}
	passed := min(c.speed.pauses.gap, slowTime/3)
	if best == 0 {
		lead.slow = max(lead.slow-passed, 0)
	} else if lead.slow += passed; lead.slow >= slowTime && lead.successor == 0 && (c.uptime >= c.settledAt || own > slowTime) {
		c.cfg.Log.Warn("handing over, since another controller would commit sooner", "to", best, "commit", own, "its_commit", least)
		lead.slow = 0
		c.handOver(best)
	}
}
