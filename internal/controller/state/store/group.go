package store

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// GroupUse is what stands in the way of deleting a group.
type GroupUse struct {
	cow.Editable
	Members   cow.Sorted[id.VM, struct{}]
	Referrers cow.Sorted[id.Group, int] // how many rules of each group have it as their peer
}

func (u *GroupUse) countReferrer(gen cow.Generation, g id.Group, by int) {
	if rules := u.Referrers.Get(g) + by; rules == 0 {
		u.Referrers.Delete(gen, g)
	} else {
		u.Referrers.Set(gen, g, rules)
	}
}

func (s *View) FindGroup(target id.Group) *model.Group { return s.StoredGroups.Get(target) }

// Group returns one of a tenant's groups, or nil.
func (s *View) Group(owner id.Tenant, ref model.GroupRef) *model.Group {
	if ref.ID == 0 {
		ref.ID = s.TenantOrNone(owner).GroupNames.Get(fold.Text(ref.Name))
	}
	if g := s.FindGroup(ref.ID); g != nil && g.Tenant == owner {
		return g
	}
	return nil
}

// Groups lists a tenant's groups.
func (s *View) Groups(owner id.Tenant, cursor string, limit int) model.Page[*model.Group] {
	t := s.StoredTenants.Get(owner)
	if t == nil {
		return model.Page[*model.Group]{}
	}
	return pageByName(s, &t.GroupNames, &t.GroupRenames, cursor, limit, func(_ string, key id.Group) (*model.Group, bool) {
		g := s.FindGroup(key)
		return g, g != nil
	})
}

// MemberCount returns how many VMs are in a group.
func (s *View) MemberCount(g id.Group) int {
	if use := s.GroupUses.Get(g); use != nil {
		return use.Members.Len()
	}
	return 0
}

// Members lists the VMs in one of a tenant's groups, by id.
func (s *View) Members(owner id.Tenant, g id.Group, cursor string, limit int) model.Page[*model.VM] {
	use := s.GroupUses.Get(g)
	if use == nil || s.Group(owner, model.GroupRef{ID: g}) == nil {
		return model.Page[*model.VM]{}
	}
	return s.pageOfVMs(&use.Members, cursor, limit)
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

// Referrers lists, by id, the groups that have a rule whose peer is the given group.
func (s *View) Referrers(peer id.Group) (groups []id.Group) {
	use := s.GroupUses.Get(peer)
	if use == nil {
		return nil
	}
	for g := range use.Referrers.All() {
		groups = append(groups, g)
	}
	slices.Sort(groups)
	return groups
}

func (s *View) ResolveRule(t id.Tenant, spec model.RuleSpec) (policy.Rule, bool) {
	if spec.PeerName != "" {
		peer := s.Group(t, model.GroupRef{ID: spec.Rule.Peer, Name: spec.PeerName})
		if peer == nil {
			return policy.Rule{}, false
		}
		spec.Rule.Peer = peer.ID
	}
	return spec.Rule, true
}
