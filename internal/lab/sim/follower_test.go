package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Were a dead follower left its racks, each barrier would wait for the leader to step in.
func TestNoChangeWaitsForTheOnlyFollowerWhenThatDies(t *testing.T) {
	lateWith := func(crash bool) bool {
		return inAnySeed(t, func(w *world) { ideal(w); w.voters, w.nonVoters, w.racks = 1, 1, 8 }, func(w *world) (late bool) {
			h, tenant := w.ordinary(), w.tenants[0]
			for range 8 {
				v := w.barrier()
				w.pass(2 * time.Second)
				port := uint16(1000 + len(w.rec.Changes) - 1)
				if crash {
					w.lasting(time.Second, w.control("crash", w.follower()), w.follower().stop())
				}
				var d draft
				d.removeRule(tenant.groups[0], policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: port, Hi: port})
				w.send(tenant, d)
				w.await(time.Second, "a revocation to be logged", func() bool { return w.truth.Ledger().Version() > v })
				v = w.barrier()
				w.pass(250 * time.Millisecond)
				late = late || !w.truth.Enforced(tenant.id, v)
				w.pass(recovery)
			}
			return late && h.leased()
		})
	}
	if lateWith(false) {
		t.Fatal("it is late with no crash too")
	}
	if lateWith(true) {
		t.Error("a change was late after the crash")
	}
}

func TestFollowersThatAreCutFromEachOtherBlameOnlyADeadHost(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.nonVoters, w.fleet, w.racks = 0, 14, 8 }, func(w *world) {
		dead := w.ordinary()
		followers := slices.DeleteFunc(slices.Clone(w.controllers), (*controller).leads)
		a, b := []*node{followers[0].node}, []*node{followers[1].node}
		w.lasting(3*timing.Lease, w.control("one-way-peer-cut", followers[0]), w.net.cut(a, b))
		w.lasting(3*timing.Lease, w.control("one-way-peer-cut", followers[1]), w.net.cut(b, a))
		for range 2 * timing.Lease / timing.Beat {
			w.pass(timing.Beat)
			for _, h := range w.hosts {
				if !w.allShow(h, func(s rollout.HostStatus) bool { return s.State == rollout.HostLeased }) {
					w.fail(Progress, "%s is sound, and is shown with no lease", h.name)
					return
				}
			}
		}
		w.lasting(timing.Lease, w.begin("power-cut", true, dead), dead.powerOff())
		w.barrier() // so that the leader asks after it
		w.pass(timing.Late + 2*timing.Share)
		if !w.allShow(dead, func(s rollout.HostStatus) bool { return s.State != rollout.HostLeased }) {
			w.fail(Progress, "%s is dead, and is shown with a lease", dead.name)
		}
	})
}
