package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

func (s *ruleSet) plan(ctx context.Context, p *planning, was *ruleSet) error {
	rules := s.parse()
	isNew := func(r client.Rule) bool { return p.groupNames.has(peerName(r)) }
	nameMoves := p.groupNames.has(s.Group.ValueString())
	stays := was != nil && s.Group.Equal(was.Group) && !nameMoves
	if stays {
		if other, taken := p.sets.planned.LoadOrStore(was.ID.ValueString(), was.setID()); taken && other != was.setID() {
			return fmt.Errorf("two palisade_rules are for the group %s, and each would revoke the other's rules: merge them", s.Group)
		}
		if !p.changes && was.Outside.IsNull() && !slices.ContainsFunc(rules, isNew) {
			return nil
		}
	}
	s.ID, s.SetID, s.PeerIDs = types.StringUnknown(), types.StringUnknown(), types.MapUnknown(types.StringType)
	s.Adopted, s.Outside = types.StringNull(), types.ListNull(types.StringType)
	var err error
	if stays {
		s.ID = was.ID
	} else if s.ID, err = p.pin(ctx, s.Group.ValueString()); err != nil {
		return err
	}
	if err := s.pinPeers(ctx, p, cmp.Or(was, &ruleSet{})); err != nil {
		return err
	}
	if was != nil && !was.SetID.IsNull() {
		s.SetID = was.SetID
	}
	if err := checkRuleQuota(p, rules, cmp.Or(was, &ruleSet{}).parse()); err != nil {
		return err
	}
	// A peer that is not there yet ends the dry run, though only after every text has been checked. So such rules go last.
	trial := &client.GroupSpec{Name: "trial-" + drawnWord(), Rules: slices.DeleteFunc(slices.Clone(rules), isNew)}
	whole := &client.UpdateGroup{Group: client.GroupID(trial.Name), GroupPatch: client.GroupPatch{Rules: &rules}}
	if err := sureRefusal(p.Check(ctx, []client.Edit{{CreateGroup: trial}, {UpdateGroup: whole}})); err != nil {
		return err
	}
	if was != nil || s.Group.IsUnknown() || s.Rules.IsUnknown() || nameMoves {
		return nil
	}
	if p.replaces != "" {
		put := &client.PutRuleSet{Group: client.GroupID(s.Group.ValueString()), Set: client.NewRuleSetID(), RuleSetSpec: client.RuleSetSpec{Rules: trial.Rules}}
		if err := sureRefusal(p.Check(ctx, []client.Edit{{PutRuleSet: put}}), client.CodeNotFound, client.CodeForbidden); err != nil {
			return err
		}
	}
	// This may be the second half of a replacement, which must not destroy the old set and then be refused.
	g, err := p.Group(ctx, client.GroupID(s.Group.ValueString()))
	if err != nil {
		return sureRefusal(err)
	}
	if _, mayGo := p.sets.ownAdopted.Load(g.ID); mayGo {
		return p.outgoingRules.note(g, s.unlisted(g, g.Sets()[0]))
	}
	return s.checkHandMade(g, p.outgoingRules.of(g))
}

// planDelete corrects the plan, which shows all of the group's rules as going.
func (s *ruleSet) planDelete(_ context.Context, c *call) error {
	if outside := texts[string](s.Outside.Elements()); outside != nil {
		c.warn("Some of these rules will stay", "A destroy deletes only the resource's own set. Other sets of group %s allow %s.", s.Group.ValueString(), some(outside))
	}
	return nil
}

// checkRuleQuota refuses a list that alone is over a quota. As the cluster does, it lets one shrink that is over it already.
func checkRuleQuota(p *planning, rules, former []client.Rule) error {
	for _, direction := range []client.Direction{client.Ingress, client.Egress} {
		count := func(rules []client.Rule) int {
			return len(descriptions(slices.DeleteFunc(slices.Clone(rules), func(r client.Rule) bool { return r.Direction != direction })))
		}
		if n, quota := count(rules), min(*p.quota.RulesPerGroup, *p.quota.Rules); n > max(quota, count(former)) {
			return fmt.Errorf("the group would have %d %s rules, and the quota is %d; remove some, or ask the operator for more", n, direction, quota)
		}
	}
	return nil
}
