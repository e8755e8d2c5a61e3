package sim

import (
	"flag"
	"io"
	"maps"
	"os"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	liveSeeds = flag.Uint64("live-seeds", 48, "how many seeds to run with live moves")
	liveSeed  = flag.Uint64("live-seed", 0, "run only this seed with live moves, and print its trace")
)

func TestLiveMovesKeepThePromises(t *testing.T) {
	runKind(t, RunLive, *liveSeeds, *liveSeed, HandedOver, FlowsCarried, GuestKept)
}

// runKind runs the first seeds of a kind of run, which between them must take some paths. If only is not zero, it traces that seed instead.
func runKind(t *testing.T, run func(uint64, io.Writer) Outcome, seeds, only uint64, wanted ...Path) {
	first, last, trace := uint64(1), seeds, io.Writer(nil)
	if only != 0 {
		first, last, trace = only, only, os.Stdout
	}
	var mu sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(4)
	paths := map[Path]bool{}
	for seed := first; seed <= last; seed++ {
		runs.Go(func() error {
			outcome := run(seed, trace)
			for _, v := range outcome.Violations[:min(1, len(outcome.Violations))] {
				t.Errorf("seed %d: %v", seed, v)
			}
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(paths, outcome.Paths)
			return nil
		})
	}
	_ = runs.Wait()
	for _, path := range wanted {
		if !paths[path] {
			t.Errorf("no seed took the path %q", path)
		}
	}
}
