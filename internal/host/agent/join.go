package agent

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const (
	// joinRetry is how soon a join is repeated, since a change of leader can lose it.
	joinRetry = 300 * time.Millisecond
	// A host that is fenced again within joinMemory, with no lease in between, waits longer each time before it joins.
	joinMemory   = 10 * time.Second
	joinPause    = 100 * time.Millisecond
	maxJoinPause = 2 * time.Second
	// maxJoinGap cuts that pause short if the host has spent the time since its last join reaching a controller.
	maxJoinGap = 3 * time.Second
)

type joins struct {
	at     time.Time // no join is sent before this
	after  id.Session
	last   time.Time // when the agent first asked to follow that session
	recent int
}

// A host joins only once its filter is up to date, so that a long load holds up no barrier.
func (c *Core) joinDue() (time.Time, bool) { return c.joins.at, c.link.current && c.memo.Session == 0 }

func (c *Core) join(now time.Time) {
	j := &c.joins
	if j.last.IsZero() || j.after != c.link.latest {
		if j.recent++; now.Sub(j.last) > joinMemory {
			j.recent = 0
		}
		left := maxJoinGap - now.Sub(j.last)
		j.after, j.last = c.link.latest, now
		if j.recent > 0 {
			j.at = now.Add(min(joinPause<<min(j.recent-1, 10), maxJoinPause, left))
			return
		}
	}
	j.at = now.Add(joinRetry)
	c.await(now)
	c.Env.Send(&wire.Up{Join: &wire.Join{After: j.after}})
}
