package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// ruleSet is one rule set on the server, and watches all the rules of that set's group.
// A resource for each rule could not replace several in one change.
type ruleSet struct {
	common
	Group types.String `tfsdk:"group"`
	// Rules maps lines to descriptions. The framework's time for a set grows with the square of its size.
	Rules   types.Map    `tfsdk:"rules"`
	SetID   types.String `tfsdk:"set_id"`
	Adopted types.String `tfsdk:"adopted_set_id"`
	Outside types.List   `tfsdk:"rules_outside_set"`
	PeerIDs types.Map    `tfsdk:"peer_ids"`
}

func (*ruleSet) schema() schema.Schema {
	return schema.Schema{
		Description: "The rules of one group. They change at once, and what both the old and the new allow loses no packet.",
		Attributes: map[string]schema.Attribute{
			"id":    schema.StringAttribute{Computed: true, Description: "The group's."},
			"group": schema.StringAttribute{Required: true, Description: "An id or a name."},
			"rules": schema.MapAttribute{
				ElementType: types.StringType, Required: true, Validators: []validator.Map{lineValidator[client.Rule]{"rule", ruletext.Parse}},
				Description: `Rules such as "ingress tcp/443 from 0.0.0.0/0", each with its description, which may be empty.`,
			},
			"set_id":         schema.StringAttribute{Computed: true, Description: "The rule set that this resource writes, and that its destroy deletes."},
			"adopted_set_id": schema.StringAttribute{Computed: true, Description: "After an import, the set that holds its rules until the first update."},
			"rules_outside_set": schema.ListAttribute{
				ElementType: types.StringType, Computed: true, Description: "Rules that only other sets hold. An update takes them in if they are listed, and revokes them if not.",
			},
			"peer_ids": schema.MapAttribute{ElementType: types.StringType, Computed: true, Description: "The groups that the names in its rules stand for."},
		},
	}
}

func (s *ruleSet) setID() client.RuleSetID   { return client.RuleSetID(s.SetID.ValueString()) }
func (s *ruleSet) adopted() client.RuleSetID { return client.RuleSetID(s.Adopted.ValueString()) }

// owned returns those of a group's sets that are this resource's.
func (s *ruleSet) owned(g *client.Group) []client.RuleSet {
	adoptedHere := string(g.ID) == s.ID.ValueString()
	return slices.DeleteFunc(slices.Clone(g.Sets()), func(set client.RuleSet) bool {
		return set.ID != s.setID() && (!adoptedHere || set.ID != s.adopted())
	})
}

// find returns the group that has this resource's set. An update that failed, or whose state was lost, may have moved it.
// If the set is nowhere, that is the group in the state.
func (s *ruleSet) find(ctx context.Context, c *call) (*client.Group, error) {
	g, err := c.Group(ctx, client.GroupID(s.ID.ValueString()))
	if err == nil && hasSet(g, s.setID()) || err != nil && !isMissing(err) {
		return g, err
	}
	movedTo, searchErr := c.sets.leftEarlier(ctx, c.connection, s.setID())
	if movedTo != "" {
		return c.Group(ctx, movedTo)
	}
	if searchErr != nil {
		return nil, searchErr
	}
	return g, err
}

func (s *ruleSet) read(ctx context.Context, c *call) error {
	imported := s.Group.IsNull()
	if imported {
		if err := s.adopt(ctx, c); err != nil {
			return err
		}
	}
	g, err := s.find(ctx, c)
	if err != nil {
		return err
	}
	if hasSet(g, s.setID()) {
		s.Adopted = types.StringNull()
	}
	s.ID = types.StringValue(string(g.ID))
	if !names(s.Group.ValueString(), g.ID, g.Name) {
		s.Group = types.StringValue(groupReference(g.ID, g.Name))
	}
	if s.adopted() == client.OwnRuleSet {
		c.sets.ownAdopted.Store(g.ID, true)
	}
	owned := heldBy(s.owned(g))
	// The apply of an import block may also destroy the resource that made the adopted set, so it must move the rules out of that.
	// After `tofu import` the next refresh comes first, and plans nothing.
	if imported {
		owned = nil
	}
	s.show(g, owned)
	return nil
}

// show puts all of a group's rules in the state, as the user wrote them where that means the same.
func (s *ruleSet) show(g *client.Group, owned map[client.RuleID]bool) {
	shown := shownRules(s.Rules)
	matching, peers := linesFor(s.Rules), map[string]client.GroupID{}
	var outside []string
	for _, held := range g.Rules {
		lines := shown.add(matching(held), ruletext.Format(held), descriptionOf(held), held.Term)
		if !owned[held.ID] {
			outside = append(outside, lines...)
		}
		if held.PeerName != "" {
			peers[fold.Text(held.PeerName)] = held.PeerGroup
		}
	}
	s.Rules, s.PeerIDs, s.Outside = shown.withExpired(), mapOf(peers), types.ListNull(types.StringType)
	if outside != nil {
		s.Outside = types.ListValueMust(types.StringType, valuesOf(outside))
	}
}

// adopt reads an import's id, which is GROUP or GROUP/SET. An import writes nothing, so the resource's own set comes with its first update.
func (s *ruleSet) adopt(ctx context.Context, c *call) error {
	ref, named, _ := strings.Cut(s.ID.ValueString(), "/")
	g, err := c.Group(ctx, client.GroupID(ref))
	if err != nil {
		return err
	}
	var ids []client.RuleSetID
	for _, set := range g.Sets() {
		ids = append(ids, set.ID)
	}
	adopted := client.RuleSetID(fold.Text(named))
	if named == "" && len(ids) <= 2 {
		adopted = ids[len(ids)-1] // the own set is first
	}
	if !slices.Contains(ids, adopted) {
		return fmt.Errorf("group %s has the rule sets %v: import one of them, as %[1]s/SET", g.Name, ids)
	}
	s.ID, s.SetID, s.Adopted = types.StringValue(string(g.ID)), types.StringValue(string(client.NewRuleSetID())), types.StringValue(string(adopted))
	return nil
}

// create leaves the id unknown until something is made.
func (s *ruleSet) create(ctx context.Context, c *call) error {
	s.SetID = types.StringValue(string(client.NewRuleSetID()))
	group := s.plannedGroup()
	s.ID = types.StringUnknown()
	for {
		g, rules, err := s.target(ctx, c, group)
		if err == nil {
			err = s.checkHandMade(g, c.outgoingRules.of(g))
		}
		if err != nil {
			return err
		}
		change, standIn, err := c.commit(ctx, []client.Edit{s.put(g, rules)})
		switch {
		case client.CodeOf(err) == client.CodeStale:
			continue
		case standIn != "":
			s.ID = types.StringValue(standIn)
		case err == nil:
			s.ID = types.StringValue(string(g.ID))
			s.warnOfUnlisted(c, g)
			_, err = c.cluster.Wait(ctx, change)
		}
		return err
	}
}

func (s *ruleSet) plannedGroup() client.GroupID {
	return client.GroupID(cmp.Or(s.ID.ValueString(), s.Group.ValueString()))
}

// target returns the group that is to have the rules, and those with their peers by id. It notes the peers in the state.
func (s *ruleSet) target(ctx context.Context, c *call, group client.GroupID) (*client.Group, []client.Rule, error) {
	c.sets.written.Store(s.setID(), true)
	g, err := c.Group(ctx, group)
	if err == nil {
		err = checkNoPolicy(g)
	}
	if err != nil {
		return nil, nil, err
	}
	rules, peers := s.parse(), map[string]client.GroupID{}
	for i, r := range rules {
		name := peerName(r)
		if name != "" && peers[name] == "" {
			peer, err := c.Group(ctx, r.PeerGroup)
			if err != nil {
				return nil, nil, err
			}
			peers[name] = peer.ID
		}
		rules[i].PeerGroup = cmp.Or(peers[name], r.PeerGroup)
	}
	return g, rules, s.notePeers(peers)
}

// put is refused if the group has changed since it was read, so an attempt that arrives late undoes nothing.
func (s *ruleSet) put(g *client.Group, rules []client.Rule) client.Edit {
	return putSet(g, s.setID(), rules)
}

// checkHandMade is for a group that is new to the resource. The plan showed none of its rules, so they can be neither revoked nor left to stand unlisted.
// Other sets may be those of the resources that this one replaces.
func (s *ruleSet) checkHandMade(g *client.Group, outgoing []string) error {
	unlisted := slices.DeleteFunc(s.unlisted(g, g.Sets()[0]), func(line string) bool { return slices.Contains(outgoing, line) })
	if len(unlisted) > 0 {
		return fmt.Errorf("group %s has rules that this resource does not list, such as %q: list them with the ends that they have, or import the group's rules first. "+
			"If it replaces a resource that is imported, or from before release 0.4.0, update that one first", g.Name, unlisted[0])
	}
	return nil
}

func (s *ruleSet) warnOfUnlisted(c *call, g *client.Group) {
	if unlisted := s.unlisted(g, g.Sets()...); unlisted != nil {
		c.warn("A group has other rules", "Another rule set of group %s allows %s. Unless this apply destroys that set, the next plan shows its rules as drift.", g.Name, some(unlisted))
	}
}

func (s *ruleSet) update(ctx context.Context, c *call, was *ruleSet) error {
	s.SetID = was.SetID
	for {
		g, rules, err := s.target(ctx, c, s.plannedGroup())
		if err == nil {
			err = s.checkPeers(c, was)
		}
		if err != nil {
			return err
		}
		former, err := was.find(ctx, c)
		if err != nil && !isMissing(err) {
			return err
		}
		leaves := former != nil && former.ID != g.ID
		arrives := leaves || string(g.ID) != was.ID.ValueString()
		edits := []client.Edit{s.put(g, rules)}
		if arrives {
			err = s.checkHandMade(g, nil)
		} else {
			edits, err = s.amend(c, g, rules, was)
		}
		if err != nil {
			return err
		}
		if leaves {
			deletions, err := was.deletions(c, former)
			if err != nil {
				return err
			}
			edits = append(edits, deletions...)
		}
		err = c.change(ctx, edits...)
		if client.CodeOf(err) == client.CodeStale {
			continue
		}
		if err == nil && leaves {
			was.warnOfRemaining(c, former)
		}
		if err == nil && arrives {
			s.warnOfUnlisted(c, g)
		}
		s.ID = types.StringValue(string(g.ID))
		return err
	}
}

// checkPeers refuses an update if its peers' names may mean other groups than they did in the plan.
func (s *ruleSet) checkPeers(c *call, was *ruleSet) error {
	if was.PeerIDs.IsNull() {
		return errors.New("this state is of an earlier release, and does not say which groups its rules named: plan again, with a refresh")
	}
	now := textsByKey(s.PeerIDs)
	for name, then := range textsByKey(was.PeerIDs) {
		if peer := now[name]; peer != "" && then != "" && peer != then && !c.groupNames.has(name) {
			return namePassedOn(name)
		}
	}
	return nil
}

// amend returns the edits that do what the plan showed, and no more: a rule that someone has since added, revoked, described or given another end stays so.
// A rule that only another set held is taken in even if this run has just deleted that set.
func (s *ruleSet) amend(c *call, g *client.Group, rules []client.Rule, was *ruleSet) ([]client.Edit, error) {
	deleted, err := c.deletedSets.rulesOf(g)
	if err != nil {
		return nil, err
	}
	shown, outside := was.shown()
	wanted, held := descriptions(rules), descriptions(g.Rules)
	var put []client.Rule
	var edits []client.Edit
	shownEnds, heldEnds, ownEnds := ends(was.shownRules()), ends(g.Rules), ends(rulesIn(g, was.owned(g)...))
	for _, r := range rules {
		key := keyOf(r)
		_, isHeld := held[key]
		description, wasShown := shown[key]
		if wasShown && !isHeld && (!outside[key] || !deleted[markOfRule(r)]) {
			continue
		}
		if wasShown && isHeld && description == wanted[key] {
			r.Description = nil
		}
		switch {
		case !isHeld || r.Expires.Equal(heldEnds[key]):
		case wasShown && r.Expires.Equal(shownEnds[key]):
			if end, isOwn := ownEnds[key]; isOwn { // Another set's later end must go when that set does.
				r.Expires = end
			} else if outlasts(r.Expires, heldEnds[key]) {
				r.Expires = heldEnds[key]
			}
		case wasShown: // Another set would keep it beyond its new end.
			edits, heldEnds[key] = append(edits, client.Edit{RemoveRule: &client.RemoveRule{Group: g.ID, Rule: &r}}), r.Expires
			r.Description = cmp.Or(r.Description, new(held[key]))
		}
		put = append(put, r)
	}
	edits = append(edits, s.put(g, put))

	others := heldBy(slices.DeleteFunc(slices.Clone(g.Sets()), func(set client.RuleSet) bool { return set.ID == s.setID() }))
	for _, r := range g.Rules {
		_, wasShown := shown[keyOf(r)]
		_, isWanted := wanted[keyOf(r)]
		if wasShown && !isWanted && others[r.ID] {
			edits = append(edits, client.Edit{RemoveRule: &client.RemoveRule{Group: g.ID, ID: r.ID}})
		}
	}
	switch adopted := was.adopted(); {
	case adopted == client.OwnRuleSet:
		edits = append(edits, client.Edit{PutRuleSet: &client.PutRuleSet{Group: g.ID, Set: adopted, RuleSetSpec: client.RuleSetSpec{Rules: was.addedSince(g)}}})
	case hasSet(g, adopted):
		edits = append(edits, client.Edit{DeleteRuleSet: &client.DeleteRuleSet{Group: g.ID, Set: adopted}})
	}
	return edits, nil
}

// addedSince returns the rules of the group's own set that the state, and so the plan, did not show.
func (s *ruleSet) addedSince(g *client.Group) (added []client.Rule) {
	if s.PeerIDs.IsNull() { // without a refresh, an old state cannot tell which rules it showed
		return nil
	}
	shown, _ := s.shown()
	for _, r := range rulesIn(g, g.Sets()[0]) {
		if _, wasShown := shown[keyOf(r)]; !wasShown {
			added = append(added, r)
		}
	}
	return added
}

// deletions take the resource's sets from a group. An own set that it has adopted keeps what was added by hand since the plan.
func (s *ruleSet) deletions(c *call, g *client.Group) (edits []client.Edit, _ error) {
	for _, set := range s.owned(g) {
		if err := c.deletedSets.note(g, set); err != nil {
			return nil, err
		}
		edit := deleteSet(g, set.ID)
		if set.ID == client.OwnRuleSet {
			edit = putSet(g, set.ID, s.addedSince(g))
		}
		edits = append(edits, edit)
	}
	return edits, nil
}

// delete takes only the resource's own set. Terraform does not say whether this ends a replacement, whose new set must stay.
func (s *ruleSet) delete(ctx context.Context, c *call) error {
	if s.isUnanswered() {
		if err := s.settle(ctx, c); err != nil {
			return err
		}
	}
	for {
		g, err := s.find(ctx, c)
		if err != nil {
			return err
		}
		edits, err := s.deletions(c, g)
		if err != nil {
			return err
		}
		err = errMissing
		if edits != nil {
			err = c.change(ctx, edits...)
		}
		if err == nil || isMissing(err) {
			s.warnOfRemaining(c, g)
		}
		if client.CodeOf(err) != client.CodeStale {
			return err
		}
	}
}

// warnOfRemaining names what a group still allows once this resource has left it, but for the sets that this run has written.
func (s *ruleSet) warnOfRemaining(c *call, g *client.Group) {
	owned := s.owned(g)
	var sets, lines []string
	for _, set := range g.Sets() {
		_, written := c.sets.written.Load(set.ID)
		if slices.ContainsFunc(owned, func(o client.RuleSet) bool { return o.ID == set.ID }) {
			set.Rules = nil
			if set.ID == client.OwnRuleSet {
				for _, r := range s.addedSince(g) {
					set.Rules = append(set.Rules, r.ID)
				}
			}
		}
		if !written && len(set.Rules) > 0 {
			sets, lines = append(sets, string(set.ID)), append(lines, new(ruleSet).unlisted(g, set)...)
		}
	}
	if sets != nil {
		c.warn("A group still has rules", "Group %s still allows %s, by rule sets that are not this resource's. To revoke that, run: palisade rule-set delete %[1]s %[3]s",
			g.Name, some(lines), strings.Join(sets, " "))
	}
}

// settle learns which group an unanswered create gave its set, if any. To repeat the create would grant its rules.
func (s *ruleSet) settle(ctx context.Context, c *call) error {
	arrived, err := c.spend(ctx, s.ID.ValueString(), client.GroupID(s.Group.ValueString()))
	if err != nil {
		return err
	}
	if !s.Adopted.IsNull() {
		return s.settleOld(ctx, c, arrived)
	}
	groups, err := groupsBySet(ctx, c.connection)
	if err != nil {
		return err
	}
	if groups[s.setID()] == "" {
		return errMissing
	}
	s.ID = types.StringValue(string(groups[s.setID()]))
	return nil
}
