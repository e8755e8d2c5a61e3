package apitest

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// ClearRevocations has silent hosts acknowledge every revocation, and no grant.
func (b *Backend) ClearRevocations() {
	b.mu.Lock()
	defer b.mu.Unlock()
	var c rollout.Command
	for _, t := range b.state.Ledger().Tenants() {
		c.Advances = append(c.Advances, rollout.Advance{Tenant: t, Cleared: b.state.Ledger().Version()})
	}
	b.apply(&apply.Command{Rollout: &c})
}
