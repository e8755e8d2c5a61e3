package scheduler

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// oftenChecked is how many waiting requests are looked at in a timing.Retry, besides those that have just come.
// All writes pass through the scheduler one at a time, so if a backlog cost it more, the log would have less with which to work that off.
const oftenChecked = 2048

// checks has each waiting request once, with the time at which to ask next whether it may wait on.
type checks struct{ first, further checkLine }

type checkLine []check

type check struct {
	ticket *Ticket
	at     time.Time
}

func (c *checks) add(now time.Time, t *Ticket) {
	c.first = append(c.first, check{t, now.Add(timing.Retry)})
}

// repeat is for a request that has been looked at, and is one of so many that wait.
func (c *checks) repeat(now time.Time, t *Ticket, waiting int) {
	c.further = append(c.further, check{t, now.Add(timing.Retry * time.Duration(max(waiting, oftenChecked)) / oftenChecked)})
}

// take returns a request that is due, or nil.
func (c *checks) take(now time.Time) *Ticket {
	for _, l := range [...]*checkLine{&c.further, &c.first} {
		if at := l.next(); !at.IsZero() && !now.Before(at) {
			return l.pop()
		}
	}
	return nil
}

// next is when the next is due, or zero.
func (c *checks) next() time.Time { return earlier(c.first.next(), c.further.next()) }

func (l *checkLine) next() time.Time {
	for len(*l) > 0 && (*l)[0].ticket.Outcome != Waiting {
		l.pop()
	}
	if len(*l) == 0 {
		return time.Time{}
	}
	return (*l)[0].at
}

func (l *checkLine) pop() *Ticket {
	t := (*l)[0].ticket
	(*l)[0], *l = check{}, (*l)[1:]
	return t
}
