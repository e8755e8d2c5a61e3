package sim

import (
	"flag"
	"testing"
)

var (
	nameSeeds = flag.Uint64("name-seeds", 24, "how many seeds to run with names")
	nameSeed  = flag.Uint64("name-seed", 0, "run only this seed with names, and print its trace")
)

func TestNamesKeepThePromises(t *testing.T) {
	t.Parallel()
	runKind(t, RunNames, *nameSeeds, *nameSeed, NameFromBook, NameInDoubt)
}
