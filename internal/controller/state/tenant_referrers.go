package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Referrers lists, by id, the groups that have a rule whose peer is the given group.
func (s *tenancy) Referrers(peer id.Group) (groups []id.Group) {
	use := s.groupUses.Get(peer)
	if use == nil {
		return nil
	}
	for g := range use.referrers.All() {
		groups = append(groups, g)
	}
	slices.Sort(groups)
	return groups
}
