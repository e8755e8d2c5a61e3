package sim

import (
	"flag"
	"testing"
)

var (
	publicSeeds = flag.Uint64("public-seeds", 40, "how many seeds to run with calls to floating addresses")
	publicSeed  = flag.Uint64("public-seed", 0, "run only this seed with those, and print its trace")
)

func TestPublicCallsKeepThePromises(t *testing.T) {
	t.Parallel()
	runKind(t, RunPublic, *publicSeeds, *publicSeed, MasqueradedCall, FloatingCall)
}
