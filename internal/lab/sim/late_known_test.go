package sim

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/lab/check"
)

// A seed replays only on its own commit, so a later one may not show it.
func TestKnownAChangeCanWaitLongerThanItsFaultsExplain(t *testing.T) {
	late := false
	for _, seed := range []uint64{40019298, 40021391} {
		for _, v := range Run(seed, nil).Violations {
			if v.Promise != check.BoundedWait {
				t.Fatal(v)
			}
			t.Log(v)
			late = true
		}
	}
	known.Race(t, late)
}
