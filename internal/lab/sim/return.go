package sim

import (
	"slices"
)

// returnTime is how soon after the controllers serve again a host must be served.
// One that the witnesses have just vouched for asks again only after a renewal.
const returnTime = renewal + renewal/2

// checkReturn runs when a fault of the controllers ends. If it was the last, then within returnTime of when each of
// them can read, every host that had no fault of its own must have had a lease from one of them.
func (w *world) checkReturn() {
	if w.controlFaults > 0 {
		return
	}
	events, unread := w.controlEvents, len(w.controllers)
	var waiting []*host
	for _, h := range w.hosts {
		if !h.shaken() {
			waiting = append(waiting, h)
		}
	}
	w.after(regrouping, func() {
		if events == w.controlEvents && unread > 0 && !slices.ContainsFunc(w.controllers, func(c *controller) bool { return c.raft == nil }) {
			w.fail(Reconnected, "%d controllers cannot read %v after the last fault of any", unread, regrouping)
		}
	})
	w.after(0, func() {
		if events != w.controlEvents || slices.ContainsFunc(w.controllers, func(c *controller) bool { return c.raft == nil }) {
			return
		}
		for _, c := range w.controllers {
			c.later(0, func() {
				c.read(func() {
					unread--
					if unread == 0 {
						w.tracef("every controller can read")
						for _, h := range waiting {
							w.expectServed(h, events)
						}
					}
				})
			})
		}
	})
}

// expectServed judges a host after returnTime, unless a fault has come between.
func (w *world) expectServed(h *host, controlEvents int) {
	since := w.now
	w.after(returnTime, func() {
		if controlEvents == w.controlEvents && !h.shaken() && w.witnessesWell(renewal) && h.renewedAt < since {
			w.fail(Reconnected, "%s is not served %v after the controllers' return", h.name, returnTime)
		}
	})
}
