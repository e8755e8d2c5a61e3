package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// returnTime is how soon after the controllers serve again a host must be served.
const returnTime = time.Second

// checkReturn runs when a fault of the controllers ends. If it was the last, then within returnTime of when each of
// them can read, every host that had no fault of its own must hold a lease from a connection that lives at both ends.
// One that has fallen behind the history has that time from the last piece of its snapshots, which a seed may have made tiny.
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
	w.after(0, func() {
		if events != w.controlEvents || slices.ContainsFunc(w.controllers, func(c *controller) bool { return c.raft == nil }) {
			return
		}
		for _, c := range w.controllers {
			c.later(0, func() {
				c.read(func() {
					if unread--; unread == 0 {
						w.tracef("every controller can read")
						for _, h := range waiting {
							w.expectServed(h, events, w.now, returnTime)
						}
					}
				})
			})
		}
	})
}

// expectServed judges a host after a time, unless a fault has come between.
func (w *world) expectServed(h *host, controlEvents int, since record.Time, after time.Duration) {
	w.after(after, func() {
		connected := h.agent != nil && h.agent.link != nil && h.agent.link.served != nil
		switch {
		case controlEvents != w.controlEvents || h.shaken() || !w.witnessesWell():
		case connected && h.agent.core.Status().Served:
		case h.renewedAt > since:
			// It was served in time and is moving for some later reason, which may take no longer.
			w.expectServed(h, controlEvents, w.now, returnTime)
		case connected && w.now.Sub(h.agent.link.pieceAt) < returnTime:
			w.expectServed(h, controlEvents, since, returnTime-w.now.Sub(h.agent.link.pieceAt))
		default:
			w.fail(Reconnected, "%s is not served %v after the controllers' return", h.name, returnTime)
		}
	})
}
