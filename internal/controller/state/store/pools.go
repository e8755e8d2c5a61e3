package store

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Pools returns the pools, oldest first.
func (s *View) Pools() []model.Pool { return slices.Clone(s.settings.Pools) }

// PoolKnown reports whether every host knows the pool. Until then one could take
// its addresses for the outside, which rules may allow across tenants.
func (s *View) PoolKnown(p model.Pool) bool { return s.ledger.Enforced(id.Fleet, p.Added) }

// PoolOpen reports whether new VMs get their addresses from the pool.
func (s *View) PoolOpen(p model.Pool) bool { return !p.Floating && s.PoolKnown(p) }

func (s *View) HeldRefusal() *model.Error {
	return model.Refuse(model.CodePoolDry, "", "after a restore or an upgrade no address is handed out until the hosts that `palisade status` names have rejoined")
}

// owners gives the tenant of each wanted address that one has.
func (s *View) owners(wanted func(policy.Addr) bool) map[policy.Addr]id.Tenant {
	owners := map[policy.Addr]id.Tenant{}
	for a, t := range s.heldAddresses {
		if wanted(a) {
			owners[a] = t
		}
	}
	for f := range s.floating.Values() {
		if wanted(f.Addr) {
			owners[f.Addr] = f.Tenant
		}
	}
	return owners
}

// HeldIn counts the addresses of a block that tenants have, and names the lowest with their tenants.
func (s *View) HeldIn(prefix policy.Prefix) (n int, lowest []string) {
	owners := s.owners(prefix.Contains)
	for _, a := range slices.Sorted(maps.Keys(owners))[:min(len(owners), model.NamesListed)] {
		lowest = append(lowest, fmt.Sprintf("%s (tenant %s)", a, s.tenants.Get(owners[a]).Name))
	}
	return len(owners), lowest
}

// PoolPrefixes returns the pools' blocks, oldest first.
func (s *View) PoolPrefixes() (prefixes []policy.Prefix) {
	for _, p := range s.settings.Pools {
		prefixes = append(prefixes, p.Prefix)
	}
	return prefixes
}

// FreeAddrs yields the addresses that new VMs are given, in that order.
func (s *View) FreeAddrs() iter.Seq[policy.Addr] { return s.settings.Free(s.PoolOpen) }
