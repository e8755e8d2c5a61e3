package sim

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/lab/check"
)

// seedsBreak reports whether any of the seeds breaks the promise. None may break another.
// A change of what seeds draw can hide a bug that is still there, so search for other seeds before closing its issue.
func seedsBreak(t *testing.T, promise check.Promise, seeds ...uint64) (broken bool) {
	t.Helper()
	t.Parallel()
	for _, seed := range seeds {
		for _, v := range Run(seed, nil).Violations {
			if v.Promise != promise {
				t.Fatal(v)
			}
			broken = true
		}
	}
	return broken
}

func TestKnownAllowedPacketsAreDroppedBetweenHealthyHosts(t *testing.T) {
	known.Issue(t, seedsBreak(t, check.NoNeedlessDrop, 40018555))
}

func TestKnownAHostIsServedLateAfterAnOutage(t *testing.T) {
	known.Issue(t, seedsBreak(t, Reconnected, 40027231))
}

func TestKnownAChangeCanWaitLongerThanItsFaultsExplain(t *testing.T) {
	known.Issue(t, seedsBreak(t, check.BoundedWait, 40019298, 40021391))
}
