package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/known"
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
