package sim

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/lab/check"
)

// In this seed a VM joins a group whose rule allows its flow, within 60 ms of the end of the rule that has allowed it so far.
// A seed replays only on its own commit, so a later one may not show it.
func TestKnownAGrantThatTakesOverFromAnExpiringRuleCanLoseAPacket(t *testing.T) {
	violations := Run(8841474, nil).Violations
	for _, v := range violations {
		if v.Promise != check.NoNeedlessDrop {
			t.Fatal(v)
		}
	}
	known.Race(t, len(violations) > 0)
}
