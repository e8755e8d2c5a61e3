package rollout

import (
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Unconfirmed yields a tenant's changes that have yet to pass their barriers, oldest first.
func (l *Ledger) Unconfirmed(t id.Tenant) iter.Seq[id.Version] {
	return slices.Values(l.unconfirmed(t))
}
