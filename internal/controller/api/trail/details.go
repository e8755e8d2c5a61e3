package trail

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// summarised is how many details an entry's summary spells out.
const summarised = 4

// describeRecord names a VM's host only to an operator.
func describeRecord(cal model.Calendar, r *model.Record, operator bool, keep func(*client.AuditDetail) bool) client.AuditEntry {
	out := client.AuditEntry{Version: client.Version(r.Version), At: cal.Date(r.At).Time(), ActorName: r.ActorName, ActorRole: frame.Roles[r.ActorRole], Summary: r.What, Note: r.What}
	if r.Actor != 0 {
		out.Actor = view.TokenID(r.Actor)
	}
	if r.Tenant != id.Fleet {
		out.Tenant = client.TenantID(r.Tenant.String())
	}
	var all details
	for i := range r.Objects {
		all.object(&r.Objects[i])
	}
	for _, a := range r.Taken {
		all.add(client.AuditDetail{Address: a.String()}, "take_address", "take floating address %s", a)
	}
	r.Ranges.Walk(func(network policy.Prefix, by int) {
		if about := (client.AuditDetail{Name: network.String()}); by > 0 {
			all.add(about, "add_range", "add range %s", network)
		} else {
			all.add(about, "remove_range", "remove range %s", network)
		}
	})
	for i := range r.Lists {
		all.list(&r.Lists[i])
	}
	for i := range r.Groups {
		all.group(cal, &r.Groups[i])
	}
	for i := range r.VMs {
		all.vm(&r.VMs[i], operator)
	}
	for _, a := range r.Forsaken {
		all.add(client.AuditDetail{Address: a.String()}, "detach_address", "keep the resting floating address %s from returning to its VM", a)
	}
	for _, a := range r.Released {
		all.add(client.AuditDetail{Address: a.String()}, "release_address", "release floating address %s", a)
	}
	for _, c := range r.Blocks {
		all.block(cal, c)
	}
	for i := 0; r.Expired && i < len(all); i++ {
		all[i].Expired, all[i].Text = true, all[i].Text+", since its time is up"
	}
	if r.Cut != nil {
		all.quarantines(client.AuditDetail{}, "the tenant", r.Cut[0], r.Cut[1])
	}
	if out.Summary == "" {
		out.Summary = all.summary()
	}
	out.Details = slices.DeleteFunc(all, func(d client.AuditDetail) bool { return !keep(&d) })
	return out
}

type details []client.AuditDetail

func (all *details) add(d client.AuditDetail, action, format string, args ...any) {
	d.Action, d.Text = action, fmt.Sprintf(format, args...)
	*all = append(*all, d)
}

func (all *details) summary() string {
	var texts []string
	for _, d := range (*all)[:min(len(*all), summarised)] {
		texts = append(texts, d.Text)
	}
	if more := len(*all) - len(texts); more > 0 {
		texts = append(texts, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(texts, "; ")
}

func (all *details) group(cal model.Calendar, c *model.GroupChange) {
	was, name := c.OldName(), cmp.Or(c.Name, c.OldName())
	about := client.AuditDetail{Group: client.GroupID(c.ID.String()), GroupName: name}
	switch {
	case was == "":
		all.add(about, "create_group", "create group %s", name)
	case c.Name == "":
		all.add(about, "delete_group", "delete group %s", name)
	case was != name:
		all.add(about, "rename_group", "rename group %s to %s", was, name)
	}
	if c.Description != nil {
		all.add(about, "describe_group", "describe group %s as %q", name, *c.Description)
	}
	rules := func(action, verb string, some []model.NamedRule) {
		for _, r := range some {
			about.Rule = describeNamedRule(c.ID, r)
			all.add(about, action, "%s %s in group %s", verb, ruletext.Format(*about.Rule), name)
		}
	}
	rules("remove_rule", "revoke", c.Removed)
	rules("add_rule", "allow", c.Added)
	rules("describe_rule", "describe", c.Described)
	all.ruleSets(c, about)
	all.deadlines(cal, c, about)
}

func describeNamedRule(g id.Group, r model.NamedRule) *client.Rule {
	rule := ruletext.DescribeNamed(r.Rule, r.PeerName)
	rule.ID = client.RuleID(model.RuleID(g, r.Rule).String())
	if r.Description != "" {
		rule.Description = &r.Description
	}
	return &rule
}

func (all *details) vm(c *model.VMChange, operator bool) {
	was, now := cmp.Or(c.Before, &model.VMFacts{}), cmp.Or(c.After, &model.VMFacts{})
	name := cmp.Or(now.Name, was.Name)
	about := client.AuditDetail{VM: client.VMID(c.ID.String()), VMName: name}
	at := func(a fmt.Stringer) client.AuditDetail {
		return client.AuditDetail{VM: about.VM, VMName: name, Address: a.String()}
	}
	left := shownValues(c.Values, operator)
	switch {
	case c.Before == nil:
		all.add(at(now.Addr), "create_vm", "create VM %s at %s", name, now.Addr)
		all.with(left.takeAll())
		if now.Stopped {
			all.add(about, "stop_vm", "stop VM %s", name)
		}
	case c.After == nil:
		all.add(at(was.Addr), "delete_vm", "delete VM %s at %s", name, was.Addr)
		all.with(left.takeAll())
	case was.Name != name:
		all.add(about, "rename_vm", "rename VM %s to %s", was.Name, name)
	}
	for _, verb := range c.Did {
		all.add(about, verb+"_vm", "%s VM %s", verb, name)
		all.with(left.takeFor(verb))
	}
	if rest := left.takeAll(); len(rest) > 0 {
		all.add(about, "update_vm", "update VM %s", name)
		all.with(rest)
	}
	if d := c.Disk; d != nil && d.Kept {
		all.add(about, "erase_disk", "give VM %s a blank disk; its host is away, and keeps disk %s for the operator", name, d.Erased)
	} else if d != nil && d.Erased != 0 {
		all.add(about, "erase_disk", "erase disk %s of VM %s, and give it a blank one", d.Erased, name)
	}
	if d := c.Disk; d != nil && d.ToMiB != 0 {
		all.add(about, "grow_disk", "grow the disk of VM %s from %d to %d MiB", name, d.FromMiB, d.ToMiB)
	}
	members := func(action, format string, groups []model.NamedGroup) {
		for _, g := range groups {
			all.add(client.AuditDetail{VM: about.VM, VMName: name, Group: client.GroupID(g.ID.String()), GroupName: g.Name}, action, format, name, g.Name)
		}
	}
	members("remove_member", "remove VM %s from group %s", c.Left)
	members("add_member", "add VM %s to group %s", c.Joined)
	if was.Floating != now.Floating && was.Floating != 0 {
		all.add(at(was.Floating), "detach_address", "detach %s from VM %s", was.Floating, name)
	}
	if was.Floating != now.Floating && now.Floating != 0 {
		all.add(at(now.Floating), "attach_address", "attach %s to VM %s", now.Floating, name)
	}
	if c.After != nil {
		all.quarantines(about, "VM "+name, was.Quarantines, now.Quarantines)
	}
}

func (all *details) quarantines(about client.AuditDetail, name string, was, now []model.Quarantine) {
	for _, q := range was {
		switch {
		case slices.ContainsFunc(now, q.SameKind):
		case q.Suspends:
			all.add(about, "resume_tenant", "resume %s", name)
		case q.ByRestore:
			all.add(about, "resume", "resume %s, which a restore had closed", name)
		default:
			all.add(about, "lift_quarantine", "lift the %s quarantine of %s", map[bool]string{true: "operator's", false: "tenant's"}[q.ByOperator], name)
		}
	}
	for _, q := range now {
		switch {
		case slices.Contains(was, q):
		case q.Suspends:
			all.add(about, "suspend_tenant", "%s", strings.TrimSuffix("suspend "+name+": "+q.Reason, ": "))
		default:
			all.add(about, "quarantine", "%s", strings.TrimSuffix("quarantine "+name+": "+q.Reason, ": "))
		}
	}
}
