package model

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Each of a group's sets holds a rule until a deadline of its own, and the group allows the rule until the last of those.
// So an hour's access that someone adds by hand never ends the same rule in a program's set.

// RuleDeadline is when one set ceases to hold a rule.
type RuleDeadline struct {
	Rule policy.Rule
	Set  Holders
	Deadline
}

func (g *Group) findDeadline(r policy.Rule, set Holders) (int, bool) {
	return slices.BinarySearchFunc(g.Ends, r, func(d RuleDeadline, r policy.Rule) int { return cmp.Or(d.Rule.Compare(r), cmp.Compare(d.Set, set)) })
}

// Expires returns when the group ceases to allow one of its rules, or zero for never.
func (g *Group) Expires(r policy.Rule) Time { return g.LastDeadline(r).Expires }

func (g *Group) LastDeadline(r policy.Rule) (last Deadline) {
	if g == nil || len(g.Ends) == 0 {
		return last
	}
	var timed Holders
	for i, _ := g.findDeadline(r, 0); i < len(g.Ends) && g.Ends[i].Rule == r; i++ {
		if timed |= g.Ends[i].Set; g.Ends[i].Expires > last.Expires {
			last = g.Ends[i].Deadline
		}
	}
	if timed == 0 || timed != g.HoldersOf(r) {
		return Deadline{}
	}
	return last
}

// ExpiresIn returns when one set ceases to hold a rule, or zero for never.
func (g *Group) ExpiresIn(set RuleSetID, r policy.Rule) Time {
	if i, found := g.findDeadline(r, g.SetTable.Bit(set)); found {
		return g.Ends[i].Expires
	}
	return 0
}

// DeadlinesOf returns a rule's, by the place of each set's bit. The last stands for a set that the group lacks.
func (g *Group) DeadlinesOf(r policy.Rule) (ends [2 + MaxRuleSets]Time) {
	for i, _ := g.findDeadline(r, 0); i < len(g.Ends) && g.Ends[i].Rule == r; i++ {
		ends[bits.TrailingZeros16(uint16(g.Ends[i].Set))] = g.Ends[i].Expires
	}
	return ends
}

// NextDeadline is zero for a group that has none.
func (g *Group) NextDeadline() Time {
	if len(g.Ends) == 0 {
		return 0
	}
	return slices.MinFunc(g.Ends, func(a, b RuleDeadline) int { return cmp.Compare(a.Expires, b.Expires) }).Expires
}

// AllowOp is the op that gives hosts one of the group's rules.
func (g *Group) AllowOp(r policy.Rule) policy.Op {
	return policy.Op{Kind: policy.AddRule, Group: g.ID, Rule: r, Expires: policy.Time(g.Expires(r))}
}

// Leading counts a rule's deadlines at the start of a list.
func Leading(deadlines []RuleDeadline, r policy.Rule) (n int) {
	for n < len(deadlines) && deadlines[n].Rule == r {
		n++
	}
	return n
}

// The methods below edit a draft's copy of a group.

// SetDeadline says until when one set holds a rule. Zero means for good.
func (g *Group) SetDeadline(r policy.Rule, set Holders, end Deadline) {
	switch i, found := g.findDeadline(r, set); {
	case found && end.Expires == 0:
		g.Ends = slices.Delete(g.Ends, i, i+1)
	case found && end.Expires != g.Ends[i].Expires:
		g.Ends[i].Deadline = end
	case !found && end.Expires != 0:
		g.Ends = slices.Insert(g.Ends, i, RuleDeadline{r, set, end})
	}
}

// SetDeadlines is SetDeadline for some sets of each rule of a sorted list, in one pass.
func (g *Group) SetDeadlines(rules []policy.Rule, ends map[policy.Rule]Deadline, setsOf func(policy.Rule) Holders) {
	var merged []RuleDeadline
	rest := g.Ends
	for _, r := range rules {
		for sets := setsOf(r); sets != 0; sets &= sets - 1 {
			set, end := sets&-sets, ends[r]
			for ; len(rest) > 0 && cmp.Or(rest[0].Rule.Compare(r), cmp.Compare(rest[0].Set, set)) <= 0; rest = rest[1:] {
				if rest[0].Rule != r || rest[0].Set != set {
					merged = append(merged, rest[0])
				} else if rest[0].Expires == end.Expires {
					end = rest[0].Deadline
				}
			}
			if end.Expires != 0 {
				merged = append(merged, RuleDeadline{r, set, end})
			}
		}
	}
	g.Ends = slices.Concat(merged, rest)
}

// pruneDeadlines follows the removal of rules from sets.
func (g *Group) pruneDeadlines() {
	kept := g.Ends[:0]
	for rest := g.Ends; len(rest) > 0; {
		n, held := Leading(rest, rest[0].Rule), g.HoldersOf(rest[0].Rule)
		for _, d := range rest[:n] {
			if held&d.Set != 0 {
				kept = append(kept, d)
			}
		}
		rest = rest[n:]
	}
	g.Ends = kept
}

// Expire takes from each set the rules whose time is up.
func (g *Group) Expire(until Time) {
	kept, rest := 0, g.Ends
	for i, r := range g.Rules {
		held := g.HoldersAt(i)
		for ; len(rest) > 0 && rest[0].Rule == r; rest = rest[1:] {
			if rest[0].Expires <= until {
				held &^= rest[0].Set
			}
		}
		if held == 0 {
			continue
		}
		g.Rules[kept] = r
		if g.HasNamedSets() {
			g.SetTable.Holders[kept] = held
		}
		kept++
	}
	g.Rules = g.Rules[:kept]
	if g.HasNamedSets() {
		g.SetTable.Holders = g.SetTable.Holders[:kept]
	}
	g.forgetRevoked()
}

// DeadlineChange says that a set holds a rule until another time than before. Zero stands for never.
type DeadlineChange struct {
	Rule NamedRule `cbor:"1,keyasint"`
	Set  RuleSetID `cbor:"2,keyasint"`
	From Time      `cbor:"3,keyasint,omitempty"`
	To   Time      `cbor:"4,keyasint,omitempty"`
}

// RuleEnd is what Group.Expires gave for a rule.
type RuleEnd struct {
	_       struct{} `cbor:",toarray"`
	Rule    policy.Rule
	Expires Time
}
