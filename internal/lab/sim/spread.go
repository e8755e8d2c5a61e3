package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

const (
	// spreadTime is how soon a change must reach a host whose controller has fallen silent.
	spreadTime = time.Second
	// unaidedTime is how long it may take to move behind a firewall, if no host of another controller is left to carry a summons.
	unaidedTime = 2 * time.Second
)

// silencing comes just before a fault that takes one controller from the hosts, and leaves the leader its quorum.
func (w *world) silencing(silent *controller) {
	damaged := slices.ContainsFunc(w.controllers, func(c *controller) bool { return c.damaged })
	if !w.controlWell() || damaged || len(w.controllers) == 1 {
		return
	}
	w.loneSilence, w.silentSince = w.controlEvents+1, w.now
	w.messengers = slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool {
		return h.shaken() || h.agent.link == nil || h.agent.link.server == silent
	})
}

// checkSpread runs when a change is logged. While such a fault is the controllers' only one,
// the change must reach in good time each of the tenant's hosts that has had no fault of its own.
func (w *world) checkSpread(tenant id.Tenant, v id.Version) {
	events := w.controlEvents
	if events == 0 || events != w.loneSilence {
		return
	}
	if !slices.ContainsFunc(w.truth.Ledger().Events().Edits, func(e rollout.Edit) bool { return e.Tenant == tenant }) {
		return // it only repeats what the policy says, so there is nothing to send
	}
	vms := w.vmsOf(tenant)
	demand := func(limit time.Duration) {
		if events != w.controlEvents || w.truth.Enforced(tenant, v) {
			return
		}
		for _, vm := range vms {
			if vm.Host == 0 {
				continue
			}
			if h := w.hostByID(vm.Host); !h.shaken() && h.agent.core.Status().Head < v {
				w.fail(Spread, "%s lacks version %d after %v", h.name, v, limit)
			}
		}
	}
	moved := w.now.Sub(w.silentSince) >= unaidedTime
	w.after(spreadTime, func() {
		if !w.firewalled || moved || slices.ContainsFunc(w.messengers, func(h *host) bool { return !h.shaken() }) {
			demand(spreadTime)
		} else {
			w.after(unaidedTime-spreadTime, func() { demand(unaidedTime) })
		}
	})
}
