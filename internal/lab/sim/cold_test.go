package sim

import (
	"slices"
	"testing"
	"time"
)

// A zone's hosts come back before its controllers do, so they all find the same few. Those that then waited for one
// controller alone were still dark when they counted as healthy again, and dropped allowed packets.
func TestHostsThatCrowdOneReplicaAreServedByAll(t *testing.T) {
	const returning, alone = 21, 8 * time.Second
	scriptOn(t, func(w *world) { ideal(w); w.fleet, w.tenantCount, w.nonVoters = returning+5, 1, 0 }, func(w *world) {
		w.fillRack()
		hosts := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return w.truth.Ledger().Panel().Has(h.id) })
		end := w.begin("reboot", true, hosts...)
		for _, c := range w.controllers {
			c.puller.turnTime = alone / returning
			if !c.leads() {
				w.lasting(time.Second, w.control("scripted", c), w.net.sever([]*node{c.node}, w.machineNodes()))
			}
		}
		for _, h := range hosts {
			h.powerOff()()
		}
		end()
		w.busy(alone)
		w.await(recovery, "every host's lease", func() bool { return !slices.ContainsFunc(hosts, func(h *host) bool { return !h.leased() }) })
		for _, c := range w.controllers {
			c.puller.turnTime = 0
		}
	})
}
