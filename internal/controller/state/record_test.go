package state

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

// The trail in an old snapshot has an entry for each record that the same log leaves now.
func TestOldTrailsAreCarriedOver(t *testing.T) {
	s, want := New(), []Record(nil)
	for line := range strings.FieldsSeq(string(must(os.ReadFile(goldenCommands)))) {
		want = append(want, s.Apply(must(Decode(must(hex.DecodeString(line))))).Records...)
	}
	want = slices.DeleteFunc(want, func(r Record) bool { return r.Confirms != nil || r.Tenant != 0 })
	var trails []string
	for _, file := range []string{goldenSnapshot1, goldenSnapshot2} {
		loaded := must(Load(bytes.NewReader(must(os.ReadFile(file)))))
		trail := loaded.TakeOldTrail()
		for _, r := range want {
			equal(t, fmt.Sprint(file, " has ", r.What), slices.ContainsFunc(trail, func(old Record) bool {
				return old.Old && old.Version == r.Version && old.At == r.At && old.Actor == r.Actor && old.Tenant == 0
			}), true)
		}
		trails = append(trails, fmt.Sprint(trail))
		equal(t, "entries left", len(loaded.TakeOldTrail()), 0)
	}
	equal(t, "both formats give one trail", len(want) > 10 && trails[0] == trails[1], true)
}

func TestUndoingLargeChangesSoonMeetsAWholeList(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	since := 0
	for n := range 200 {
		rules := make([]RuleSpec, 150)
		for i := range rules {
			rules[i] = tcp(uint16(n*len(rules)+i), "default")
		}
		since++
		if f.change(Edit{SetRules: &SetRules{Group: GroupRef{Name: "default"}, Rules: rules}}).Records[0].Groups[0].Before != nil {
			since = 0
		}
		if since > 20 {
			t.Fatalf("%d changes in a row replaced every rule, and none has the whole list", since)
		}
	}
}
