package state

import (
	"fmt"
	"iter"
	"maps"
	"net/netip"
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

// formerPool is what questions about the past need of a pool that was removed.
type formerPool struct {
	_              struct{} `cbor:",toarray"`
	Prefix         policy.Prefix
	Added, Removed id.Version
}

// Pools returns the pools, oldest first.
func (s *fleet) Pools() []Pool { return slices.Clone(s.addresses.pools) }

// addresses hands out the longest-free address first: those never used, and
// then freed ones in the order in which the ledger freed them.
type addresses struct {
	pools  []Pool
	freed  []policy.Addr // only appended to, cut from the front or replaced, so snapshots share it
	former []formerPool  // only appended to
}

// Size is the number of addresses in the pool. VMs are routed one by one, so
// the first and last are as good as any.
func (p Pool) Size() int { return 1 << (32 - p.Prefix.Bits) }

// free yields the addresses in the order in which take uses them up.
func (a *addresses) free(open func(Pool) bool) iter.Seq[policy.Addr] {
	return func(yield func(policy.Addr) bool) {
		for _, p := range a.pools {
			if p.Issued < p.Size() && open(p) {
				for i := p.Issued; i < p.Size(); i++ {
					if !yield(p.Prefix.Addr + policy.Addr(i)) {
						return
					}
				}
			}
		}
		slices.Values(a.freed)(yield)
	}
}

func (a *addresses) take(n int, open func(Pool) bool) {
	for i := 0; i < len(a.pools) && n > 0; i++ {
		if p := &a.pools[i]; p.Issued < p.Size() && open(*p) {
			taken := min(n, p.Size()-p.Issued)
			p.Issued, n = p.Issued+taken, n-taken
		}
	}
	a.freed = a.freed[n:]
}

// poolKnown reports whether every host knows the pool. Until then one could take
// its addresses for the outside, which rules may allow across tenants.
func (s *State) poolKnown(p Pool) bool { return s.ledger.Enforced(id.Fleet, p.Added) }

// poolOpen reports whether new VMs get their addresses from the pool.
func (s *State) poolOpen(p Pool) bool { return !p.Floating && s.poolKnown(p) }

func (s *State) heldRefusal() *Error {
	return refuse(CodePoolDry, "", "after a restore or an upgrade no address is handed out until the hosts that `palisade status` names have rejoined")
}

func (ed *editor) addressVMs() *Error {
	var created []*VM
	for _, diff := range ed.vms.diffs {
		if diff.Before == nil && diff.After != nil {
			created = append(created, diff.After)
		}
	}
	if len(created) == 0 {
		return nil
	}
	if ed.base.ledger.Held() {
		return ed.base.heldRefusal()
	}
	var next []policy.Addr
	withheld, resting := ed.base.machinesInPools(), 0
	for a := range ed.base.addresses.free(ed.base.poolOpen) {
		if rests := ed.base.restsFromVMs(a, ed.at); rests || withheld[a] != "" {
			ed.passed, resting = append(ed.passed, a), resting+set(rests)
		} else if next = append(next, a); len(next) == len(created) {
			break
		}
	}
	if len(next) < len(created) && resting > 0 {
		return refuse(CodePoolDry, "", "not enough addresses: %d needed, %d free, and %d resting, since outsiders may still send to their last holders; "+
			"try again later, or have the operator add a pool", len(created), len(next), resting)
	}
	if len(next) < len(created) {
		counts := ed.base.Counts()
		return refuse(CodePoolDry, "",
			"not enough addresses: %d needed, %d free, %d waiting for hosts to clear them for reuse, and %d in pools that hosts have yet to learn; "+
				"try again shortly, or have the operator add a pool",
			len(created), len(next), counts.AddressesWaiting, counts.AddressesFree-len(next)-len(ed.passed))
	}
	for i, v := range created {
		v.Addr = next[i]
	}
	ed.claimed = len(next) + len(ed.passed)
	return nil
}

// unusable are the ranges that guests' network stacks do not treat as ordinary addresses.
var unusable = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("127.0.0.0/8"),
	netip.MustParsePrefix("169.254.0.0/16"), netip.MustParsePrefix("224.0.0.0/3"),
}

func (w *write) addPool(p policy.Prefix, floating bool) *Error {
	if err := checkPrefix("cidr", p); err != nil {
		return err
	}
	if i := slices.IndexFunc(unusable, p.IP().Overlaps); i >= 0 {
		return refuse(CodeInvalid, "cidr", "%s overlaps %s, which VMs cannot use; choose a private range such as 10.64.0.0/16", p, unusable[i])
	}
	if i := slices.IndexFunc(w.controllerIPs(), p.Contains); i >= 0 {
		return refuse(CodeConflict, "cidr", "%s holds %s, the address of a controller", p, w.controllerIPs()[i])
	}
	for _, h := range w.hostNames.Values() {
		for _, a := range w.addressesOf(h) {
			if p.Contains(a) {
				return refuse(CodeConflict, "cidr", "%s holds %s, the address of host %s", p, a, w.hosts.Get(h).Name)
			}
		}
	}
	if err := w.checkAllReported(p); err != nil {
		return err
	}
	if len(w.addresses.pools) >= MaxPools {
		return refuse(CodeQuota, "", "there are %d pools already, which is the limit", MaxPools)
	}
	for _, old := range w.addresses.pools {
		if old.Prefix.IP().Overlaps(p.IP()) {
			return refuse(CodeConflict, "cidr", "%s overlaps the pool %s", p, old.Prefix)
		}
	}
	w.addresses.pools = append(w.addresses.pools, Pool{Prefix: p, Added: w.version, Floating: floating})
	w.ledger.SetPools(w.PoolPrefixes())
	w.publishPools()
	w.indexAllAddresses()
	what := "add pool "
	if floating {
		what = "add floating pool "
	}
	w.record(id.Fleet, what+p.String(), id.Fleet)
	return nil
}

// removePool needs every address to be fit for another tenant. Rules may then allow it as the outside,
// and a host that still had it for a VM would let that through the wall.
func (w *write) removePool(prefix policy.Prefix) *Error {
	a := &w.addresses
	i := slices.IndexFunc(a.pools, func(p Pool) bool { return p.Prefix == prefix })
	if i < 0 {
		return refuse(CodeNotFound, "cidr", "there is no pool %s: list them to see their blocks", prefix)
	}
	p, freed := a.pools[i], slices.DeleteFunc(slices.Clone(a.freed), prefix.Contains)
	cleared := len(a.freed) - len(freed)
	for _, r := range p.Released {
		if w.cleared(r) {
			cleared++
		}
	}
	if held, some := w.heldIn(prefix); held > 0 {
		return refuse(CodeInUse, "cidr", "the pool %s has addresses in use: %s; release those, or delete their VMs", prefix, list(some, held))
	}
	if cleared < p.Issued {
		return refuse(CodeInUse, "cidr", "hosts have yet to clear %d of the addresses of %s; try again shortly", p.Issued-cleared, prefix)
	}
	if w.ledger.Held() {
		return refuse(CodeInUse, "cidr", "after a restore or an upgrade no pool is removed until every host has rejoined or been declared off")
	}
	w.keepRests(p)
	a.pools, a.freed = slices.Delete(a.pools, i, i+1), freed
	a.former = append(a.former, formerPool{Prefix: prefix, Added: p.Added, Removed: w.version})
	w.ledger.SetPools(w.PoolPrefixes())
	w.publishPools()
	w.indexAllAddresses()
	w.record(id.Fleet, "remove pool "+prefix.String(), id.Fleet)
	return nil
}

// owners gives the tenant of each wanted address that one has.
func (s *tenancy) owners(wanted func(policy.Addr) bool) map[policy.Addr]id.Tenant {
	owners := map[policy.Addr]id.Tenant{}
	for v := range s.vms.Values() {
		if wanted(v.Addr) {
			owners[v.Addr] = v.Tenant
		}
	}
	for f := range s.floating.Values() {
		if wanted(f.Addr) {
			owners[f.Addr] = f.Tenant
		}
	}
	return owners
}

// heldIn counts the addresses of a block that tenants have, and names the lowest with their tenants.
func (s *tenancy) heldIn(prefix policy.Prefix) (n int, lowest []string) {
	owners := s.owners(prefix.Contains)
	for _, a := range slices.Sorted(maps.Keys(owners))[:min(len(owners), listed)] {
		lowest = append(lowest, fmt.Sprintf("%s (tenant %s)", a, s.tenants.Get(owners[a]).Name))
	}
	return len(owners), lowest
}

// PoolPrefixes returns the pools' blocks, oldest first.
func (s *fleet) PoolPrefixes() (prefixes []policy.Prefix) {
	for _, p := range s.addresses.pools {
		prefixes = append(prefixes, p.Prefix)
	}
	return prefixes
}

// poolsAt returns the pools that there were at a version, with only their blocks.
func (a *addresses) poolsAt(v id.Version) (pools []Pool) {
	for _, p := range a.former {
		if p.Added <= v && v < p.Removed {
			pools = append(pools, Pool{Prefix: p.Prefix})
		}
	}
	for _, p := range a.pools {
		if p.Added <= v {
			pools = append(pools, Pool{Prefix: p.Prefix})
		}
	}
	return pools
}
