package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// The host has missed a renewal, so its lease runs down before it is called overdue. The controllers go just before
// the answer that would have made it shed, and it hears the witnesses too late.
func TestAnOutageJustBeforeAHostMustShedCostsItNoLease(t *testing.T) {
	scriptOn(t, func(w *world) { twoTenants(w); w.maxUpdate = 200 }, func(w *world) {
		l := w.newHeavy(1)
		core, end := l.host.agent.core, w.begin(slowPulls, false, l.host)
		heal := w.net.cut(w.machineNodes(), []*node{l.host.node})
		l.awaitLeaseLeft(timing.Fence + 2*timing.Retry)
		l.host.muted++
		w.lasting(timing.Late, func() { l.host.muted-- })
		w.pass(timing.Late - timing.Retry)
		w.unscheduled = true
		l.host.pullTime, core.LongestStride = 900*time.Millisecond, 1
		for port := range uint16(90) {
			var d draft
			d.addRule(l.tenant.groups[0], policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 2000 + port, Hi: 2000 + port})
			w.send(l.tenant, d)
		}
		l.awaitLeaseLeft(650 * time.Millisecond)
		l.expectShed(false)
		w.lasting(timing.Renew, heal)
		w.blackout(timing.Lease, true)
		l.expectLit(timing.Lease)
		l.host.pullTime, core.LongestStride = 0, 0
		end()
		w.await(regrouping+timing.Lease, "the tenant to be loaded again", func() bool { return l.host.holds(l.tenant.id) })
	})
}

func (l *heavy) awaitLeaseLeft(d time.Duration) {
	l.await(timing.Lease, "the lease to run down", func() bool { return l.host.filter.LeaseLeft() <= d })
}

// missChanges has the host miss a tenant's changes until the replicas have forgotten them. Witnesses keep its lease meanwhile.
func (l *heavy) missChanges() {
	l.unscheduled = true
	l.cutAllFromHosts(2 * timing.Lease)
	for range 10 {
		l.replaceRules()
		l.pass(timing.Renew)
	}
}

func TestASnapshotThatTakesAHostTooLongCostsOnlyItsTenant(t *testing.T) {
	for loadTime, sheds := range map[time.Duration]bool{timing.Late: false, 6 * time.Second: true} {
		t.Run(loadTime.String(), func(t *testing.T) {
			scriptOn(t, func(w *world) { twoTenants(w); w.history = 2 * time.Second }, func(w *world) {
				l := w.newHeavy(1)
				end := w.begin(slowLoads, false, l.host)
				l.host.loadTime = loadTime
				l.missChanges()
				l.expectLit(3 * timing.Lease)
				if !w.outcome.Paths[TenantReplaced] || !l.host.holds(l.tenant.id) {
					w.fail(Progress, "no snapshot came in place of the changes, or the tenant was not loaded again")
				}
				l.expectShed(sheds)
				l.host.loadTime = 0
				end()
			})
		})
	}
}

// The host lacks little, so it sheds nothing. Its lease runs down while replicas answer, and they go before its fence is due.
func TestAnOutageCostsNoLeaseThatHasRunDown(t *testing.T) {
	for _, left := range []time.Duration{600 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(left.String(), func(t *testing.T) {
			scriptOn(t, func(w *world) { twoTenants(w); w.maxUpdate = 200 }, func(w *world) {
				l := w.newHeavy(1).outageWithLeaseLeft(left)
				l.expectLit(2 * timing.Lease)
				l.expectShed(false)
			})
		})
	}
}

func TestAHostThatTheWitnessesWereTooLateForIsSoonLitAgain(t *testing.T) {
	t.Parallel()
	if inAnySeed(t, func(w *world) { twoTenants(w); w.maxUpdate = 200 }, func(w *world) bool {
		l := w.newHeavy(1).alone().outageWithLeaseLeft(timing.Retry)
		l.pass(timing.MaxRetry)
		return !l.host.leased() || l.darkens(timing.Lease)
	}) {
		t.Errorf("the host was dark %v into the outage, or later", timing.MaxRetry)
	}
}

// alone leaves the host no other tenant, for which it would shed this one.
func (l *heavy) alone() *heavy {
	l.evict(l.tenants[0], l.host)
	return l
}

func (l *heavy) outageWithLeaseLeft(left time.Duration) *heavy {
	w := l.world
	l.awaitLeaseLeft(timing.Fence + 2*timing.Retry)
	end := w.begin(slowPulls, false, l.host)
	l.host.pullTime = 7 * time.Second
	w.lasting(timing.Renew, l.host.pause())
	w.pass(timing.MaxRetry)
	l.replaceRules()
	l.awaitLeaseLeft(left)
	w.blackout(timing.Lease, true)
	l.host.pullTime = 0
	end()
	return l
}
