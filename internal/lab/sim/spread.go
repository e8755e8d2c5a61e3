package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/rollout"
)

// spreadTime is how soon a change must reach a host whose controller has fallen silent.
const spreadTime = time.Second

// silencing comes just before a fault that takes one controller from the hosts, and leaves the leader its quorum.
// Behind a firewall, summonses need a host on another controller to carry them.
func (w *world) silencing(silent *controller) {
	messenger := slices.ContainsFunc(w.hosts, func(h *host) bool {
		return !h.shaken() && h.agent.link != nil && h.agent.link.server != silent
	})
	damaged := slices.ContainsFunc(w.controllers, func(c *controller) bool { return c.damaged })
	if w.controlWell() && !damaged && len(w.controllers) > 1 && (messenger || !w.firewalled) {
		w.loneSilence = w.controlEvents + 1
	}
}

// checkSpread runs when a change is logged. While such a fault is the controllers' only one,
// the change must reach in spreadTime each of the tenant's hosts that has had no fault of its own.
func (w *world) checkSpread(tenant id.Tenant, v id.Version) {
	events := w.controlEvents
	if events == 0 || events != w.loneSilence {
		return
	}
	if !slices.ContainsFunc(w.truth.Ledger().Events().Edits, func(e rollout.Edit) bool { return e.Tenant == tenant }) {
		return // it only repeats what the policy says, so there is nothing to send
	}
	vms := w.vmsOf(tenant)
	w.after(spreadTime, func() {
		if events != w.controlEvents || w.truth.Enforced(tenant, v) {
			return
		}
		for _, vm := range vms {
			if vm.Host == 0 {
				continue
			}
			if h := w.hostByID(vm.Host); !h.shaken() && h.agent.core.Status().Head < v {
				w.fail(Spread, "%s lacks version %d after %v", h.name, v, spreadTime)
			}
		}
	})
}
