package controller

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// everyHostHeard is how long it takes every working host to report to some replica, and that one to tell the others.
const everyHostHeard = timing.Renew + 2*timing.Share

// contact tracks how long this replica has been hearing from others. Whether hosts answer is not in the log,
// so one that has just started, or was cut off or paused, is still behind on that after a linearizable read.
type contact struct {
	mu          sync.Mutex
	since, last time.Time
	// replaying is set from a start until the state is current. What is heard of a host that it lacks is dropped.
	replaying bool
}

// forget says that all that was heard until now is lost.
func (c *contact) forget(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.since = now
}

// replayed says that the state is current. Only the first call counts.
func (c *contact) replayed(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.replaying {
		c.replaying, c.since = false, now
	}
}

func (c *contact) hear(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.last) > timing.Renew {
		c.since = now
	}
	c.last = now
}

// left is how long it will be until the replica has heard of every working host.
func (c *contact) left(now time.Time, leads bool) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.replaying || !leads && now.Sub(c.last) > timing.Renew {
		return everyHostHeard
	}
	return c.since.Add(everyHostHeard).Sub(now)
}

// AwaitFleet returns once Fleet tells of the hosts, and not of this replica's absence.
func (c *controller) AwaitFleet(ctx context.Context) error {
	for {
		left := c.contact.left(c.Now(), c.leadership.Load().leader == c.Node.ID)
		if left <= 0 {
			return nil
		}
		if err := pause.For(ctx, left); err != nil {
			return err
		}
	}
}
