package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// reach is whether hosts answer this replica. One that is cut off from them hears the leader as well as any.
type reach struct {
	// answered is when a host last acknowledged an update of this replica's.
	answered, probed time.Time
	probes           int
}

// probe sends to the witnesses in turn while no host answers, and returns how long that has been overdue.
func (r *Replica) probe(now time.Time) time.Duration {
	p := &r.stepper.reach
	seats, overdue := r.profiles.panel.Seats, now.Sub(p.answered)-timing.Retry
	// It begins a beat early, or an idle replica would look overdue, and so excuse one that is cut off.
	if len(seats) == 0 || overdue < -timing.Beat {
		return 0
	}
	if slot, ok := r.tracker.SlotOf(seats[p.probes%len(seats)].Host); now.Sub(p.probed) >= timing.Beat {
		if p.probed, p.probes = now, p.probes+1; ok {
			r.rounds.enqueuePrompt(slot)
		}
	}
	return min(max(overdue, 0), timing.Lease)
}
