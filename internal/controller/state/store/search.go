package store

import (
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// TenantsNaming lists the tenants that have a VM or a group whose name begins with some folded text.
// It visits every tenant, since an index of all names would cost each create more than it saves the rare search.
func (s *View) TenantsNaming(prefix, cursor string, limit int) model.Page[model.Tenant] {
	return page(&s.tenantNames, cursor, limit, fold.Text, func(_ string, key id.Tenant) (model.Tenant, bool) {
		if t := s.tenants.Get(key); anyBegins(t.VMNames(), prefix) || anyBegins(t.GroupNames(), prefix) {
			return t.Tenant, true
		}
		return model.Tenant{}, false
	})
}

func anyBegins[ID id.VM | id.Group](names Names[ID], prefix string) bool {
	for name := range names.From(prefix) {
		return strings.HasPrefix(name, prefix)
	}
	return false
}

// OwnerOf returns the tenant of the VM or the group whose id some text is.
func (s *View) OwnerOf(text string) (model.Tenant, bool) {
	if key, ok := id.ParseVM(text); ok && s.OwnerOfVM(key) != 0 {
		return s.Tenant(s.OwnerOfVM(key))
	}
	if key, ok := id.ParseGroup(text); ok && s.OwnerOfGroup(key) != 0 {
		return s.Tenant(s.OwnerOfGroup(key))
	}
	return model.Tenant{}, false
}
