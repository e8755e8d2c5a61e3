package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/lab/check"
)

// inAnySeed plays a story as scriptOn does, and reports whether any seed shows what it looks for. The run's checks do not apply.
func inAnySeed(t *testing.T, shape func(*world), shows func(*world) bool) (shown bool) {
	t.Helper()
	for seed := range uint64(scriptSeeds) {
		w := newWorld(seed, nil)
		w.voters, w.fleet, w.latePool = 3, 8, 0
		shape(w)
		w.act(w.startControllers, w.found, func() {
			w.pass(recovery + time.Second)
			shown = shows(w) || shown
		})
		for _, v := range w.outcome.Violations {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
	return shown
}

// Bug 81. A host lags by a second behind the record's back, which must be caught whether or not controllers lose one message in 500.
func TestKnownAnyLossBetweenControllersExcusesALongWait(t *testing.T) {
	t.Parallel()
	caught := func(loss float64) bool {
		w := newWorld(1, nil)
		ideal(w)
		w.voters, w.fleet, w.latePool, w.peerLoss = 3, 8, 0, loss
		o := w.play(func() {
			w.pass(recovery + time.Second)
			h := w.ordinary()
			h.lag = time.Second
			w.expectConfirmed(bound)
			h.lag = 0
		})
		return o.Check.Broken[check.BoundedWait] > 0
	}
	known.Issue(t, caught(0) && !caught(0.002))
}

// Bug 82. Seeds leave out a snapshot that takes longer than the replicas keep changes. Such a host needs the next at once.
func TestKnownASnapshotThatOutlastsTheKeptChangesIsNeverTheLast(t *testing.T) {
	t.Parallel()
	const kept = 2 * time.Second
	staysDark := func(history time.Duration) bool {
		return inAnySeed(t, func(w *world) { ideal(w); w.history = history }, func(w *world) bool {
			h := w.ordinary()
			w.history = 0 // The replicas keep their setting, but no load is cut short to fit it.
			h.loadTime = 2 * kept
			w.begin("slow-loads", true, h)
			w.flushFilter(h)
			for range 60 {
				w.barrier()
				if w.pass(500 * time.Millisecond); h.leased() {
					return false
				}
			}
			return true
		})
	}
	known.Issue(t, staysDark(kept) && !staysDark(0))
}

// Bug 82. In seeds, a VM that moves away and back keeps its port. If its host restarts it instead, and takes 3 s to get
// round to that, the flows of those seconds end. The record does not show when, so the checker calls their drops needless.
func TestKnownAVMThatMovesAwayAndBackCannotBeJudged(t *testing.T) {
	t.Parallel()
	needlessDrops := func(restarts bool) bool {
		w := newWorld(1, nil)
		ideal(w)
		w.voters, w.fleet, w.latePool, w.tenantCount = 3, 8, 0, 1
		o := w.play(func() {
			w.pass(recovery + time.Second)
			h, tenant := w.alone()
			moved := w.vmsOf(tenant.id)[0].ID
			var grant, away, back draft
			grant.addRule(tenant.groups[0], fromOutside)
			away.moveVM(moved, w.witnesses()[0].id)
			back.moveVM(moved, h.id)
			for _, d := range []draft{grant, away, back} {
				w.send(tenant, d)
				w.pass(20 * time.Millisecond)
			}
			w.callFromOutside(h, tenant, 3*time.Second)
			for _, g := range h.guests {
				if g.ID == moved && restarts {
					g.port.Close()
					h.agent.plug(g)
				}
			}
			w.pass(3 * time.Second)
		})
		return o.Check.Broken[check.NoNeedlessDrop] > 0
	}
	known.Issue(t, needlessDrops(true) && !needlessDrops(false))
}
