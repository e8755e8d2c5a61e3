package state

import (
	"cmp"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Each of a group's sets holds a rule until a deadline of its own, and the group allows the rule until the last of those.
// So an hour's access that someone adds by hand never ends the same rule in a program's set.

// ruleDeadline is when one set ceases to hold a rule.
type ruleDeadline struct {
	rule policy.Rule
	set  holders
	deadline
}

func (g *Group) findDeadline(r policy.Rule, set holders) (int, bool) {
	return slices.BinarySearchFunc(g.deadlines, r, func(d ruleDeadline, r policy.Rule) int { return cmp.Or(d.rule.Compare(r), cmp.Compare(d.set, set)) })
}

// Expires returns when the group ceases to allow one of its rules, or zero for never.
func (g *Group) Expires(r policy.Rule) Time { return g.lastDeadline(r).expires }

func (g *Group) lastDeadline(r policy.Rule) (last deadline) {
	if g == nil || len(g.deadlines) == 0 {
		return last
	}
	var timed holders
	for i, _ := g.findDeadline(r, 0); i < len(g.deadlines) && g.deadlines[i].rule == r; i++ {
		if timed |= g.deadlines[i].set; g.deadlines[i].expires > last.expires {
			last = g.deadlines[i].deadline
		}
	}
	if timed == 0 || timed != g.holdersOf(r) {
		return deadline{}
	}
	return last
}

// ExpiresIn returns when one set ceases to hold a rule, or zero for never.
func (g *Group) ExpiresIn(set RuleSetID, r policy.Rule) Time {
	if i, found := g.findDeadline(r, g.sets.bit(set)); found {
		return g.deadlines[i].expires
	}
	return 0
}

// deadlinesOf returns a rule's, by the place of each set's bit. The last stands for a set that the group lacks.
func (g *Group) deadlinesOf(r policy.Rule) (ends [2 + MaxRuleSets]Time) {
	for i, _ := g.findDeadline(r, 0); i < len(g.deadlines) && g.deadlines[i].rule == r; i++ {
		ends[bits.TrailingZeros16(uint16(g.deadlines[i].set))] = g.deadlines[i].expires
	}
	return ends
}

// nextDeadline is zero for a group that has none.
func (g *Group) nextDeadline() Time {
	if len(g.deadlines) == 0 {
		return 0
	}
	return slices.MinFunc(g.deadlines, func(a, b ruleDeadline) int { return cmp.Compare(a.expires, b.expires) }).expires
}

// allowOp is the op that gives hosts one of the group's rules.
func (g *Group) allowOp(r policy.Rule) policy.Op {
	return policy.Op{Kind: policy.AddRule, Group: g.ID, Rule: r, Expires: policy.Time(g.Expires(r))}
}

// timedRules yields, in order, each rule that has a deadline in either form of a group, and whether the forms hold it differently.
func timedRules(was, now *Group) iter.Seq2[policy.Rule, bool] {
	return func(yield func(policy.Rule, bool) bool) {
		for a, b := was.deadlines, now.deadlines; len(a)+len(b) > 0; {
			first := a
			if len(a) == 0 || len(b) > 0 && b[0].rule.Compare(a[0].rule) < 0 {
				first = b
			}
			r := first[0].rule
			inA, inB := leading(a, r), leading(b, r)
			if !yield(r, !slices.Equal(a[:inA], b[:inB]) || was.holdersOf(r) != now.holdersOf(r)) {
				return
			}
			a, b = a[inA:], b[inB:]
		}
	}
}

// leading counts a rule's deadlines at the start of a list.
func leading(deadlines []ruleDeadline, r policy.Rule) (n int) {
	for n < len(deadlines) && deadlines[n].rule == r {
		n++
	}
	return n
}

// retimed lists the rules that two forms of a group both allow, but not for equally long.
func retimed(was, now *Group) (rules []policy.Rule) {
	if was == nil || now == nil {
		return nil
	}
	for r, differs := range timedRules(was, now) {
		if differs && was.Expires(r) != now.Expires(r) && was.holdersOf(r) != 0 && now.holdersOf(r) != 0 {
			rules = append(rules, r)
		}
	}
	return rules
}

// The methods below edit a draft's copy of a group.

// setDeadline says until when one set holds a rule. Zero means for good.
func (g *Group) setDeadline(r policy.Rule, set holders, end deadline) {
	switch i, found := g.findDeadline(r, set); {
	case found && end.expires == 0:
		g.deadlines = slices.Delete(g.deadlines, i, i+1)
	case found && end.expires != g.deadlines[i].expires:
		g.deadlines[i].deadline = end
	case !found && end.expires != 0:
		g.deadlines = slices.Insert(g.deadlines, i, ruleDeadline{r, set, end})
	}
}

// setDeadlines is setDeadline for some sets of each rule of a sorted list, in one pass.
func (g *Group) setDeadlines(rules []policy.Rule, ends map[policy.Rule]deadline, setsOf func(policy.Rule) holders) {
	var merged []ruleDeadline
	rest := g.deadlines
	for _, r := range rules {
		for sets := setsOf(r); sets != 0; sets &= sets - 1 {
			set, end := sets&-sets, ends[r]
			for ; len(rest) > 0 && cmp.Or(rest[0].rule.Compare(r), cmp.Compare(rest[0].set, set)) <= 0; rest = rest[1:] {
				if rest[0].rule != r || rest[0].set != set {
					merged = append(merged, rest[0])
				} else if rest[0].expires == end.expires {
					end = rest[0].deadline
				}
			}
			if end.expires != 0 {
				merged = append(merged, ruleDeadline{r, set, end})
			}
		}
	}
	g.deadlines = slices.Concat(merged, rest)
}

// pruneDeadlines follows the removal of rules from sets.
func (g *Group) pruneDeadlines() {
	kept := g.deadlines[:0]
	for rest := g.deadlines; len(rest) > 0; {
		n, held := leading(rest, rest[0].rule), g.holdersOf(rest[0].rule)
		for _, d := range rest[:n] {
			if held&d.set != 0 {
				kept = append(kept, d)
			}
		}
		rest = rest[n:]
	}
	g.deadlines = kept
}

// expire takes from each set the rules whose time is up.
func (g *Group) expire(until Time) {
	kept, rest := 0, g.deadlines
	for i, r := range g.Rules {
		held := g.holdersAt(i)
		for ; len(rest) > 0 && rest[0].rule == r; rest = rest[1:] {
			if rest[0].expires <= until {
				held &^= rest[0].set
			}
		}
		if held == 0 {
			continue
		}
		g.Rules[kept] = r
		if g.HasNamedSets() {
			g.sets.holders[kept] = held
		}
		kept++
	}
	g.Rules = g.Rules[:kept]
	if g.HasNamedSets() {
		g.sets.holders = g.sets.holders[:kept]
	}
	g.forgetRevoked()
}

// unexpired sorts a list's rules, and leaves out those whose term is over. It also returns the deadlines of the rest.
func (ed *editor) unexpired(rules []policy.Rule, specs []RuleSpec) ([]policy.Rule, map[policy.Rule]deadline, *Error) {
	if !slices.ContainsFunc(specs, func(spec RuleSpec) bool { return spec.Term != Term{} }) {
		return sortedRules(slices.Clone(rules)), nil, nil
	}
	var left []policy.Rule
	ends := map[policy.Rule]deadline{}
	for i, spec := range specs {
		err := ed.checkTerm(spec.Term)
		if err == nil && spec.Term.Over(ed.date()) {
			continue
		}
		if other, listed := ends[rules[i]]; listed && other.expires != ed.endOf(spec.Term) {
			err = refuse(CodeInvalid, "expires", "the rule is listed twice, and not with the same expiry: list it once")
		}
		if err != nil {
			return nil, nil, err.within(fmt.Sprintf("rules[%d]", i))
		}
		left, ends[rules[i]] = append(left, rules[i]), ed.deadlineOf(spec.Term)
	}
	return sortedRules(left), ends, nil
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

// deadlines completes a group's change, which has all else.
func (r recorder) deadlines(c *GroupChange, was, now *Group) {
	if len(was.deadlines)+len(now.deadlines) == 0 {
		return
	}
	sets := now.RuleSets()
	var wasBits, nowBits [1 + MaxRuleSets]holders
	for i, set := range sets {
		wasBits[i], nowBits[i] = was.sets.bit(set), now.sets.bit(set)
	}
	for rule, differs := range timedRules(was, now) {
		if was.holdersOf(rule) != 0 && (c.Before != nil || was.Expires(rule) != now.Expires(rule)) {
			c.EndsBefore = append(c.EndsBefore, RuleEnd{Rule: rule, Expires: was.Expires(rule)})
		}
		if !differs {
			continue
		}
		held, before, after := now.holdersOf(rule), was.deadlinesOf(rule), now.deadlinesOf(rule)
		for i, set := range sets {
			from, to := before[bits.TrailingZeros16(uint16(wasBits[i]))], after[bits.TrailingZeros16(uint16(nowBits[i]))]
			if from != to && held&nowBits[i] != 0 {
				c.Deadlines = append(c.Deadlines, DeadlineChange{NamedRule{Rule: rule, PeerName: r.name(rule.Peer)}, set, from, to})
			}
		}
	}
}
