package sim

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
)

// lane stands for the goroutine of one of a replica's lanes. Each runs after a delay of its own, so they lag the applier and each other.
type lane struct {
	wanted bool
	// busy says that it is still sending what its last turn left. It takes another when it has finished.
	busy bool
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
	if l.busy {
		return
	}
	wait := c.replica.Lanes()[i].Turn(c.clock(), &l.outbox)
	datagrams := l.outbox.Seal()
	if takes := c.takes.datagram * time.Duration(len(datagrams)); takes > 0 {
		l.busy = true
		c.later(takes, func() {
			c.post(datagrams)
			l.busy = false
			c.turn(i)
		})
		return
	}
	c.post(datagrams)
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

func (c *controller) post(datagrams []replica.Datagram) {
	for _, d := range datagrams {
		c.w.noteWaiver(d.Data)
		c.w.sendDatagram(c.node, c.endpoint(), d.Addr, d.Data)
	}
}
