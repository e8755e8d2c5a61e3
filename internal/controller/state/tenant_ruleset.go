package state

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A group allows the union of its rule sets, so that a program can replace or delete its rules and touch nobody else's.
// The group stores that union, and beside each rule the sets that hold it. A group with only its own set stores nothing more.

// RuleSetID names a rule set within its group. Its maker chooses it, and so can find the set even if the answer was lost.
type RuleSetID string

const (
	// OwnRuleSet is the set that every group has. It takes the rules that are added with no set named.
	OwnRuleSet RuleSetID = "own"
	// MaxRuleSets is how many sets a group can have beside its own.
	MaxRuleSets = 15
	// Quotas are checked only after a change's last edit, so these two bound its work until then. An edit of a set goes through
	// all its group's rules, and a group needs room for its old rules beside its new ones.
	maxRulesMerged, maxRulesInDraft = 8 * MaxRulesPerChange, 4 * MaxRulesPerGroup
)

// holders has a bit for each set that holds a rule: the lowest for the own set, and then one for each of ruleSets.slots.
type holders uint16

const heldByOwn holders = 1

// ruleSets is nil while a group has only its own set.
type ruleSets struct {
	// slots has the empty id where a set was deleted, but never at its end.
	slots []RuleSetID
	// holders is in the order of Group.Rules, and has no zero.
	holders []holders
}

func (s *ruleSets) clone() *ruleSets {
	if s == nil {
		return nil
	}
	return &ruleSets{slices.Clone(s.slots), slices.Clone(s.holders)}
}

func (s *ruleSets) equal(other *ruleSets) bool {
	return s == other || s != nil && other != nil && slices.Equal(s.slots, other.slots) && slices.Equal(s.holders, other.holders)
}

func (s *ruleSets) pack(p *packer) {
	for i := range packList(p, &s.slots) {
		packText(p, &s.slots[i])
	}
	for i := range packList(p, &s.holders) {
		packNumber(p, &s.holders[i])
	}
}

func (s *ruleSets) named() []RuleSetID {
	if s == nil {
		return nil
	}
	return s.slots
}

// bit is zero for a set that the group lacks.
func (s *ruleSets) bit(set RuleSetID) holders {
	if set == OwnRuleSet {
		return heldByOwn
	}
	if i := slices.Index(s.named(), set); i >= 0 && set != "" {
		return heldByOwn << (i + 1)
	}
	return 0
}

func cleanRuleSetID(set RuleSetID) (RuleSetID, *Error) {
	word, err := cleanWord("set", string(set))
	return RuleSetID(fold.Text(word)), err
}

// RuleSets lists the group's sets, its own first.
func (g *Group) RuleSets() []RuleSetID {
	return slices.DeleteFunc(append([]RuleSetID{OwnRuleSet}, g.sets.named()...), func(set RuleSetID) bool { return set == "" })
}

// HasNamedSets reports whether the group has any set beside its own.
func (g *Group) HasNamedSets() bool { return g.sets != nil }

// RulesIn yields the rules of one of the group's sets, in order.
func (g *Group) RulesIn(set RuleSetID) iter.Seq[policy.Rule] {
	bit := g.sets.bit(set)
	return func(yield func(policy.Rule) bool) {
		for i, r := range g.Rules {
			if g.holdersAt(i)&bit != 0 && !yield(r) {
				return
			}
		}
	}
}

// Restated yields the rules that a later form of the group has too, but with another description or end, be it only in one set.
func (g *Group) Restated(later *Group) iter.Seq[policy.Rule] {
	var sets [][2]holders // each one's bit in either form
	for _, set := range g.RuleSets() {
		sets = append(sets, [2]holders{g.sets.bit(set), later.sets.bit(set)})
	}
	return func(yield func(policy.Rule) bool) {
		for i, r := range g.Rules {
			held, ends, laterEnds := later.holdersOf(r), g.deadlinesOf(r), later.deadlinesOf(r)
			retimes := func(set [2]holders) bool {
				was, now := set[0], set[1]
				return g.holdersAt(i)&was != 0 && held&now != 0 && ends[bits.TrailingZeros16(uint16(was))] != laterEnds[bits.TrailingZeros16(uint16(now))]
			}
			differs := g.Expires(r) != later.Expires(r) || g.RuleDescription(r) != later.RuleDescription(r) || slices.ContainsFunc(sets, retimes)
			if differs && held != 0 && !yield(r) {
				return
			}
		}
	}
}

func (g *Group) holdersAt(i int) holders {
	if !g.HasNamedSets() {
		return heldByOwn
	}
	return g.sets.holders[i]
}

// holdersOf is zero for a rule that the group lacks.
func (g *Group) holdersOf(r policy.Rule) holders {
	if i, found := slices.BinarySearchFunc(g.Rules, r, policy.Rule.Compare); found {
		return g.holdersAt(i)
	}
	return 0
}

func farOverQuota(g *Group) *Error {
	return refuse(CodeQuota, "", "group %s would have %d rules by this edit, which is far over any quota; remove some first", g.Name, len(g.Rules))
}

// editRules is editGroup for an edit of one rule, which may move or search all the others.
func (ed *editor) editRules(ref GroupRef) (*Group, *Error) {
	g, err := ed.editGroup(ref)
	if err == nil && len(g.Rules) > maxRulesInDraft {
		return nil, farOverQuota(g)
	}
	return g, err
}

// editSets is editGroup for an edit of one of the group's sets.
func (ed *editor) editSets(ref GroupRef) (*Group, *Error) {
	g, err := ed.editGroup(ref)
	if err != nil {
		return nil, err
	}
	ed.rulesMerged += len(g.Rules)
	switch {
	case len(g.Rules) > maxRulesInDraft:
		return nil, farOverQuota(g)
	case ed.rulesMerged > maxRulesMerged:
		return nil, refuse(CodeInvalid, "", "each edit of a rule set goes through all its group's rules, and one change can go through at most %d; split it into several", maxRulesMerged)
	}
	return g, nil
}

// The methods below edit a draft's copy of a group, and are the only ones that alter its rules.

func (g *Group) addOwnRule(r policy.Rule) {
	i, had := slices.BinarySearchFunc(g.Rules, r, policy.Rule.Compare)
	if !had {
		g.Rules = slices.Insert(g.Rules, i, r)
	}
	switch {
	case !g.HasNamedSets():
	case had:
		g.sets.holders[i] |= heldByOwn
	default:
		g.sets.holders = slices.Insert(g.sets.holders, i, heldByOwn)
	}
}

// revokeRule takes the rule at an index from every set.
func (g *Group) revokeRule(i int) {
	first, _ := g.findDeadline(g.Rules[i], 0)
	g.deadlines = slices.Delete(g.deadlines, first, first+leading(g.deadlines[first:], g.Rules[i]))
	g.Rules = slices.Delete(g.Rules, i, i+1)
	if g.HasNamedSets() {
		g.sets.holders = slices.Delete(g.sets.holders, i, i+1)
	}
}

// allowOnly makes a sorted list the union. A rule that stays remains in its sets, and a new one goes to the own set.
// A rule that is to end at another time than it would have does so in all its sets.
func (g *Group) allowOnly(rules []policy.Rule, ends map[policy.Rule]deadline) {
	if g.HasNamedSets() {
		held := make([]holders, len(rules))
		for i, r := range rules {
			held[i] = max(g.holdersOf(r), heldByOwn)
		}
		g.sets.holders = held
	}
	g.Rules = rules
	g.forgetRevoked()
	g.setDeadlines(rules, ends, func(r policy.Rule) holders {
		if g.Expires(r) == ends[r].expires {
			return 0
		}
		return g.holdersOf(r)
	})
}

// addSet makes an empty set, and returns its bit.
func (g *Group) addSet(set RuleSetID) (holders, *Error) {
	if !g.HasNamedSets() {
		g.sets = &ruleSets{holders: slices.Repeat([]holders{heldByOwn}, len(g.Rules))}
	}
	switch free := slices.Index(g.sets.slots, ""); {
	case free >= 0:
		g.sets.slots[free] = set
	case len(g.sets.slots) < MaxRuleSets:
		g.sets.slots = append(g.sets.slots, set)
	default:
		return 0, refuse(CodeConflict, "set", "group %s has %d rule sets beside its own, which is the limit; delete one that is no longer used", g.Name, MaxRuleSets)
	}
	return g.sets.bit(set), nil
}

// fillSet gives a set a sorted list of rules. A rule that no set holds any more leaves the group.
func (g *Group) fillSet(bit holders, listed []policy.Rule) {
	most := len(g.Rules) + len(listed)
	rules, held := make([]policy.Rule, 0, most), make([]holders, 0, most)
	add := func(r policy.Rule, by holders) {
		if by != 0 {
			rules, held = append(rules, r), append(held, by)
		}
	}
	for i, r := range g.Rules {
		by := g.holdersAt(i) &^ bit
		for ; len(listed) > 0 && listed[0].Compare(r) <= 0; listed = listed[1:] {
			if listed[0] == r {
				by |= bit
			} else {
				add(listed[0], bit)
			}
		}
		add(r, by)
	}
	for _, r := range listed {
		add(r, bit)
	}
	g.Rules = rules
	if g.HasNamedSets() {
		g.sets.holders = held
	}
	g.forgetRevoked()
}

// forgetRevoked drops what lay beside the rules that have gone.
func (g *Group) forgetRevoked() {
	g.pruneDeadlines()
	g.RuleDescriptions = slices.DeleteFunc(g.RuleDescriptions, func(d RuleDescription) bool { return g.holdersOf(d.Rule) == 0 })
}

// deleteSet takes a set that the group has. It only empties the own set.
func (g *Group) deleteSet(set RuleSetID) {
	g.fillSet(g.sets.bit(set), nil)
	if set == OwnRuleSet {
		return
	}
	s := g.sets
	s.slots[slices.Index(s.slots, set)] = ""
	for len(s.slots) > 0 && s.slots[len(s.slots)-1] == "" {
		s.slots = s.slots[:len(s.slots)-1]
	}
	if len(s.slots) == 0 {
		g.sets = nil
	}
}

// sortedRules sorts in place, and drops copies.
func sortedRules(rules []policy.Rule) []policy.Rule {
	slices.SortFunc(rules, policy.Rule.Compare)
	return slices.Compact(rules)
}

// RuleSetChange is how one of a group's sets changed.
type RuleSetChange struct {
	ID      RuleSetID   `cbor:"1,keyasint"`
	Created bool        `cbor:"2,keyasint,omitempty"`
	Deleted bool        `cbor:"3,keyasint,omitempty"`
	Added   []NamedRule `cbor:"4,keyasint,omitempty"`
	Removed []NamedRule `cbor:"5,keyasint,omitempty"`
}

// ruleSets says nothing of a group that has only its own set, whose changes are those of the group.
func (r recorder) ruleSets(was, now *Group) (changes []RuleSetChange) {
	if !was.HasNamedSets() && !now.HasNamedSets() {
		return nil
	}
	for _, set := range sortedSet(append(was.RuleSets(), now.RuleSets()...)) {
		c := RuleSetChange{ID: set, Created: was.sets.bit(set) == 0, Deleted: now.sets.bit(set) == 0}
		walkChanges(slices.Collect(was.RulesIn(set)), slices.Collect(now.RulesIn(set)), policy.Rule.Compare, func(rule policy.Rule, by int) {
			if named := (NamedRule{Rule: rule, PeerName: r.name(rule.Peer)}); by > 0 {
				c.Added = append(c.Added, named)
			} else {
				c.Removed = append(c.Removed, named)
			}
		})
		if c.Created || c.Deleted || len(c.Added)+len(c.Removed) > 0 {
			changes = append(changes, c)
		}
	}
	return changes
}
