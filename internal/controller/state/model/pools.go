package model

import (
	"iter"
	"slices"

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

// Addresses hands out the longest-free address first: those never used, and
// then freed ones in the order in which the ledger freed them.
type Addresses struct {
	Pools       []Pool        `cbor:"3,keyasint,omitempty"`
	Freed       []policy.Addr `cbor:"4,keyasint,omitempty"`  // only appended to, cut from the front or replaced, so snapshots share it
	FormerPools []FormerPool  `cbor:"21,keyasint,omitempty"` // only appended to
}

// Free yields the addresses in the order in which Take uses them up.
func (a *Addresses) Free(open func(Pool) bool) iter.Seq[policy.Addr] {
	return func(yield func(policy.Addr) bool) {
		for _, p := range a.Pools {
			if p.Issued < p.Size() && open(p) {
				for i := p.Issued; i < p.Size(); i++ {
					if !yield(p.Prefix.Addr + policy.Addr(i)) {
						return
					}
				}
			}
		}
		slices.Values(a.Freed)(yield)
	}
}

// Take uses up the next n addresses.
func (a *Addresses) Take(n int, open func(Pool) bool) {
	for i := 0; i < len(a.Pools) && n > 0; i++ {
		if p := &a.Pools[i]; p.Issued < p.Size() && open(*p) {
			taken := min(n, p.Size()-p.Issued)
			p.Issued, n = p.Issued+taken, n-taken
		}
	}
	a.Freed = a.Freed[n:]
}

// PoolsAt returns the pools that there were at a version, with only their blocks.
func (a *Addresses) PoolsAt(v id.Version) (pools []Pool) {
	for _, p := range a.FormerPools {
		if p.Added <= v && v < p.Removed {
			pools = append(pools, Pool{Prefix: p.Prefix})
		}
	}
	for _, p := range a.Pools {
		if p.Added <= v {
			pools = append(pools, Pool{Prefix: p.Prefix})
		}
	}
	return pools
}

// PoolOf returns the pool that has an address, which one must.
func (a *Addresses) PoolOf(addr policy.Addr) *Pool {
	return &a.Pools[slices.IndexFunc(a.Pools, func(p Pool) bool { return p.Prefix.Contains(addr) })]
}
