package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// A replica learns of a host from the one that the host answers. Two followers may both reach the leader and not each other,
// so each says whom it hears, and the leader passes on what one of them has shared and another has missed.

// inTouch is how long a follower counts as heard. Each sends to all the others in every timing.Share.
const inTouch = 2 * timing.Share

// sharers holds the latest message that each follower has sent to all.
type sharers map[Peer]*message

func (s sharers) forgetSilent(now time.Time) {
	maps.DeleteFunc(s, func(_ Peer, m *message) bool { return now.Sub(m.came) > inTouch })
}

// hears is what a follower puts in message.Hears.
func (s sharers) hears(now time.Time, self Peer) []Peer {
	s.forgetSilent(now)
	return append(slices.Sorted(maps.Keys(s)), self)
}

// missed reports whether a follower that is heard here is not heard by another.
func (s sharers) missed(sender Peer) bool {
	for _, m := range s {
		if !slices.Contains(m.Hears, sender) {
			return s[sender] != nil
		}
	}
	return false
}

// hearShared takes a message that a follower sent to all. Those hold only what it heard from hosts itself, so nothing goes round.
func (s *stepper) hearShared(m *message) {
	if s.sharers == nil {
		s.sharers = sharers{}
	}
	s.sharers[m.from] = m
	if s.leading != nil && !m.empty() {
		s.leading.shared = append(s.leading.shared, m)
	}
}

// appendHearsay adds the acknowledgements that a follower has missed. It keeps the others for as long as that may take to show.
func (s *stepper) appendHearsay(to *report, now time.Time) {
	s.sharers.forgetSilent(now)
	s.leading.shared = slices.DeleteFunc(s.leading.shared, func(m *message) bool {
		if now.Sub(m.came) > inTouch+2*timing.Share {
			return true
		}
		missed := s.sharers.missed(m.from)
		if missed {
			to.Acks = append(to.Acks, m.Acks...)
			to.Tallies.Join(m.Tallies)
		}
		return missed
	})
}
