//go:build mutants

package core_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/mutant"
)

func TestMutantWithoutTheRuleIsCaught(t *testing.T) {
	mutant.Set(mutant.NoRestartedVoterRule)
	defer mutant.Set("")
	for name, s := range diskScenarios {
		promise := s.play(0)
		if t.Logf("%s: %v", name, promise); promise == nil {
			t.Errorf("not caught by %q", name)
		}
	}
	caught := 0
	for seed := range *seeds {
		if _, promise := playStorm(seed); promise != nil {
			caught++
		}
	}
	if t.Logf("caught by %d of %d storms", caught, *seeds); caught == 0 {
		t.Error("not caught by random faults")
	}
}
