package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// References and quotas are checked once, on the result of all the edits, so
// that one change can delete two groups that refer to each other, or swap a
// rule in a group that is full.

type deletedGroup struct {
	id   id.Group
	name string
}

func (ed *editor) checkDeletedGroups() *Error {
	if len(ed.deleted) == 0 {
		return nil
	}
	// What the touched objects hold now stands in for their entries in the indexes.
	gained := ed.memberChanges()
	referrers := map[id.Group][]string{}
	for _, diff := range ed.groups.diffs {
		for _, r := range diff.After.rules() {
			referrers[r.Peer] = append(referrers[r.Peer], diff.After.Name)
		}
	}
	for _, g := range ed.deleted {
		names := referrers[g.id]
		if use := ed.base.groupUses.Get(g.id); use != nil {
			for from := range use.referrers.All() {
				if _, touched := ed.groups.find(from); !touched {
					names = append(names, ed.base.findGroup(from).Name)
				}
			}
		}
		var uses []string
		if names = sortedSet(names); len(names) > 0 {
			uses = append(uses, "is the peer of rules in "+list(names, len(names)))
		}
		if members := ed.base.MemberCount(g.id) + gained[g.id]; members > 0 {
			uses = append(uses, "has the members "+list(ed.someMembers(g.id), members))
		}
		if len(uses) > 0 {
			return refuse(CodeInUse, "group", "group %s %s; remove those first, or in the same change", g.name, strings.Join(uses, ", and "))
		}
	}
	return nil
}

// memberChanges returns how many members each group gains.
func (ed *editor) memberChanges() map[id.Group]int {
	if len(ed.vms.diffs) == 0 {
		return nil
	}
	gained := map[id.Group]int{}
	for _, diff := range ed.vms.diffs {
		walkChanges(diff.Before.groups(), diff.After.groups(), cmp.Compare, func(g id.Group, by int) { gained[g] += by })
	}
	return gained
}

func (ed *editor) someMembers(g id.Group) []string {
	var names []string
	for _, diff := range ed.vms.diffs {
		if slices.Contains(diff.After.groups(), g) {
			names = append(names, diff.After.Name)
		}
	}
	if use := ed.base.groupUses.Get(g); use != nil {
		for v := range use.members.All() {
			if _, touched := ed.vms.find(v); !touched {
				names = append(names, ed.base.FindVM(v).Name)
			}
			if len(names) >= listed {
				break
			}
		}
	}
	return names
}

// checkQuotas refuses only growth, so a tenant above a lowered quota can still revoke.
func (ed *editor) checkQuotas() *Error {
	quotas, was := ed.tenant.Quotas, ed.tenant.Usage
	now := was
	var refusal *Error
	check := func(was, now, quota int, kind, name, unit string) {
		if refusal == nil && now > was && now > quota {
			refusal = refuse(CodeQuota, "", "%s %s would have %d %s, and the quota is %d; remove some, or ask the operator for more",
				kind, name, now, unit, quota)
		}
	}
	for _, diff := range ed.groups.diffs {
		before, after := diff.Before.rules(), diff.After.rules()
		now.Groups += set(diff.After != nil) - set(diff.Before != nil)
		now.Rules += len(after) - len(before)
		if g := diff.After; g != nil {
			check(ingressRules(before), ingressRules(after), quotas.RulesPerGroup, "group", g.Name, "ingress rules")
			check(len(before)-ingressRules(before), len(after)-ingressRules(after), quotas.RulesPerGroup, "group", g.Name, "egress rules")
		}
	}
	for _, diff := range ed.vms.diffs {
		now.DiskMiB += cmp.Or(diff.After, &noVM).allDisksMiB() - cmp.Or(diff.Before, &noVM).allDisksMiB()
		if v := diff.Before; v != nil {
			now.VMs, now.Size, now.TextBytes = now.VMs-1, now.minus(v.taken()), now.TextBytes-v.textBytes()
		}
		if v := diff.After; v != nil {
			now.VMs, now.Size, now.TextBytes = now.VMs+1, now.plus(v.taken()), now.TextBytes+v.textBytes()
			check(len(diff.Before.groups()), len(v.Groups), quotas.GroupsPerVM, "VM", v.Name, "groups")
		}
	}
	gained := ed.memberChanges()
	maps.DeleteFunc(gained, func(g id.Group, by int) bool { return by <= 0 || ed.base.MemberCount(g)+by <= quotas.MembersPerGroup })
	if len(gained) > 0 {
		g := ed.groups.get(slices.Min(slices.Collect(maps.Keys(gained))), ed.base.findGroup)
		check(0, ed.base.MemberCount(g.ID)+gained[g.ID], quotas.MembersPerGroup, "group", g.Name, "members")
	}
	check(was.VMs, now.VMs, quotas.VMs, "tenant", ed.tenant.Name, "VMs")
	check(was.CPUs, now.CPUs, quotas.CPUs, "tenant", ed.tenant.Name, "CPUs")
	check(was.MemoryMiB, now.MemoryMiB, quotas.MemoryMiB, "tenant", ed.tenant.Name, "MiB of memory")
	check(was.DiskMiB, now.DiskMiB, quotas.DiskLimit(), "tenant", ed.tenant.Name, "MiB of disks")
	check(was.Groups, now.Groups, quotas.Groups, "tenant", ed.tenant.Name, "groups")
	check(was.Rules, now.Rules, quotas.Rules, "tenant", ed.tenant.Name, "rules")
	if len(ed.outcome.blocks) > 0 {
		for _, c := range ed.outcome.blocks {
			now.countBlock(c)
		}
		check(was.Blocks, now.Blocks, quotas.BlockLimit(), "tenant", ed.tenant.Name, "blocks")
		check(was.OperatorBlocks, now.OperatorBlocks, MaxBlocks, "tenant", ed.tenant.Name, "blocks of the operator's")
	}
	check(was.TextMiB(), now.TextMiB(), quotas.TextLimit(), "tenant", ed.tenant.Name, "MiB of labels, SSH keys and user data")
	return refusal
}

func ingressRules(sorted []policy.Rule) int {
	n, _ := slices.BinarySearchFunc(sorted, policy.Rule{Direction: policy.Egress}, policy.Rule.Compare)
	return n
}
