package state

import (
	"cmp"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// These reads are for the record of usage. They work on frozen copies, and cost the applier nothing.

// Asset is what usage is counted for: a tenant's VM, or a floating address that it has attached to none.
type Asset struct {
	VM     id.VM
	Tenant id.Tenant
	Addr   policy.Addr
}

// Compare orders assets by tenant, with VMs first.
func (a Asset) Compare(b Asset) int {
	return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Addr, b.Addr), cmp.Compare(a.VM, b.VM))
}

// Holds is what an asset takes at some moment. It is zero for one that does not exist.
type Holds [5]uint32

// The places in a Holds.
const (
	HeldCPUs = iota
	HeldMemoryMiB
	HeldDiskMiB
	HeldAddresses
	HeldFloating
)

// Holding is an asset as one state has it. A VM holds its size only while its host is HostLit too.
type Holding struct {
	Asset
	TenantName, Name string
	Host             id.Host
	Holds            Holds
}

// VMCount is that of all tenants.
func (s *State) VMCount() int { return s.vms.Len() }

// HostIDs lists the hosts, in no order.
func (s *State) HostIDs() []id.Host { return slices.Collect(s.hosts.Keys()) }

// Presence is what is known of a host's lease.
type Presence uint8

// The presences.
const (
	HostLit    Presence = iota // It has lately said that it has one.
	HostDark                   // It has none.
	HostUnseen                 // It may have one from the witnesses.
)

// AbsentHosts returns those that are not HostLit.
func (s *State) AbsentHosts(sight func(rollout.SessionRef) rollout.Sighting) map[id.Host]Presence {
	absent := map[id.Host]Presence{}
	for key := range s.hosts.Keys() {
		h, live := s.ledger.Host(key), s.ledger.Live(key)
		switch said := sight(rollout.SessionRef{Host: key, Session: h.Latest}); {
		case live && said.Lit():
		case live && said.Lease == 0 || s.ledger.MayHoldOldLease(h):
			absent[key] = HostUnseen
		default:
			absent[key] = HostDark
		}
	}
	return absent
}

// Drained reports whether a host is cordoned, and has no VM.
func (s *State) Drained(target id.Host) bool {
	h := s.hosts.Get(target)
	return h != nil && h.Cordoned && h.VMs == 0
}

// Occupied reports whether a host has a VM.
func (s *State) Occupied(target id.Host) bool {
	h := s.hosts.Get(target)
	return h != nil && h.VMs > 0
}

// AssetsOn lists a host's VMs.
func (s *State) AssetsOn(target id.Host) (assets []Asset) {
	for _, v := range s.vmsOn(s.hosts.Get(target)) {
		assets = append(assets, Asset{Tenant: v.Tenant, VM: v.ID})
	}
	return assets
}

// Holding has nothing but the asset if the state lacks that.
func (s *State) Holding(a Asset) Holding {
	h := Holding{Asset: a}
	if v := s.FindVM(a.VM); v != nil && v.Tenant == a.Tenant {
		h.Name, h.Host, h.Holds = v.Name, v.Host, v.holds()
	} else if f := s.floating.Get(a.Addr); f != nil && f.Tenant == a.Tenant && s.Holder(a.Addr) == nil {
		h.Holds[HeldFloating] = 1
	} else {
		return h
	}
	h.TenantName = s.tenantOrNone(a.Tenant).Name
	return h
}

func (v *VM) holds() Holds {
	holds := Holds{HeldDiskMiB: uint32(v.DiskMiB), HeldAddresses: 1}
	if v.Floating != 0 {
		holds[HeldFloating] = 1
	}
	// A guest runs on after it is told to stop or reboot, though its host has yet to report on that.
	obeying := v.Reported == 0 && v.mayRun() && !v.isHeldOff()
	if v.Reported == vm.Running || v.Reported == vm.Ignored || obeying {
		size := cmp.Or(v.Held, v.Size)
		holds[HeldCPUs], holds[HeldMemoryMiB] = uint32(size.CPUs), uint32(size.MemoryMiB)
	}
	return holds
}

// Assets lists all of them in order. It holds one tenant's in memory at a time.
func (s *State) Assets() iter.Seq[Asset] {
	return func(yield func(Asset) bool) {
		var assets []Asset
		for _, t := range byKey(&s.tenants) {
			assets = assets[:0]
			for _, v := range t.vmNames.All() {
				assets = append(assets, Asset{Tenant: t.ID, VM: v})
			}
			for addr := range t.floating.All() {
				assets = append(assets, Asset{Tenant: t.ID, Addr: addr})
			}
			slices.SortFunc(assets, Asset.Compare)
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
func (s *State) TouchedSince(earlier *State, also func(id.Host) bool) (assets []Asset) {
	vms, addrs := s.vms.Written(&earlier.vms), s.floating.Written(&earlier.floating)
	for h := range s.hosts.Keys() {
		if also(h) {
			assets = append(assets, s.AssetsOn(h)...)
		}
	}
	for _, key := range sortedSet(vms) {
		was, now := earlier.FindVM(key), s.FindVM(key)
		for _, v := range [...]*VM{was, now} {
			if v != nil && was != now {
				assets, addrs = append(assets, Asset{Tenant: v.Tenant, VM: key}), append(addrs, v.Floating)
			}
		}
	}
	for _, addr := range sortedSet(addrs) {
		for _, f := range [...]*Floating{earlier.floating.Get(addr), s.floating.Get(addr)} {
			if f != nil {
				assets = append(assets, Asset{Tenant: f.Tenant, Addr: addr})
			}
		}
	}
	slices.SortFunc(assets, Asset.Compare)
	return slices.Compact(assets)
}
