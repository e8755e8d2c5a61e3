package model

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// RuleDescription is a tenant's words for a rule. It lies beside the rule and not in it, so it is
// no part of the rule's identity, and nothing that goes to hosts has room for it.
type RuleDescription struct {
	Rule policy.Rule
	Text string
}

func (g *Group) findDescription(r policy.Rule) (int, bool) {
	return slices.BinarySearchFunc(g.RuleDescriptions, r, func(d RuleDescription, r policy.Rule) int { return d.Rule.Compare(r) })
}

// RuleDescription returns a rule's description, or "".
func (g *Group) RuleDescription(r policy.Rule) string {
	if i, found := g.findDescription(r); found {
		return g.RuleDescriptions[i].Text
	}
	return ""
}

// DescribeRule sets a description in a draft's copy of a group. The empty text removes it.
func (g *Group) DescribeRule(r policy.Rule, text string) *Error {
	text, err := CleanText("description", text, MaxTextLength)
	if err != nil {
		return err
	}
	switch i, found := g.findDescription(r); {
	case found && text == "":
		g.RuleDescriptions = slices.Delete(g.RuleDescriptions, i, i+1)
	case found:
		g.RuleDescriptions[i].Text = text
	case text != "":
		g.RuleDescriptions = slices.Insert(g.RuleDescriptions, i, RuleDescription{r, text})
	}
	return nil
}

// DescribeRules replaces all of a group's descriptions. The rules are those that the specs resolve to.
func (g *Group) DescribeRules(rules []policy.Rule, specs []RuleSpec) *Error {
	texts := map[policy.Rule]string{}
	for i, spec := range specs {
		if spec.Description == nil || *spec.Description == "" {
			continue
		}
		text, err := CleanText("description", *spec.Description, MaxTextLength)
		if earlier := texts[rules[i]]; err == nil && earlier != "" && earlier != text {
			err = Refuse(CodeInvalid, "description", "the rule is listed twice, once described as %q: list it once", earlier)
		}
		if err != nil {
			return err.Within(fmt.Sprintf("rules[%d]", i))
		}
		texts[rules[i]] = text
	}
	g.RuleDescriptions = nil
	g.MergeDescriptions(texts)
	return nil
}

// MergeDescriptions is describeRule for many clean texts.
func (g *Group) MergeDescriptions(texts map[policy.Rule]string) {
	if len(texts) == 0 {
		return
	}
	g.RuleDescriptions = slices.DeleteFunc(g.RuleDescriptions, func(d RuleDescription) bool {
		_, replaced := texts[d.Rule]
		return replaced
	})
	for r, text := range texts {
		if text != "" {
			g.RuleDescriptions = append(g.RuleDescriptions, RuleDescription{r, text})
		}
	}
	slices.SortFunc(g.RuleDescriptions, func(a, b RuleDescription) int { return a.Rule.Compare(b.Rule) })
}
