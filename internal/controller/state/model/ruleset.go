package model

import (
	"iter"
	"math/bits"
	"slices"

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
	MaxRulesMerged, MaxRulesInDraft = 8 * MaxRulesPerChange, 4 * MaxRulesPerGroup
)

// Holders has a bit for each set that holds a rule: the lowest for the own set, and then one for each of RuleSets.Slots.
type Holders uint16

const HeldByOwn Holders = 1

// RuleSets is nil while a group has only its own set.
type RuleSets struct {
	// Slots has the empty id where a set was deleted, but never at its end.
	Slots []RuleSetID
	// Holders is in the order of Group.Rules, and has no zero.
	Holders []Holders
}

func (s *RuleSets) Clone() *RuleSets {
	if s == nil {
		return nil
	}
	return &RuleSets{slices.Clone(s.Slots), slices.Clone(s.Holders)}
}

func (s *RuleSets) Equal(other *RuleSets) bool {
	return s == other || s != nil && other != nil && slices.Equal(s.Slots, other.Slots) && slices.Equal(s.Holders, other.Holders)
}

func (s *RuleSets) named() []RuleSetID {
	if s == nil {
		return nil
	}
	return s.Slots
}

// Bit is zero for a set that the group lacks.
func (s *RuleSets) Bit(set RuleSetID) Holders {
	if set == OwnRuleSet {
		return HeldByOwn
	}
	if i := slices.Index(s.named(), set); i >= 0 && set != "" {
		return HeldByOwn << (i + 1)
	}
	return 0
}

// RuleSets lists the group's sets, its own first.
func (g *Group) RuleSets() []RuleSetID {
	return slices.DeleteFunc(append([]RuleSetID{OwnRuleSet}, g.SetTable.named()...), func(set RuleSetID) bool { return set == "" })
}

// HasNamedSets reports whether the group has any set beside its own.
func (g *Group) HasNamedSets() bool { return g.SetTable != nil }

// RulesIn yields the rules of one of the group's sets, in order.
func (g *Group) RulesIn(set RuleSetID) iter.Seq[policy.Rule] {
	bit := g.SetTable.Bit(set)
	return func(yield func(policy.Rule) bool) {
		for i, r := range g.Rules {
			if g.HoldersAt(i)&bit != 0 && !yield(r) {
				return
			}
		}
	}
}

// Restated yields the rules that a later form of the group has too, but with another description or end, be it only in one set.
func (g *Group) Restated(later *Group) iter.Seq[policy.Rule] {
	var sets [][2]Holders // each one's bit in either form
	for _, set := range g.RuleSets() {
		sets = append(sets, [2]Holders{g.SetTable.Bit(set), later.SetTable.Bit(set)})
	}
	return func(yield func(policy.Rule) bool) {
		for i, r := range g.Rules {
			held, ends, laterEnds := later.HoldersOf(r), g.DeadlinesOf(r), later.DeadlinesOf(r)
			retimes := func(set [2]Holders) bool {
				was, now := set[0], set[1]
				return g.HoldersAt(i)&was != 0 && held&now != 0 && ends[bits.TrailingZeros16(uint16(was))] != laterEnds[bits.TrailingZeros16(uint16(now))]
			}
			differs := g.Expires(r) != later.Expires(r) || g.RuleDescription(r) != later.RuleDescription(r) || slices.ContainsFunc(sets, retimes)
			if differs && held != 0 && !yield(r) {
				return
			}
		}
	}
}

func (g *Group) HoldersAt(i int) Holders {
	if !g.HasNamedSets() {
		return HeldByOwn
	}
	return g.SetTable.Holders[i]
}

// HoldersOf is zero for a rule that the group lacks.
func (g *Group) HoldersOf(r policy.Rule) Holders {
	if i, found := slices.BinarySearchFunc(g.Rules, r, policy.Rule.Compare); found {
		return g.HoldersAt(i)
	}
	return 0
}

// The methods below edit a draft's copy of a group, and are the only ones that alter its rules.

func (g *Group) AddOwnRule(r policy.Rule) {
	i, had := slices.BinarySearchFunc(g.Rules, r, policy.Rule.Compare)
	if !had {
		g.Rules = slices.Insert(g.Rules, i, r)
	}
	switch {
	case !g.HasNamedSets():
	case had:
		g.SetTable.Holders[i] |= HeldByOwn
	default:
		g.SetTable.Holders = slices.Insert(g.SetTable.Holders, i, HeldByOwn)
	}
}

// RevokeRule takes the rule at an index from every set.
func (g *Group) RevokeRule(i int) {
	first, _ := g.findDeadline(g.Rules[i], 0)
	g.Ends = slices.Delete(g.Ends, first, first+Leading(g.Ends[first:], g.Rules[i]))
	g.Rules = slices.Delete(g.Rules, i, i+1)
	if g.HasNamedSets() {
		g.SetTable.Holders = slices.Delete(g.SetTable.Holders, i, i+1)
	}
}

// AllowOnly makes a sorted list the union. A rule that stays remains in its sets, and a new one goes to the own set.
// A rule that is to end at another time than it would have does so in all its sets.
func (g *Group) AllowOnly(rules []policy.Rule, ends map[policy.Rule]Deadline) {
	if g.HasNamedSets() {
		held := make([]Holders, len(rules))
		for i, r := range rules {
			held[i] = max(g.HoldersOf(r), HeldByOwn)
		}
		g.SetTable.Holders = held
	}
	g.Rules = rules
	g.forgetRevoked()
	g.SetDeadlines(rules, ends, func(r policy.Rule) Holders {
		if g.Expires(r) == ends[r].Expires {
			return 0
		}
		return g.HoldersOf(r)
	})
}

// AddSet makes an empty set, and returns its bit.
func (g *Group) AddSet(set RuleSetID) (Holders, *Error) {
	if !g.HasNamedSets() {
		g.SetTable = &RuleSets{Holders: slices.Repeat([]Holders{HeldByOwn}, len(g.Rules))}
	}
	switch free := slices.Index(g.SetTable.Slots, ""); {
	case free >= 0:
		g.SetTable.Slots[free] = set
	case len(g.SetTable.Slots) < MaxRuleSets:
		g.SetTable.Slots = append(g.SetTable.Slots, set)
	default:
		return 0, Refuse(CodeConflict, "set", "group %s has %d rule sets beside its own, which is the limit; delete one that is no longer used", g.Name, MaxRuleSets)
	}
	return g.SetTable.Bit(set), nil
}

// FillSet gives a set a sorted list of rules. A rule that no set holds any more leaves the group.
func (g *Group) FillSet(bit Holders, listed []policy.Rule) {
	most := len(g.Rules) + len(listed)
	rules, held := make([]policy.Rule, 0, most), make([]Holders, 0, most)
	add := func(r policy.Rule, by Holders) {
		if by != 0 {
			rules, held = append(rules, r), append(held, by)
		}
	}
	for i, r := range g.Rules {
		by := g.HoldersAt(i) &^ bit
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
		g.SetTable.Holders = held
	}
	g.forgetRevoked()
}

// forgetRevoked drops what lay beside the rules that have gone.
func (g *Group) forgetRevoked() {
	g.pruneDeadlines()
	g.RuleDescriptions = slices.DeleteFunc(g.RuleDescriptions, func(d RuleDescription) bool { return g.HoldersOf(d.Rule) == 0 })
}

// DeleteSet takes a set that the group has. It only empties the own set.
func (g *Group) DeleteSet(set RuleSetID) {
	g.FillSet(g.SetTable.Bit(set), nil)
	if set == OwnRuleSet {
		return
	}
	s := g.SetTable
	s.Slots[slices.Index(s.Slots, set)] = ""
	for len(s.Slots) > 0 && s.Slots[len(s.Slots)-1] == "" {
		s.Slots = s.Slots[:len(s.Slots)-1]
	}
	if len(s.Slots) == 0 {
		g.SetTable = nil
	}
}

// RuleSetChange is how one of a group's sets changed.
type RuleSetChange struct {
	ID      RuleSetID   `cbor:"1,keyasint"`
	Created bool        `cbor:"2,keyasint,omitempty"`
	Deleted bool        `cbor:"3,keyasint,omitempty"`
	Added   []NamedRule `cbor:"4,keyasint,omitempty"`
	Removed []NamedRule `cbor:"5,keyasint,omitempty"`
}
