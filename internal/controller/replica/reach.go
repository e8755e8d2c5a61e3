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
	seats, overdue := r.edition.state.Ledger().Panel().Seats, now.Sub(p.answered)-timing.Retry
	// It begins a beat early, or an idle replica would look overdue, and so excuse one that is cut off.
	if len(seats) == 0 || overdue < -timing.Beat {
		return 0
	}
	if now.Sub(p.probed) >= timing.Beat {
		r.sendTo(seats[p.probes%len(seats)].Host, (*rounds).enqueuePrompt)
		p.probed, p.probes = now, p.probes+1
	}
	return min(max(overdue, 0), timing.Lease)
}
