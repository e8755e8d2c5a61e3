package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// noWait is the most that a host's shutdown may cost a change.
const noWait = 200 * time.Millisecond

// expectNoWaits makes one change after another for a time.
func (w *world) expectNoWaits(d time.Duration) {
	for end := w.now.Add(d); w.now < end && !w.halted; w.pass(w.between(0, timing.Retry)) {
		w.expectConfirmed(noWait)
	}
}

func TestAHostThatShutsDownHoldsUpNoChange(t *testing.T) {
	for name, shutDown := range map[string]func(*world, func(*host)){
		"an ordinary host": func(w *world, stop func(*host)) { stop(w.ordinary()) },
		"a witness":        func(w *world, stop func(*host)) { stop(w.witnesses()[0]) },
		"every witness": func(w *world, stop func(*host)) {
			for _, h := range w.witnesses() {
				stop(h)
			}
		},
		"a relay with a bundle in hand": func(w *world, stop func(*host)) {
			stopped := false
			for _, h := range w.hosts {
				h.relayTrap = func() {
					if !stopped {
						stopped = true
						stop(h)
					}
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, func(w *world) { oneRack(w); ideal(w) }, func(w *world) {
				w.fillRack()
				shutDown(w, func(h *host) { w.shutDownFor(6*time.Second, h, h.powerOff) })
				w.expectNoWaits(2 * time.Second)
				w.pass(4 * time.Second)
				w.expectNoFence()
				if !w.outcome.Paths[LeaseReturned] {
					w.fail(Progress, "no lease was given back")
				}
			})
		})
	}
}

// With their seats still on, the two that are left could acknowledge no fence.
func TestWitnessesThatShutDownGiveUpTheirSeats(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		h := w.ordinary()
		w.lasting(15*time.Second, w.begin("reboot", true, h), h.powerOff())
		for _, witness := range w.witnesses()[:3] {
			w.shutDownFor(15*time.Second, witness, witness.powerOff)
		}
		w.expectConfirmed(bound)
	})
}

func TestAWitnessThatShutsDownVouchesNoMore(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		witness := w.witnesses()[0]
		w.cutAllFromHosts(8 * time.Second)
		w.pass(2 * time.Second)
		w.shutDownFor(time.Second, witness, witness.powerOff)
		witness.tap = func(b []byte) {
			if wire.KindOf(b) == wire.KindVouch && wire.HostOf(b) != witness.id {
				w.fail(LeaseOutlived, "%s vouches after it has given its lease back", witness.name)
			}
		}
		w.pass(timing.Fence)
		witness.tap = nil
	})
}

// The shutdown is called off, and the return is logged only once the next agent has a lease.
func TestALateReturnEndsNoLaterLeaseOrSeat(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.witnesses()[0]
		late := &rollout.Return{Host: h.id, Session: h.agent.core.Status().Session, Token: h.token}
		end := w.begin("kill", true, h)
		w.must(h.agent.core.GiveBack())
		h.stopAgent()()
		w.await(time.Second, "a lease", h.leased)
		w.administer(apply.Command{Rollout: &rollout.Command{Return: late}})
		ledger := w.truth.Ledger()
		if !ledger.Live(h.id) || slices.ContainsFunc(ledger.Panel().Seats, func(s rollout.Seat) bool { return s.Off }) {
			w.fail(Progress, "the host is %+v, and the panel %+v", ledger.Host(h.id), ledger.Panel())
		}
		end()
	})
}
