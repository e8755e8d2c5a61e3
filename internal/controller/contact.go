package controller

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// passedOn is how long it takes a replica that hears a host to tell the others.
const passedOn = 2 * timing.Share

// contact tracks how long this replica has been hearing from others. Whether hosts answer is not in the log,
// so one that has just started, or was cut off or paused, is still behind on that after a linearizable read.
type contact struct {
	mu          sync.Mutex
	since, last time.Time
	ranAt       time.Time // a lone leader hears no other, so only this shows that it stood still
	// replaying is set from a start until the state is current. What is heard of a host that it lacks is dropped.
	replaying bool
	// Only a leader has, and passes on, the news of all hosts. This replica has heard that of term, or been it, from ledSince to ledAt.
	term            uint64
	ledSince, ledAt time.Time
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

func (c *contact) hear(now time.Time) { c.renew(now, &c.last) }

// run must be called at least once in each timing.Renew.
func (c *contact) run(now time.Time) { c.renew(now, &c.ranAt) }

func (c *contact) renew(now time.Time, latest *time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(*latest) > timing.Renew {
		c.since = now
	}
	*latest = now
}

// follow says that the leader of a term was heard, or is this replica.
func (c *contact) follow(now time.Time, term uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if term != c.term || now.Sub(c.ledAt) > timing.Renew {
		c.term, c.ledSince = term, now
	}
	c.ledAt = now
}

// leftToFollow is how much longer one leader must be followed before a host is blamed for a silence. To hear just any replica is too little for that.
func (c *contact) leftToFollow(now time.Time, term uint64, silence time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if term != c.term || now.Sub(c.ledAt) > timing.Renew {
		return silence + passedOn
	}
	return c.ledSince.Add(silence + passedOn).Sub(now)
}

// left is how long it will be until the replica has heard of every host that is never silent for so long.
func (c *contact) left(now time.Time, silence time.Duration, leads bool) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.replaying || leads && now.Sub(c.ranAt) > timing.Renew || !leads && now.Sub(c.last) > timing.Renew {
		return silence + passedOn
	}
	return c.since.Add(silence + passedOn).Sub(now)
}

// leftToKnow is how long AwaitFleet would wait.
func (c *controller) leftToKnow(silence time.Duration) time.Duration {
	is := c.leadership.Load()
	left := c.contact.left(c.Now(), silence, is.leader == c.Node.ID)
	if silence >= timing.Off {
		left = max(left, c.contact.leftToFollow(c.Now(), is.term, silence))
	}
	return left
}

// AwaitFleet returns once so long a silence in Fleet is a host's, and not this replica's absence.
func (c *controller) AwaitFleet(ctx context.Context, silence time.Duration) error {
	for {
		left := c.leftToKnow(silence)
		if left <= 0 {
			return nil
		}
		if err := pause.For(ctx, left); err != nil {
			return err
		}
	}
}
