package core

import "time"

// pulseLife is how long one commit stands as proof that entries commit.
const pulseLife = time.Second

// pulse finds out whether entries commit. A read cannot tell, since it touches no disk.
type pulse struct {
	committed time.Time // when an entry was last found committed, and durable here
	asked     time.Time // zero unless the next such is awaited
}

// Pulse reports whether an entry has lately committed and reached this replica's disk. If none has, it has
// an empty one logged, and returns how long that has been awaited. However often it is called, that logs about one a second.
func (c *Core) Pulse(now time.Time) (beats bool, awaited time.Duration) {
	p := &c.pulse
	if now.Sub(p.committed) < pulseLife {
		return true, 0
	}
	if p.asked.IsZero() {
		p.asked = now
		c.requestPulse()
	}
	return false, now.Sub(p.asked)
}

// requestPulse adds nothing to a log in which an entry is waiting already.
func (c *Core) requestPulse() {
	if !c.pulse.asked.IsZero() && c.handed == c.disk.last {
		c.request(Message{Mark: true})
	}
}
