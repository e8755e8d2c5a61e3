package sim

import (
	"flag"
	"testing"
)

var (
	domainSeeds = flag.Uint64("domain-seeds", 16, "how many seeds to run with rules by DNS name")
	domainSeed  = flag.Uint64("domain-seed", 0, "run only this seed with rules by DNS name, and print its trace")
)

func TestRulesByNameKeepThePromises(t *testing.T) {
	t.Parallel()
	runKind(t, RunDomains, *domainSeeds, *domainSeed, NameSwapped, NameLookedUp, NameRefused)
}
