package clock

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// Expiry finds the tokens that can be deleted. A token stops working by the agreed time alone, but all clocks may be
// wrong together, as a lone controller's is. So to go for good, its time must have run out on the steady clock too.
// The zero value is ready.
type Expiry struct {
	watched map[state.TokenID]watch
	sweep   uint64
}

type watch struct {
	// due is its end by the agreed time when it was first seen, unless it had ended then.
	due time.Time
	// latest is its end whatever the time of day: its whole life after it was first seen.
	latest time.Time
	sweep  uint64
}

// Sweep takes all the tokens that expire, and returns those that surely have.
func (e *Expiry) Sweep(tokens []*state.Token, agreed, steady time.Time) (ended []state.TokenID) {
	e.sweep++
	if e.watched == nil {
		e.watched = map[state.TokenID]watch{}
	}
	for _, t := range tokens {
		left := t.Expires.Time().Sub(agreed)
		w, known := e.watched[t.ID]
		if !known {
			life := t.Expires.Time().Sub(t.Created.Time())
			w.latest = steady.Add(life + life/100) // a clock may run 1% fast
			w.due = w.latest
			if left > 0 {
				w.due = steady.Add(left)
			}
		}
		w.sweep = e.sweep
		e.watched[t.ID] = w
		if steady.After(w.latest) || steady.After(w.due) && left <= 0 {
			ended = append(ended, t.ID)
		}
	}
	for token, w := range e.watched {
		if w.sweep != e.sweep {
			delete(e.watched, token)
		}
	}
	return ended
}
