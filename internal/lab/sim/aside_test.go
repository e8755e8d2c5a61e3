package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// waitsFor reports whether a tenant has a change that is not confirmed.
func (w *world) waitsFor(t *tenant) bool {
	return slices.ContainsFunc(w.truth.unconfirmed, func(i int) bool { return id.Tenant(w.rec.Changes[i].Tenant) == t.id })
}

// The host needs 1.5 s for a neighbour's change, which it is either sent and must prepare, or must pull.
func TestAChangeIsConfirmedWhileItsHostTakesInANeighboursLargeOne(t *testing.T) {
	const slow = 1500 * time.Millisecond
	for name, c := range map[string]struct {
		rules           uint16
		pulls, restarts bool
	}{"Prepared": {rules: 9}, "Restart": {rules: 9, restarts: true}, "Pulled": {rules: 150, pulls: true}} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, func(w *world) { ideal(w); w.maxUpdate, w.smallTenant, w.tenantCount = 200, 0, 2 }, func(w *world) {
				h, quiet := w.alone()
				noisy := w.tenants[1]
				w.bring(noisy, h)
				w.pass(3 * time.Second)
				var grant, revoke, large, small draft
				grant.addRule(quiet.groups[0], fromOutside)
				revoke.removeRule(quiet.groups[0], fromOutside)
				small.addRule(noisy.groups[0], policy.Rule{Direction: policy.Egress, Proto: policy.TCP, Lo: 2999, Hi: 2999})
				rules := func() int { return len(h.tables[noisy.id].Rules(noisy.groups[0])) }
				had := rules()
				for port := range c.rules {
					large.addRule(noisy.groups[0], policy.Rule{Direction: policy.Egress, Proto: policy.TCP, Lo: 3000 + port, Hi: 3000 + port})
				}
				h.pullTime, h.prepareTime = slow, slow
				end := w.begin("slow-pulls", true, h)
				clear(w.outcome.Paths)
				w.send(noisy, large)
				w.pass(timing.Retry)
				w.send(noisy, small)
				for _, d := range []draft{grant, revoke, grant} {
					w.send(quiet, d)
					if w.pass(timing.Retry * 3); w.waitsFor(quiet) || !w.waitsFor(noisy) {
						w.fail(Progress, "the neighbour waits: %v; the large change waits: %v", w.waitsFor(quiet), w.waitsFor(noisy))
					}
				}
				if !c.pulls && !w.outcome.Paths[EditSetAside] {
					w.fail(Progress, "it took the paths %v", w.outcome.Paths)
				}
				h.pullTime, h.prepareTime = 0, 0
				if c.restarts {
					h.stopAgent()()
				}
				w.pass(slow)
				if gained := rules() - had; gained != int(c.rules)+1 {
					w.fail(Progress, "the host has gained %d of the neighbour's rules", gained)
				}
				w.expectConfirmed(timing.Retry)
				end()
			})
		})
	}
}
