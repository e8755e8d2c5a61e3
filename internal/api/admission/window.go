package admission

import (
	"math"
	"time"
)

const (
	// The typical host may lag by looseLag while most of what is asked for can be served. Once
	// it cannot, a backlog would only slow the other tenants, so it is kept to tightLag.
	looseLag = 128 * time.Millisecond
	tightLag = 16 * time.Millisecond
	// batching is how long a change waits for a host's next update, however idle that is.
	batching = 32 * time.Millisecond
	// minWindow keeps work flowing when the lag has some other cause than changes.
	minWindow = 24_000
	// headroom is how many times the recent load a window admits at once.
	headroom = 3
	// gain is the most that a window's logarithm moves in the time that a change takes to reach its hosts.
	gain = 0.4
)

// window is how much work may be on its way to hosts. As in TCP's congestion
// control by delay, it grows while it is full and hosts keep up, and shrinks while they do not.
type window struct {
	size float64
	// trip is how long admitted work counts against the size: until the typical host has it.
	trip time.Duration
	// admitted and refused are work a second, smoothed over about that long.
	admitted, refused float64
}

// tally is the work that was admitted and refused in some interval.
type tally struct{ admitted, refused int }

// adjust takes note of an interval, and of the lag and the work held back at its end.
func (w *window) adjust(interval, lag time.Duration, in tally, queued int) {
	w.trip = min(batching+lag, standing)
	fading := math.Exp(-interval.Seconds())
	w.admitted, w.refused = w.admitted*fading+float64(in.admitted), w.refused*fading+float64(in.refused)
	target := looseLag
	if w.flooded(queued) {
		target = tightLag
	}
	slack := float64(target-lag) / float64(max(target, lag))
	step := gain * slack * min(float64(interval)/float64(w.trip), 1)
	if slack < 0 {
		w.size *= math.Exp(step)
	} else if queued > 0 {
		// The added part lets controllers that began with unequal windows end with equal ones.
		w.size += step * (w.size + minWindow)
	}
	// A window that goes unused says nothing of what hosts can take.
	if rest := headroom * w.admitted * w.trip.Seconds(); queued == 0 && (w.size > rest || lag < tightLag) {
		w.size = rest + (w.size-rest)*fading
	}
	w.size = max(w.size, minWindow)
}

// flooded reports whether most work is being refused, or more is held back than can be served in time.
func (w *window) flooded(queued int) bool {
	return w.refused > w.admitted || float64(queued) > max(w.admitted, w.size/w.trip.Seconds())*holdBack.Seconds()
}
