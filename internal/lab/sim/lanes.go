package sim

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
)

// lane stands for the goroutine of one of a replica's lanes. Each runs after a delay of its own, so they lag the applier and each other.
type lane struct {
	wanted bool
	// dueAt is when its next turn is due unasked, or zero.
	dueAt  time.Time
	outbox replica.Outbox
}

func (c *controller) wantTurn(i int) {
	l := &c.lanes[i]
	if l.wanted {
		return
	}
	l.wanted = true
	delay := c.between(0, 300*time.Microsecond)
	if c.chance(c.w.laneStalls) {
		delay = c.between(0, 10*time.Millisecond)
	}
	c.later(delay, func() {
		l.wanted = false
		c.turn(i)
	})
}

func (c *controller) turn(i int) {
	l := &c.lanes[i]
	wait := c.replica.Lanes()[i].Turn(c.clock(), &l.outbox)
	for _, d := range l.outbox.Seal() {
		c.w.sendDatagram(c.node, c.endpoint(), d.Addr, d.Data)
	}
	again := c.clock().Add(wait)
	switch {
	case wait == 0:
		c.wantTurn(i)
	case wait > 0 && (l.dueAt.IsZero() || again.Before(l.dueAt)):
		l.dueAt = again
		c.later(c.until(again), func() {
			if l.dueAt.Equal(again) {
				l.dueAt = time.Time{}
				c.turn(i)
			}
		})
	}
}
