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
func (s *View) Pools() []model.Pool { return slices.Clone(s.Addresses.Pools) }

// Addresses hands out the longest-free address first: those never used, and
// then freed ones in the order in which the ledger freed them.
type Addresses struct {
	Pools  []model.Pool
	Freed  []policy.Addr      // only appended to, cut from the front or replaced, so snapshots share it
	Former []model.FormerPool // only appended to
}

// Free yields the addresses in the order in which take uses them up.
func (a *Addresses) Free(open func(model.Pool) bool) iter.Seq[policy.Addr] {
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

func (a *Addresses) Take(n int, open func(model.Pool) bool) {
	for i := 0; i < len(a.Pools) && n > 0; i++ {
		if p := &a.Pools[i]; p.Issued < p.Size() && open(*p) {
			taken := min(n, p.Size()-p.Issued)
			p.Issued, n = p.Issued+taken, n-taken
		}
	}
	a.Freed = a.Freed[n:]
}

// PoolKnown reports whether every host knows the pool. Until then one could take
// its addresses for the outside, which rules may allow across tenants.
func (s *View) PoolKnown(p model.Pool) bool { return s.StoredLedger.Enforced(id.Fleet, p.Added) }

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
	for f := range s.Floating.Values() {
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
		lowest = append(lowest, fmt.Sprintf("%s (tenant %s)", a, s.StoredTenants.Get(owners[a]).Name))
	}
	return len(owners), lowest
}

// PoolPrefixes returns the pools' blocks, oldest first.
func (s *View) PoolPrefixes() (prefixes []policy.Prefix) {
	for _, p := range s.Addresses.Pools {
		prefixes = append(prefixes, p.Prefix)
	}
	return prefixes
}

// poolsAt returns the pools that there were at a version, with only their blocks.
func (a *Addresses) poolsAt(v id.Version) (pools []model.Pool) {
	for _, p := range a.Former {
		if p.Added <= v && v < p.Removed {
			pools = append(pools, model.Pool{Prefix: p.Prefix})
		}
	}
	for _, p := range a.Pools {
		if p.Added <= v {
			pools = append(pools, model.Pool{Prefix: p.Prefix})
		}
	}
	return pools
}
