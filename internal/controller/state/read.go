package state

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Lists are in the order of names, or of ids where they say so. A cursor is the
// key of the last item returned, so objects that come and go shift no page.
// The empty cursor starts a list. For objects that can be renamed, see pageByName.

// Tenant returns a tenant by id.
func (s *State) Tenant(target id.Tenant) (Tenant, bool) {
	if t := s.tenants[target]; t != nil {
		return t.Tenant, true
	}
	return Tenant{}, false
}

// TenantNamed returns a tenant by name.
func (s *State) TenantNamed(name string) (Tenant, bool) {
	t, _ := s.tenantNames.Get(fold.Text(name))
	return s.Tenant(t)
}

// Tenants lists the tenants.
func (s *State) Tenants(cursor string, limit int) Page[Tenant] {
	return page(&s.tenantNames, cursor, limit, fold.Text, func(_ string, t id.Tenant) (Tenant, bool) { return s.Tenant(t) })
}

func (s *State) findGroup(target id.Group) *Group { return s.groups.get(target) }

// Group returns one of a tenant's groups, or nil.
func (s *State) Group(owner id.Tenant, ref GroupRef) *Group {
	if t := s.tenants[owner]; t != nil && ref.ID == 0 {
		ref.ID, _ = t.groupNames.Get(fold.Text(ref.Name))
	}
	if g := s.findGroup(ref.ID); g != nil && g.Tenant == owner {
		return g
	}
	return nil
}

// Groups lists a tenant's groups.
func (s *State) Groups(owner id.Tenant, cursor string, limit int) Page[*Group] {
	t := s.tenants[owner]
	if t == nil {
		return Page[*Group]{}
	}
	return pageByName(s, &t.groupNames, &t.groupRenames, cursor, limit, func(_ string, key id.Group) (*Group, bool) {
		g := s.findGroup(key)
		return g, g != nil
	})
}

// MemberCount returns how many VMs are in a group.
func (s *State) MemberCount(g id.Group) int {
	if use := s.groupUses[g]; use != nil {
		return use.members.Len()
	}
	return 0
}

// Members lists the VMs in one of a tenant's groups, by id.
func (s *State) Members(owner id.Tenant, g id.Group, cursor string, limit int) Page[*VM] {
	use := s.groupUses[g]
	if use == nil || s.Group(owner, GroupRef{ID: g}) == nil {
		return Page[*VM]{}
	}
	return s.pageOfVMs(&use.members, cursor, limit)
}

// FindVM returns a VM of any tenant, or nil.
func (s *State) FindVM(target id.VM) *VM { return s.vms.get(target) }

// VM returns one of a tenant's VMs, or nil.
func (s *State) VM(owner id.Tenant, ref VMRef) *VM {
	if t := s.tenants[owner]; t != nil && ref.ID == 0 {
		ref.ID, _ = t.vmNames.Get(fold.Text(ref.Name))
	}
	if v := s.FindVM(ref.ID); v != nil && v.Tenant == owner {
		return v
	}
	return nil
}

// VMAt returns the tenant's VM that has the address, or nil.
func (s *State) VMAt(owner id.Tenant, addr policy.Addr) *VM {
	return s.FindVM(s.ledger.Table(owner).Newest(addr).ID)
}

// VMs lists a tenant's VMs, or those of them that keep accepts if it is not nil.
func (s *State) VMs(owner id.Tenant, cursor string, limit int, keep func(*VM) bool) Page[*VM] {
	t := s.tenants[owner]
	if t == nil {
		return Page[*VM]{}
	}
	return pageByName(s, &t.vmNames, &t.vmRenames, cursor, limit, func(_ string, key id.VM) (*VM, bool) {
		v := s.FindVM(key)
		return v, v != nil && (keep == nil || keep(v))
	})
}

// Host returns a host by id.
func (s *State) Host(target id.Host) (Host, bool) {
	if h := s.hosts[target]; h != nil {
		return h.Host, true
	}
	return Host{}, false
}

// HostNamed returns a host by name.
func (s *State) HostNamed(name string) (Host, bool) {
	h, _ := s.hostNames.Get(fold.Text(name))
	return s.Host(h)
}

// Hosts lists the hosts.
func (s *State) Hosts(cursor string, limit int) Page[Host] {
	return page(&s.hostNames, cursor, limit, fold.Text, func(_ string, h id.Host) (Host, bool) { return s.Host(h) })
}

// HostVMs lists the VMs on a host, by id.
func (s *State) HostVMs(target id.Host, cursor string, limit int) Page[*VM] {
	h := s.hosts[target]
	if h == nil {
		return Page[*VM]{}
	}
	return s.pageOfVMs(&h.vms, cursor, limit)
}

// Token returns a token by id, or nil.
func (s *State) Token(target TokenID) *Token { return s.tokens.get(target) }

// Tokens lists a tenant's tokens by id or, for id.Fleet, the operator and join tokens.
func (s *State) Tokens(owner id.Tenant, cursor string, limit int) Page[*Token] {
	tokens := s.tokensOf[owner]
	if tokens == nil {
		return Page[*Token]{}
	}
	after, _ := ParseTokenID(cursor)
	return page(tokens, after, limit, TokenID.String, func(_ TokenID, t *Token) (*Token, bool) { return t, true })
}

// Pools returns the pools, oldest first.
func (s *State) Pools() []Pool { return slices.Clone(s.addresses.pools) }

// Image returns an image by name, or nil.
func (s *State) Image(name string) *Image {
	image, _ := s.images.Get(fold.Text(name))
	return image
}

// Images lists the images.
func (s *State) Images(cursor string, limit int) Page[*Image] {
	return page(&s.images, cursor, limit, fold.Text, func(_ string, image *Image) (*Image, bool) { return image, true })
}

// Counts sizes up the state, at a cost that does not grow with it.
func (s *State) Counts() Counts {
	c := Counts{
		Tenants: len(s.tenants), VMs: s.vms.len(), Groups: s.groups.len(), Rules: s.ruleCount, Hosts: len(s.hosts),
		AddressesFree: len(s.addresses.freed), VMsAtFlowLimit: s.atFlowLimit,
	}
	for _, p := range s.addresses.pools {
		if !p.Floating {
			c.Addresses += p.Size()
			c.AddressesFree += p.Size() - p.Issued
		}
	}
	c.AddressesWaiting = c.Addresses - c.AddressesFree - c.VMs
	return c
}

func (s *State) pageOfVMs(set *btree.Map[id.VM, struct{}], cursor string, limit int) Page[*VM] {
	after, _ := id.ParseVM(cursor)
	return page(set, after, limit, id.VM.String, func(v id.VM, _ struct{}) (*VM, bool) { return s.FindVM(v), true })
}

func page[K cmp.Ordered, V, T any](index *btree.Map[K, V], after K, limit int, cursor func(K) string, item func(K, V) (T, bool)) Page[T] {
	var p Page[T]
	var last K
	index.Ascend(after, func(key K, value V) bool {
		next, wanted := item(key, value)
		if key == after || !wanted {
			return true
		}
		if len(p.Items) >= max(limit, 1) {
			p.Next = cursor(last)
			return false
		}
		p.Items, last = append(p.Items, next), key
		return true
	})
	return p
}
