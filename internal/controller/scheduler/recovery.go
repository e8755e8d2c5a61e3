package scheduler

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// recovery tells a backlog from an overload. Requests pile up while nothing can be served, in an outage, an election or a
// pause of this process. A controller with a tenth of its capacity to spare needs ten times as long to work them off.
type recovery struct {
	// down says that no write has been applied since the start, or since one timed out in a log that stood still.
	down bool
	// electing says that the leader has changed since a write was last applied.
	electing bool
	// until is when the last backlog should be gone.
	until time.Time
	// calmAt is when the backlog is taken to be gone, unless a line stands before then.
	calmAt time.Time
	// overloadedAt is when a whole lane was last too long.
	overloadedAt time.Time
	// starved says that short stalls are for want of a core, which is overload.
	starved bool
	// ranAt is when this process was last seen to run, if that is watched.
	ranAt time.Time
}

// lose takes time that has just been lost. A controller that was overloaded before has nothing to spare, and would only build up a line.
func (r *recovery) lose(now time.Time, lost time.Duration) {
	overloaded := now.Sub(r.overloadedAt) < lost+timing.Turn || r.starved && lost < timing.Turn/2
	if overloaded && !r.down {
		return
	}
	r.until = later(r.until, now.Add(min(10*lost, timing.Recovery)))
	// Clients come back within about the time for which they were kept waiting.
	r.calmAt = later(r.calmAt, now.Add(lost+timing.Turn/2))
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// noteLine says whether a line stands. A grace that outlasted its backlog would let the next flood in.
func (r *recovery) noteLine(now time.Time, stands bool) {
	switch {
	case now.After(r.calmAt):
		r.until = time.Time{}
	case stands:
		r.calmAt = later(r.calmAt, now.Add(timing.Turn/2))
	}
}

// notePause looks for a pause that has just ended. Any call shows that the process runs, so a Tick that is only late for want of a processor is none.
func (r *recovery) notePause(now time.Time) {
	if r.ranAt.IsZero() {
		return
	}
	if lost := now.Sub(r.ranAt) - TickInterval; lost > timing.Retry {
		r.lose(now, lost)
	}
	r.ranAt = now
}

// finish takes the end of a write, and for how long the log had finished nothing.
func (r *recovery) finish(now time.Time, applied bool, stood time.Duration) {
	switch {
	case !applied:
		r.down = r.down || stood > timing.Turn
		return
	case r.down:
		r.lose(now, timing.Recovery)
	case r.electing, stood > timing.Turn/2:
		// The old leader's clients come here too, once they have given it up.
		r.lose(now, max(stood, timing.Turn/2))
	}
	r.down, r.electing = false, false
}

// active reports that a backlog may remain.
func (r *recovery) active(now time.Time) bool { return r.down || r.electing || now.Before(r.until) }

// demand tells a loss of capacity from an overload. If a line forms though clients ask for no more than they did, a fault
// is taking the controllers' or the hosts' time. Refusals would not cure that, and so none is made until it has lasted.
type demand struct {
	// usual is the price that was asked for in each of the last few seconds up to calmAt, when nobody waited. It is zero if any of that was refused.
	usual         float64
	calmAt        time.Time
	asked, served int // since then
}

// calm says that nobody waits.
func (d *demand) calm(now time.Time) {
	if passed := now.Sub(d.calmAt); passed >= timing.Turn {
		usual := (d.usual + float64(d.asked)/passed.Seconds()) / 2
		if d.served < d.asked {
			usual = 0
		}
		*d = demand{usual: usual, calmAt: now}
	}
}

// steady allows a quarter for chance.
func (d *demand) steady(now time.Time) bool {
	passed := now.Sub(d.calmAt)
	return passed < timing.Recovery && float64(d.asked) < 1.25*d.usual*(passed+timing.Retry).Seconds()
}
