package store

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Group returns one of a tenant's groups, or nil.
func (s *View) Group(owner id.Tenant, ref model.GroupRef) *model.Group {
	t := s.TenantOrNone(owner)
	return t.Group(t.GroupID(ref))
}

// GroupID returns the id of one of the tenant's groups, or zero. It reads no rule.
func (t *TenantEntry) GroupID(ref model.GroupRef) id.Group {
	switch {
	case ref.ID == 0:
		return t.GroupNames().Get(fold.Text(ref.Name))
	case t.PackedGroup(ref.ID) == nil:
		return 0
	}
	return ref.ID
}

// GroupName returns the name of one of a tenant's groups, or the empty one. It reads no rule.
func (s *View) GroupName(owner id.Tenant, g id.Group) string {
	return s.TenantOrNone(owner).PackedGroup(g).Name()
}

// Groups lists a tenant's groups.
func (s *View) Groups(owner id.Tenant, cursor string, limit int) model.Page[*model.Group] {
	t, ids := s.TenantOrNone(owner), s.GroupIDs(owner, cursor, limit)
	p := model.Page[*model.Group]{Next: ids.Next}
	for _, key := range ids.Items {
		p.Items = append(p.Items, t.Group(key))
	}
	return p
}

// GroupIDs is Groups for a caller that may not read them all.
func (s *View) GroupIDs(owner id.Tenant, cursor string, limit int) model.Page[id.Group] {
	t := s.tenants.Get(owner)
	if t == nil {
		return model.Page[id.Group]{}
	}
	return pageByName(s, t.GroupNames(), &t.groupRenames, cursor, limit, func(_ string, key id.Group) (id.Group, bool) {
		return key, t.PackedGroup(key) != nil
	})
}

// MemberCount returns how many VMs are in one of a tenant's groups.
func (s *View) MemberCount(owner id.Tenant, g id.Group) int {
	return s.TenantOrNone(owner).MemberCount(g)
}

// Members lists the VMs in one of a tenant's groups, by id.
func (s *View) Members(owner id.Tenant, g id.Group, cursor string, limit int) model.Page[*model.VM] {
	t := s.TenantOrNone(owner)
	return pageOfVMs(t.Members(g), t.VM, cursor, limit)
}

// ListChanges compares a list with its group's rules. It fails with no state, or if a group that it names is not there yet.
func (s *View) ListChanges(t id.Tenant, group model.GroupRef, list []model.RuleSpec, only *model.RuleSetID) (added, removed []policy.Rule, ok bool) {
	if s == nil {
		return nil, nil, false
	}
	g := s.Group(t, group)
	if g == nil {
		return nil, nil, false
	}
	kept := make([]bool, len(g.Rules))
	for _, spec := range list {
		r, ok := s.ResolveRule(t, spec)
		if !ok {
			return nil, nil, false
		}
		until := s.Calendar().Until(g.Expires(r))
		extends := policy.Time(until).Before(policy.Time(spec.Term.Expires))
		if i, has := slices.BinarySearchFunc(g.Rules, r, policy.Rule.Compare); has && !extends {
			kept[i] = spec.Term == model.Term{Expires: until}
		} else {
			added = append(added, r)
		}
	}
	var bit model.Holders
	if only != nil {
		bit = g.SetTable.Bit(*only)
	}
	for i, r := range g.Rules {
		if !kept[i] && (only == nil || g.HoldersAt(i) == bit) {
			removed = append(removed, r)
		}
	}
	return added, removed, true
}

// Referrers lists, by id, a tenant's groups that have a rule whose peer is the given group.
func (s *View) Referrers(owner id.Tenant, peer id.Group) (groups []id.Group) {
	for g := range s.TenantOrNone(owner).Referrers(peer) {
		groups = append(groups, g)
	}
	return groups
}

func (s *View) ResolveRule(t id.Tenant, spec model.RuleSpec) (policy.Rule, bool) {
	if name, isList := model.ListNamed(spec.PeerName); isList {
		l := s.List(t, name)
		if l == nil {
			return policy.Rule{}, false
		}
		spec.Rule.Peer = l.ID
	} else if pattern, isDomain := model.DomainNamed(spec.PeerName); isDomain {
		d := s.Domain(t, pattern)
		if d == nil {
			return policy.Rule{}, false
		}
		spec.Rule.Peer = d.ID
	} else if spec.PeerName != "" {
		peer := s.TenantOrNone(t).GroupID(model.GroupRef{ID: spec.Rule.Peer, Name: spec.PeerName})
		if peer == 0 {
			return policy.Rule{}, false
		}
		spec.Rule.Peer = peer
	}
	return spec.Rule, true
}
