package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// No change here grants anything, and no host acknowledges any.
func TestKnownNarrowingIsRefusedInAVeryLongWindow(t *testing.T) {
	const perGroup = 200
	narrowed := func(by int) []model.RuleSpec {
		rules := make([]model.RuleSpec, perGroup)
		for i := range rules {
			rules[i] = tcp(1, fmt.Sprintf("192.0.2.%d/32", i))
			rules[i].Rule.Hi = uint16(60_000 - by)
		}
		return rules
	}
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createGroup("a", narrowed(0)...), createVM("web", "a"))
	f.clear(f.tenant)
	var err *model.Error
	for by := 1; err == nil && by <= rollout.WindowCap/perGroup+10; by++ {
		err = f.run(f.edits(change.Edit{SetRules: &change.SetRules{Group: named("a"), Rules: narrowed(by)}})).Err
	}
	equal(t, "the window is twice the cap", f.Ledger().Edits(f.tenant) >= 2*rollout.WindowCap, true)
	known.Issue(t, err != nil && err.Code == model.CodeWindowFull)
}
