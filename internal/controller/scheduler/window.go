package scheduler

import (
	"cmp"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

const (
	// maxWindow is the most cost that may be in flight. The window bounds the wait of the controllers' own
	// commands and reads, which do not queue here.
	maxWindow = 512 * requestCost
	// ownWindow is what one tenant may have in flight in a lane, besides an eighth of all that is.
	ownWindow = 16 * requestCost
	// ownRate is the requests a second for which that grows, where commits are slow for want of nothing but time.
	ownRate = 6000
	// slowWindow is the least that slow commits leave.
	slowWindow = 2 * ownWindow
	// leastWindow is what a lack of processors leaves, for each of them. Smaller batches would cost as much in all, and serve fewer.
	leastWindow = 24 * requestCost
	// delay is how long writes may stand behind each other in the log.
	delay = timing.Retry / 2
)

// window is the log as a resource. A write holds a place in it from its start until it is applied, and never while it waits for a barrier.
type window struct {
	size, least int
	large       int // the part of the load that large requests make
	// line is how long committed commands wait for the applier.
	line time.Duration
	// commit is the time that disks and distance explain. A write spends any more behind other writes.
	commit time.Duration
	// quickest is that of the last write that was alone in the log, or of any quicker one since.
	quickest time.Duration
	// usual is the mean time of the latest writes that were alone, or began and ended with no line.
	usual time.Duration
	// shortfall is by how much such writes are quicker than usual, on average. A line only slows writes, so this measures chance alone.
	shortfall time.Duration
	// delayedAt is when the present run of delayed writes began to end, or zero after a prompt one.
	delayedAt time.Time
	// runQueue is how long input last waited for a processor.
	runQueue time.Duration
	starved  bool
	// slowGrants says that leases are at risk.
	slowGrants bool

	// workedAt is when the log last finished anything, or had nothing to do.
	workedAt time.Time
	// slowAt is when the log was last slow but for no queue and no lack of processors, crowdedAt when processors were last short, and narrowedAt when the window last shrank.
	slowAt, crowdedAt, narrowedAt time.Time
}

// measure takes the time of a write that has ended. lined says that it, or the next, has had to wait.
func (w *window) measure(now time.Time, t *Ticket, lined bool) {
	cost, took, unhindered := t.logCost(), now.Sub(t.started), t.ahead < slowWindow
	if (unhindered || cost > slowWindow) && took > timing.SlowCommit/2 && took > 16*w.runQueue && !w.starved {
		w.slowAt = now
	}
	if unhindered || took < w.commit {
		w.commit = took
	}
	alone := t.ahead == 0 && !w.workedAt.After(t.started) // no later write overtook it
	if alone || took < w.quickest {
		w.quickest = took
	}
	var shortfall time.Duration
	if alone || !lined {
		shortfall = min(max(w.usual-took, 0), delay)
		w.usual += (took - w.usual) * time.Duration(cost) / time.Duration(cost+4*t.ahead)
	}
	w.usual = min(w.usual, w.commit+delay)
	w.shortfall += (shortfall - w.shortfall) * time.Duration(cost) / time.Duration(16*(cost+t.ahead))
}

// jitter is how much longer than usual a write may take by chance. If times are spread evenly, the longest is four shortfalls over their mean.
func (w *window) jitter() time.Duration { return min(4*w.shortfall, delay) }

// expected is the longest that a write takes with no line in the log.
func (w *window) expected() time.Duration { return max(w.commit, w.usual) + w.jitter() }

// adapt sizes the window by how long a write took. A backlog is late already, so only the rate counts while it drains.
func (w *window) adapt(now time.Time, t *Ticket, load int, backlog bool) {
	cost, took := t.logCost(), now.Sub(t.started)
	narrower := min(w.size, max(load, t.ahead)) - cost/2
	delayed := took > w.commit+w.jitter()+delay && !backlog
	w.delayedAt = cmp.Or(w.delayedAt, now)
	if !delayed {
		w.delayedAt = time.Time{}
	}
	switch {
	case !backlog && (w.runQueue > timing.Crowded || w.starved && took > delay+2*w.quickest):
		w.size, w.narrowedAt, w.crowdedAt = max(narrower, w.least), now, now
	case backlog && took > timing.SlowCommit:
		w.size = max(narrower, min(w.size, maxWindow/4))
	case delayed && t.started.Before(w.delayedAt) && took <= timing.SlowCommit:
		// A hiccup delays the writes that are in flight. Only a line also delays those that start after them.
	case delayed, took > timing.SlowCommit:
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

// own is ownWindow, or more where commits are slow. Its rate is for the whole cluster, so what the tenant has had through other controllers counts against that.
// On a log that is slower than that rate, the mean time is itself a line. So it counts only as far as the log has been seen to serve that much.
func (w *window) own(u *usage, tenant id.Tenant) int {
	rate := ownRate*requestCost - float64(u.tenants[tenant].elsewhere)/halfLife.Seconds()
	own := max(int(rate*w.quickest.Seconds()), min(int(rate*w.usual.Seconds()), part(u.served, delay)))
	return max(ownWindow, min(own, w.size/2))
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
