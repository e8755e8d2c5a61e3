package state

import (
	"slices"
	"time"
)

// A rest is dated by the time of day, which can step. So the leader also stamps each command with its steady clock, and the
// rests' dates move by whatever time that clock does not vouch for. Between two different clocks' stamps, no time counts.

const (
	// restTickEvery is the most that a rest loses to a change of leader, beside the time without one.
	restTickEvery = Time(time.Minute / time.Millisecond)
	// leastLeap keeps the jitter between two clocks' readings from moving every rest at every command.
	leastLeap Time = 100
)

// restClock is the last command's stamp.
type restClock struct {
	At     Time          `cbor:"1,keyasint,omitempty"`
	Steady SteadyReading `cbor:"2,keyasint,omitzero"`
	// Leap is how far the rests' dates have yet to move.
	Leap Time `cbor:"3,keyasint,omitempty"`
}

// LastDate is that of the last command, or zero if an earlier release logged it.
func (s *State) LastDate() Time { return s.network.Counted.At }

// until is the time that has surely passed by a later command. A steady clock may run 1% fast.
func (k restClock) until(c *Command) Time {
	if c.Steady.Clock != k.Steady.Clock {
		return 0
	}
	ran := Time(max(0, c.Steady.MS-k.Steady.MS))
	return min(ran, max(ran-ran/100, c.At-k.At))
}

// countRests comes before every command, even one that is refused. Earlier releases logged no readings, so their rests never move.
func (w *write) countRests(c *Command) {
	last, next := w.network.Counted, restClock{At: c.At, Steady: c.Steady}
	switch {
	case c.At == 0, last.At == 0 && c.Steady.Clock == 0:
		return
	case last.At != 0:
		next.Leap = last.Leap + c.At - last.At - last.until(c)
	}
	if last.At == 0 || max(next.Leap, -next.Leap) >= leastLeap {
		w.moveRests(next.Leap)
		next.Leap = 0
	}
	w.network.Counted = next
}

// moveRests leaves no rest to begin in the future.
func (w *write) moveRests(by Time) {
	n := &w.network
	n.Unpooled, n.OfVMs, w.addresses.pools = slices.Clone(n.Unpooled), slices.Clone(n.OfVMs), slices.Clone(w.addresses.pools)
	for i, p := range w.addresses.pools {
		w.addresses.pools[i].Released = slices.Clone(p.Released)
	}
	w.visitRests(func(began *Time, _ bool) {
		if *began != 0 {
			*began = max(1, min(*began+by, w.at))
		}
	})
}

// visitRests shows the date of every kind of rest, and whether leastNATRest applies to it.
func (s *State) visitRests(visit func(began *Time, nat bool)) {
	visitAll := func(uses []Release) {
		for i := range uses {
			visit(&uses[i].At, uses[i].NAT)
		}
	}
	for _, p := range s.addresses.pools {
		visitAll(p.Released)
	}
	visitAll(s.network.Unpooled)
	for i := range s.network.OfVMs {
		visit(&s.network.OfVMs[i].At, false)
	}
	visit(&s.network.Restored, true)
}

// NeedsRestTick reports whether the leader should log RestTick.
func (s *State) NeedsRestTick(now Time) (needs bool) {
	if last := s.network.Counted.At; last != 0 && max(now-last, last-now) >= restTickEvery {
		s.visitRests(func(began *Time, nat bool) { needs = needs || s.resting(Release{At: *began, NAT: nat}, min(last, now)) })
	}
	return needs
}
