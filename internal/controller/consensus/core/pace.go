package core

import "time"

// pacer lets a few messages of one kind leave at once in each Pace. Further work gathers for the next, so a quiet
// cluster waits for nothing, and the leader of a busy one gets no more messages as the load grows.
type pacer struct {
	since time.Time
	sent  int
}

// perPace is how many messages of a kind all the followers together send in one Pace, unless that is under one each.
const forwardsPerPace, readsPerPace = 6, 4

// mayGo counts a message, or else asks to be woken when one may leave.
func (c *Core) mayGo(p *pacer, now time.Time, perPace int) bool {
	if due := p.since.Add(c.cfg.Pace); !now.Before(due) {
		*p = pacer{since: now}
	} else if p.sent >= perPace/max(len(c.members.Members)-1, 2) {
		c.wakeAt(due)
		return false
	}
	p.sent++
	return true
}

func (c *Core) wakeAt(due time.Time) {
	if c.out.Wake.IsZero() || due.Before(c.out.Wake) {
		c.out.Wake = due
	}
}
