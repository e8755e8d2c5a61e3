package sim

import (
	"testing"
	"time"
)

// inAnySeed plays a story as scriptOn does, and reports whether any seed shows what it looks for. The run's checks do not apply.
func inAnySeed(t *testing.T, shape func(*world), shows func(*world) bool) (shown bool) {
	t.Helper()
	for seed := range *scriptSeeds {
		w := newWorld(seed, nil)
		w.voters, w.fleet, w.latePool = 3, 8, 0
		shape(w)
		w.act(w.startControllers, w.found, func() {
			w.pass(recovery + time.Second)
			shown = shows(w)
		})
		for _, v := range w.outcome.Violations {
			t.Errorf("seed %d: %v", seed, v)
		}
		if shown {
			break
		}
	}
	return shown
}
