package api

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// InRuleSet is the input of the routes about one rule set.
type InRuleSet struct {
	InGroup
	Set client.RuleSetID `path:"set" doc:"A word that its maker chooses, or own."`
}

func (s *Server) ruleSetRoutes() {
	const one = tenantPath + "/groups/{group}/rule-sets/{set}"
	route(s, op("put-rule-set", "PUT "+one, members, "Make a rule set, or replace its rules"),
		func(ctx context.Context, in *struct {
			Editing
			InRuleSet
			Body client.RuleSetSpec
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{PutRuleSet: &client.PutRuleSet{Group: in.Group, Set: in.Set, RuleSetSpec: in.Body}})
		})
	route(s, op("delete-rule-set", "DELETE "+one, members, "Delete a rule set, and revoke the rules that no other holds"),
		func(ctx context.Context, in *struct {
			Editing
			InRuleSet
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{DeleteRuleSet: &client.DeleteRuleSet{Group: in.Group, Set: in.Set}})
		})
}

func compilePutRuleSet(put *client.PutRuleSet, out *state.Edit) (err error) {
	if put.Rules == nil {
		return fail(client.CodeInvalid, "rules", "give the set's rules, or [] for none")
	}
	out.PutRuleSet = &state.PutRuleSet{Group: groupRef(put.Group), Set: state.RuleSetID(put.Set)}
	if out.PutRuleSet.Rules, err = compileRules(put.Rules); err != nil {
		return err
	}
	out.IfVersion, err = parseETag(put.IfMatch)
	return err
}

func compileDeleteRuleSet(d *client.DeleteRuleSet, out *state.Edit) (err error) {
	out.DeleteRuleSet = &state.DeleteRuleSet{Group: groupRef(d.Group), Set: state.RuleSetID(d.Set)}
	out.IfVersion, err = parseETag(d.IfMatch)
	return err
}

// describeRuleSets takes the rules that describeGroup has made, so that a rule's id is worked out once however many sets hold it.
func describeRuleSets(cal state.Calendar, g *state.Group, described []client.Rule) (sets []client.RuleSet) {
	if !g.HasNamedSets() {
		return nil
	}
	for _, set := range g.RuleSets() {
		out, at := client.RuleSet{ID: client.RuleSetID(set), Rules: []client.RuleID{}, Ends: map[client.RuleID]time.Time{}}, 0
		for r := range g.RulesIn(set) {
			for g.Rules[at] != r {
				at++
			}
			out.Rules = append(out.Rules, described[at].ID)
			if end := g.ExpiresIn(set, r); end != 0 {
				out.Ends[described[at].ID] = cal.Until(end).Time()
			}
		}
		sets = append(sets, out)
	}
	return sets
}

// ruleSets words a change of a group's sets. What the group allows has details of its own.
func (all *details) ruleSets(c *state.GroupChange, about client.AuditDetail) {
	for _, set := range c.Sets {
		about.RuleSet, about.Rule = client.RuleSetID(set.ID), nil
		if set.Created {
			all.add(about, "create_rule_set", "create rule set %s in group %s", set.ID, about.GroupName)
		}
		if set.Deleted {
			all.add(about, "delete_rule_set", "delete rule set %s from group %s", set.ID, about.GroupName)
		}
		rules := func(action, format string, some []state.NamedRule) {
			for _, r := range some {
				about.Rule = describeNamedRule(c.ID, r)
				all.add(about, action, format, ruletext.Format(*about.Rule), set.ID, about.GroupName)
			}
		}
		rules("remove_from_rule_set", "take %s from rule set %s of group %s", set.Removed)
		rules("add_to_rule_set", "put %s in rule set %s of group %s", set.Added)
	}
}
