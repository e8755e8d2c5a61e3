package state

import (
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// TenantsNaming lists the tenants that have a VM or a group whose name begins with some folded text.
// It visits every tenant, since an index of all names would cost each create more than it saves the rare search.
func (s *tenancy) TenantsNaming(prefix, cursor string, limit int) Page[Tenant] {
	return page(&s.tenantNames, cursor, limit, fold.Text, func(_ string, key id.Tenant) (Tenant, bool) {
		if t := s.tenants.Get(key); anyBegins(&t.vmNames, prefix) || anyBegins(&t.groupNames, prefix) {
			return t.Tenant, true
		}
		return Tenant{}, false
	})
}

func anyBegins[ID any](names *cow.Sorted[string, ID], prefix string) bool {
	for name := range names.From(prefix) {
		return strings.HasPrefix(name, prefix)
	}
	return false
}

// OwnerOf returns the tenant of the VM or the group whose id some text is.
func (s *tenancy) OwnerOf(text string) (Tenant, bool) {
	if key, ok := id.ParseVM(text); ok && s.FindVM(key) != nil {
		return s.Tenant(s.FindVM(key).Tenant)
	}
	if key, ok := id.ParseGroup(text); ok && s.findGroup(key) != nil {
		return s.Tenant(s.findGroup(key).Tenant)
	}
	return Tenant{}, false
}
