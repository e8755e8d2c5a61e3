package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// This file has what comes under a policy's control without being made, and what leaves it without being deleted.

// takeover maps each group and list that exists, and that the policy is to have from now on, to its id or its etag.
// The plan puts that in taken_over, for the reason that it pins names. It showed none of their rules, members or entries, so the policy refuses to end any.
func (p *groupPolicy) takeover(now *tenantPicture, was *groupPolicy) (map[string]string, error) {
	taken := map[string]string{}
	return taken, cmp.Or(p.takeGroups(now, was, taken), p.takeLists(now, taken))
}

// checkTakeoverShown covers the time since the apply planned again.
func (p *groupPolicy) checkTakeoverShown(now *tenantPicture, was *groupPolicy) error {
	taken, err := p.takeover(now, was)
	if err != nil {
		return err
	}
	shown := textsByKey(p.TakenOver)
	for _, object := range slices.Sorted(maps.Keys(taken)) {
		if taken[object] != shown[object] {
			return fmt.Errorf("nothing was applied, since the policy would take over %s, which the plan did not show: plan again", object)
		}
	}
	return nil
}

func (p *groupPolicy) takeGroups(now *tenantPicture, was *groupPolicy, taken map[string]string) error {
	groups, former := p.groups(), was.groups()
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		g, held := groups[key], now.named[key]
		if held == nil {
			continue
		}
		var unseen []aspectKind
		switch policyOf(held) {
		case p.setID():
		case "":
			if taken["group "+held.Name] = string(held.ID); !g.rules.IsUnknown() {
				unseen = append(unseen, aspectRule)
			}
		default:
			return fmt.Errorf("group %s is in another palisade_policy: rename a policy with a moved block, untaint one that is tainted, "+
				"and import one that no state has, by that group's name", held.Name)
		}
		if !g.members.IsNull() && former[key].members.IsNull() && g.knowsMembers() {
			unseen = append(unseen, aspectMember)
		}
		has := now.held(held, true)
		for _, a := range has.differences(now.written(g), unseen...) {
			if has[a] != "" {
				return fmt.Errorf("group %s has %s, which the policy does not list as it is: list it, or remove it first. A later apply can take it away", held.Name, a)
			}
		}
	}
	return nil
}

func (p *groupPolicy) takeLists(now *tenantPicture, taken map[string]string) error {
	lists := p.lists()
	for _, name := range slices.Sorted(maps.Keys(lists)) {
		held := now.lists[name]
		switch {
		case held == nil || p.keeps(held):
			continue
		case isPolicy(held.Keeper):
			return fmt.Errorf("address list %s is in another palisade_policy: take it out of that one, or name it in rules without listing it here. "+
				"Import a policy that no state has, as @%[1]s", name)
		}
		taken["address list "+name] = held.ETag
		has := heldAspects(held)
		for _, a := range has.differences(lists[name].aspects(), aspectEntry) {
			if has[a] != "" && !lists[name].entries.IsUnknown() {
				return fmt.Errorf("address list %s has %s, which the policy does not list: list it, or remove it first. A later apply can take it away", name, a)
			}
		}
	}
	return nil
}

// planReleases is for the groups that stay, and lose their `members`. Their VMs stay too, since any of them may name the group itself.
// The others leave only in the next apply, and until then would have whatever this one grants.
func (p *groupPolicy) planReleases(pl *planning, was *groupPolicy) error {
	groups, former := p.groups(), was.groups()
	for _, key := range slices.Sorted(maps.Keys(former)) {
		g, stays := groups[key]
		if len(former[key].memberIDs()) == 0 || stays && !g.members.IsNull() || !stays && key != defaultGroup {
			continue
		}
		if p.mayGrant(was) {
			return fmt.Errorf("group %s loses its members argument, which removes no VM, and the policy gains rules, members or entries, which those VMs could use: "+
				"write members = [] to remove them, or take the argument off in an apply of its own", former[key].name)
		}
		pl.warn("A group keeps its VMs", "Group %s loses its members argument, which removes no VM. The next apply removes each palisade_vm whose own groups lack it. To remove all now, write members = [].", former[key].name)
	}
	return nil
}

// mayGrant reports whether the policy has a rule, a member or an entry that it had not, or may turn out to.
func (p *groupPolicy) mayGrant(was *groupPolicy) bool {
	gains := func(wanted, had aspects) bool {
		return slices.ContainsFunc(wanted.differences(had, aspectRule, aspectMember, aspectEntry), func(a aspect) bool { return wanted[a] != "" })
	}
	var asWritten tenantPicture
	former, formerLists := was.groups(), was.lists()
	for key, g := range p.groups() {
		if g.rules.IsUnknown() || !g.knowsMembers() || gains(asWritten.written(g), asWritten.written(former[key])) {
			return true
		}
	}
	for name, l := range p.lists() {
		if l.entries.IsUnknown() || gains(l.aspects(), formerLists[name].aspects()) {
			return true
		}
	}
	return p.AddressLists.IsUnknown()
}
