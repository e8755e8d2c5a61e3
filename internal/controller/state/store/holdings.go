package store

import (
	"cmp"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// VMCount is that of all tenants.
func (s *View) VMCount() int { return s.vmCount }

// HostIDs lists the hosts, in no order.
func (s *View) HostIDs() []id.Host { return slices.Collect(s.hosts.Keys()) }

// AbsentHosts returns those that are not HostLit.
func (s *View) AbsentHosts(sight func(rollout.SessionRef) rollout.Sighting) map[id.Host]model.Presence {
	absent := map[id.Host]model.Presence{}
	for key := range s.hosts.Keys() {
		h, live := s.ledger.Host(key), s.ledger.Live(key)
		switch said := sight(rollout.SessionRef{Host: key, Session: h.Latest}); {
		case live && said.Lit():
		case live && said.Lease == 0 || s.ledger.MayHoldOldLease(h):
			absent[key] = model.HostUnseen
		default:
			absent[key] = model.HostDark
		}
	}
	return absent
}

// Drained reports whether a host is cordoned, and has no VM.
func (s *View) Drained(target id.Host) bool {
	h := s.hosts.Get(target)
	return h != nil && h.Cordoned && h.VMs == 0
}

// Occupied reports whether a host has a VM.
func (s *View) Occupied(target id.Host) bool {
	h := s.hosts.Get(target)
	return h != nil && h.VMs > 0
}

// AssetsOn lists a host's VMs.
func (s *View) AssetsOn(target id.Host) (assets []model.Asset) {
	for v, owner := range s.hosts.Get(target).residents.All() {
		assets = append(assets, model.Asset{Tenant: numberIn[id.Tenant](owner), VM: numberIn[id.VM](v)})
	}
	return assets
}

// Holding has nothing but the asset if the state lacks that.
func (s *View) Holding(a model.Asset) model.Holding {
	h, t := model.Holding{Asset: a}, s.TenantOrNone(a.Tenant)
	savedMiB := uint32(s.snapshots.readyMiB.Get(a.VM))
	if packed := t.PackedVM(a.VM); packed != nil {
		var v model.VM
		v.Unpack(new(readerOf(packed)))
		h.Name, h.Host, h.Holds = v.Name, v.Host, v.Holds()
		h.Holds[model.HeldSnapshotMiB] = savedMiB
	} else if saved := s.snapshots.ofVM(a.VM); savedMiB > 0 && saved[0].Tenant == a.Tenant {
		h.Name, h.Holds[model.HeldSnapshotMiB] = saved[len(saved)-1].VMName, savedMiB
	} else if f := s.floating.Get(a.Addr); f != nil && f.Tenant == a.Tenant && s.HolderID(a.Tenant, a.Addr) == 0 {
		h.Holds[model.HeldFloating] = 1
	} else {
		return h
	}
	h.TenantName, h.TenantLabels = t.Name, t.Labels
	return h
}

// Assets lists all of them in order. It holds one tenant's in memory at a time.
func (s *View) Assets() iter.Seq[model.Asset] {
	return func(yield func(model.Asset) bool) {
		var assets []model.Asset
		outlived := map[id.Tenant][]model.Asset{}
		for v := range s.snapshots.readyMiB.Keys() {
			if s.OwnerOfVM(v) == 0 {
				owner := s.snapshots.ofVM(v)[0].Tenant
				outlived[owner] = append(outlived[owner], model.Asset{Tenant: owner, VM: v})
			}
		}
		for _, t := range byKey(&s.tenants) {
			assets = append(assets[:0], outlived[t.ID]...)
			for _, v := range t.VMNames().IDs() {
				assets = append(assets, model.Asset{Tenant: t.ID, VM: v})
			}
			for addr := range t.floating.All() {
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
// Its cost is that of the writes between the two, and of a look at each host. It calls rest between tenants.
func (s *View) TouchedSince(earlier *View, also func(id.Host) bool, rest func()) (assets []model.Asset) {
	addrs := s.floating.Written(&earlier.floating)
	for h := range s.hosts.Keys() {
		if also(h) {
			assets = append(assets, s.AssetsOn(h)...)
		}
	}
	for _, t := range model.SortedSet(s.tenants.Written(&earlier.tenants)) {
		rest()
		for d := range s.TenantOrNone(t).pages.Since(earlier.TenantOrNone(t).pages) {
			if d.Key[0] == keyVM {
				assets = append(assets, model.Asset{Tenant: t, VM: numberIn[id.VM](d.Key[1:])})
				addrs = append(addrs, model.PackedVM(d.Before).Floating(), model.PackedVM(d.After).Floating())
			}
		}
	}
	for _, key := range s.snapshots.all.Written(&earlier.snapshots.all) {
		if saved := cmp.Or(s.FindSnapshot(key), earlier.FindSnapshot(key)); saved != nil {
			assets = append(assets, model.Asset{Tenant: saved.Tenant, VM: saved.VM})
		}
	}
	for _, addr := range model.SortedSet(addrs) {
		for _, f := range [...]*model.Floating{earlier.floating.Get(addr), s.floating.Get(addr)} {
			if f != nil {
				assets = append(assets, model.Asset{Tenant: f.Tenant, Addr: addr})
			}
		}
	}
	slices.SortFunc(assets, model.Asset.Compare)
	return slices.Compact(assets)
}
