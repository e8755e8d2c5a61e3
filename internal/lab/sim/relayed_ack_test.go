package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A follower passes an acknowledgement on as it comes, and again when it shares all that it has heard. Here both are lost.
func TestTheLeaderIsToldAgainOfAnAcknowledgementThatItMissed(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		leader := w.leader()
		w.lasting(5*time.Second, w.begin("one-way", true, h), w.net.cut([]*node{h.node}, []*node{leader.node}))
		w.pass(time.Second)
		for range 4 {
			for _, c := range w.controllers {
				c.loses = func(to *controller, payload []byte) bool {
					var m struct {
						Acks []byte `cbor:"2,keyasint"`
						Echo any    `cbor:"6,keyasint"`
					}
					w.must(wire.Unmarshal(payload, &m))
					return to == leader && m.Acks != nil && m.Echo == nil
				}
			}
			w.expectConfirmed(timing.Share + timing.Beat)
			for _, c := range w.controllers {
				c.loses = nil
			}
			w.pass(330 * time.Millisecond)
		}
	})
}

// giveTenant has a host that lacks the first tenant given one of its VMs, and returns once that is logged.
func (w *world) giveTenant(h *host) id.Version {
	before := len(w.rec.Changes)
	w.send(w.tenants[0], draft{edits: []change.Edit{{CreateVM: &change.CreateVM{Host: h.id, Groups: []model.GroupRef{{ID: w.tenants[0].groups[0]}}}}}})
	for end := w.now.Add(timing.Renew); len(w.rec.Changes) == before && w.now < end; {
		w.pass(timing.Step / 10)
	}
	return id.Version(w.rec.Changes[before].Version)
}

func oneTenant(w *world) { ideal(w); w.tenantCount, w.pool.Bits = 1, 28 }

// withoutTenant returns a host that is no witness, and holds no tenant. The pool has room for a VM.
func (w *world) withoutTenant() *host {
	h := w.ordinary()
	w.emptyPool()
	w.evict(w.tenants[0], h)
	return h
}

// The host has acknowledged the version already, so only its load holds the barrier.
func TestTheLeaderIsToldAgainOfTheEndOfALoad(t *testing.T) {
	scriptOn(t, oneTenant, func(w *world) {
		h, leader, tenant := w.withoutTenant(), w.leader(), w.tenants[0].id
		w.lasting(5*time.Second, w.begin("one-way", true, h), w.net.cut([]*node{h.node}, []*node{leader.node}))
		w.pass(time.Second)
		h.loadTime, h.reportTime = timing.MaxRetry, timing.Late
		v := w.giveTenant(h)
		w.pass(timing.MaxRetry - timing.Beat)
		for _, c := range w.controllers {
			c.loses = func(to *controller, payload []byte) bool {
				var m struct {
					Acks    []byte `cbor:"2,keyasint"`
					Echo    any    `cbor:"6,keyasint"`
					Tallies any    `cbor:"7,keyasint"`
				}
				w.must(wire.Unmarshal(payload, &m))
				return to == leader && (m.Acks != nil || m.Tallies != nil) && m.Echo == nil
			}
		}
		w.await(timing.Renew, "the load", func() bool { return h.holds(tenant) })
		w.await(timing.Share, "the VM to be confirmed", func() bool { return w.truth.Enforced(tenant, v) })
		h.loadTime, h.reportTime = 0, 0
		for _, c := range w.controllers {
			c.loses = nil
		}
	})
}

func TestNoLoadWaitsForAFollowerThatCrashesAsItIsAsked(t *testing.T) {
	scriptOn(t, func(w *world) { oneTenant(w); w.voters = 5 }, func(w *world) {
		h := w.withoutTenant()
		var asked *controller
		h.tap = func(b []byte) {
			if wire.KindOf(b) == wire.KindPull {
				h.tap, asked = nil, w.controllerAt(h.agent.core.Status().Replica)
				if asked.leads() {
					w.fail(Progress, "the host pulls from the leader")
				}
				w.lasting(timing.Renew, w.control("crash", asked), asked.halt(true))
			}
		}
		v := w.giveTenant(h)
		w.await(timing.Share+2*timing.Beat, "the VM to be confirmed", func() bool { return asked != nil && w.truth.Enforced(w.tenants[0].id, v) })
	})
}
