package place

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Each host of a tenant loads all its policy, and is told of each VM that it creates or deletes. So a large tenant's VM
// is gathered: it goes to a host that has the tenant already, within these limits. See journal/decisions/gathering.md.
const (
	// A host is given at most one in tenantParts of the tenant's VMs, so none is gathered until there are twice as many.
	tenantParts = 512
	// The tenant is given at most one in hostParts of a host's CPUs, and of its memory.
	hostParts = 4
	// A search ends after so many of the tenant's hosts, or once so many of them would do.
	mostLooks, enoughChoices = 64, 2
)

type tenantOnHost struct {
	tenant id.Tenant
	host   id.Host
}

// gather returns the host that takes the place of the least loaded one, or else that one.
// It must keep half as much of itself free as that one has.
func (p *Placer) gather(v *model.VM, n store.Need, least store.Slot, inZone func(string) bool, suits func(store.Slot) bool) id.Host {
	t := p.base.TenantOrNone(v.Tenant)
	most, fullest := t.Usage.VMs/tenantParts, (1e6+least.Load)/2
	if most < 2 {
		return least.Host
	}
	roomy := func(s store.Slot) bool { return s.With(p.on(s.Host, n), 1).Load <= fullest }
	// The tenant's first hosts may all be in one zone, which must not get all its later VMs for that.
	if zone := p.base.ZoneByLot(uint64(v.ID)); inZone(zone) {
		drawn := func(z string) bool { return z == zone }
		if there := p.leastLoaded(n, drawn, suits); there.Host != 0 && roomy(there) {
			least, inZone = there, drawn
		}
	}
	if t.ShareOn(least.Host).VMs > 0 {
		return least.Host
	}
	best, looks, choices := least, 0, 0
	for h, share := range t.SharesFrom(uint32(v.ID)) {
		if looks++; looks > mostLooks || choices == enoughChoices {
			break
		}
		share = share.Plus(p.brought[tenantOnHost{v.Tenant, h}], 1).Plus(store.ShareOf(v), 1)
		if share.VMs > most {
			continue
		}
		if host := p.base.HostEntry(h); !inZone(host.Zone) || !host.Open() || !share.Times(hostParts).Within(host.Capacity) {
			continue
		}
		if s := p.Slot(h); roomy(s) && suits(s) {
			if choices++; choices == 1 || s.Before(&best) {
				best = s
			}
		}
	}
	return best.Host
}

// bring notes that the command puts a VM on a host.
func (p *Placer) bring(v *model.VM, h id.Host) {
	if p.brought == nil {
		p.brought = map[tenantOnHost]store.Share{}
	}
	on := tenantOnHost{v.Tenant, h}
	p.brought[on] = p.brought[on].Plus(store.ShareOf(v), 1)
}
