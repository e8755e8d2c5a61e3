package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestWitnessesVouchThroughTheirAgentsRestarts(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		w.blackout(8*timing.Lease, true)
		for _, witness := range w.witnesses() {
			w.lasting(mild, w.begin("kill", false, witness), witness.stopAgent())
			for range 50 {
				if w.pass(timing.Retry); !h.leased() || !witness.leased() {
					w.fail(Progress, "a host went dark as %s restarted", witness.name)
				}
			}
		}
	})
}

// The witnesses' disks never got the roster that lacks the fenced host.
func TestAWitnessDoesNotResumeFromAnOldRoster(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h, witnesses := w.ordinary(), w.witnesses()
		var restarts []func()
		for _, witness := range witnesses {
			old := witness.saved
			restarts = append(restarts, func() { witness.saved = old })
		}
		w.cutFor(2*timing.Lease, h)
		w.expectLost(h, bound)
		w.blackout(3*timing.Lease, true)
		for i, witness := range witnesses {
			restarts[i]()
			w.lasting(timing.Retry, w.begin("kill", true, witness), witness.stopAgent())
		}
		w.pass(2*timing.Lease + time.Second)
	})
}
