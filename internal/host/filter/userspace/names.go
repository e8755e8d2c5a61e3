package userspace

import (
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

var _ filter.Names = (*Core)(nil)

// VMAt implements names.Directory.
func (c *Core) VMAt(t id.Tenant, a policy.Addr) (policy.VM, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.set.Table(t) == nil || !c.cfg.Now().Before(c.until) {
		return policy.VM{}, false
	}
	return c.set.Table(t).Newest(a), true
}

// Members implements names.Directory.
func (c *Core) Members(t id.Tenant) map[id.Group][]policy.Addr {
	c.mu.Lock()
	defer c.mu.Unlock()
	table := c.set.Table(t)
	if table == nil {
		return nil
	}
	members := map[id.Group][]policy.Addr{}
	for a := range table.Addrs() {
		for _, g := range table.Newest(a).Groups {
			members[g] = append(members[g], a)
		}
	}
	return members
}

// MayQuery implements filter.Names.
func (c *Core) MayQuery(v id.VM, resolver policy.Addr, proto policy.Proto) packet.Reason {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, now := c.ports[v], c.cfg.Now()
	if p == nil {
		return packet.NotRunning
	}
	reason := packet.NoLease
	if now.Before(c.until) {
		reason = c.checkPlaced(p)
	}
	if reason == 0 {
		reason = p.room.MayCall(&flow.Passage{Peer: policy.End{Addr: resolver}, Policy: &c.set, Now: now.Sub(c.birth)}, proto, policy.DNSPort)
	}
	if reason != 0 && !c.standby[v] {
		p.count(false, reason)
		query := packet.Packet{Header: packet.Header{Dst: resolver, Proto: uint8(proto), DstPort: policy.DNSPort}}
		p.refusals.Note(&query, reason, false, 0, c.age())
	}
	return reason
}
