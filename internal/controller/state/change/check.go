package change

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// References and quotas are checked once, on the result of all the edits, so
// that one change can delete two groups that refer to each other, or swap a
// rule in a group that is full.

// deletedPeer is a group or an address list.
type deletedPeer struct {
	id     id.Group
	name   string
	isList bool
}

func (ed *Editor) checkDeletedGroups() *model.Error {
	if len(ed.deleted) == 0 {
		return nil
	}
	// What the touched objects hold now stands in for their entries in the indexes.
	gained := ed.memberChanges()
	referrers := map[id.Group][]string{}
	for _, diff := range ed.Groups.Diffs {
		for _, r := range diff.After.RulesOrNone() {
			referrers[r.Peer] = append(referrers[r.Peer], diff.After.Name)
		}
	}
	judged := map[id.Group]bool{}
	for _, g := range ed.deleted {
		if judged[g.id] || g.isList && ed.hasList(g.name, g.id) { // A list keeps its id when it is put again, and may be deleted many times.
			continue
		}
		judged[g.id] = true
		names := referrers[g.id]
		for from := range ed.Tenant.Referrers(g.id) {
			if _, touched := ed.Groups.find(from); !touched {
				names = append(names, ed.Tenant.PackedGroup(from).Name())
			}
		}
		var uses []string
		if names = model.SortedSet(names); len(names) > 0 {
			uses = append(uses, "is the peer of rules in "+model.ListNames(names, len(names)))
		}
		if members := ed.Tenant.MemberCount(g.id) + gained[g.id]; members > 0 {
			uses = append(uses, "has the members "+model.ListNames(ed.someMembers(g.id), members))
		}
		if len(uses) > 0 && g.isList {
			return model.Refuse(model.CodeInUse, "name", "address list %s %s; remove those first, or in the same change", g.name, uses[0])
		}
		if len(uses) > 0 && !g.isList {
			return model.Refuse(model.CodeInUse, "group", "group %s %s; remove those first, or in the same change", g.name, strings.Join(uses, ", and "))
		}
	}
	return nil
}

func (ed *Editor) hasList(name string, key id.Group) bool {
	l := ed.list(name)
	return l != nil && l.ID == key
}

// memberChanges returns how many members each group gains.
func (ed *Editor) memberChanges() map[id.Group]int {
	if len(ed.VMs.Diffs) == 0 {
		return nil
	}
	gained := map[id.Group]int{}
	for _, diff := range ed.VMs.Diffs {
		model.WalkChanges(diff.Before.GroupsOrNone(), diff.After.GroupsOrNone(), cmp.Compare, func(g id.Group, by int) { gained[g] += by })
	}
	return gained
}

func (ed *Editor) someMembers(g id.Group) []string {
	var names []string
	for _, diff := range ed.VMs.Diffs {
		if slices.Contains(diff.After.GroupsOrNone(), g) {
			names = append(names, diff.After.Name)
		}
	}
	for v := range ed.Tenant.Members(g).From(0) {
		if _, touched := ed.VMs.find(v); !touched {
			names = append(names, ed.Tenant.PackedVM(v).Name())
		}
		if len(names) >= model.NamesListed {
			break
		}
	}
	return names
}

// checkQuotas refuses only growth, so a tenant above a lowered quota can still revoke.
func (ed *Editor) checkQuotas() *model.Error {
	quotas, was := ed.Tenant.Quotas, ed.Tenant.Usage
	now := was
	var refusal *model.Error
	check := func(was, now, quota int, kind, name, unit string) {
		if refusal == nil && now > was && now > quota {
			refusal = model.Refuse(model.CodeQuota, "", "%s %s would have %d %s, and the quota is %d; remove some, or ask the operator for more",
				kind, name, now, unit, quota)
		}
	}
	for _, diff := range ed.Groups.Diffs {
		before, after := diff.Before.RulesOrNone(), diff.After.RulesOrNone()
		now.Groups += model.CountTrue(diff.After != nil) - model.CountTrue(diff.Before != nil)
		now.Rules += len(after) - len(before)
		if g := diff.After; g != nil {
			check(ingressRules(before), ingressRules(after), quotas.RulesPerGroup, "group", g.Name, "ingress rules")
			check(len(before)-ingressRules(before), len(after)-ingressRules(after), quotas.RulesPerGroup, "group", g.Name, "egress rules")
		}
	}
	for _, diff := range ed.VMs.Diffs {
		now.DiskMiB += cmp.Or(diff.After, &store.NoVM).AllDisksMiB() - cmp.Or(diff.Before, &store.NoVM).AllDisksMiB()
		if v := diff.Before; v != nil {
			now.VMs, now.Size, now.TextBytes = now.VMs-1, now.Minus(v.Taken()), now.TextBytes-v.TextBytes()
		}
		if v := diff.After; v != nil {
			now.VMs, now.Size, now.TextBytes = now.VMs+1, now.Plus(v.Taken()), now.TextBytes+v.TextBytes()
			check(len(diff.Before.GroupsOrNone()), len(v.Groups), quotas.GroupsPerVM, "VM", v.Name, "groups")
		}
	}
	var gained map[id.Group]int
	if now.VMs > quotas.MembersPerGroup { // or no group can have too many
		gained = ed.memberChanges()
	}
	maps.DeleteFunc(gained, func(g id.Group, by int) bool { return by <= 0 || ed.Tenant.MemberCount(g)+by <= quotas.MembersPerGroup })
	if len(gained) > 0 {
		g := ed.group(slices.Min(slices.Collect(maps.Keys(gained))))
		check(0, ed.Tenant.MemberCount(g.ID)+gained[g.ID], quotas.MembersPerGroup, "group", g.Name, "members")
	}
	check(was.VMs, now.VMs, quotas.VMs, "tenant", ed.Tenant.Name, "VMs")
	check(was.CPUs, now.CPUs, quotas.CPUs, "tenant", ed.Tenant.Name, "CPUs")
	check(was.MemoryMiB, now.MemoryMiB, quotas.MemoryMiB, "tenant", ed.Tenant.Name, "MiB of memory")
	check(was.DiskMiB, now.DiskMiB, quotas.DiskLimit(), "tenant", ed.Tenant.Name, "MiB of disks")
	check(was.Groups, now.Groups, quotas.Groups, "tenant", ed.Tenant.Name, "groups")
	check(was.Rules, now.Rules, quotas.Rules, "tenant", ed.Tenant.Name, "rules")
	if len(ed.outcome.Blocks) > 0 {
		for _, c := range ed.outcome.Blocks {
			now.CountBlock(c)
		}
		check(was.Blocks, now.Blocks, quotas.BlockLimit(), "tenant", ed.Tenant.Name, "blocks")
		check(was.OperatorBlocks, now.OperatorBlocks, model.MaxBlocks, "tenant", ed.Tenant.Name, "blocks of the operator's")
	}
	check(was.TextMiB(), now.TextMiB(), quotas.TextLimit(), "tenant", ed.Tenant.Name, "MiB of labels, SSH keys and user data")
	return refusal
}

func ingressRules(sorted []policy.Rule) int {
	n, _ := slices.BinarySearchFunc(sorted, policy.Rule{Direction: policy.Egress}, policy.Rule.Compare)
	return n
}
