package store

import (
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// VMCount is that of all tenants.
func (s *View) VMCount() int { return s.StoredVMs.Len() }

// HostIDs lists the hosts, in no order.
func (s *View) HostIDs() []id.Host { return slices.Collect(s.StoredHosts.Keys()) }

// AbsentHosts returns those that are not HostLit.
func (s *View) AbsentHosts(sight func(rollout.SessionRef) rollout.Sighting) map[id.Host]model.Presence {
	absent := map[id.Host]model.Presence{}
	for key := range s.StoredHosts.Keys() {
		h, live := s.StoredLedger.Host(key), s.StoredLedger.Live(key)
		switch said := sight(rollout.SessionRef{Host: key, Session: h.Latest}); {
		case live && said.Lit():
		case live && said.Lease == 0 || s.StoredLedger.MayHoldOldLease(h):
			absent[key] = model.HostUnseen
		default:
			absent[key] = model.HostDark
		}
	}
	return absent
}

// Drained reports whether a host is cordoned, and has no VM.
func (s *View) Drained(target id.Host) bool {
	h := s.StoredHosts.Get(target)
	return h != nil && h.Cordoned && h.VMs == 0
}

// Occupied reports whether a host has a VM.
func (s *View) Occupied(target id.Host) bool {
	h := s.StoredHosts.Get(target)
	return h != nil && h.VMs > 0
}

// AssetsOn lists a host's VMs.
func (s *View) AssetsOn(target id.Host) (assets []model.Asset) {
	for _, v := range s.VMsOn(s.StoredHosts.Get(target)) {
		assets = append(assets, model.Asset{Tenant: v.Tenant, VM: v.ID})
	}
	return assets
}

// Holding has nothing but the asset if the state lacks that.
func (s *View) Holding(a model.Asset) model.Holding {
	h := model.Holding{Asset: a}
	if v := s.FindVM(a.VM); v != nil && v.Tenant == a.Tenant {
		h.Name, h.Host, h.Holds = v.Name, v.Host, v.Holds()
	} else if f := s.Floating.Get(a.Addr); f != nil && f.Tenant == a.Tenant && s.Holder(a.Addr) == nil {
		h.Holds[model.HeldFloating] = 1
	} else {
		return h
	}
	h.TenantName = s.TenantOrNone(a.Tenant).Name
	return h
}

// Assets lists all of them in order. It holds one tenant's in memory at a time.
func (s *View) Assets() iter.Seq[model.Asset] {
	return func(yield func(model.Asset) bool) {
		var assets []model.Asset
		for _, t := range ByKey(&s.StoredTenants) {
			assets = assets[:0]
			for _, v := range t.VMNames.All() {
				assets = append(assets, model.Asset{Tenant: t.ID, VM: v})
			}
			for addr := range t.Floating.All() {
				assets = append(assets, model.Asset{Tenant: t.ID, Addr: addr})
			}
			slices.SortFunc(assets, model.Asset.Compare)
			for _, a := range assets {
				if !yield(a) {
					return
				}
			}
		}
	}
}

// TouchedSince lists, in order, the assets whose Holding may differ in an earlier copy of the state, and all those on some hosts.
// Its cost is that of the writes between the two, and of a look at each host.
func (s *View) TouchedSince(earlier *View, also func(id.Host) bool) (assets []model.Asset) {
	vms, addrs := s.StoredVMs.Written(&earlier.StoredVMs), s.Floating.Written(&earlier.Floating)
	for h := range s.StoredHosts.Keys() {
		if also(h) {
			assets = append(assets, s.AssetsOn(h)...)
		}
	}
	for _, key := range model.SortedSet(vms) {
		was, now := earlier.FindVM(key), s.FindVM(key)
		for _, v := range [...]*model.VM{was, now} {
			if v != nil && was != now {
				assets, addrs = append(assets, model.Asset{Tenant: v.Tenant, VM: key}), append(addrs, v.Floating)
			}
		}
	}
	for _, addr := range model.SortedSet(addrs) {
		for _, f := range [...]*model.Floating{earlier.Floating.Get(addr), s.Floating.Get(addr)} {
			if f != nil {
				assets = append(assets, model.Asset{Tenant: f.Tenant, Addr: addr})
			}
		}
	}
	slices.SortFunc(assets, model.Asset.Compare)
	return slices.Compact(assets)
}
