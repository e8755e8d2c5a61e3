package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Group is a security group. Membership is recorded on the VMs.
type Group struct {
	ID          id.Group   `cbor:"1,keyasint"`
	Tenant      id.Tenant  `cbor:"2,keyasint"`
	Name        string     `cbor:"3,keyasint"`
	Description string     `cbor:"4,keyasint,omitempty"`
	Created     Time       `cbor:"5,keyasint"`
	Version     id.Version `cbor:"6,keyasint"` // of the last change to this record
	// Rules are distinct, and in the order of policy.Rule.Compare.
	Rules []policy.Rule `cbor:"7,keyasint,omitempty"`
	// RuleDescriptions are of some of Rules, in the same order.
	RuleDescriptions []RuleDescription `cbor:"-"`
	// sets says which rule sets hold each of Rules, which is their union.
	sets *ruleSets
	// deadlines is in the order of Rules, and then of the sets.
	deadlines []ruleDeadline
}

// groupUse is what stands in the way of deleting a group.
type groupUse struct {
	cow.Editable
	members   cow.Sorted[id.VM, struct{}]
	referrers cow.Sorted[id.Group, int] // how many rules of each group have it as their peer
}

func (u *groupUse) countReferrer(gen cow.Generation, g id.Group, by int) {
	if rules := u.referrers.Get(g) + by; rules == 0 {
		u.referrers.Delete(gen, g)
	} else {
		u.referrers.Set(gen, g, rules)
	}
}

func (g *Group) rules() []policy.Rule {
	if g == nil {
		return nil
	}
	return g.Rules
}

func sameGroup(a, b *Group) bool {
	return a.Name == b.Name && a.Description == b.Description &&
		slices.Equal(a.Rules, b.Rules) && slices.Equal(a.RuleDescriptions, b.RuleDescriptions) && a.sets.equal(b.sets) && slices.Equal(a.deadlines, b.deadlines)
}

func (s *tenancy) findGroup(target id.Group) *Group { return s.groups.Get(target) }

// Group returns one of a tenant's groups, or nil.
func (s *tenancy) Group(owner id.Tenant, ref GroupRef) *Group {
	if ref.ID == 0 {
		ref.ID = s.tenantOrNone(owner).groupNames.Get(fold.Text(ref.Name))
	}
	if g := s.findGroup(ref.ID); g != nil && g.Tenant == owner {
		return g
	}
	return nil
}

// Groups lists a tenant's groups.
func (s *State) Groups(owner id.Tenant, cursor string, limit int) Page[*Group] {
	t := s.tenants.Get(owner)
	if t == nil {
		return Page[*Group]{}
	}
	return pageByName(s, &t.groupNames, &t.groupRenames, cursor, limit, func(_ string, key id.Group) (*Group, bool) {
		g := s.findGroup(key)
		return g, g != nil
	})
}

// MemberCount returns how many VMs are in a group.
func (s *tenancy) MemberCount(g id.Group) int {
	if use := s.groupUses.Get(g); use != nil {
		return use.members.Len()
	}
	return 0
}

// Members lists the VMs in one of a tenant's groups, by id.
func (s *tenancy) Members(owner id.Tenant, g id.Group, cursor string, limit int) Page[*VM] {
	use := s.groupUses.Get(g)
	if use == nil || s.Group(owner, GroupRef{ID: g}) == nil {
		return Page[*VM]{}
	}
	return s.pageOfVMs(&use.members, cursor, limit)
}
