package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Which hosts the promises protect is decided from the faults alone, never from
// how the product fares, so that a slow recovery shows as a broken promise.
const (
	// recovery is how long a host may take to get over a fault, with the controllers well.
	recovery = 5 * time.Second
	// regrouping is how long controllers may take to serve again after a fault.
	regrouping = 3 * time.Second
	// mild is the longest kill or pause of an agent that leaves its host healthy.
	mild = 2 * time.Second
	// renewal is the time in which a host renews its lease. Two faults with less between them are one long one.
	renewal    = time.Second
	watchEvery = 50 * time.Millisecond
)

type health struct {
	faults int
	// rested is how long the host has been free of faults, with the controllers well.
	rested time.Duration
	// relieved is when its last fault ended.
	relieved record.Time
	// excused is when the host stopped being healthy, or zero while it is.
	excused record.Time
	lapsed  bool
	// erased says that its agent has lost its files, and no replica has served it since. It has no roster, and so cannot vouch.
	erased bool
	// movedAt is when it last joined from a new address. A healthy peer may take mild to hear of that.
	movedAt record.Time
}

// shaken reports whether a fault, however mild, has touched the host lately.
func (h *health) shaken() bool { return h.faults > 0 || h.rested < recovery }

// cured reports whether a host is healthy again: it holds a lease that it asked for after its fault, or has had the time to.
func (w *world) cured(h *host) bool {
	if !h.shaken() {
		return true
	}
	if h.faults > 0 || h.rested < renewal || w.now <= h.wildUntil || h.filter == nil || h.movedAt != 0 && w.now.Sub(h.movedAt) < mild+renewal {
		return false
	}
	return h.filter.LeaseLeft() > max(0, timing.Lease-h.rested*98/100)
}

func (w *world) excuse(h *host) {
	h.rested = 0
	if h.excused == 0 {
		h.excused = w.now
	}
}

// sicken begins a fault on a host. A mild one leaves it healthy, whatever becomes of the controllers.
func (w *world) sicken(h *host, severe bool) {
	if severe || h.faults > 0 || h.relieved != 0 && w.now.Sub(h.relieved) < renewal {
		w.excuse(h)
	}
	h.faults, h.rested = h.faults+1, 0
}

// service says whether the controllers owe the hosts their service.
type service struct {
	// lone is the one controller under a fault, while the others can do without it.
	lone *controller
	// resumes is when they have had time to elect a leader, after the last outage.
	resumes record.Time
}

func (w *world) controlWell() bool { return w.controlFaults == 0 && w.now > w.regrouped }

// serving is controlWell, but for a follower's fault, which changes nothing.
func (w *world) serving() bool { return w.now > w.resumes }

// hitController is told of a controller's fault just before it begins.
func (w *world) hitController(kind record.FaultKind, c *controller) {
	spare := w.controlFaults == 0 && w.serving() && (!c.voter || w.voters > 1) && slices.ContainsFunc(w.controllers, (*controller).leads) &&
		!slices.ContainsFunc(w.controllers, func(other *controller) bool { return other.voter && !other.raft.Status().Sure })
	w.lone = nil
	switch {
	case !spare:
	case !c.leads() && kind != "hand-over": // a follower passes that request on to the leader
		w.lone = c
	case slices.Contains([]record.FaultKind{"crash", "wipe", "rollback", "pause-controller", "depose", "hand-over"}, kind):
		w.lone = c
		w.noteOutage(false)
	}
}

// noteOutage records that there is no leader, or no majority of witnesses, just now.
func (w *world) noteOutage(witnesses bool) {
	if !witnesses {
		w.resumes = w.now.Add(regrouping)
	}
	for i, o := range slices.Backward(w.rec.Outages) {
		if o.Witnesses == witnesses && w.now <= o.To {
			w.rec.Outages[i].To = w.now.Add(watchEvery)
			return
		}
	}
	w.rec.Outages = append(w.rec.Outages, record.Outage{From: w.now, To: w.now.Add(watchEvery), Witnesses: witnesses})
}

// witnessesWell reports whether each panel that a host may know has a majority that is healthy,
// and has been served by the controllers for so long since its last fault.
func (w *world) witnessesWell(rested time.Duration) bool {
	ledger := w.truth.Ledger()
	well := func(p rollout.Panel) bool {
		n := 0
		for _, h := range w.hosts {
			if p.Has(h.id) && h.excused == 0 && h.faults == 0 && !h.erased && h.rested >= rested {
				n++
			}
		}
		return n >= rollout.Majority(len(p.Seats))
	}
	return well(ledger.Panel()) && (ledger.PreviousPanel().ID == 0 || well(ledger.PreviousPanel()))
}

// assess excuses the hosts that the present faults leave without a promise.
func (w *world) assess() {
	if w.controlFaults != 1 || w.lone != nil && w.lone.leads() && w.serving() {
		w.lone = nil
	}
	if w.controlFaults > 0 && w.lone == nil {
		w.noteOutage(false)
	}
	if !w.witnessesWell(renewal) {
		w.noteOutage(true)
	}
	w.recordForgottenVouches(w.truth.Ledger().Panel())
	w.recordForgottenVouches(w.truth.Ledger().PreviousPanel())
	if w.serving() {
		return
	}
	witnesses := w.witnessesWell(0) // they vouch through a mild fault, with no controller
	for _, h := range w.hosts {
		// One that is not healthy yet may have been fenced, and cannot join again without the controllers.
		if !witnesses || h.excused != 0 {
			w.excuse(h)
		}
	}
}

// vouchedFor is told when witnesses vouch for a host.
func (w *world) vouchedFor(h *host) {
	w.rec.Vouches = append(w.rec.Vouches, record.Vouch{Host: record.Host(h.id), At: w.now})
}

// recordTiming tells the checker how to judge waits.
func (w *world) recordTiming() {
	t := record.Promised(len(w.hosts))
	t.RoundTrip = 2 * w.net.latency
	w.rec.Timing = t
	// This client finds a controller by trying one at random five times a second, so a change counts from its commit.
	for i, c := range w.rec.Changes {
		w.rec.Changes[i].Detour = c.Answered.Sub(c.Sent)
	}
}

// watch runs every watchEvery.
func (w *world) watch() bool {
	w.assess()
	for _, h := range w.hosts {
		if h.faults == 0 && w.serving() {
			h.rested += watchEvery
			h.erased = h.erased && h.rested < renewal
		}
		if h.excused != 0 && w.cured(h) {
			w.rec.Unhealthy = append(w.rec.Unhealthy, record.Span{Host: record.Host(h.id), From: h.excused, To: w.now})
			h.excused, h.lapsed = 0, false
		} else {
			w.checkLapse(h)
		}
	}
	leaders, running := 0, 0
	for _, c := range w.controllers {
		if c.leads() {
			leaders++
		}
		if c.raft != nil {
			running++
			c.damaged = c.damaged && !c.raft.Status().Sure
		}
		if w.chance(0.01) {
			c.copies = append(c.copies, c.disk.Data.Copy())
		}
	}
	if leaders > 1 {
		w.saw(RivalLeaders)
	}
	if running > 0 {
		w.lastRunning = w.now
	} else if w.now.Sub(w.lastRunning) > timing.Lease && slices.ContainsFunc(w.hosts, func(h *host) bool { return h.excused == 0 }) {
		w.saw(OutageOutlasted)
	}
	return true
}

// checkLapse holds a healthy host to its lease, with or without controllers.
func (w *world) checkLapse(h *host) {
	if h.excused == 0 && !h.lapsed && !h.leased() {
		h.lapsed = true
		w.tracef("%s is healthy and has no lease", h.name)
		w.rec.Lapses = append(w.rec.Lapses, record.Span{Host: record.Host(h.id), From: w.now, To: record.Forever})
	}
}
