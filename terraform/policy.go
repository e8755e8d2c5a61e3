package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// groupPolicy is some groups with all their rules and members. Each of its writes is one change, so hosts go from what it was to what it is with nothing in between.
// The cluster records which groups are its own: they have its rule set. So a refresh finds whatever a write has done, answered or not.
type groupPolicy struct {
	common
	Groups       types.Map    `tfsdk:"groups"`
	AddressLists types.Map    `tfsdk:"address_lists"`
	GroupIDs     types.Map    `tfsdk:"group_ids"`
	SetID        types.String `tfsdk:"set_id"`
	TakenOver    types.Map    `tfsdk:"taken_over"`
}

const (
	// policyPrefix begins the id of the rule set that a policy has in each of its groups.
	policyPrefix = "policy-"
	// membersMark is an empty rule set. It says that the group's policy has its members too.
	membersMark client.RuleSetID = "members-by-policy"
)

// policyOf is empty for a group that no policy has.
func policyOf(g *client.Group) client.RuleSetID {
	for _, set := range g.RuleSets {
		if isPolicy(string(set.ID)) {
			return set.ID
		}
	}
	return ""
}

// isPolicy takes a rule set's id, or a list's keeper.
func isPolicy(mark string) bool {
	word, is := strings.CutPrefix(mark, policyPrefix)
	return is && len(word) == policyWordLength
}

// policyWordLength sets a policy's rule set apart from one that a person has called, say, policy-office.
const policyWordLength = 16

func policyHasMembers(g *client.Group) bool { return policyOf(g) != "" && hasSet(g, membersMark) }

// checkNoPolicy keeps another resource from a group that a policy has.
func checkNoPolicy(g *client.Group) error {
	if policyOf(g) == "" {
		return nil
	}
	return fmt.Errorf("group %s is in a palisade_policy: take this resource out of the state, with a removed block or `state rm`", g.Name)
}

var policyGroupSchema = schema.NestedAttributeObject{Attributes: map[string]schema.Attribute{
	"description": schema.StringAttribute{Optional: true},
	"rules": schema.MapAttribute{
		ElementType: types.StringType, Optional: true, Validators: []validator.Map{lineValidator[client.Rule]{"rule", ruletext.Parse}},
		Description: `All of its rules, such as "ingress tcp/443 from 0.0.0.0/0", each with its description, which may be empty.`,
	},
	"members": schema.SetAttribute{ElementType: types.StringType, Optional: true, Description: "The ids of all its VMs. Default: VMs join it by their own groups."},
}}

func (*groupPolicy) schema() schema.Schema {
	return schema.Schema{
		Description: "Groups with their rules and members, and address lists. They change at once: no packet passes that both the old and the new deny, and what both allow loses none.",
		Attributes: map[string]schema.Attribute{
			"id":            constant("A word that tells this resource from any other."),
			"set_id":        constant("The rule set that marks its groups, and holds their rules."),
			"groups":        schema.MapNestedAttribute{NestedObject: policyGroupSchema, Required: true, Description: "By name."},
			"address_lists": schema.MapNestedAttribute{NestedObject: policyListSchema, Optional: true, Description: "By name. They change together with the rules."},
			"group_ids":     schema.MapAttribute{ElementType: types.StringType, Computed: true, Description: "By name."},
			"taken_over": schema.MapAttribute{
				ElementType: types.StringType, Computed: true, Description: "The groups and lists that existed before it listed them, in the last apply that had any. An apply takes over no others.",
			},
		},
	}
}

func (*groupPolicy) isNeverReplaced() {}

func (p *groupPolicy) setID() client.RuleSetID { return client.RuleSetID(p.SetID.ValueString()) }

// policyGroup is one group as it is written.
type policyGroup struct {
	name        string
	description types.String
	rules       types.Map
	members     types.Set
}

// groups are by their folded names.
func (p *groupPolicy) groups() map[string]policyGroup {
	all := map[string]policyGroup{}
	for name, value := range p.Groups.Elements() {
		g := unwrittenGroup(name)
		switch object, _ := value.(types.Object); {
		case object.IsUnknown():
			g.rules, g.members = types.MapUnknown(types.StringType), types.SetUnknown(types.StringType)
		case !object.IsNull():
			a := object.Attributes()
			g.description, g.rules, g.members = a["description"].(types.String), a["rules"].(types.Map), a["members"].(types.Set)
		}
		all[fold.Text(name)] = g
	}
	return all
}

func unwrittenGroup(name string) policyGroup {
	return policyGroup{name, types.StringNull(), types.MapNull(types.StringType), types.SetNull(types.StringType)}
}

// memberIDs leaves out those that are not known yet.
func (g policyGroup) memberIDs() (ids []client.VMID) {
	for _, ref := range texts[string](g.members.Elements()) {
		if key, isID := id.ParseVM(ref); isID {
			ids = append(ids, client.VMID(key.String()))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (g policyGroup) knowsMembers() bool {
	return !g.members.IsUnknown() && !slices.ContainsFunc(g.members.Elements(), attr.Value.IsUnknown)
}

// checkReferences allows no name that could pass to another group or VM without the policy's knowledge.
func (p *groupPolicy) checkReferences() error {
	groups := p.groups()
	if len(groups) < len(p.Groups.Elements()) {
		return errors.New("two groups have the same name, but for letter case or spaces: give it once")
	}
	for name, value := range p.Groups.Elements() {
		if value.IsNull() {
			return fmt.Errorf("group %s is null: leave it out, or write {} for a group with no rules", name)
		}
	}
	if err := p.checkListNames(); err != nil {
		return err
	}
	for _, g := range groups {
		for _, r := range parseRules(g.rules) {
			if _, listed := groups[peerName(r)]; !listed && peerName(r) != "" && peerName(r) != defaultGroup {
				return fmt.Errorf("a rule of group %s names the group %s, which this policy does not have: add it, or give the id of a group that is kept elsewhere", g.name, peerName(r))
			}
		}
		for _, member := range g.members.Elements() {
			if _, isID := id.ParseVM(member.(types.String).ValueString()); !isID && !member.IsUnknown() {
				return fmt.Errorf("group %s has the member %s: give a VM's id, such as palisade_vm.web.id, since its name can pass to another", g.name, member)
			}
		}
	}
	return nil
}

func (p *groupPolicy) planDelete(ctx context.Context, c *call) error {
	return checkClaims(ctx, c, claim{Object: p.SetID.ValueString(), Resource: p.ID.ValueString()})
}

func (p *groupPolicy) plan(ctx context.Context, pl *planning, was *groupPolicy) error {
	if pl.replaces != "" {
		return errNeverReplaced
	}
	tried := *p
	if was == nil {
		was = &groupPolicy{TakenOver: types.MapNull(types.StringType)}
		tried.drawSet()
	} else if err := was.planDelete(ctx, pl.call); err != nil || !pl.changes {
		return err
	}
	p.TakenOver = was.TakenOver
	if err := p.checkReferences(); err != nil || p.Groups.IsUnknown() {
		return err
	}
	p.planIDs(was, types.StringUnknown())
	if err := p.giveListNames(pl, was); err != nil {
		return err
	}
	now, err := tried.picture(ctx, pl.connection)
	if err != nil {
		return err
	}
	taken, err := tried.takeover(now, was)
	if err != nil {
		return err
	}
	if len(taken) > 0 {
		p.TakenOver = mapOf(taken)
		pl.warn("The policy takes over what exists already", "That is %s. From now on the policy has all their rules and entries, and deletes any that it ceases to list.", some(slices.Sorted(maps.Keys(taken))))
	}
	if err := p.planReleases(pl, was); err != nil {
		return err
	}
	if edits := tried.edits(now); edits != nil && !p.AddressLists.IsUnknown() {
		return sureRefusal(pl.Check(ctx, append(p.standInLists(pl, now), edits...)), client.CodeNotFound, client.CodeForbidden)
	}
	return nil
}

// planIDs keeps the ids of the groups that stay, and gives the others a stand-in.
func (p *groupPolicy) planIDs(was *groupPolicy, otherwise types.String) {
	ids, formerIDs, formerGroups := map[string]attr.Value{}, was.GroupIDs.Elements(), was.groups()
	for key, g := range p.groups() {
		ids[g.name] = otherwise
		if former := formerIDs[formerGroups[key].name]; former != nil {
			ids[g.name] = former
		}
	}
	p.GroupIDs = types.MapValueMust(types.StringType, ids)
}

func (p *groupPolicy) drawSet() {
	p.SetID = types.StringValue(policyPrefix + drawnWord() + drawnWord())
}

func (p *groupPolicy) create(ctx context.Context, c *call) error {
	p.drawSet()
	p.planIDs(&groupPolicy{}, types.StringNull())
	err := p.update(ctx, c, &groupPolicy{})
	if mayBeMade(err) {
		p.ID = types.StringValue(drawnWord())
	}
	return err
}

// update starts again for as long as a refusal is followed by other edits.
func (p *groupPolicy) update(ctx context.Context, c *call, was *groupPolicy) error {
	var refused []client.Edit
	for {
		now, err := p.picture(ctx, c.connection)
		if err != nil {
			return err
		}
		if err := cmp.Or(p.checkTakeoverShown(now, was), p.checkShown(now, was), p.checkListsShown(now, was)); err != nil {
			return err
		}
		edits := p.edits(now)
		change, err := c.changed(ctx, edits...)
		code := client.CodeOf(err)
		if overtaken := code == client.CodeStale || code == client.CodeNotFound || code == client.CodeInUse || code == client.CodeNameTaken; overtaken && !mayBeMade(err) && !reflect.DeepEqual(edits, refused) {
			refused = edits // A VM may have come or gone since the tenant was read.
			continue
		}
		if err == nil {
			p.noteIDs(now, edits, change)
		}
		return err
	}
}

func (p *groupPolicy) noteIDs(before *tenantPicture, edits []client.Edit, change *client.Change) {
	ids := map[string]client.GroupID{}
	for key, g := range p.groups() {
		if held := before.named[key]; held != nil {
			ids[g.name] = held.ID
		}
	}
	for i, e := range edits {
		if e.CreateGroup != nil {
			ids[e.CreateGroup.Name] = change.Results[i].Group
		}
	}
	p.GroupIDs = mapOf(ids)
}

func (p *groupPolicy) delete(ctx context.Context, c *call) error {
	if c.successor != nil {
		return errNeverReplaced
	}
	err := (&groupPolicy{SetID: p.SetID}).update(ctx, c, p)
	if isMissing(err) { // What is missing is not the policy, so this must not pass for its deletion.
		return errors.New(err.Error())
	}
	return err
}

// importedSet takes an import's id, which is any one of the policy's groups, or an @ and one of its address lists.
func importedSet(ctx context.Context, c *call, ref string) (client.RuleSetID, error) {
	const needless = "%s is in no policy, and needs no import: a policy takes over what it lists"
	if name, isList := strings.CutPrefix(ref, "@"); isList {
		l, err := c.AddressList(ctx, name)
		if err != nil {
			return "", err
		}
		if !isPolicy(l.Keeper) {
			return "", fmt.Errorf(needless, "address list "+l.Name)
		}
		return client.RuleSetID(l.Keeper), nil
	}
	g, err := c.Group(ctx, client.GroupID(ref))
	if err != nil {
		return "", err
	}
	if policyOf(g) == "" {
		return "", fmt.Errorf(needless, "group "+g.Name)
	}
	return policyOf(g), nil
}

func (p *groupPolicy) read(ctx context.Context, c *call) error {
	if p.SetID.IsNull() {
		set, err := importedSet(ctx, c, p.ID.ValueString())
		if err != nil {
			return err
		}
		p.ID, p.SetID = types.StringValue(drawnWord()), types.StringValue(string(set))
	}
	now, err := p.picture(ctx, c.connection)
	if err != nil {
		return err
	}
	p.AddressLists = p.showLists(now)
	kind := policyGroupSchema.Type().(types.ObjectType)
	written, groups, ids := p.groups(), map[string]attr.Value{}, map[string]client.GroupID{}
	for _, held := range now.groupsOf(p.setID()) {
		g, isWritten := written[fold.Text(held.Name)]
		if !isWritten {
			g = unwrittenGroup(held.Name)
		}
		groups[g.name], ids[g.name] = types.ObjectValueMust(kind.AttrTypes, map[string]attr.Value{
			"description": text(g.description, held.Description), "rules": p.showRules(now, held, g.rules), "members": showMembers(now, held, g),
		}), held.ID
	}
	p.Groups, p.GroupIDs = types.MapValueMust(kind, groups), mapOf(ids)
	return nil
}

func (p *groupPolicy) showRules(now *tenantPicture, g *client.Group, written types.Map) types.Map {
	shown, lines := shownRules(written), linesFor(written)
	for _, held := range g.Rules {
		matching := lines(held)
		if peer := now.named[fold.Text(held.PeerName)]; peer != nil && policyOf(peer) != p.setID() && peer.Name != defaultGroup {
			held.PeerName = ""
		}
		shown.add(matching, ruletext.Format(held), descriptionOf(held), held.Term)
	}
	return shown.orUnset(written)
}

func showMembers(now *tenantPicture, held *client.Group, written policyGroup) types.Set {
	switch members := slices.Sorted(maps.Keys(now.members[held.ID])); {
	case !policyHasMembers(held):
		return types.SetNull(types.StringType)
	case written.members.IsNull() || !slices.Equal(members, written.memberIDs()):
		return setOf(members)
	}
	return written.members
}
