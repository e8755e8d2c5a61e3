package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// ShowTo lets the leader's watch for slow hosts look at their progress.
func (r *Replica) ShowTo(now time.Time, l *rollout.Laggards) {
	r.track(func() { l.Look(now, r.tracker) })
}
