package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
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
	mild       = 2 * time.Second
	watchEvery = 50 * time.Millisecond
)

type health struct {
	faults int
	// rested is how long the host has been free of faults, with the controllers well.
	rested time.Duration
	// excused is when the host stopped being healthy, or zero while it is.
	excused record.Time
	lapsed  bool
}

func (h *health) shaken() bool { return h.faults > 0 || h.rested < recovery }

func (w *world) excuse(h *host) {
	if h.rested = 0; h.excused == 0 {
		h.excused = w.now
	}
}

func (w *world) controlWell() bool { return w.controlFaults == 0 && w.now > w.regrouped }

// witnessesWell reports whether each panel that a host may know has a majority that no fault has touched lately.
func (w *world) witnessesWell() bool {
	ledger := w.truth.Ledger()
	well := func(p rollout.Panel) bool {
		n := 0
		for _, h := range w.hosts {
			if p.Has(h.id) && !h.shaken() {
				n++
			}
		}
		return n >= rollout.Majority(len(p.Seats))
	}
	return well(ledger.Panel()) && (ledger.PreviousPanel().ID == 0 || well(ledger.PreviousPanel()))
}

// assess excuses the hosts that the present faults leave without a promise.
func (w *world) assess() {
	witnesses := w.witnessesWell()
	if !witnesses {
		w.withoutWitnesses()
	}
	if w.controlWell() {
		return
	}
	for _, h := range w.hosts {
		// A shaken host may have been fenced, and cannot join again without the controllers.
		if !witnesses || h.shaken() {
			w.excuse(h)
		}
	}
}

// withoutWitnesses records that Bounded wait does not apply just now.
func (w *world) withoutWitnesses() {
	const kind = "witnesses"
	i := len(w.rec.Faults) - 1
	for i >= 0 && w.rec.Faults[i].Kind != kind {
		i--
	}
	if i >= 0 && w.now.Sub(w.rec.Faults[i].To) <= watchEvery {
		w.rec.Faults[i].To = w.now
	} else {
		w.rec.Faults = append(w.rec.Faults, record.Fault{Kind: kind, Control: true, From: w.now, To: w.now})
	}
}

// watch runs every watchEvery.
func (w *world) watch() bool {
	w.assess()
	for _, h := range w.hosts {
		if h.faults == 0 && w.controlWell() {
			h.rested += watchEvery
		}
		if h.excused != 0 && !h.shaken() {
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
	} else if w.now.Sub(w.lastRunning) > w.timing.Lease && slices.ContainsFunc(w.hosts, func(h *host) bool { return h.excused == 0 }) {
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
