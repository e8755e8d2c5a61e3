package scheduler

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

const (
	// restWindow is the cost that may be in flight at first, and again once nobody needs more. maxWindow is the most.
	restWindow, maxWindow = 512 * requestCost, 8192 * requestCost
	// ownWindow is what one tenant may always have in flight in a lane, besides an eighth of all that is.
	ownWindow = 16 * requestCost
	// ownRate is the writes a second that it may always make, so that another's flood does not hold it back where the path is long.
	ownRate = 1000
	// slowWindow is the least that a slow log leaves.
	slowWindow = 2 * ownWindow
	// A lack of processors leaves leastRate writes a second for each of them, which take about a fifth of its time.
	// That is never under leastWindow, since smaller batches would cost as much in all, and serve fewer.
	leastRate, leastWindow = 500, 24 * requestCost

	// A line of wholeLine narrows the window, and one of partLine a tenant's part of it. So one tenant's flood leaves the others the whole window.
	wholeLine, partLine = timing.Crowded, timing.Batch
	// A line that the leader does not have is this replica's own. It must apply the others' writes too, so to hold
	// its own back would only make them later. But past mostLag the others may have that line as well.
	mostLag = timing.Turn
	// unseenLine is how much longer than the quickest a path may be by chance. Any more may be a line that one tenant has made at a disk or a link.
	unseenLine = timing.Retry
)

// window is the log as a resource. A write holds a place in it from its start until it is applied, and never while it waits for a barrier.
//
// A write's time in the log is its path, which disks, distance and chance explain, and the line in which it stands for the applier.
// The window follows the line, which is measured where it forms. So it holds all that the log can serve, however long or uneven
// the path, while revocations, reads and the controllers' own commands find little ahead of them.
type window struct {
	// whole is the cost that may be in flight, and part what one tenant may have of that in a lane.
	whole, part int
	processors  int
	large       int // the part of the load that large requests make

	// line is how long committed commands wait for the applier, and idle is all the time in which that has had none.
	line, idle time.Duration
	// lag is how far this replica is behind the leader.
	lag time.Duration
	// path is the mean of the rest of writes' times, and jitter their mean deviation.
	path, jitter time.Duration
	// quickest is the least of those times since a write was last alone in the log.
	quickest time.Duration
	// runQueue is how long input last waited for a processor.
	runQueue time.Duration
	starved  bool
	// slowGrants says that leases are at risk.
	slowGrants bool

	// workedAt is when the log last finished anything, or had nothing to do.
	workedAt time.Time
	// slowAt is when the log was last slow but for no queue and no lack of processors, and crowdedAt when processors were last short.
	slowAt, crowdedAt time.Time
}

// trip is a write's way through the log.
type trip struct {
	cost int
	// line is the part of took that it stood in line, and idle the part in which the applier had nothing to do.
	took, line, idle time.Duration
	// load is the cost that was in flight here meanwhile, and own its tenant's part. elsewhere is about what other controllers had.
	load, own, elsewhere int
	// backlog says that writes have piled up in a fault.
	backlog bool
}

func newWindow(processors int) window {
	return window{whole: restWindow, part: ownWindow, processors: max(processors, 1)}
}

// measure takes a write that has ended.
func (w *window) measure(now time.Time, t *Ticket) trip {
	tr := trip{cost: t.logCost(), took: now.Sub(t.started), idle: w.idle - t.idleBefore}
	tr.line = min(w.line, tr.took)
	if behind := now.Sub(t.applied) - 2*timing.Beat; behind > tr.line { // the leader's word takes about so long to come
		tr.line, tr.idle = behind, 0
	}
	if (t.ahead < slowWindow || tr.cost > slowWindow) && tr.took > timing.SlowCommit/2 && tr.took > 16*w.runQueue && !w.starved {
		w.slowAt = now
	}
	off, weight := tr.took-tr.line-w.path, float64(tr.cost)/float64(tr.cost+2*t.ahead)
	w.jitter += time.Duration(float64(off.Abs()-w.jitter) * weight / 4)
	w.path += time.Duration(float64(off) * weight)
	alone := t.ahead == 0 && !w.workedAt.After(t.started) // no later write overtook it
	if path := tr.took - tr.line; alone || path < w.quickest {
		w.quickest = path
	}
	return tr
}

// expected is the longest that a write takes with no line in the log.
func (w *window) expected() time.Duration { return w.path + min(2*w.jitter, timing.Retry/2) }

// adapt sizes the window by a write's trip. The applier's idle time counts as a line of less than nothing.
func (w *window) adapt(now time.Time, t trip) {
	line, crowding, least := t.line-t.idle, w.crowding(t), min(w.processors*leastWindow, restWindow/4)
	// A controller that has a small part of the log is not why there is a line. Until that part is known, it keeps what one tenant may have.
	floor, used := min(max(t.elsewhere/8, int(ownRate*requestCost*w.quickest.Seconds()), slowWindow), restWindow/4), t.load
	if w.lag > 0 && w.lag < mostLag {
		line = min(line, max(line-w.lag-timing.Beat, 0))
	}
	if crowding > timing.Crowded {
		w.crowdedAt = now
	}
	switch {
	case t.took-t.line > timing.SlowCommit:
		// There may be a line that cannot be seen from here, at a disk or a link.
		line, floor = max(line, wholeLine+2*(t.took-t.line-timing.SlowCommit)), slowWindow
		if t.backlog {
			floor = restWindow / 4
		} else if w.crowded(now) {
			floor = least
		}
	case crowding > max(line, partLine) && line <= wholeLine:
		line, floor = crowding, max(least, int(float64(w.processors*leastRate*requestCost)*min(t.took, timing.Retry).Seconds()))
		if line > wholeLine {
			used = max(used, w.whole/2) // one look at the run queue is no reason for a leap
		}
	}
	w.whole = t.steer(w.whole, t.gain(wholeLine-line, 1), 2*used, floor, restWindow)
	line = max(line, t.took-t.line-w.quickest-unseenLine)
	if gain := t.gain(partLine-line, float64(t.own)/float64(t.load)); t.own >= w.part/2 || gain > 0 { // a light tenant's write does not narrow it
		w.part = t.steer(w.part, gain, 2*t.own, ownWindow, ownWindow)
	}
}

// gain is by what part a window should change in one round trip, to lengthen the line by half of some time. share is its part of the load.
func (t trip) gain(by time.Duration, share float64) float64 {
	return min(max(by.Seconds()/(2*share*max(t.took, timing.Step).Seconds()), -0.5), 1)
}

// steer returns a window's size after the trip. Unless a line narrows it, it keeps at least rest, and no more than is needed.
func (t trip) steer(size int, gain float64, needed, floor, rest int) int {
	// Each controller adds two writes in each round trip, so that those which share a line come to equal windows.
	step := int(gain*float64(t.cost)) + 2*requestCost*t.cost/size
	switch {
	case gain < 0:
		// Room that is not needed goes far sooner, but not all for one write that is a little slow.
		unused := int(-16 * gain * float64(size) * float64(t.cost) / float64(t.load))
		return max(min(size, max(needed, size-unused))+step, min(size+t.cost, floor))
	case size < max(needed, rest):
		return min(size+step, maxWindow)
	}
	return max(size-size*t.cost/(16*t.load), rest)
}

// crowding is the line for processors. A backlog is late already, so it may have them all while it drains.
func (w *window) crowding(t trip) time.Duration {
	switch {
	case t.backlog:
		return 0
	case w.starved: // Go's queues do not show the kernel's
		return max(w.runQueue, t.took-timing.Retry/2)
	}
	return w.runQueue
}

// own is a tenant's part of the window. However long the line, it holds ownRate, less what the tenant has had through other controllers.
func (w *window) own(u use) int {
	rate := ownRate*requestCost - float64(u.elsewhere)/halfLife.Seconds()
	return max(ownWindow, min(max(w.part, int(rate*w.quickest.Seconds())), w.whole/2))
}

func (w *window) stopped(now time.Time) bool { return now.Sub(w.workedAt) > timing.SlowCommit/2 }

// hindered reports that the log is slow for a reason that refusals would not cure, such as an election or a huge change.
func (w *window) hindered(now time.Time) bool {
	return now.Sub(w.slowAt) < 2*timing.Turn && !w.crowded(now)
}

// slow reports that even a write with little ahead of it takes long.
func (w *window) slow(now time.Time) bool {
	return max(w.path+w.line, now.Sub(w.workedAt)) > timing.SlowCommit/2
}

func (w *window) crowded(now time.Time) bool { return now.Sub(w.crowdedAt) < timing.Turn }
