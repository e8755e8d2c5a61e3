package pulls

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// window is how many bytes of one class leave in a round trip. Each host by itself would take what it could,
// and together they would fill the controller's link until updates and the log's heartbeats were lost.
// A queue on that link lengthens the round trip, and so slows the pace until the queue is one window.
const window = 2 << 20

// pace keeps the quickest recent round trip of a turn. A queue on the controller's own link
// delays every turn, while hosts that are slow, as booting ones are, delay only their own.
type pace struct {
	quickest time.Duration
	at       time.Time
}

// tripLife is how long a round trip says something about the queue.
const tripLife = timing.Retry

func (p *pace) note(now time.Time, trip time.Duration) {
	if trip <= p.quickest || now.Sub(p.at) > tripLife {
		p.quickest, p.at = trip, now
	}
}

// timeFor is how long some bytes take at the pace. usual is the round trip of updates, which serves while no turn has been timed.
func (p *pace) timeFor(now time.Time, bytes int, usual time.Duration) time.Duration {
	trip := min(usual, timing.MaxRetry)
	if now.Sub(p.at) <= 2*tripLife {
		trip = min(trip, p.quickest)
	}
	return trip * time.Duration(bytes) / window
}
