package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

const (
	// tripsPerChase covers the spread of round trips within a wide round.
	tripsPerChase = 4
	// firstTrip is assumed until one has been timed.
	firstTrip = timing.MinChase / tripsPerChase
	// chasesAtOnce keeps a stall of many hosts, or of the network, from being answered with a flood.
	chasesAtOnce = 64
	// fewUnacked hosts are cheap to chase early, so that other hosts' slowness does not delay the repair of a loss.
	fewUnacked = 16
	// earlyChases of such a host are at most a timing.Retry apart. So few in a row may be chance, and its revocations wait for them.
	earlyChases = 8
	// silentAfter is how many chases in a row are likelier the host's fault than a lost datagram's.
	silentAfter = 2
)

// onlyAsks reports that a host is one of many that may be dead. What they lack keeps growing, and to send that to a whole zone
// would leave no room for the living. A few are cheap to send to, and may only be far away.
func (s *rounds) onlyAsks(k *link) bool { return k.unanswered == silentAfter && s.silent >= minBundle }

// patience is how long an acknowledgement may take.
func patience(trip time.Duration) time.Duration {
	return min(max(tripsPerChase*trip, timing.MinChase), timing.MaxRetry)
}

func (s *rounds) patience() time.Duration { return patience(s.trip) }

// chase sends again to the hosts whose acknowledgement is overdue. It returns when to call it next, or zero.
func (s *rounds) chase(now time.Duration) time.Duration {
	patience, early := s.patience(), timing.MaxRetry
	if len(s.unacked) <= fewUnacked {
		patience, early = min(patience, timing.Retry), timing.Retry
	}
	if now-s.chasedAt >= patience/4 {
		s.chasedAt = now
		s.chaseOverdue(now, s.takeOverdue(now, patience, early))
	}
	if len(s.unacked) == 0 {
		return 0
	}
	return s.chasedAt + patience/4
}

// takeOverdue leaves in unacked only the hosts that are still worth waiting for, and returns those that are to be chased.
func (s *rounds) takeOverdue(now, patience, early time.Duration) (overdue []int32) {
	s.silent = 0
	s.unacked = slices.DeleteFunc(s.unacked, func(slot int32) bool {
		k, longest := &s.links[slot], timing.MaxRetry
		if k.unanswered > 0 {
			s.silent++
		}
		if k.failures < earlyChases {
			longest = early
		}
		wait := timing.Backoff(patience, int(k.failures), longest)
		if k.inFlight && k.rack.inFlight >= minBundle {
			wait = max(wait, k.rack.patience())
		}
		if k.waitingSince != 0 && now-k.waitingSince < wait {
			return false
		}
		if k.token == 0 || k.head >= k.sent {
			s.settle(slot) // another replica may have heard it
		}
		s.leaveFlight(k)
		if k.waitingSince == 0 || !s.sendsTo(slot) && !k.again && !k.absorbing(now) {
			k.waitingSince, k.listed = 0, false // one that only stepped in will again, if it is asked to
		} else {
			overdue = append(overdue, slot)
		}
		return true
	})
	return overdue
}

// chaseOverdue first repeats a bundle that many of a rack have not answered, through another relay: the fault
// is then likelier one datagram's, or the relay's, than theirs. Any other host is sent to alone.
func (s *rounds) chaseOverdue(now time.Duration, overdue []int32) {
	withRack := func(k *link) bool {
		return k.relayed && !k.repeated && k.failures == 0 && !k.heavy && k.omittedFrom == 0
	}
	missing := map[*rack]int{}
	for _, slot := range overdue {
		if k := &s.links[slot]; withRack(k) {
			missing[k.rack]++
		}
	}
	var postponed []int32
	var racks []*rack
	alone := 0
	for _, slot := range overdue {
		k := &s.links[slot]
		together := withRack(k) && missing[k.rack] >= minBundle
		begun := together && slices.Contains(racks, k.rack)
		switch {
		case !begun && alone+len(racks) == chasesAtOnce:
			postponed = append(postponed, slot)
			continue
		case together:
			k.repeated = true
			s.gather(slot)
		default:
			// The count goes on alternating once the back-off is at its limit.
			k.failures++
			if k.failures == 0 {
				k.failures = 128
			}
			k.unfit, alone = true, alone+1
			s.enqueuePrompt(slot)
		}
		if together && !begun {
			s.links[k.rack.relay].unfit, racks = true, append(racks, k.rack)
		}
		k.unanswered = min(k.unanswered+1, silentAfter)
		k.waitingSince, s.unacked = now, append(s.unacked, slot)
	}
	s.unacked, s.going = slices.Insert(s.unacked, 0, postponed...), slices.Insert(s.going, 0, racks...)
}
