package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// rack is hosts that one replica sends to, and that relay for each other. A host that names no rack is one by itself.
type rack struct {
	hash   uint64
	due    []int32
	relay  int32 // the slot of the latest
	listed bool  // in gathered, going or held

	// inFlight is its part of rounds.inFlight.
	inFlight int
	// latest and previous are the stamps of its last two bundles, or zero once that bundle or a later one has been answered.
	latest, previous wire.Stamp
	// trip is how long the last answer took.
	trip time.Duration
}

func (r *rack) noteBundle(now time.Duration) {
	if r.latest != stamp(now) { // a large rack is sent several at once
		r.previous, r.latest = r.latest, stamp(now)
	}
}

// noteAnswer takes the stamp of any acknowledgement that came through a relay.
func (r *rack) noteAnswer(now time.Duration, sent wire.Stamp) {
	switch sent {
	case r.latest:
		r.previous, r.latest, r.trip = 0, 0, age(sent, now)
	case r.previous:
		r.previous, r.trip = 0, age(sent, now)
	}
}

// busy reports that the rack's next bundle should wait for an answer. Each repeats all that is unacknowledged, so a rack
// that is short of time would be given ever more to do. One that is usually quick may have two out, since the second repairs the loss of the first.
func (r *rack) busy(usual time.Duration) bool {
	return r.inFlight >= minBundle && (r.previous != 0 || r.latest != 0 && r.trip > 2*usual)
}

// patience is the least that the rack is given to answer a bundle. To chase one that is only slow would slow it further.
func (r *rack) patience() time.Duration { return min(2*r.trip, timing.Behind) }
