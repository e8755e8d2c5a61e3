package userspace

import (
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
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
func (c *Core) MayQuery(v id.VM, resolver policy.Addr, proto policy.Proto, name domain.Name) packet.Reason {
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
		reason = p.room.MayQuery(&flow.Passage{Peer: policy.End{Addr: resolver}, Policy: &c.set, Now: now.Sub(c.birth)}, proto, name)
	}
	if reason != 0 && !c.standby[v] {
		p.count(false, reason)
		p.refusals.NoteQuery(resolver, proto, name, reason, c.age())
	}
	return reason
}

// Learn implements filter.Names.
func (c *Core) Learn(v id.VM, r flow.Resolution) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ports[v] == nil {
		return vm.ErrNotRunning
	}
	return c.ports[v].room.Learn(r, &c.set, c.age())
}

// Answers implements filter.Flows.
func (c *Core) Answers(v id.VM) ([]flow.Answer, map[domain.Digest]bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.ports[v]
	if p == nil {
		return nil, nil, nil
	}
	return p.room.Answers.All(), c.set.Table(p.room.Tenant).DomainsOf(p.room.VM.Addr), nil
}
