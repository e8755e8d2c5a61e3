package store

import (
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// No tenant is given the address of a host or a controller: its host, or the routers, would send that machine's traffic to the VM.
// A pool that holds one is refused. But a machine can move into a pool, and release 0.3.0 took such pools, so each draw looks too.

// PoolAt returns the block of the pool that holds an address, if any does.
func (s *View) PoolAt(a policy.Addr) (policy.Prefix, bool) {
	for _, p := range s.settings.Pools {
		if p.Prefix.Contains(a) {
			return p.Prefix, true
		}
	}
	return policy.Prefix{}, false
}

// AddressesOf lists all that a host is known to have or to be about to use. Some may be zero.
func (s *View) AddressesOf(host id.Host) []policy.Addr {
	h := s.ledger.Host(host)
	if h == nil {
		return nil
	}
	addrs := []policy.Addr{h.Tunnel.Addr, h.NAT}
	if record := s.hosts.Get(host); record != nil {
		addrs = slices.Concat(addrs, []policy.Addr{h.Expected, record.JoinsFrom.Addr}, record.Exposed, record.Sheltered)
	}
	return addrs
}

// IndexAddresses follows whatever may have changed a host's addresses, or removed it.
func (s *Txn) IndexAddresses(host id.Host) {
	inPool := func(a policy.Addr) bool {
		_, found := s.PoolAt(a)
		return found
	}
	if slices.ContainsFunc(s.AddressesOf(host), inPool) {
		s.hostsInPools.Set(s.gen, host, true)
	} else if s.hostsInPools.Get(host) {
		s.hostsInPools.Delete(s.gen, host)
	}
}

func (s *Txn) IndexAllAddresses() {
	for h := range s.ledger.Hosts() {
		s.IndexAddresses(h.ID)
	}
}

// MachinesInPools names the hosts and the controllers whose addresses lie in pools.
func (s *View) MachinesInPools() map[policy.Addr]string {
	names := map[policy.Addr]string{}
	for host := range s.hostsInPools.Keys() {
		for _, a := range s.AddressesOf(host) {
			if _, inPool := s.PoolAt(a); inPool {
				names[a] = "host " + s.hosts.Get(host).Name
			}
		}
	}
	for _, c := range s.settings.Controllers {
		for _, a := range c.IPs() {
			if _, inPool := s.PoolAt(a); inPool {
				names[a] = "controller " + c.Name
			}
		}
	}
	return names
}

// AddressClashes describes each address that a tenant has, and a host or a controller too.
func (s *View) AddressClashes() (clashes []string) {
	machines := s.MachinesInPools()
	if len(machines) == 0 {
		return nil
	}
	owners := s.owners(func(a policy.Addr) bool { return machines[a] != "" })
	for _, a := range slices.Sorted(maps.Keys(owners)) {
		clashes = append(clashes, fmt.Sprintf("%s (%s, and tenant %s)", a, machines[a], s.tenants.Get(owners[a]).Name))
	}
	return clashes
}

// CheckSuccessor refuses to restore a controller inside a pool, unless at an address that a controller had.
func (s *View) CheckSuccessor(c *model.Controller) *model.Error {
	had := s.ControllerIPs()
	return s.RefuseInPools(slices.DeleteFunc(c.IPs(), func(a policy.Addr) bool { return slices.Contains(had, a) }))
}

func (s *View) RefuseInPools(listensAt []policy.Addr) *model.Error {
	for _, a := range listensAt {
		if pool, inPool := s.PoolAt(a); inPool {
			return model.Refuse(model.CodeConflict, "addresses", "the controller would listen at %s, which is in the pool %s: choose another address", a, pool)
		}
	}
	return nil
}
