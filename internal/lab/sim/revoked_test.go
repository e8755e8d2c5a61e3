package sim

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestRevokedWitnessesVouchForNoOne(t *testing.T) {
	for name, fleet := range map[string]int{"with others to take their seats": 8, "with none": 5} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, func(w *world) { ideal(w); w.fleet = fleet }, func(w *world) {
				revoked := w.witnesses()[:3]
				for _, h := range revoked {
					w.shutOutFor(h, 4*timing.Lease)
				}
				for _, h := range revoked {
					w.expectLost(h, timing.Lease+2*timing.Renew)
				}
				w.expectConfirmed(bound)
			})
		})
	}
}

// The old panel cannot be retired before the dead host is fenced, and by then the revoked have no session.
func TestRevokedWitnessesAcknowledgeLaterFences(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		for _, witness := range w.witnesses()[:3] {
			w.shutOutFor(witness, 12*timing.Lease)
		}
		w.cutFor(12*timing.Lease, h)
		w.expectLost(h, 2*timing.Lease)
	})
}

// They could as well come back at other addresses: nothing answers for their seats again.
func TestWitnessesThatAreRevokedAndThenGoHoldNothingUp(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		gone := w.witnesses()
		for _, h := range gone {
			w.shutOutFor(h, 12*timing.Lease)
			w.pass(timing.WitnessSilence)
			w.lasting(12*timing.Lease, w.begin("reboot", true, h), h.powerOff())
		}
		w.expectLost(gone[4], timing.Lease+2*timing.Renew)
	})
}

// Their old machines run on, and still have the keys that the state has replaced.
func TestWitnessesThatAreReplacedBeforeTheyHearOfItResign(t *testing.T) {
	for name, relayed := range map[string]bool{"once the link is back": false, "through another witness": true} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, ideal, func(w *world) {
				replaced, beyond := w.witnesses()[:3], w.controllerNodes(nil)
				if relayed {
					w.cutOff(record.Partition, 12*timing.Lease, beyond, replaced...)
				}
				var heals []func()
				for _, h := range replaced {
					w.begin("revoke", true, h)
					h.muted++
					heals = append(heals, func() { h.muted-- })
				}
				for _, h := range replaced {
					was, _ := w.truth.Host(h.id)
					w.administer(apply.Command{RevokeHost: &apply.HostCommand{Host: h.id}})
					w.administer(apply.Command{EnrolHost: &apply.EnrolHost{Name: was.Name, Rack: was.Rack, Key: model.HashToken("spare " + was.Name), Capacity: was.Capacity}})
				}
				w.pass(timing.Retry)
				for _, heal := range heals {
					heal()
				}
				for _, h := range replaced {
					w.expectLost(h, timing.Lease+3*timing.Renew)
				}
				w.expectConfirmed(bound)
				w.halted = true // they never heal
			})
		})
	}
}
