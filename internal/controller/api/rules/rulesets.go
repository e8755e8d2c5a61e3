package rules

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// InRuleSet is the input of the routes about one rule set.
type InRuleSet struct {
	InGroup
	Set client.RuleSetID `path:"set" doc:"A word that its maker chooses, or own."`
}

func (s routes) ruleSetRoutes() {
	const one = frame.TenantPath + "/groups/{group}/rule-sets/{set}"
	frame.Route(s.Server, frame.Op("put-rule-set", "PUT "+one, frame.Members, "Make a rule set, or replace its rules"),
		func(ctx context.Context, in *struct {
			edits.Editing
			InRuleSet
			Body client.RuleSetSpec
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{PutRuleSet: &client.PutRuleSet{Group: in.Group, Set: in.Set, RuleSetSpec: in.Body}})
		})
	frame.Route(s.Server, frame.Op("delete-rule-set", "DELETE "+one, frame.Members, "Delete a rule set, and revoke the rules that no other holds"),
		func(ctx context.Context, in *struct {
			edits.Editing
			InRuleSet
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{DeleteRuleSet: &client.DeleteRuleSet{Group: in.Group, Set: in.Set}})
		})
}

// describeRuleSets takes the rules that describeGroup has made, so that a rule's id is worked out once however many sets hold it.
func describeRuleSets(cal model.Calendar, g *model.Group, described []client.Rule) (sets []client.RuleSet) {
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
