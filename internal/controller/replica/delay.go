package replica

import (
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// GrantDelay is the longest that a request for a lease has lately taken here, until the update that makes its grant usable.
// It is zero if none was answered, as in an outage.
func (r *Replica) GrantDelay(now time.Time) time.Duration { return r.grantDelay.at(now) }

// recentWorst is the longest of some durations, over the present period and the last.
type recentWorst struct {
	mu            sync.Mutex
	began         time.Time
	present, last time.Duration
}

const worstPeriod = timing.Renew / 2

func (w *recentWorst) add(now time.Time, d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.advance(now)
	w.present = max(w.present, d)
}

func (w *recentWorst) at(now time.Time) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.advance(now)
	return max(w.present, w.last)
}

func (w *recentWorst) advance(now time.Time) {
	switch age := now.Sub(w.began); {
	case age >= 2*worstPeriod:
		w.began, w.present, w.last = now, 0, 0
	case age >= worstPeriod:
		w.began, w.present, w.last = w.began.Add(worstPeriod), 0, w.present
	}
}
