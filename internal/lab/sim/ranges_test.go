package sim

import (
	"flag"
	"testing"
)

var (
	rangeSeeds = flag.Uint64("range-seeds", 16, "how many seeds to run with tenants' own ranges")
	rangeSeed  = flag.Uint64("range-seed", 0, "run only this seed with tenants' own ranges, and print its trace")
)

func TestOwnRangesKeepThePromises(t *testing.T) {
	t.Parallel()
	runKind(t, RunRanges, *rangeSeeds, *rangeSeed, TwinsShareAHost, VMReplaced, RangeAdded, RangeRemoved, AnsweredByNAT, NameLookedUp)
}
