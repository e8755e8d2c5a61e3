package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// A grant waits for no applier. In these stories, checkLease sees whether one outlives what its leader had not seen.

// stallApplier has a controller apply nothing more for a time.
func (w *world) stallApplier(c *controller, d time.Duration) {
	c.takes.command = d
	w.lasting(d, func() { c.takes.command = 0 })
	w.lasting(2*d, w.slowControl("slow-applier", c, 2*d))
}

// onlyGrants keeps a host from learning that it is fenced.
func onlyGrants(b []byte) bool { return wire.KindOf(b) != wire.KindGrant }

func TestANewLeaderThatIsBehindGrantsNothing(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h, heir := w.ordinary(), w.follower()
		w.stallApplier(heir, 3*timing.Lease)
		end, wake := w.begin("pause", true, h), h.pause()
		h.muted++
		w.expectLost(h, 2*timing.Lease)
		w.handOverTo(w.leader(), func() *controller { return heir })
		w.await(timing.Renew, "the hand-over", heir.leads)
		h.muted--
		h.losesDatagram = func(b []byte) bool { return onlyGrants(b) && wire.KindOf(b) != wire.KindReceipt }
		wake()
		w.pass(timing.Lease)
		h.losesDatagram = nil
		end()
	})
}

func TestALeaderRefusesASessionWhoseFenceItHasYetToApply(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		session, channel, refused := h.agent.core.Status().Session, w.channel(h), false
		end, wake := w.begin("pause", true, h), h.pause()
		h.muted++
		w.pass(timing.Late)
		w.stallApplier(w.leader(), timing.Lease)
		w.await(bound, "a fence", func() bool { return !w.truth.Ledger().Live(h.id) })
		if !w.leader().replica.State().Ledger().Live(h.id) {
			w.fail(Progress, "the leader has applied the fence")
		}
		h.losesDatagram, h.tap = onlyGrants, func(b []byte) {
			var g wire.Grant
			if body, ok := channel.Open(bytes.Clone(b)); ok && wire.KindOf(b) == wire.KindGrant && g.Parse(body) == nil {
				if refused = true; g.Session == session {
					w.fail(LeaseOutlived, "session %d is granted after its fence", session)
				}
			}
		}
		h.muted--
		wake()
		w.await(time.Second, "a refusal", func() bool { return refused })
		h.losesDatagram = nil
		end()
	})
}

// The host cannot pull, and a new leader has patience with it. It is fenced as soon as it has used a waiver.
func TestAWaivedGrantIsWaitedOut(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.maxUpdate, w.tenantCount = 1, 1 }, func(w *world) {
		h := w.ordinary()
		w.handOverTo(w.leader(), w.follower)
		w.pass(timing.Retry)
		clear(w.outcome.Paths)
		h.pullTime = 3 * timing.Lease
		w.lasting(4*timing.Lease, w.begin(slowPulls, true, h))
		v := w.barrier()
		w.pass(timing.Shed)
		if !w.outcome.Paths[Waived] {
			w.fail(Progress, "no version was waived")
		}
		w.administer(apply.Command{Rollout: &rollout.Command{Fences: []rollout.SessionRef{{Host: h.id, Session: h.agent.core.Status().Session}}}})
		w.await(bound, "the change to be confirmed", func() bool { return w.truth.Enforced(w.tenants[0].id, v) })
		h.pullTime = 0
	})
}

func TestOneWitnessRelaysARequest(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		const seconds = 10
		h, relayed := w.ordinary(), 0
		w.cutOff(record.Partition, (seconds+2)*time.Second, w.controllerNodes(nil), h)
		for _, c := range w.controllers {
			c.tap = func(b []byte) {
				if _, only := wire.SoleGathered(b); wire.KindOf(only) == wire.KindRequest {
					relayed++
				}
			}
		}
		w.pass(seconds * time.Second)
		if relayed > 3*seconds/2 || w.outcome.Paths[Vouched] || !h.leased() {
			w.fail(Progress, "%d requests were relayed in %d s, and whether witnesses vouched is %v", relayed, seconds, w.outcome.Paths[Vouched])
		}
	})
}

// The two witnesses that are cut off with the host can pass nothing on, and it does not know which they are.
func TestAHostFindsAWitnessThatRelaysBeforeAnyMustVouch(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h, before := w.ordinary(), len(w.rec.Vouches)
		w.cutOff(record.Partition, 2*timing.Lease, w.controllerNodes(nil), append(some(w.schedule, 2, w.witnesses()), h)...)
		w.pass(2 * timing.Lease)
		if !h.leased() || slices.ContainsFunc(w.rec.Vouches[before:], func(v record.Vouch) bool { return id.Host(v.Host) == h.id }) {
			w.fail(Progress, "it has no lease, or was vouched for")
		}
	})
}

func TestAHostAsksNoMoreInAnOutageThanBefore(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h, requests := w.ordinary(), 0
		w.blackout(3*timing.Lease, true)
		w.pass(timing.Late)
		h.tap = func(b []byte) {
			if wire.KindOf(b) == wire.KindRequest {
				requests++
			}
		}
		if w.pass(10 * time.Second); requests > 12 {
			w.fail(Progress, "it made %d requests of the controllers in 10 s", requests)
		}
	})
}

// A pull waits for a read, and so would the host's next join.
func TestAHostIsNotBlamedForAPullThatTheLeaderHoldsUp(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.voters, w.nonVoters, w.maxUpdate, w.tenantCount = 1, 0, 1, 1 }, func(w *world) {
		h := w.ordinary()
		w.lasting(timing.Renew/2, w.begin("pause", false, h), h.pause())
		w.barrier()
		w.pass(timing.Retry)
		w.stallApplier(w.leader(), 3*timing.Lease)
		w.send(w.tenants[0], bulk(w.tenants[0], 1, true))
		w.newMeter().rate(4 * timing.Lease)
		w.expectNoFence()
	})
}
