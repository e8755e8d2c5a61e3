package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestASnapshotThatOutlastsTheKeptChangesIsFollowedByALease(t *testing.T) {
	const kept = 2 * time.Second
	scriptOn(t, func(w *world) { ideal(w); w.history = kept }, func(w *world) {
		h := w.ordinary()
		h.loadTime = 3 * kept
		end := w.begin(slowLoads, true, h)
		w.flushFilter(h)
		for i := 0; i < 40 && !h.leased(); i++ {
			w.barrier()
			w.pass(500 * time.Millisecond)
		}
		if !h.leased() {
			t.Errorf("%s is still dark", h.name)
		}
		h.loadTime = 0
		end()
	})
}

// A neighbour's change takes the host 3 s to pull. Its agent may restart meanwhile, and must then not apply the edits twice.
func TestARevocationGoesAheadOfANeighboursLargeChange(t *testing.T) {
	for name, restarts := range map[string]bool{"Plain": false, "Restart": true} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, func(w *world) { ideal(w); w.maxUpdate, w.smallTenant, w.tenantCount = 200, 0, 2 }, func(w *world) {
				h, quiet := w.alone()
				noisy := w.tenants[1]
				w.bring(noisy, h)
				var grant, revoke, large draft
				grant.addRule(quiet.groups[0], fromOutside)
				revoke.removeRule(quiet.groups[0], fromOutside)
				for port := range uint16(150) {
					large.addRule(noisy.groups[0], policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 3000 + port, Hi: 3000 + port})
				}
				passes := func() bool {
					before := len(w.rec.Fates)
					w.callFromOutside(h, quiet, 50*time.Millisecond)
					return slices.ContainsFunc(w.rec.Fates[before:], func(f record.Fate) bool { return f.Verdict == record.Delivered })
				}
				w.send(quiet, grant)
				w.pass(3 * time.Second)
				if !passes() {
					t.Error("the grant allows nothing")
				}
				h.pullTime = 3 * time.Second
				end := w.begin("slow-pulls", true, h)
				w.send(noisy, large)
				w.pass(timing.Renew)
				head := h.agent.core.Status().Head
				w.send(quiet, revoke)
				w.pass(timing.Retry)
				if passes() || h.agent.core.Status().Head != head {
					t.Error("the revocation waited for the large change")
				}
				w.send(quiet, grant)
				w.pass(timing.Retry)
				w.send(quiet, revoke)
				w.pass(timing.Retry)
				w.send(quiet, grant)
				w.pass(timing.Retry)
				if w.waitsFor(quiet) || !w.waitsFor(noisy) || !passes() {
					t.Error("the last grant waited for the large change, or that was confirmed before the host had it")
				}
				h.pullTime = 0
				if restarts {
					h.stopAgent()()
				}
				w.pass(timing.Lease)
				end()
				if !passes() {
					t.Error("the last grant allows nothing")
				}
			})
		})
	}
}

// A reset would take the host longer than its lease.
func TestAHostThatMissedForgottenEntriesLoadsNoTenantAgain(t *testing.T) {
	const kept = time.Second
	scriptOn(t, func(w *world) { ideal(w); w.history = kept }, func(w *world) {
		h := w.ordinary()
		other := w.hosts[slices.IndexFunc(w.hosts, func(o *host) bool { return o != h && !w.truth.Ledger().Panel().Has(o.id) })]
		end, boot := w.begin("declare-off", true, other), other.powerOff()
		w.pass(timing.Off)
		w.cutAllFromHosts(5 * kept)
		w.lasting(15*time.Second, w.begin(slowLoads, false, h), func() { h.loadTime = 0 })
		h.loadTime = 6 * time.Second
		clear(w.outcome.Paths)
		for range 8 {
			w.pass(kept / 2)
			w.administer(apply.Command{DeclareHostOff: &apply.HostCommand{Host: other.id}})
		}
		w.pass(2 * timing.Lease)
		if paths := w.outcome.Paths; !paths[FellBehind] || paths[ResetUnderLease] {
			w.fail(Progress, "it took the paths %v", paths)
		}
		w.lasting(0, end, boot)
	})
}
