package fault

import (
	"cmp"
	"sync/atomic"
	"time"
)

// Clock runs at a rate that can change, and never steps. Its zero value keeps real time.
type Clock struct{ leg atomic.Pointer[leg] }

// A leg is a stretch at one rate, and where both clocks stood when it began.
type leg struct {
	real, shown time.Time
	rate        float64
}

func (l *leg) at(real time.Time) time.Time {
	if l == nil {
		return real
	}
	return l.shown.Add(time.Duration(float64(real.Sub(l.real)) * l.rate))
}

// Now reads the clock.
func (c *Clock) Now() time.Time { return c.leg.Load().at(time.Now()) }

// SetRate takes a Condition's Rate. One goroutine calls it at a time.
func (c *Clock) SetRate(rate float64) {
	now := time.Now()
	c.leg.Store(&leg{now, c.leg.Load().at(now), cmp.Or(rate, 1)})
}

// Real says how long the clock takes, at its present rate, to advance by d.
func (c *Clock) Real(d time.Duration) time.Duration {
	if l := c.leg.Load(); l != nil {
		return time.Duration(float64(d) / l.rate)
	}
	return d
}
