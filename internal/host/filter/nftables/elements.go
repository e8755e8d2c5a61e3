package nftables

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// tenant stages the elements for one tenant's allow lists.
type tenant struct {
	*compiler
	id     id.Tenant
	lists  *policy.Lists
	locals map[policy.Addr]id.VM
}

// Member implements policy.ListSink.
func (t *tenant) Member(is policy.VM) {
	if len(is.Groups) > MaxGroups {
		t.err = fmt.Errorf("%s is in %d groups, and this filter has room for %d", is.ID, len(is.Groups), MaxGroups)
	}
	t.directory.stage(t.id, is)
	if is.Host != t.host {
		is.ID = 0
	}
	if t.locals[is.Addr] != is.ID {
		t.localsChanged = true
		if t.locals[is.Addr] = is.ID; is.ID == 0 {
			delete(t.locals, is.Addr)
		}
	}
}

// Entry implements policy.ListSink.
func (t *tenant) Entry(local policy.Addr, side policy.Side, peer policy.Peer, allowed policy.Services) {
	kind, which := peer.CIDR.Bits, bigEndian(uint32(peer.CIDR.Addr))
	if peer.Group != 0 {
		kind, which = kindGroup, number(uint32(peer.Group))
	} else if peer.Exception {
		kind = kindException
	}
	k := entries.key().addr(local).number(uint32(kind)<<kindShift | uint32(side)<<sideShift | uint32(peer.Phase)<<phaseShift).field(which[:4]...)
	old := t.entries[k]
	switch {
	case len(allowed) > 0:
		t.entries[k] = entry{t.id, t.services.acquire(allowed)}
		t.put(k, number(t.entries[k].list.number))
	case old.tenant != t.id: // The address has gone to another tenant earlier in this update.
		return
	default:
		delete(t.entries, k)
		t.delete(k)
	}
	if old.list != nil {
		t.services.release(old.list)
	}
}

type entry struct {
	tenant id.Tenant
	list   *serviceList
}

// stageLocals writes anew the few elements that describe the VMs on this host.
func (c *compiler) stageLocals() {
	c.clear(ports, neighbours)
	here, claims := map[owner]bool{}, map[policy.Addr]id.VM{}
	for _, t := range c.tenants {
		c.stageNeighbours(t, here)
	}
	for _, t := range c.tenants {
		for addr, vm := range t.locals {
			zone := uint32(c.zones.of(owner{vm}))
			reply := vm.MAC()
			reply[0] |= macReply | macSure | macByAddress
			c.put(ports.key().port(vm).mac(vm).addr(addr), number(markOurs|zone))
			c.put(clients.key().port(vm).mac(vm).addr(addr), value{})
			c.put(clients.key().port(vm).mac(vm).addr(0), value{})
			c.put(sockets.key().port(vm).number(zone), value{})
			c.put(zones.key().number(zone), value{})
			c.put(tenants.key().addr(addr), bigEndian(uint32(t.id)<<8))
			c.put(senders.key().number(zone), vm.MAC())
			c.put(senders.key().number(zone|markReply), reply)
			c.put(receivers.key().tenant(t.id).addr(addr).mac(vm), number(markOurs|zone))
			c.put(locals.key().addr(addr), number(markOurs|zone))
			if other := claims[addr]; other != 0 {
				c.err = fmt.Errorf("%s and %s both have the address %s", vm, other, addr)
			}
			here[owner{vm}], claims[addr] = true, vm
		}
	}
	c.zones.keep(here)
}

// stageNeighbours gives a zone to each pair of a tenant's VMs here, so that their packets need no tunnel. A pair
// that finds zones short when it forms goes through the tunnel, to this same host, for as long as it lasts.
func (c *compiler) stageNeighbours(t *tenant, here map[owner]bool) {
	for a, first := range t.locals {
		for b, second := range t.locals {
			if pair := pairOf(first, second); first != second && c.zones.admits(pair) {
				c.put(neighbours.key().addr(a).addr(b), number(markOurs|markDirect|markLocal|uint32(c.zones.of(pair))))
				here[pair] = true
			}
		}
	}
}

// stageHost writes where a host's tunnel is now, in place of where it was.
func (c *compiler) stageHost(h id.Host, was policy.Endpoint) {
	fleet := &c.policy.Fleet
	is, present := fleet.Tunnel(h)
	c.delete(hosts.key().number(uint32(h)).addr(was.Addr))
	c.set(hosts.key().number(uint32(h)).addr(is.Addr), value{}, present)
	c.set(hostAddrs.key().number(uint32(h)), bigEndian(uint32(is.Addr)), present)
	c.set(hostPorts.key().number(uint32(h)), bigEndian(uint32(is.Port)<<16), present)
	c.stageReserved(was.Addr, is.Addr)
}

func (c *compiler) stageReserved(addrs ...policy.Addr) {
	for _, a := range addrs {
		c.set(reserved.key().addr(a), value{}, c.policy.Fleet.Reserved(a))
	}
}
