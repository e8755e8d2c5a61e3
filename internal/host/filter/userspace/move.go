package userspace

import (
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

var _ filter.Mover = (*Core)(nil)

// StandBy implements filter.Mover.
func (c *Core) StandBy(v id.VM, standsBy bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if standsBy {
		c.standby[v], c.mayFloat = true, true
	} else {
		delete(c.standby, v)
	}
	return nil
}

// ExportFlows implements filter.Mover.
func (c *Core) ExportFlows(v id.VM) (flow.Cargo, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ports[v] == nil {
		return flow.Cargo{}, vm.ErrNotRunning
	}
	return c.ports[v].room.Export(c.age()), nil
}

// ImportFlows implements filter.Mover.
func (c *Core) ImportFlows(v id.VM, cargo flow.Cargo) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.ports[v] == nil:
		return vm.ErrNotRunning
	case !c.cfg.Now().Before(c.until) || c.set.Table(c.ports[v].room.Tenant) == nil:
		return filter.ErrDark
	}
	c.mayFloat = true
	c.ports[v].room.Import(cargo, &c.set, c.age())
	return nil
}

// locate is Table.Lookup with any second host. If this host is one of the two, the first is the one that may be running the guest.
func (c *Core) locate(table *policy.Table, a policy.Addr) (v id.VM, first, second id.Host) {
	v, first = table.Lookup(a)
	if v == 0 {
		return 0, 0, 0
	}
	second = table.Second(a)
	if second == 0 {
		return v, first, 0
	}
	runsHere := c.ports[v] != nil && !c.standby[v]
	if runsHere && second == c.cfg.Host || !runsHere && first == c.cfg.Host {
		return v, second, first
	}
	return v, first, second
}

// toHosts is the way to a VM that does not run here.
func (c *Core) toHosts(first, second id.Host) (to hop) {
	to.remote, _ = c.set.Fleet.Tunnel(first)
	if second != 0 && second != c.cfg.Host {
		to.twin, _ = c.set.Fleet.Tunnel(second)
	}
	return to
}

// relay hands a packet from the outside, unjudged, to the other host of its VM. The guest may have no port here any more.
// Only tests give this filter an uplink, so it keeps no index for the search.
func (c *Core) relay(j *journey) packet.Reason {
	for _, tenant := range c.set.Tenants() {
		table := c.set.Table(tenant)
		for a := range table.Addrs() {
			v, first, second := c.locate(table, a)
			if second != c.cfg.Host || !isReachedAt(table, a, j.Dst) {
				continue
			}
			j.tunnel, j.next = packet.Tunnel{Tenant: tenant, To: v, Relayed: true}, c.toHosts(first, 0)
			if j.next == (hop{}) {
				return packet.NoRoute
			}
			return 0
		}
	}
	return packet.Unbound
}

// HasFloating reports whether the newest version gives the address to a VM of this host. A kernel host then routes it to itself.
func (c *Core) HasFloating(floating policy.Addr) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, tenant := range c.set.Tenants() {
		table := c.set.Table(tenant)
		for a := range table.Addrs() {
			if v := table.Newest(a); v.Floating == floating && v.On(c.cfg.Host) {
				return true
			}
		}
	}
	return false
}

// fromRelay takes a packet as from the outside, once it is known to come from a host. That may be one which has yet to hear of the move's end.
func (c *Core) fromRelay(j *journey, masked packet.Tunnel, sender policy.Addr) packet.Reason {
	p := c.ports[masked.To]
	if !c.set.Fleet.IsHosts(sender) || !c.answersTo(p, j.Dst) {
		return packet.Unbound
	}
	if !c.set.Fleet.Secrets.Accepts(masked.Mask(j.tunnel.Tenant, 0)) {
		return packet.Spoofed
	}
	return c.fromOutsideTo(j, p)
}

// attachment is the one under which a port has flows, or may yet be given some.
func (c *Core) attachment(p *Port) (policy.Attachment, bool) {
	a, ok := p.room.Attachment()
	if !ok && c.standby[p.room.VM.VM] && c.set.Table(a.Tenant) != nil {
		a.Floating = p.room.Floating(&c.set)
	}
	return a, a.Floating != 0
}
