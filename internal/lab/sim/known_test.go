package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/known"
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

// failsOn plays a story on a seed that has shown a bug, and reports whether it still does. Any other violation is an error.
func failsOn(t *testing.T, seed uint64, shape, story func(*world), says string) (shown bool) {
	t.Helper()
	t.Parallel()
	w := newWorld(seed, nil)
	w.voters, w.fleet, w.latePool = 3, 8, 0
	shape(w)
	o := w.play(func() {
		w.pass(recovery + time.Second)
		story(w)
	})
	for _, v := range o.Violations {
		if strings.Contains(fmt.Sprint(v), says) {
			shown = true
		} else {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
	return shown
}

func TestKnownAFeedOfFullUpdatesDarkensAHostOnASlowLink(t *testing.T) {
	known.Race(t, failsOn(t, 13, twoTenants, feed{4, time.Second, 25_000}.play, "the host is dark for the other tenant"))
}

func TestKnownAReturningRackIsSentWhatItMissedNearlyThreeTimes(t *testing.T) {
	known.Race(t, failsOn(t, 15, largeRack, cutRackOff, "the replicas sent it the changes"))
}
