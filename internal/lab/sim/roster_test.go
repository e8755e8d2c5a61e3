package sim

import (
	"slices"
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
				w.pass(timing.Retry)
				if !h.leased() || !witness.leased() {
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

// A host's reboot changes the roster, and the witnesses' agents are killed before they can save that. Then the controllers go.
func TestWitnessesThatAreKilledJustAfterAJoinResume(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h, witnesses := w.ordinary(), w.witnesses()
		joiner := w.hosts[slices.IndexFunc(w.hosts, func(other *host) bool { return other != h && !slices.Contains(witnesses, other) })]
		ledger := w.truth.Ledger()
		session := ledger.Host(joiner.id).Latest
		w.lasting(timing.Retry, w.begin("reboot", true, joiner), joiner.powerOff())
		w.await(2*timing.Lease, "a join", func() bool { return ledger.Host(joiner.id).Latest != session })
		joined := ledger.Version()
		for _, witness := range witnesses {
			w.every(func() time.Duration { return time.Millisecond }, func() bool {
				heard := witness.agent.core.Status().Head >= joined
				if heard {
					w.lasting(mild, w.begin("kill", false, witness), witness.stopAgent())
				}
				return !heard
			})
		}
		w.pass(time.Second)
		w.blackout(4*timing.Lease, true)
		w.pass(3 * timing.Lease)
		if !h.leased() {
			w.fail(Progress, "%s went dark", h.name)
		}
	})
}
