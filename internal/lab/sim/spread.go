package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// spreadTime is how soon a change must reach a host while one controller is silent.
const spreadTime = time.Second

// silencing comes just before a fault that takes one controller from the hosts, and leaves the leader its quorum.
func (w *world) silencing() {
	damaged := slices.ContainsFunc(w.controllers, func(c *controller) bool { return c.damaged })
	if !w.controlWell() || damaged || len(w.controllers) == 1 {
		return
	}
	w.loneSilence = w.controlEvents + 1
}

// checkSpread runs when a change is logged. While such a fault is the controllers' only one,
// the change must reach in good time each host that it concerns and that has had no fault of its own.
func (w *world) checkSpread(tenant id.Tenant, v id.Version) {
	events := w.controlEvents
	if events == 0 || events != w.loneSilence {
		return
	}
	concerned := w.concerned(tenant)
	w.after(spreadTime, func() {
		if events != w.controlEvents || w.truth.Enforced(tenant, v) {
			return
		}
		for _, h := range concerned {
			if !h.shaken() && h.agent.core.Status().Head < v {
				w.fail(Spread, "%s lacks version %d after %v", h.name, v, spreadTime)
			}
		}
	})
}
