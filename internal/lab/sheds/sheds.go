// Package sheds sees from a filter's updates which tenants its host has shed, so that no verdict rests on the agent's word for that.
package sheds

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Watch has the tenants that one host has shed.
type Watch []id.Tenant

// Observe takes an update that the filter has applied, and notes each shed that begins or ends with it.
func (w *Watch) Observe(u *policy.Update, note func(tenant id.Tenant, ends bool)) {
	*w = slices.DeleteFunc(*w, func(t id.Tenant) bool {
		ends := u.Reset || slices.ContainsFunc(u.Loads, func(l policy.Load) bool { return l.Tenant == t })
		if ends {
			note(t, true)
		}
		return ends
	})
	if u.Network != nil { // a tenant that leaves the host is dropped with a new profile
		return
	}
	for _, t := range u.Drops {
		*w = append(*w, t)
		note(t, false)
	}
}
