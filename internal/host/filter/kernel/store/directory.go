package store

import (
	"slices"
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// VMAt gives the id and the groups of the VM that has an address at the head. It reports whether the tenant is held.
func (t *Tables) VMAt(owner id.Tenant, a policy.Addr) (policy.VM, bool) {
	t.editing.Lock()
	defer t.editing.Unlock()
	tenant := t.tenants[owner]
	if t.Failed || tenant == nil {
		return policy.VM{}, false
	}
	b, n := tenant.binding(a)
	if b.Ended() {
		return policy.VM{}, true
	}
	return policy.VM{ID: b.VM, Addr: a, Groups: slices.Clone(tenant.groupsOf(n))}, true
}

// Members is names.Directory's.
func (t *Tables) Members(owner id.Tenant) map[id.Group][]policy.Addr {
	t.editing.Lock()
	defer t.editing.Unlock()
	tenant := t.tenants[owner]
	if t.Failed || tenant == nil {
		return nil
	}
	members := map[id.Group][]policy.Addr{}
	for k, n := range tenant.all {
		if k.Kind() == layout.BindingKey && !at[layout.Binding](tenant.store, n).Ended() {
			for _, g := range tenant.groupsOf(n) {
				members[g] = append(members[g], policy.Addr(k))
			}
		}
	}
	return members
}

// groupsOf views those of the binding in a cell.
func (t *tenant) groupsOf(n uint32) []id.Group {
	b := at[layout.Binding](t.store, n)
	groups := b.Groups[:]
	if b.Cells > 1 {
		groups = unsafe.Slice(&b.Groups[0], layout.MostGroups)
	}
	if end := slices.Index(groups, 0); end >= 0 {
		return groups[:end]
	}
	return groups
}
