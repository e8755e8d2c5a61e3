package state

import (
	"bytes"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Hosts are sent only what the ledger holds.
func TestDescriptionsNeverReachTheLedger(t *testing.T) {
	ledgerAfter := func(first, second *string) ([]byte, *fixture) {
		f, web := newFixture(t, 1, "10.0.0.0/24"), model.GroupRef{Name: "web"}
		rule := policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 443, Hi: 443}
		f.change(change.Edit{CreateGroup: &change.CreateGroup{Name: "web", Rules: []model.RuleSpec{{Rule: rule, Description: first}}}},
			change.Edit{CreateVM: &change.CreateVM{Name: "a", Groups: []model.GroupRef{web}}})
		f.change(change.Edit{AddRule: &change.AddRule{Group: web, Rule: model.RuleSpec{Rule: rule, Description: second}}})
		var ledger []byte
		for piece := range f.txn.Ledger().Snapshot() {
			ledger = append(ledger, piece...)
		}
		return ledger, f
	}
	plain, _ := ledgerAfter(nil, nil)
	described, f := ledgerAfter(new("first words"), new("second words"))
	equal(t, "the ledgers are the same", bytes.Equal(plain, described), true)
	stored := snapshot(t, must(Load(bytes.NewReader(snapshot(t, f.Live)))))
	equal(t, "a snapshot keeps the description", strings.Contains(string(stored), "second words"), true)
}
