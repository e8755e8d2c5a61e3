//go:build mutants

package sim

import (
	"context"
	"runtime"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/check"
	"github.com/palisade-cloud/palisade/internal/mutant"
)

// mutantSeeds is several times what the hardest mutant needs on average.
const mutantSeeds = 5000

// TestMutants passes only if each deliberate fault is caught, and as what it is.
// A promise of package check can be caught only from the record, as a bench's would be.
func TestMutants(t *testing.T) {
	caughtAs := map[mutant.Mutant]check.Promise{
		mutant.NoBarrier:            check.OneFirewall,
		mutant.FloorAndHeadOnly:     FloorInForce,
		mutant.FactsIntersected:     check.NoNeedlessDrop,
		mutant.AckBeforeApply:       check.OneFirewall,
		mutant.EarlyReuse:           check.CleanReuse,
		mutant.EstablishedNotJudged: check.OneFirewall,
		mutant.NoRestartedVoterRule: check.NothingLost,
		mutant.LeaseFromReceipt:     LeaseOutlived,
		mutant.LeaseWithoutRead:     LeaseOutlived,
		mutant.FenceSkipsWitnesses:  LeaseOutlived,
		mutant.FenceSkipsOldPanel:   LeaseOutlived,
		mutant.VouchAfterRestart:    LeaseOutlived,
		mutant.MixedVouches:         LeaseOutlived,
	}
	for _, m := range mutant.All {
		t.Run(string(m), func(t *testing.T) {
			mutant.Set(m)
			defer mutant.Set("")
			ctx, caught := context.WithCancel(t.Context())
			defer caught()
			var catch Outcome
			var how check.Violation
			survey := Explore(ctx, 0, mutantSeeds, min(8, runtime.GOMAXPROCS(0)), func(o Outcome) {
				if i := slices.IndexFunc(o.Violations, func(v check.Violation) bool { return v.Promise == caughtAs[m] }); i >= 0 && ctx.Err() == nil {
					catch, how = o, o.Violations[i]
					caught()
				}
			})
			if ctx.Err() == nil {
				t.Fatalf("%d seeds did not break %q; %d broke something else", survey.Seeds, caughtAs[m], len(survey.Failed))
			}
			t.Logf("seed %d: %v", catch.Seed, how)
			mutant.Set("")
			complain(t, Run(catch.Seed, nil)) // the seed must fail because of the mutant
		})
	}
}
