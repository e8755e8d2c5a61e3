package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// PublicPools returns the blocks of the pools that VMs may call.
func (s *State) PublicPools() (prefixes []policy.Prefix) {
	for _, p := range s.network.Public {
		prefixes = append(prefixes, p.Prefix)
	}
	return prefixes
}

// publishPools follows a change of the pools, and the upgrade that made floating addresses public.
func (w *write) publishPools() {
	n := &w.network
	var next []OutsideNetwork
	for _, p := range w.addresses.pools {
		if i := slices.Index(w.PublicPools(), p.Prefix); i >= 0 {
			next = append(next, n.Public[i])
		} else if p.Floating {
			next = append(next, OutsideNetwork{Prefix: p.Prefix, Open: true, Since: w.version})
		}
	}
	if slices.Equal(next, n.Public) {
		return
	}
	n.Public, n.FormerPublic = next, appendEnded(n.FormerPublic, n.Public, next, w.version)
	w.ledger.SetFloatingPools(w.PublicPools())
	w.ledger.SetOutside(w.Outside())
}

// IsNAT reports whether some host masquerades as the address.
func (s *State) IsNAT(a policy.Addr) bool {
	for h := range s.ledger.Hosts() {
		if h.NAT == a && a != 0 {
			return true
		}
	}
	return false
}

// closedSince reports whether a later closure has taken back a floating pool's opening.
func (s *State) closedSince(pool OutsideNetwork) bool {
	return slices.ContainsFunc(s.network.Networks, func(n OutsideNetwork) bool {
		return n.ClosesPools && n.Since > pool.Since && n.Prefix.Covers(pool.Prefix)
	})
}
