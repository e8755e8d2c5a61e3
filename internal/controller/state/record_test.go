package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestUndoingLargeChangesSoonMeetsAWholeList(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	since := 0
	for n := range 200 {
		rules := make([]model.RuleSpec, 150)
		for i := range rules {
			rules[i] = tcp(uint16(n*len(rules)+i), "default")
		}
		since++
		if f.change(change.Edit{SetRules: &change.SetRules{Group: model.GroupRef{Name: "default"}, Rules: rules}}).Records[0].Groups[0].Before != nil {
			since = 0
		}
		if since > 20 {
			t.Fatalf("%d changes in a row replaced every rule, and none has the whole list", since)
		}
	}
}
