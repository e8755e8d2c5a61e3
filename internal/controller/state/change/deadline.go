package change

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// timedRules yields, in order, each rule that has a deadline in either form of a group, and whether the forms hold it differently.
func timedRules(was, now *model.Group) iter.Seq2[policy.Rule, bool] {
	return func(yield func(policy.Rule, bool) bool) {
		for a, b := was.Ends, now.Ends; len(a)+len(b) > 0; {
			first := a
			if len(a) == 0 || len(b) > 0 && b[0].Rule.Compare(a[0].Rule) < 0 {
				first = b
			}
			r := first[0].Rule
			inA, inB := model.Leading(a, r), model.Leading(b, r)
			if !yield(r, !slices.Equal(a[:inA], b[:inB]) || was.HoldersOf(r) != now.HoldersOf(r)) {
				return
			}
			a, b = a[inA:], b[inB:]
		}
	}
}

// retimed lists the rules that two forms of a group both allow, but not for equally long.
func retimed(was, now *model.Group) (rules []policy.Rule) {
	if was == nil || now == nil {
		return nil
	}
	for r, differs := range timedRules(was, now) {
		if differs && was.Expires(r) != now.Expires(r) && was.HoldersOf(r) != 0 && now.HoldersOf(r) != 0 {
			rules = append(rules, r)
		}
	}
	return rules
}

// unexpired sorts a list's rules, and leaves out those whose term is over. It also returns the deadlines of the rest.
func (ed *Editor) unexpired(rules []policy.Rule, specs []model.RuleSpec) ([]policy.Rule, map[policy.Rule]model.Deadline, *model.Error) {
	if !slices.ContainsFunc(specs, func(spec model.RuleSpec) bool { return spec.Term != model.Term{} }) {
		return sortedRules(slices.Clone(rules)), nil, nil
	}
	var left []policy.Rule
	ends := map[policy.Rule]model.Deadline{}
	for i, spec := range specs {
		err := ed.checkTerm(spec.Term)
		if err == nil && spec.Term.Over(ed.date()) {
			continue
		}
		if other, listed := ends[rules[i]]; listed && other.Expires != ed.endOf(spec.Term) {
			err = model.Refuse(model.CodeInvalid, "expires", "the rule is listed twice, and not with the same expiry: list it once")
		}
		if err != nil {
			return nil, nil, err.Within(fmt.Sprintf("rules[%d]", i))
		}
		left, ends[rules[i]] = append(left, rules[i]), ed.deadlineOf(spec.Term)
	}
	return sortedRules(left), ends, nil
}

// deadlines completes a group's change, which has all else.
func (r recorder) deadlines(c *model.GroupChange, was, now *model.Group) {
	if len(was.Ends)+len(now.Ends) == 0 {
		return
	}
	sets := now.RuleSets()
	var wasBits, nowBits [1 + model.MaxRuleSets]model.Holders
	for i, set := range sets {
		wasBits[i], nowBits[i] = was.SetTable.Bit(set), now.SetTable.Bit(set)
	}
	for rule, differs := range timedRules(was, now) {
		if was.HoldersOf(rule) != 0 && (c.Before != nil || was.Expires(rule) != now.Expires(rule)) {
			c.EndsBefore = append(c.EndsBefore, model.RuleEnd{Rule: rule, Expires: was.Expires(rule)})
		}
		if !differs {
			continue
		}
		held, before, after := now.HoldersOf(rule), was.DeadlinesOf(rule), now.DeadlinesOf(rule)
		for i, set := range sets {
			from, to := before[bits.TrailingZeros16(uint16(wasBits[i]))], after[bits.TrailingZeros16(uint16(nowBits[i]))]
			if from != to && held&nowBits[i] != 0 {
				c.Deadlines = append(c.Deadlines, model.DeadlineChange{Rule: model.NamedRule{Rule: rule, PeerName: r.name(rule.Peer)}, Set: set, From: from, To: to})
			}
		}
	}
}
