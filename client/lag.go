package client

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// LagHeader comes with any answer of a controller that is well behind the leader, and says by how many milliseconds.
// Every call there takes that much longer, and no refusal would cure it, since the controller must apply all the others' writes too.
const LagHeader = "Palisade-Lag-Ms"

// lagRecheck is how often a controller that lags is asked whether it still does.
const lagRecheck = 250 * time.Millisecond

func (e *endpoint) noteLag(header http.Header) {
	var ms int
	if value := header[LagHeader]; value != nil {
		ms, _ = strconv.Atoi(value[0]) // what cannot be read is no lag
	}
	if e.lagMs.Load() != int64(ms) {
		e.lagMs.Store(int64(ms))
	}
}

// withoutLaggards leaves out the controllers that lag most. Most are kept, or the rest would be overloaded, and the leader first.
func (c *Client) withoutLaggards(choices []*endpoint) []*endpoint {
	for range (len(choices) - 1) / 2 {
		worst := slices.MaxFunc(choices, func(a, b *endpoint) int { return cmp.Compare(a.lagMs.Load(), b.lagMs.Load()) })
		if worst.lagMs.Load() <= 0 {
			break
		}
		c.sound(worst, lagRecheck)
		choices = slices.DeleteFunc(choices, func(e *endpoint) bool { return e == worst })
	}
	return choices
}
