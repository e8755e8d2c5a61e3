package controller

import (
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// unheard is the live sessions that have been silent, or deaf, for a whole lease. It only informs the API's answers.
type unheard struct {
	reviewed time.Time
	sessions atomic.Pointer[map[rollout.SessionRef]bool]
}

// review adds a session only if this replica is sure that the silence is the host's, which around an election it is not.
// One that is listed stays so until it is heard. One goroutine calls it.
func (u *unheard) review(now time.Time, sure bool, silent func(now time.Time) []rollout.SessionRef) {
	if now.Sub(u.reviewed) < timing.WitnessRenew {
		return
	}
	next := map[rollout.SessionRef]bool{}
	for _, s := range silent(now) {
		if sure || u.has(s) {
			next[s] = true
		}
	}
	u.reviewed = now
	u.sessions.Store(&next)
}

func (u *unheard) has(s rollout.SessionRef) bool {
	sessions := u.sessions.Load()
	return sessions != nil && (*sessions)[s]
}

// Unheard reports whether no controller has heard a live session for a whole lease, or it none of them.
func (c *controller) Unheard(s rollout.SessionRef) bool { return c.unheard.has(s) }
