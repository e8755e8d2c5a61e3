package scheduler

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

const (
	// maxWindow is the most cost that may be in flight. The window bounds the wait of the controllers' own
	// commands and reads, which do not queue here.
	maxWindow = 512 * requestCost
	// ownWindow is what one tenant may have in flight in a lane, besides a part of what all others have.
	ownWindow = 16 * requestCost
	// ownRate is the requests a second for which that grows, where commits are slow for want of nothing but time.
	ownRate = 1000
	// slowWindow is the least that slow commits leave.
	slowWindow = 2 * ownWindow
	// leastWindow is what a lack of processors leaves, for each of them. Smaller batches would cost as much in all, and serve fewer.
	leastWindow = 24 * requestCost
)

// window is the log as a resource. A write holds a place in it from its start until it is applied, and never while it waits for a barrier.
type window struct {
	size, least int
	large       int // the part of the load that large requests make
	// commit is the time that disks and distance explain. A write spends any more behind other writes.
	commit time.Duration
	// quickest is that of the last write that was alone in the log, or of any quicker one since.
	quickest time.Duration
	// runQueue is how long input last waited for a processor.
	runQueue time.Duration
	starved  bool

	// workedAt is when the log last finished anything, or had nothing to do.
	workedAt time.Time
	// slowAt is when the log was last slow but for no queue and no lack of processors, crowdedAt when processors were last short, and narrowedAt when the window last shrank.
	slowAt, crowdedAt, narrowedAt time.Time
}

// adapt sizes the window by how long a write took. A backlog is late already, so only the rate counts while it drains.
func (w *window) adapt(now time.Time, t *Ticket, load int, backlog bool) {
	cost, took, unhindered := t.logCost(), now.Sub(t.started), t.ahead < slowWindow
	narrower := min(w.size, load) - cost/2
	if (unhindered || cost > slowWindow) && took > timing.SlowCommit/2 && took > 16*w.runQueue && !w.starved {
		w.slowAt = now
	}
	if unhindered || took < w.commit {
		w.commit = took
	}
	if t.ahead == 0 || took < w.quickest {
		w.quickest = took
	}
	switch {
	case !backlog && (w.runQueue > timing.Crowded || w.starved && took > timing.Retry/2+2*w.quickest):
		w.size, w.narrowedAt, w.crowdedAt = max(narrower, w.least), now, now
	case backlog && took > timing.SlowCommit:
		w.size = max(narrower, min(w.size, maxWindow/4))
	case took > timing.SlowCommit, took > w.commit+timing.Retry/2 && !backlog:
		floor := slowWindow
		if w.crowded(now) {
			floor = w.least
		}
		w.size, w.narrowedAt = max(narrower, min(w.size, floor)), now
	case backlog, w.runQueue < timing.Crowded/2 && now.Sub(w.narrowedAt) >= timing.Turn:
		w.size = min(w.size+cost, maxWindow)
	case w.runQueue < timing.Crowded/2:
		// Signs of overload come several commits late, and a window that doubled with each would swing between its ends.
		w.size = min(w.size+cost/4, maxWindow)
	}
}

// own is what one tenant may have in flight in a lane, whatever the others have.
// Its rate is for the whole cluster, so what it has in flight through other controllers counts against that.
func (w *window) own(elsewhere int) int {
	return max(ownWindow, min(int(ownRate*requestCost*w.quickest.Seconds())-elsewhere, w.size/2))
}

func (w *window) stopped(now time.Time) bool { return now.Sub(w.workedAt) > timing.SlowCommit/2 }

// hindered reports that the log is slow for a reason that refusals would not cure, such as an election or a huge change.
func (w *window) hindered(now time.Time) bool {
	return now.Sub(w.slowAt) < 2*timing.Turn && !w.crowded(now)
}

// slow reports that even a write with little ahead of it takes long.
func (w *window) slow(now time.Time) bool {
	return max(w.commit, now.Sub(w.workedAt)) > timing.SlowCommit/2
}

func (w *window) crowded(now time.Time) bool { return now.Sub(w.crowdedAt) < timing.Turn }
