package policy

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Lag says that a host has a tenant's changes only up to Head, though it has other tenants' later ones.
type Lag struct {
	_      struct{} `cbor:",toarray"`
	Tenant id.Tenant
	Head   id.Version
}

// Lags is sorted by tenant.
type Lags []Lag

// HeadOf returns the tenant's head, or others if the tenant is not listed.
func (ls Lags) HeadOf(t id.Tenant, others id.Version) id.Version {
	i, listed := slices.BinarySearchFunc(ls, t, func(l Lag, t id.Tenant) int { return cmp.Compare(l.Tenant, t) })
	if !listed {
		return others
	}
	return ls[i].Head
}

// HeadOf is the version up to which the Set has all of a held tenant's changes.
func (s *Set) HeadOf(t id.Tenant) id.Version { return s.Behind.HeadOf(t, s.Head) }
