package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// tenantPicture is a tenant's groups and VMs, as they were just read.
type tenantPicture struct {
	groups  []client.Group
	vms     []client.VM
	named   map[string]*client.Group // by folded name
	nameOf  map[client.GroupID]string
	members map[client.GroupID]map[client.VMID]bool
	// lists are by name. Only those that readLists was asked for have their entries.
	lists map[string]*client.AddressList
	// blocks and ranges are read only for the search for leaks.
	blocks []client.Block
	ranges []policy.Prefix
}

func pictureOf(ctx context.Context, c *connection) (*tenantPicture, error) {
	groups, err := client.All(c.Groups(ctx))
	if err != nil {
		return nil, err
	}
	vms, err := client.All(c.VMs(ctx, client.VMFilter{}))
	return newPicture(groups, vms), err
}

func newPicture(groups []client.Group, vms []client.VM) *tenantPicture {
	t := &tenantPicture{groups: groups, vms: vms, named: map[string]*client.Group{}, nameOf: map[client.GroupID]string{}, members: map[client.GroupID]map[client.VMID]bool{}}
	for i, g := range groups {
		t.named[fold.Text(g.Name)], t.nameOf[g.ID] = &groups[i], fold.Text(g.Name)
	}
	for _, v := range vms {
		for _, g := range v.Groups {
			if t.members[g] == nil {
				t.members[g] = map[client.VMID]bool{}
			}
			t.members[g][v.ID] = true
		}
	}
	return t
}

func (t *tenantPicture) groupsOf(policy client.RuleSetID) (groups []*client.Group) {
	for i := range t.groups {
		if policyOf(&t.groups[i]) == policy {
			groups = append(groups, &t.groups[i])
		}
	}
	return groups
}

// aspect is one thing that a plan can show of a group, in words that do not depend on how it was written.
type aspect struct {
	kind aspectKind
	of   string
}

type aspectKind string

const (
	aspectExists          aspectKind = "the group itself"
	aspectDescription     aspectKind = "the description"
	aspectRule            aspectKind = "the rule"
	aspectRuleDescription aspectKind = "the description of the rule"
	aspectMember          aspectKind = "the member"
	aspectList            aspectKind = "the list itself"
	aspectEntry           aspectKind = "the entry"
)

func (a aspect) String() string { return strings.TrimSpace(string(a.kind) + " " + a.of) }

// aspects is a group's. One that it lacks is empty.
type aspects map[aspect]string

func (t *tenantPicture) aspectsOf(description string, rules []client.Rule, members []client.VMID) aspects {
	all := aspects{{kind: aspectExists}: "yes", {kind: aspectDescription}: strings.TrimSpace(description)}
	ends := map[string][]string{}
	for _, r := range rules {
		if isOver(r.Term) {
			continue
		}
		rule, peerName, _ := ruletext.Compile(r)
		plain := ruletext.DescribeNamed(rule, peerName)
		if name := t.nameOf[plain.PeerGroup]; plain.PeerList+plain.PeerDNS+string(plain.PeerService) == "" && (name != "" || peerName != "") {
			plain.CIDR, plain.PeerGroup = "", client.GroupID(name+peerName)
		}
		line := ruletext.Format(plain)
		ends[line] = append(ends[line], r.Expires.UTC().String())
		all[aspect{aspectRuleDescription, line}] = max(all[aspect{aspectRuleDescription, line}], descriptionOf(r))
	}
	for line, each := range ends { // No group holds a rule with two ends. So such twins always differ from it, and the cluster refuses their edit.
		slices.Sort(each)
		all[aspect{aspectRule, line}] = strings.Join(slices.Compact(each), ", ")
	}
	for _, v := range members {
		all[aspect{aspectMember, string(v)}] = "yes"
	}
	return all
}

// written is empty for a group that is not listed.
func (t *tenantPicture) written(g policyGroup) aspects {
	if g.name == "" {
		return nil
	}
	return t.aspectsOf(g.description.ValueString(), parseRules(g.rules), g.memberIDs())
}

// held is empty for a group that does not exist.
func (t *tenantPicture) held(g *client.Group, withMembers bool) aspects {
	if g == nil {
		return nil
	}
	var members []client.VMID
	if withMembers {
		members = slices.Collect(maps.Keys(t.members[g.ID]))
	}
	return t.aspectsOf(g.Description, g.Rules, members)
}

// differences returns, in order, the aspects of some kinds in which two groups differ.
func (a aspects) differences(b aspects, kinds ...aspectKind) (found []aspect) {
	both := aspects{}
	maps.Copy(both, a)
	maps.Copy(both, b)
	for each := range both {
		if a[each] != b[each] && slices.Contains(kinds, each.kind) {
			found = append(found, each)
		}
	}
	slices.SortFunc(found, func(x, y aspect) int { return strings.Compare(x.String(), y.String()) })
	return found
}

// checkShown refuses a change that its plan did not show. To make a part of it could open what neither configuration does.
// Each aspect must be as the plan found it or as it is wanted, as it is for a member that the same apply has deleted.
func (p *groupPolicy) checkShown(now *tenantPicture, was *groupPolicy) error {
	groups, former, formerIDs := p.groups(), was.groups(), textsByKey(was.GroupIDs)
	keys := slices.Collect(maps.Keys(former))
	for _, held := range now.groupsOf(p.setID()) {
		keys = append(keys, fold.Text(held.Name))
	}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		held := now.named[key]
		if _, stays := groups[key]; stays && former[key].name != "" && (held == nil || string(held.ID) != formerIDs[former[key].name]) {
			return changedSincePlan("group "+key, aspect{kind: aspectExists})
		}
		has, shown := now.held(held, held != nil && policyHasMembers(held)), now.written(former[key])
		for _, a := range has.differences(now.written(groups[key]), aspectExists, aspectDescription, aspectRule, aspectRuleDescription, aspectMember) {
			if takesMembers := a.kind == aspectMember && former[key].members.IsNull(); has[a] != shown[a] && (!takesMembers || has[a] != "") {
				return changedSincePlan("group "+key, a)
			}
		}
	}
	return nil
}

func changedSincePlan(object string, a aspect) error {
	return fmt.Errorf("nothing was applied, since %s has changed in %s, which the plan did not show: plan again, with a refresh", a, object)
}

// edits take the tenant to the policy. Lists and groups are made first, so that rules may name each other's. A group that has changed since it was read refuses its edits.
func (p *groupPolicy) edits(now *tenantPicture) []client.Edit {
	var creations, rest []client.Edit
	groups := p.groups()
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		g, held := groups[key], now.named[key]
		if held == nil {
			creations = append(creations, client.Edit{CreateGroup: &client.GroupSpec{Name: g.name}})
			held = &client.Group{ID: client.GroupID(key)}
		}
		rest = append(rest, p.rewrite(now, held, g)...)
	}
	for _, held := range now.groupsOf(p.setID()) {
		if _, stays := groups[fold.Text(held.Name)]; stays {
			continue
		}
		if held.Name == defaultGroup { // It cannot be deleted, and keeps its members.
			g := unwrittenGroup(held.Name)
			g.description = text(g.description, held.Description)
			rest = append(append(rest, p.rewrite(now, held, g)...), deleteSet(held, p.setID()))
		} else {
			rest = append(append(rest, now.regroup(held, nil)...), client.Edit{DeleteGroup: held.ID})
		}
	}
	puts, deletions := p.listEdits(now)
	return slices.Concat(puts, creations, rest, deletions)
}

func deleteSet(g *client.Group, set client.RuleSetID) client.Edit {
	return client.Edit{DeleteRuleSet: &client.DeleteRuleSet{Group: g.ID, Set: set, IfMatch: g.ETag}}
}

func putSet(g *client.Group, set client.RuleSetID, rules []client.Rule) client.Edit {
	return client.Edit{PutRuleSet: &client.PutRuleSet{Group: g.ID, Set: set, IfMatch: g.ETag, RuleSetSpec: client.RuleSetSpec{Rules: rules}}}
}

func (p *groupPolicy) rewrite(now *tenantPicture, held *client.Group, g policyGroup) (edits []client.Edit) {
	has, wanted := now.held(held, false), now.written(g)
	if has.differences(wanted, aspectDescription) != nil {
		patch := client.GroupPatch{Description: new(g.description.ValueString())}
		edits = append(edits, client.Edit{UpdateGroup: &client.UpdateGroup{Group: held.ID, IfMatch: held.ETag, GroupPatch: patch}})
	}
	if policyOf(held) == "" || has.differences(wanted, aspectRule, aspectRuleDescription) != nil {
		for _, set := range held.Sets() {
			if set.ID != p.setID() && set.ID != membersMark && (set.ID != client.OwnRuleSet || len(set.Rules) > 0) {
				edits = append(edits, deleteSet(held, set.ID))
			}
		}
		edits = append(edits, putSet(held, p.setID(), parseRules(g.rules)))
		if i := slices.IndexFunc(held.RuleSets, func(set client.RuleSet) bool { return set.ID == membersMark }); i >= 0 && len(held.RuleSets[i].Rules) > 0 {
			edits = append(edits, putSet(held, membersMark, nil))
		}
	}
	switch hasMembers, marked := !g.members.IsNull(), hasSet(held, membersMark); {
	case hasMembers && !marked:
		edits = append(edits, putSet(held, membersMark, nil))
	case !hasMembers && marked:
		edits = append(edits, deleteSet(held, membersMark))
	}
	if !g.members.IsNull() {
		edits = append(edits, now.regroup(held, g.memberIDs())...)
	}
	return edits
}

// regroup returns the edits that give a group these members, which are sorted, and no others.
func (t *tenantPicture) regroup(g *client.Group, members []client.VMID) (edits []client.Edit) {
	for _, v := range slices.Sorted(maps.Keys(t.members[g.ID])) {
		if _, stays := slices.BinarySearch(members, v); !stays {
			edits = append(edits, client.Edit{RemoveMember: &client.Member{Group: g.ID, VM: v}})
		}
	}
	for _, v := range members {
		if !t.members[g.ID][v] {
			edits = append(edits, client.Edit{AddMember: &client.Member{Group: g.ID, VM: v}})
		}
	}
	return edits
}
