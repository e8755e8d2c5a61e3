package userspace

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

var _ filter.Flows = (*Core)(nil)

func (c *Core) age() time.Duration { return c.cfg.Now().Sub(c.birth) }

func (p *Port) owner() nat.Owner { return nat.Owner{Tenant: p.room.Tenant, End: p.room.VM} }

// Running implements filter.Flows.
func (c *Core) Running() (vms []nat.Owner, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for v, p := range c.ports {
		if !c.standby[v] {
			vms = append(vms, p.owner())
		}
	}
	return vms, nil
}

// Records implements filter.Flows.
func (c *Core) Records(v id.VM, visit func(filter.Record)) error {
	var records []flow.Carried
	c.mu.Lock()
	p, now := c.ports[v], c.age()
	if p != nil {
		records = p.room.Records(now, (*flow.Carried).InUse)
	}
	c.mu.Unlock()
	for _, carried := range records {
		r := filter.Record{Carried: carried, Idle: now - carried.Seen}
		if carried.Masqueraded() && c.cfg.NAT != nil {
			r.Public = func() policy.Endpoint {
				c.mu.Lock()
				defer c.mu.Unlock()
				return c.cfg.NAT.Public(p.owner(), &carried)
			}
		}
		visit(r)
	}
	return nil
}

// Refusals implements filter.Flows.
func (c *Core) Refusals(v id.VM, lane flow.Lane) (flow.Refused, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.ports[v]; p != nil {
		return p.refusals.Read(lane, c.age()), nil
	}
	return flow.Refused{}, nil
}

// TakeNotes implements filter.Flows.
func (c *Core) TakeNotes(take func(nat.Notes)) error {
	if c.cfg.NAT == nil {
		return nil
	}
	c.mu.Lock()
	all := c.cfg.NAT.TakeNotes(c.age())
	c.mu.Unlock()
	for _, notes := range all {
		take(notes)
	}
	return nil
}
