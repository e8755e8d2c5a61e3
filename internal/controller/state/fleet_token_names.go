package state

import (
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// HasTokenNamed reports whether one of a tenant's tokens has the name or, for id.Fleet, any token at all.
func (s *fleet) HasTokenNamed(owner id.Tenant, name string) bool {
	owned := s.tokensOf.Get(owner)
	tokens := owned.All()
	if owner == id.Fleet {
		tokens = s.tokens.All()
	}
	name = fold.Text(name)
	for _, t := range tokens {
		if fold.Text(t.Name) == name {
			return true
		}
	}
	return false
}
