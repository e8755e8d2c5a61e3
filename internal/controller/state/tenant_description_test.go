package state

import (
	"bytes"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Hosts are sent only what the ledger holds.
func TestDescriptionsNeverReachTheLedger(t *testing.T) {
	ledgerAfter := func(first, second *string) ([]byte, *fixture) {
		f, web := newFixture(t, 1, "10.0.0.0/24"), GroupRef{Name: "web"}
		rule := policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 443, Hi: 443}
		f.change(Edit{CreateGroup: &CreateGroup{Name: "web", Rules: []RuleSpec{{Rule: rule, Description: first}}}},
			Edit{CreateVM: &CreateVM{Name: "a", Groups: []GroupRef{web}}})
		f.change(Edit{AddRule: &AddRule{Group: web, Rule: RuleSpec{Rule: rule, Description: second}}})
		return f.ledger.Snapshot()(), f
	}
	plain, _ := ledgerAfter(nil, nil)
	described, f := ledgerAfter(new("first words"), new("second words"))
	equal(t, "the ledgers are the same", bytes.Equal(plain, described), true)
	stored := snapshot(t, must(Load(bytes.NewReader(snapshot(t, f.State)))))
	equal(t, "a snapshot keeps the description", strings.Contains(string(stored), "second words"), true)
}
