package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// OwnRuleTurns is how many turns a group may have before they count among those that its tenant's groups share.
const OwnRuleTurns = 16

// Turns counts the versions above a tenant's floor that changed a group's rules or an address's VM, or that added entries to lists.
// Replicas refuse grants by these, so they depend only on the window, and not on how a replica came by it.
type Turns struct {
	// list is oldest first. Frozen ledgers share it, so it only gains at its end and loses at its start.
	list []turn
	// tallies is nil unless the list is long. Only the ledger's writer uses the window's.
	tallies *tallies `cow:"live"`
}

type turn struct {
	version id.Version
	subject subject
}

type subject struct {
	kind policy.OpKind // of the op that starts its facts
	key  uint32
}

type tallies struct {
	of     map[subject]turnTally
	shared int
}

type turnTally struct {
	turns int
	last  id.Version
}

// Turns returns a tenant's. They are valid until the next command.
func (l *Ledger) Turns(t id.Tenant) (turns Turns) {
	if r := l.window(t).recent; r != nil && l.frozen {
		turns.list = r.turns.list
		turns.tallyIfLong()
	} else if r != nil {
		turns = r.turns
	}
	return turns
}

// OfRules counts a group's turns.
func (t Turns) OfRules(g id.Group) int { return t.of(subject{policy.AddRule, uint32(g)}).turns }

// OfVM counts an address's turns.
func (t Turns) OfVM(a policy.Addr) int { return t.of(subject{policy.PutVM, uint32(a)}).turns }

// OfLists counts the turns of all address lists together.
func (t Turns) OfLists() int { return t.of(subject{kind: policy.AddEntries}).turns }

// Shared sums the turns that each group has beyond OwnRuleTurns.
func (t Turns) Shared() int {
	if t.tallies == nil {
		return 0
	}
	return t.tallies.shared
}

func (t Turns) of(s subject) (tally turnTally) {
	if t.tallies != nil {
		return t.tallies.of[s]
	}
	for _, turn := range t.list {
		if turn.subject == s {
			tally = turnTally{tally.turns + 1, turn.version}
		}
	}
	return tally
}

// note takes an op that has changed the facts.
func (t *Turns) note(v id.Version, op *policy.Op) {
	var s subject
	switch op.Kind {
	case policy.AddRule, policy.RemoveRule:
		s = subject{policy.AddRule, uint32(op.Group)}
	case policy.PutVM, policy.DeleteVM:
		s = subject{policy.PutVM, uint32(op.VM.Addr)}
	case policy.AddEntries:
		s = subject{kind: policy.AddEntries}
	default:
		return
	}
	if t.of(s).last == v {
		return
	}
	if t.list = append(t.list, turn{v, s}); t.tallies != nil {
		t.tallies.add(turn{v, s})
	}
	t.tallyIfLong()
}

func (t *Turns) tallyIfLong() {
	if t.tallies == nil && len(t.list) > OwnRuleTurns {
		t.tallies = &tallies{of: make(map[subject]turnTally, len(t.list))}
		for _, turn := range t.list {
			t.tallies.add(turn)
		}
	}
}

// forget drops the turns that the floor has reached.
func (t *Turns) forget(floor id.Version) {
	n := 0
	for ; n < len(t.list) && t.list[n].version <= floor; n++ {
	}
	old := t.list[:n]
	if t.list = t.list[n:]; n > len(t.list) { // It is less work to count the rest afresh, and that frees the memory of a burst.
		t.list, t.tallies = slices.Clone(t.list), nil
		t.tallyIfLong()
		return
	}
	for i := 0; i < n && t.tallies != nil; i++ {
		t.tallies.drop(old[i].subject)
	}
}

func (t *tallies) add(turn turn) {
	tally := turnTally{t.of[turn.subject].turns + 1, turn.version}
	if t.of[turn.subject] = tally; turn.subject.kind == policy.AddRule && tally.turns > OwnRuleTurns {
		t.shared++
	}
}

func (t *tallies) drop(s subject) {
	tally := t.of[s]
	if s.kind == policy.AddRule && tally.turns > OwnRuleTurns {
		t.shared--
	}
	if tally.turns--; tally.turns == 0 {
		delete(t.of, s)
	} else {
		t.of[s] = tally
	}
}
