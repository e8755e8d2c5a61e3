package change

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// recorder turns stored diffs into a record's changes.
type recorder struct {
	*store.View
	tenant  *store.TenantEntry
	version id.Version
	deleted map[id.Group]string
	lists   []model.ListChange
}

// RecordDiffs adds to a record what the command of a version has done to groups and VMs. The state is that after it.
// The record has its changes of address lists already.
func RecordDiffs(s *store.View, version id.Version, r *model.Record, groups []model.Diff[model.Group], vms []model.Diff[model.VM], domains ...model.Diff[model.Domain]) {
	rec := recorder{View: s, tenant: s.TenantOrNone(r.Tenant), version: version, lists: r.Lists}
	for _, d := range groups {
		if d.After == nil {
			rec.noteDeleted(d.Before.ID, d.Before.Name)
		}
	}
	for _, d := range domains {
		if d.After == nil {
			rec.noteDeleted(d.Before.ID, d.Before.PeerName())
		}
	}
	for _, d := range groups {
		r.Groups = append(r.Groups, rec.group(d))
	}
	for _, d := range vms {
		r.VMs = append(r.VMs, rec.vm(d))
	}
}

func (r *recorder) noteDeleted(peer id.Group, name string) {
	if r.deleted == nil {
		r.deleted = map[id.Group]string{}
	}
	r.deleted[peer] = name
}

func (r recorder) name(g id.Group) string {
	if g == 0 {
		return ""
	}
	if found := r.tenant.PackedGroup(g); found != nil {
		return found.Name()
	}
	if l := r.FindList(g); l != nil {
		return l.PeerName()
	}
	if d := r.FindDomain(g); d != nil {
		return d.PeerName()
	}
	if i := slices.IndexFunc(r.lists, func(c model.ListChange) bool { return c.ID == g }); i >= 0 {
		return policy.ListMark + r.lists[i].Name
	}
	return r.deleted[g]
}

func (r recorder) rule(g *model.Group, rule policy.Rule) model.NamedRule {
	return model.NamedRule{Rule: rule, PeerName: r.name(rule.Peer), Description: g.RuleDescription(rule)}
}

// keepsWhole draws whether a record has all the rules or entries that an object had. Undoing thus reads about four lists' worth of changes
// before it meets a whole list, whether those came one by one or all at once. That adds a quarter to what is stored.
func keepsWhole(version id.Version, object id.Group, had, changed int) bool {
	return model.Mix(uint64(version)^uint64(object))%uint64(4*had+16) < uint64(max(1, changed))
}

// RecordLists returns what the command of a version has done to address lists.
func RecordLists(version id.Version, diffs []model.Diff[model.AddressList]) []model.ListChange {
	changes := model.ChangesOfLists(diffs)
	for i, d := range diffs {
		if c := &changes[i]; d.Before != nil && d.After != nil && keepsWhole(version, c.ID, d.Before.Entries.Len(), c.Added.Len()+c.Removed.Len()) {
			c.Before = new(append(policy.Networks{}, d.Before.Entries...)) // not nil, which would be stored as absent
		}
	}
	return changes
}

var noGroup model.Group

func (r recorder) group(d model.Diff[model.Group]) model.GroupChange {
	was, now := cmp.Or(d.Before, &noGroup), cmp.Or(d.After, &noGroup)
	c := model.GroupChange{ID: d.Either().ID, Name: now.Name, Sets: r.ruleSets(was, now)}
	if was.Name != now.Name {
		c.Renamed = new(was.Name)
	}
	if was.Description != now.Description && d.After != nil {
		c.Description = new(now.Description)
	}
	model.WalkChanges(was.Rules, now.Rules, policy.Rule.Compare, func(rule policy.Rule, by int) {
		if by > 0 {
			c.Added = append(c.Added, r.rule(now, rule))
		} else {
			c.Removed = append(c.Removed, r.rule(was, rule))
		}
	})
	if !slices.Equal(was.RuleDescriptions, now.RuleDescriptions) {
		for _, rule := range now.Rules {
			if _, stays := slices.BinarySearchFunc(was.Rules, rule, policy.Rule.Compare); stays && was.RuleDescription(rule) != now.RuleDescription(rule) {
				c.Described = append(c.Described, r.rule(now, rule))
			}
		}
	}
	if d.Before != nil && d.After != nil && keepsWhole(r.version, c.ID, len(was.Rules), len(c.Added)+len(c.Removed)+len(c.Described)) {
		c.Before = new(make([]model.NamedRule, len(was.Rules)))
		for i, rule := range was.Rules {
			(*c.Before)[i] = model.NamedRule{Rule: rule, PeerName: r.name(rule.Peer)}
		}
	}
	r.deadlines(&c, was, now)
	return c
}

func (r recorder) vm(d model.Diff[model.VM]) model.VMChange {
	was, now := d.Before, d.After
	c := model.VMChange{ID: d.Either().ID, Before: was.Facts(), After: now.Facts(), Values: r.ChangedVMValues(was, now)}
	model.WalkChanges(was.GroupsOrNone(), now.GroupsOrNone(), cmp.Compare, func(g id.Group, by int) {
		if named := (model.NamedGroup{ID: g, Name: r.name(g)}); by > 0 {
			c.Joined = append(c.Joined, named)
		} else {
			c.Left = append(c.Left, named)
		}
	})
	if was == nil || now == nil {
		return c
	}
	c.Disk = r.DiskChange(was, now)
	// A transfer's step may restart a guest by itself, and the values say how far it has come.
	byTransfer := (was.Halted() || now.Halted()) && (was.Transfer != now.Transfer || was.NextDisk != now.NextDisk)
	moved, restarted := was.Host != now.Host, was.Boot != now.Boot && !byTransfer
	for _, did := range [...]struct {
		verb string
		so   bool
	}{
		{"rescue", !was.Rescue.Equal(now.Rescue) && now.Rescue != nil}, {"unrescue", was.Rescue != nil && now.Rescue == nil},
		{"stop", now.Stopped && (!was.Stopped || restarted && !moved && was.Rescue.Equal(now.Rescue))}, {"resize", was.Size != now.Size}, {"move", moved}, {"start", was.Stopped && !now.Stopped || restarted && now.Resumes},
		{"reboot", restarted && !moved && !was.Stopped && !now.Stopped && !now.Resumes && was.Rescue.Equal(now.Rescue)}, {"relabel", !maps.Equal(was.Labels, now.Labels)},
	} {
		if did.so {
			c.Did = append(c.Did, did.verb)
		}
	}
	return c
}
