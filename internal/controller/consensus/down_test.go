package consensus

import (
	"sync/atomic"
	"testing"
)

func TestTheEndOfALeadersProcessIsReported(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var reported [4]atomic.Bool
	for _, r := range c.replicas {
		r.cfg.OnDown = func(id NodeID) { reported[id].Store(true) }
	}
	leader := c.start(1, 2, 3).settle(1, 2, 3)
	check(t, c.replicas[leader].Read(c.ctx())) // so that a connection for heartbeats has been made
	c.crash(leader)
	c.await("its end is reported", reported[leader].Load)
}
