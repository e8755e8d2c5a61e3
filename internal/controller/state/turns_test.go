package state

import "testing"

// turnsTaken makes changes behind a revocation until one is refused, and loads the state afresh now and then.
func (f *fixture) turnsTaken(edits func(turn int) []Edit) int {
	for turn := range 5000 {
		if turn%200 == 199 {
			f.State = reload(f.t, f.State)
		}
		if err := f.run(f.edits(edits(turn)...)).Err; err != nil {
			equal(f.t, "the refusal", err.Code, CodeWindowFull)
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
	taken := f.turnsTaken(func(turn int) []Edit {
		return []Edit{removeRule(groups[turn%2], rule), addRule(groups[1-turn%2], rule)}
	})
	equal(t, "moves of the rule", taken, ownRuleTurns+sharedRuleTurns/2)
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
	taken := f.turnsTaken(func(turn int) []Edit {
		return []Edit{removeMember(groups[turn%2], "web"), addMember(groups[1-turn%2], "web")}
	})
	equal(t, "moves of the VM", taken, maxVMTurns)
	f.refused(f.edits(addMember("peer", "web")), CodeWindowFull)
	f.change(addMember("idle", "web"), addMember("b", "db"))
	f.change(removeMember("a", "web"))
	f.clear(f.tenant)
	f.change(addMember("b", "web"))
}
