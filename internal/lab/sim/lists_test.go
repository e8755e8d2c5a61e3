package sim

import (
	"flag"
	"testing"
)

var (
	listSeeds = flag.Uint64("list-seeds", 24, "how many seeds to run with address lists")
	listSeed  = flag.Uint64("list-seed", 0, "run only this seed with address lists, and print its trace")
)

func TestAddressListsKeepThePromises(t *testing.T) {
	t.Parallel()
	runKind(t, RunLists, *listSeeds, *listSeed, ListSwapped, ListDeleted)
}
