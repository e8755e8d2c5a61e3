package sim

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// hangUp is what the machine of a controller that has ended tells the others, by closing and refusing their connections.
func (c *controller) hangUp() {
	for _, peer := range c.w.controllers {
		if peer != c {
			c.send(peer, func() {
				peer.raft.Down(peer.clock(), c.id)
				peer.replica.PeerDown(replica.Peer(c.id))
				peer.flush()
			})
		}
	}
}

// leave hands over as the daemon does, and then calls stop, unless the process ends first.
func (c *controller) leave(stop func()) {
	c.replica.Leave()
	var try func(left time.Duration)
	try = func(left time.Duration) {
		released, _ := c.replica.Left()
		done := released && c.raft.Leave()
		c.flush()
		if done || left <= 0 {
			c.later(timing.Share, stop)
		} else {
			c.later(timing.Batch, func() { try(left - timing.Batch) })
		}
	}
	c.later(0, func() { try(time.Second) })
}

// restartCleanly gives a controller a moment to hand over, which may be too short.
func (w *world) restartCleanly(c *controller) {
	grace, away := w.spread(time.Millisecond, 500*time.Millisecond), w.spread(time.Millisecond, time.Second)
	end := w.control("crash", c)
	if c.raft != nil {
		c.leave(func() {})
	}
	w.after(grace, func() { w.lasting(away, end, c.halt(false)) })
}
