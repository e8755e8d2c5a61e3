package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// turnsTaken makes changes behind a revocation until one is refused, and loads the state afresh now and then.
func (f *fixture) turnsTaken(edits func(turn int) []change.Edit) int {
	for turn := range 5000 {
		if turn%200 == 199 {
			f.Live = reload(f.t, f.Live)
		}
		if err := f.run(f.edits(edits(turn)...)).Err; err != nil {
			equal(f.t, "the refusal", err.Code, model.CodeWindowFull)
			return turn
		}
	}
	return -1
}

func TestGroupsThatChangeTooOftenTakeOnlyRevocations(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	rule, groups := tcp(22, "0.0.0.0/0"), []string{"a", "b"}
	f.change(createGroup("a", rule), createGroup("b"), createGroup("quiet"), createVM("web", "a", "b"))
	f.clear(f.tenant)
	taken := f.turnsTaken(func(turn int) []change.Edit {
		return []change.Edit{removeRule(groups[turn%2], rule), addRule(groups[1-turn%2], rule)}
	})
	equal(t, "moves of the rule", taken, apply.OwnRuleTurns+apply.SharedRuleTurns/2)
	f.change(addRule("quiet", rule))
	f.change(removeRule("a", rule))
	f.clear(f.tenant)
	f.change(addRule("b", rule))
}

func TestAVMThatChangesTooOftenJoinsNoGroupThatCounts(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	rule, groups := tcp(22, "0.0.0.0/0"), []string{"a", "b"}
	f.change(createGroup("peer"), createGroup("idle"), createGroup("a", rule), createGroup("b", rule, tcp(23, "peer")), createVM("web", "a"), createVM("db"))
	f.clear(f.tenant)
	taken := f.turnsTaken(func(turn int) []change.Edit {
		return []change.Edit{removeMember(groups[turn%2], "web"), addMember(groups[1-turn%2], "web")}
	})
	equal(t, "moves of the VM", taken, apply.MaxVMTurns)
	f.refused(f.edits(addMember("peer", "web")), model.CodeWindowFull)
	f.change(addMember("idle", "web"), addMember("b", "db"))
	f.change(removeMember("a", "web"))
	f.clear(f.tenant)
	f.change(addMember("b", "web"))
}

func TestARuleIsNarrowedThoughGrantsAreRefused(t *testing.T) {
	for name, fill := range map[string]func(turn int) []change.Edit{
		"turns": func(turn int) []change.Edit {
			return []change.Edit{{SetRules: &change.SetRules{Group: named("a"), Rules: []model.RuleSpec{tcp(22, "192.0.2.0/24"), tcp(uint16(100+turn), "0.0.0.0/0")}}}}
		},
		"edits": func(turn int) []change.Edit {
			rules := make([]model.RuleSpec, 200)
			for i := range rules {
				rules[i] = tcp(uint16(i+200*(turn%2)), "0.0.0.0/0")
			}
			return []change.Edit{{SetRules: &change.SetRules{Group: named("b"), Rules: rules}}}
		},
	} {
		f := newFixture(t, 1, "10.0.0.0/24")
		wide := tcp(22, "192.0.2.0/24")
		f.change(createGroup("a", wide), createGroup("b"), createVM("web", "a"))
		f.clear(f.tenant)
		equal(t, name+" fill the window", f.turnsTaken(fill) > 0, true)
		f.refused(f.edits(removeRule("a", wide), addRule("a", tcp(22, "192.0.0.0/16"))), model.CodeWindowFull)
		f.refused(f.edits(removeRule("a", wide), addRule("a", tcp(22, "192.0.2.0/25")), addRule("a", tcp(23, "192.0.2.0/25"))), model.CodeWindowFull)
		f.change(removeRule("a", wide), addRule("a", tcp(22, "192.0.2.0/25")))
	}
}
