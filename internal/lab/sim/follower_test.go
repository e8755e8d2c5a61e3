package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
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
