package apply

import (
	"net/netip"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// unusable are the ranges that guests' network stacks do not treat as ordinary addresses.
var unusable = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("127.0.0.0/8"),
	netip.MustParsePrefix("169.254.0.0/16"), netip.MustParsePrefix("224.0.0.0/3"),
}

func (w *write) addPool(p policy.Prefix, floating bool) *model.Error {
	if err := change.CheckPrefix("cidr", p); err != nil {
		return err
	}
	if i := slices.IndexFunc(unusable, p.IP().Overlaps); i >= 0 {
		return model.Refuse(model.CodeInvalid, "cidr", "%s overlaps %s, which VMs cannot use; choose a private range such as 10.64.0.0/16", p, unusable[i])
	}
	if i := slices.IndexFunc(w.ControllerIPs(), p.Contains); i >= 0 {
		return model.Refuse(model.CodeConflict, "cidr", "%s holds %s, the address of a controller", p, w.ControllerIPs()[i])
	}
	for _, h := range w.HostsByName() {
		for _, a := range w.AddressesOf(h) {
			if p.Contains(a) {
				return model.Refuse(model.CodeConflict, "cidr", "%s holds %s, the address of host %s", p, a, w.HostEntry(h).Name)
			}
		}
	}
	if err := w.checkAllReported(p); err != nil {
		return err
	}
	if len(w.Settings().Pools) >= model.MaxPools {
		return model.Refuse(model.CodeQuota, "", "there are %d pools already, which is the limit", model.MaxPools)
	}
	for _, old := range w.Settings().Pools {
		if old.Prefix.IP().Overlaps(p.IP()) {
			return model.Refuse(model.CodeConflict, "cidr", "%s overlaps the pool %s", p, old.Prefix)
		}
	}
	w.Settings().Pools = append(w.Settings().Pools, model.Pool{Prefix: p, Added: w.version, Floating: floating})
	w.Ledger().SetPools(w.PoolPrefixes())
	w.publishPools()
	w.IndexAllAddresses()
	what := "add pool "
	if floating {
		what = "add floating pool "
	}
	w.record(id.Fleet, what+p.String(), id.Fleet)
	return nil
}

// removePool needs every address to be fit for another tenant. Rules may then allow it as the outside,
// and a host that still had it for a VM would let that through the wall.
func (w *write) removePool(prefix policy.Prefix) *model.Error {
	a := &w.Settings().Addresses
	i := slices.IndexFunc(a.Pools, func(p model.Pool) bool { return p.Prefix == prefix })
	if i < 0 {
		return model.Refuse(model.CodeNotFound, "cidr", "there is no pool %s: list them to see their blocks", prefix)
	}
	p, freed := a.Pools[i], slices.DeleteFunc(slices.Clone(a.Freed), prefix.Contains)
	cleared := len(a.Freed) - len(freed)
	for _, r := range p.Released {
		if w.Cleared(r) {
			cleared++
		}
	}
	if held, some := w.HeldIn(prefix); held > 0 {
		return model.Refuse(model.CodeInUse, "cidr", "the pool %s has addresses in use: %s; release those, or delete their VMs", prefix, model.ListNames(some, held))
	}
	if cleared < p.Issued {
		return model.Refuse(model.CodeInUse, "cidr", "hosts have yet to clear %d of the addresses of %s; try again shortly", p.Issued-cleared, prefix)
	}
	if w.Ledger().Held() {
		return model.Refuse(model.CodeInUse, "cidr", "after a restore or an upgrade no pool is removed until every host has rejoined or been declared off")
	}
	w.keepRests(p)
	a.Pools, a.Freed = slices.Delete(a.Pools, i, i+1), freed
	a.FormerPools = append(a.FormerPools, model.FormerPool{Prefix: prefix, Added: p.Added, Removed: w.version})
	w.Ledger().SetPools(w.PoolPrefixes())
	w.publishPools()
	w.IndexAllAddresses()
	w.record(id.Fleet, "remove pool "+prefix.String(), id.Fleet)
	return nil
}
