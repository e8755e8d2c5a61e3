package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
)

// The only way to the controllers is a witness that was seated during the cut, by an update that must be pulled.
func TestAHostPullsThroughAWitnessThatItHasNotHeardOf(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.fleet, w.maxUpdate = 3, 40 }, func(w *world) {
		h, other, late := w.hosts[0], w.hosts[1], w.hosts[2]
		w.bring(w.tenants[0], h)
		w.pass(time.Second)
		end, boot := w.begin("declare-off", true, late), late.powerOff()
		w.pass(4 * time.Second)
		w.administer(apply.Command{DeclareHostOff: &apply.HostCommand{Host: late.id}})
		w.await(20*time.Second, "a smaller panel", func() bool { return !w.truth.Ledger().Panel().Has(late.id) })
		w.pass(recovery)

		w.lasting(15*time.Second, w.begin("cut-from-hosts", true), w.net.sever(w.controllerNodes(nil), []*node{h.node, other.node}))
		v := w.barrier()
		for range 3 {
			v = w.barrier()
		}
		w.lasting(0, end, boot)
		w.await(5*time.Second, "a new witness", func() bool { return w.truth.Ledger().Panel().Has(late.id) })
		w.await(3500*time.Millisecond, "the host to catch up", func() bool { return h.agent.core.Status().Head >= v })
		w.pass(12 * time.Second)
	})
}
