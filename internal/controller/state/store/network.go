package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// OutsideNetworks returns the networks that the operator has opened or closed. The caller must not modify them.
func (s *View) OutsideNetworks() []model.OutsideNetwork { return s.settings.Network.Networks }

// Outside returns what hosts are told of the networks and the resolvers. A floating pool counts as opened when it was added.
func (s *View) Outside() (outside policy.Outside) {
	for _, p := range s.settings.Network.Public {
		if !p.Suspended && !s.ClosedSince(p) {
			outside.Opened = append(outside.Opened, p.Prefix)
		}
	}
	for _, n := range s.settings.Network.Networks {
		if n.Open {
			outside.Opened = append(outside.Opened, n.Prefix)
		} else {
			outside.Closed = append(outside.Closed, n.Prefix)
		}
	}
	for _, r := range s.settings.Network.Resolvers {
		outside.Resolvers = append(outside.Resolvers, r.Addr)
	}
	outside.Delegation = s.settings.Network.Delegation
	var reported []policy.Addr
	for _, r := range s.settings.Network.Reported {
		reported = append(reported, r.Addr)
	}
	outside.Reported = policy.Cover(model.SortedSet(reported), MaxReported) // The past's are in no order.
	return outside
}

// FloatingRest is how long a released floating address is kept from other tenants.
func (s *View) FloatingRest() time.Duration {
	if rest := s.settings.Network.FloatingRest; rest != nil {
		return *rest
	}
	return model.DefaultFloatingRest
}

// ReportedSince is zero for an address that the list lacks.
func ReportedSince(all []model.ReportedAddr, a policy.Addr) id.Version {
	if i, found := slices.BinarySearchFunc(all, a, func(r model.ReportedAddr, a policy.Addr) int { return cmp.Compare(r.Addr, a) }); found {
		return all[i].Since
	}
	return 0
}

// CheckMTU refuses a change under running guests, which learn their MTU as they boot and would silently lose their longest packets.
func (s *View) CheckMTU(mtu int) *model.Error {
	if mtu < policy.MinMTU || mtu > policy.MaxMTU {
		return model.Refuse(model.CodeInvalid, "mtu", "the MTU between hosts must be from %d to %d, not %d", policy.MinMTU, policy.MaxMTU, mtu)
	}
	if network, _ := s.ledger.Network(); network.GuestMTU()+policy.TunnelOverhead == mtu {
		return nil
	}
	var running []string
	for h := range s.ledger.Hosts() {
		record, _ := s.Host(h.ID)
		for _, v := range s.HostVMs(h.ID, "", record.VMs).Items {
			if t, _ := s.Tenant(v.Tenant); !v.Stopped || v.Reported == vm.Ignored {
				running = append(running, t.Name+"/"+v.Name)
			}
		}
	}
	if len(running) > 0 {
		return model.Refuse(model.CodeInUse, "mtu", "VMs learn the MTU as they boot, so stop them all first: %s", model.ListNames(model.SortedSet(running)[:min(len(running), model.NamesListed)], len(running)))
	}
	return nil
}

// Machines visits what no rule lets a VM reach: each host's tunnel and, with no port, its NAT address, those at which it is expected or that it is leaving, and the controllers'.
func (s *View) Machines(yield func(policy.Endpoint) bool) {
	network, _ := s.ledger.Network()
	for _, m := range model.WithoutPorts(slices.Concat(network.Controllers, network.Expected, network.Leaving)) {
		if !yield(m) {
			return
		}
	}
	for h := range s.ledger.Hosts() {
		if h.Tunnel != (policy.Endpoint{}) && !yield(h.Tunnel) {
			return
		}
		if nat := h.Route().NAT; nat != 0 && !yield(policy.Endpoint{Addr: nat}) {
			return
		}
	}
}

// TunnelOf is one host's part of Machines, with the addresses that any host is leaving.
func (s *View) TunnelOf(host id.Host) []policy.Endpoint {
	network, _ := s.ledger.Network()
	machines, h := model.WithoutPorts(network.Leaving), s.ledger.Host(host)
	if h == nil {
		return machines
	}
	for _, m := range []policy.Endpoint{h.Tunnel, {Addr: h.Route().NAT}, {Addr: h.Expected}} {
		if m != (policy.Endpoint{}) {
			machines = append(machines, m)
		}
	}
	return machines
}

// PublicPools returns the blocks of the pools that VMs may call.
func (s *View) PublicPools() (prefixes []policy.Prefix) {
	for _, p := range s.settings.Network.Public {
		prefixes = append(prefixes, p.Prefix)
	}
	return prefixes
}

// IsNAT reports whether some host masquerades as the address.
func (s *View) IsNAT(a policy.Addr) bool {
	for h := range s.ledger.Hosts() {
		if h.NAT == a && a != 0 {
			return true
		}
	}
	return false
}

// ClosedSince reports whether a later closure has taken back a floating pool's opening.
func (s *View) ClosedSince(pool model.OutsideNetwork) bool {
	return slices.ContainsFunc(s.settings.Network.Networks, func(n model.OutsideNetwork) bool {
		return n.ClosesPools && n.Since > pool.Since && n.Prefix.Covers(pool.Prefix)
	})
}
