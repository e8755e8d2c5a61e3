package model

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Ranges are a tenant's own networks, in order. No two overlap.
type Ranges []policy.Prefix

const (
	defaultRanges, MaxRanges = 8, 64
	// MostRangeBits leaves a range two addresses beside its first and its last, which no VM is given.
	MostRangeBits = 30
)

// RangeLimit is how many ranges the tenant may have.
func (q Quotas) RangeLimit() int { return *cmp.Or(q.Ranges, new(defaultRanges)) }

// Holding returns the one that has an address.
func (rs Ranges) Holding(a policy.Addr) (policy.Prefix, bool) {
	if i := slices.IndexFunc(rs, func(r policy.Prefix) bool { return r.Contains(a) }); i >= 0 {
		return rs[i], true
	}
	return policy.Prefix{}, false
}

// Contain reports whether there is such a one.
func (rs Ranges) Contain(a policy.Addr) bool {
	_, held := rs.Holding(a)
	return held
}

// Texts gives them as users write them.
func (rs Ranges) Texts() (texts []string) {
	for _, r := range rs {
		texts = append(texts, r.String())
	}
	return texts
}

// RangeChange is how a tenant's ranges changed.
type RangeChange struct {
	Before Ranges `cbor:"1,keyasint,omitempty"`
	After  Ranges `cbor:"2,keyasint,omitempty"`
}

// Walk visits each range that came, with +1, or went, with -1. A nil change has none.
func (c *RangeChange) Walk(visit func(r policy.Prefix, by int)) {
	if c != nil {
		WalkChanges(c.Before, c.After, policy.ByAddr, visit)
	}
}

// PoolAddr is the VM's own address if that means the same to the whole cloud, and otherwise zero.
func (f *VMFacts) PoolAddr() policy.Addr {
	if f.Ranged {
		return 0
	}
	return f.Addr
}
