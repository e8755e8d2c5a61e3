package model

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Pool is a range of addresses for VMs.
type Pool struct {
	Prefix policy.Prefix `cbor:"1,keyasint"`
	// Added is the version that must be enforced, for id.Fleet, before the pool is used.
	Added id.Version `cbor:"2,keyasint"`
	// Issued counts the addresses, from the lowest, that have ever been handed out.
	Issued int `cbor:"3,keyasint,omitempty"`
	// Floating pools serve only tenants that take an address. Released is oldest first, and its items are never written to.
	Floating bool      `cbor:"4,keyasint,omitempty"`
	Released []Release `cbor:"5,keyasint,omitempty"`
}

// FormerPool is what questions about the past need of a pool that was removed.
type FormerPool struct {
	_              struct{} `cbor:",toarray"`
	Prefix         policy.Prefix
	Added, Removed id.Version
}

// Size is the number of addresses in the pool. VMs are routed one by one, so
// the first and last are as good as any.
func (p Pool) Size() int { return 1 << (32 - p.Prefix.Bits) }
