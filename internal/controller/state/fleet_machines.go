package state

import (
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// No tenant is given the address of a host or a controller: its host, or the routers, would send that machine's traffic to the VM.
// A pool that holds one is refused. But a machine can move into a pool, and release 0.3.0 took such pools, so each draw looks too.

// PoolAt returns the block of the pool that holds an address, if any does.
func (s *fleet) PoolAt(a policy.Addr) (policy.Prefix, bool) {
	for _, p := range s.addresses.pools {
		if p.Prefix.Contains(a) {
			return p.Prefix, true
		}
	}
	return policy.Prefix{}, false
}

// addressesOf lists all that a host is known to have or to be about to use. Some may be zero.
func (s *State) addressesOf(host id.Host) []policy.Addr {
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

// indexAddresses follows whatever may have changed a host's addresses, or removed it.
func (s *State) indexAddresses(host id.Host) {
	inPool := func(a policy.Addr) bool {
		_, found := s.PoolAt(a)
		return found
	}
	if slices.ContainsFunc(s.addressesOf(host), inPool) {
		s.hostsInPools.Set(s.gen, host, true)
	} else if s.hostsInPools.Get(host) {
		s.hostsInPools.Delete(s.gen, host)
	}
}

func (s *State) indexAllAddresses() {
	for h := range s.ledger.Hosts() {
		s.indexAddresses(h.ID)
	}
}

// machinesInPools names the hosts and the controllers whose addresses lie in pools.
func (s *State) machinesInPools() map[policy.Addr]string {
	names := map[policy.Addr]string{}
	for host := range s.hostsInPools.Keys() {
		for _, a := range s.addressesOf(host) {
			if _, inPool := s.PoolAt(a); inPool {
				names[a] = "host " + s.hosts.Get(host).Name
			}
		}
	}
	for _, c := range s.controllers {
		for _, a := range c.ips() {
			if _, inPool := s.PoolAt(a); inPool {
				names[a] = "controller " + c.Name
			}
		}
	}
	return names
}

// AddressClashes describes each address that a tenant has, and a host or a controller too.
func (s *State) AddressClashes() (clashes []string) {
	machines := s.machinesInPools()
	if len(machines) == 0 {
		return nil
	}
	owners := s.owners(func(a policy.Addr) bool { return machines[a] != "" })
	for _, a := range slices.Sorted(maps.Keys(owners)) {
		clashes = append(clashes, fmt.Sprintf("%s (%s, and tenant %s)", a, machines[a], s.tenants.Get(owners[a]).Name))
	}
	return clashes
}

// checkOutsidePools refuses a controller that would join with an address in a pool. One that records itself is there already, and must be barred.
func (w *write) checkOutsidePools(c *Controller) *Error {
	if w.actor == nil {
		return nil
	}
	return w.refuseInPools(c.ips())
}

// CheckSuccessor refuses to restore a controller inside a pool, unless at an address that a controller had.
func (s *State) CheckSuccessor(c *Controller) *Error {
	had := s.controllerIPs()
	return s.refuseInPools(slices.DeleteFunc(c.ips(), func(a policy.Addr) bool { return slices.Contains(had, a) }))
}

func (s *State) refuseInPools(listensAt []policy.Addr) *Error {
	for _, a := range listensAt {
		if pool, inPool := s.PoolAt(a); inPool {
			return refuse(CodeConflict, "addresses", "the controller would listen at %s, which is in the pool %s: choose another address", a, pool)
		}
	}
	return nil
}

// checkAllReported refuses a pool that may hold an address which a host has yet to report.
func (w *write) checkAllReported(p policy.Prefix) *Error {
	for _, host := range w.hostNames.Values() {
		if h := w.hosts.Get(host); h.Unreported {
			return refuse(CodeConflict, "cidr", "%s may hold an address of host %s, which has yet to report all of its many: try again in a minute, with that host up", p, h.Name)
		}
	}
	return nil
}
