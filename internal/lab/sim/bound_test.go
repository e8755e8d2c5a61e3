package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestAHostThatCannotPullHoldsABarrierNoLonger(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.maxUpdate = 1 }, func(w *world) {
		h := w.ordinary()
		h.pullTime = 15 * time.Second
		end := w.begin("slow-pulls", true, h)
		w.expectConfirmed(bound)
		h.pullTime = 0
		w.lasting(15*time.Second, end)
	})
}

// When many are slow the controllers are likelier at fault, and witnesses keep the hosts lit.
func TestHostsThatAllPullSlowlyKeepTheirLeases(t *testing.T) {
	scriptOn(t, func(w *world) { oneRack(w); w.maxUpdate = 1 }, func(w *world) {
		w.fillRack()
		for _, h := range w.hosts {
			if !w.truth.Ledger().Panel().Has(h.id) {
				h.pullTime = 10 * time.Second
				w.lasting(12*time.Second, w.begin("slow-pulls", true, h), func() { h.pullTime = 0 })
			}
		}
		w.barrier()
		for range 90 {
			w.pass(timing.Retry)
			for _, h := range w.hosts {
				if !h.leased() {
					w.fail(Progress, "%s went dark", h.name)
				}
			}
		}
	})
}

// A witness is replaced, and a host that grows ever slower acknowledges that only after a barrier has begun.
func TestAChangeOfWitnessesAddsToNoWait(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, witness := w.ordinary(), w.witnesses()[0]
		for _, vm := range w.vmsOf(w.tenants[0].id) {
			var d draft
			d.moveVM(vm.ID, h.id)
			w.send(w.tenants[0], d)
		}
		w.pass(2 * time.Second)
		h.lag = time.Second
		slow, panel := w.begin("slow", true, h), w.truth.Ledger().Panel().ID
		w.lasting(20*time.Second, w.begin("declare-off", true, witness), witness.powerOff())
		w.administer(state.Command{DeclareHostOff: &state.HostCommand{Host: witness.id}})
		w.await(2*timing.Lease, "a new panel", func() bool { return w.truth.Ledger().Panel().ID != panel })
		changed := w.truth.Ledger().Version()
		w.await(2*timing.Lease, "the host to hear of it", func() bool { return h.agent.core.Status().Head >= changed })
		w.after(10*time.Millisecond, func() { h.lag = 10 * time.Second })
		w.expectConfirmed(bound)
		h.lag = 0
		w.lasting(10*time.Second, slow)
	})
}
