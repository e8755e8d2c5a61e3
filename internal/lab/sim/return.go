package sim

import (
	"slices"
	"time"
)

// returnTime is how soon after the controllers serve again a host must be served.
const returnTime = time.Second

// checkReturn runs when a fault of the controllers ends. If it was the last, then within returnTime of when each of
// them can read, every host that had no fault of its own must hold a lease from a connection that lives at both ends.
// One that has fallen behind the history need only be getting its snapshots, whose pieces a seed may have made tiny.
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
	judge := func() {
		for _, h := range waiting {
			if events == w.controlEvents && !h.shaken() && w.witnessesWell() && !h.served() {
				w.fail(Reconnected, "%s is not served %v after the controllers' return", h.name, returnTime)
			}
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
						w.after(returnTime, judge)
					}
				})
			})
		}
	})
}

func (m *machine) served() bool {
	p := m.agent
	return p != nil && p.link != nil && p.link.served != nil && (p.core.Status().Served || p.link.reloading)
}
