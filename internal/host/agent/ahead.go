package agent

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// maxAhead keeps the memo within filter.MaxMemo.
const maxAhead = 48

// ahead has the tenants whose edits the filter holds past its head, while a neighbour's large change is on its way.
// Their floors stay, so the longer window admits nothing new, and nothing is acknowledged for it.
type ahead struct {
	To map[id.Tenant]id.Version `cbor:"1,keyasint,omitempty"`
	// InDoubt is set while the filter changes. An agent that finds it so needs a reset.
	InDoubt bool `cbor:"2,keyasint,omitempty"`
}

// headOf is the version after which the filter lacks a tenant's edits.
func (c *Core) headOf(t id.Tenant) id.Version { return max(c.head, c.memo.Ahead.To[t]) }

// stillAhead is a copy of the entries that an update leaves standing.
func (c *Core) stillAhead(p *policy.Update) map[id.Tenant]id.Version {
	to := map[id.Tenant]id.Version{}
	for t, v := range c.memo.Ahead.To {
		if v > p.To && !p.Reset && !slices.Contains(p.Drops, t) {
			to[t] = v
		}
	}
	return to
}

func (c *Core) applyAhead(u *wire.Update) error {
	if u.Ahead == nil || c.epoch == 0 || u.Ahead.From > c.head || u.To <= c.head {
		return nil
	}
	edits, err := wire.ParseEdits(nil, u.Ahead.Edits)
	if err != nil {
		return err
	}
	p := &policy.Update{Epoch: c.epoch, From: c.head, To: c.head}
	to := c.stillAhead(p)
	for _, e := range edits {
		ops := policy.After(e.Ops, c.headOf(e.Tenant))
		if len(ops) > 0 && has(c.held, e.Tenant) && (len(to) < maxAhead || to[e.Tenant] != 0) {
			p.Edits, to[e.Tenant] = append(p.Edits, policy.Edit{Tenant: e.Tenant, Ops: ops}), u.To
		}
	}
	if len(p.Edits) == 0 {
		return nil
	}
	return c.moveAhead(p, to)
}

// toFilter applies an update that may move the head.
func (c *Core) toFilter(p *policy.Update) error {
	if a := c.memo.Ahead; a.InDoubt || len(a.To) > 0 && (p.Reset || len(p.Drops) > 0) {
		return c.moveAhead(p, c.stillAhead(p))
	}
	return c.Filter.Apply(p) // an entry that the head has passed means nothing
}

// moveAhead changes the filter and the memo's account of it. After an error only a reset can follow.
func (c *Core) moveAhead(p *policy.Update, to map[id.Tenant]id.Version) error {
	m := c.memo
	m.Ahead = ahead{InDoubt: true}
	err := c.remember(m)
	if err == nil {
		err = c.Filter.Apply(p)
	}
	if m.Ahead = (ahead{To: to}); err == nil {
		err = c.remember(m)
	}
	if err != nil {
		c.epoch = 0
	}
	return err
}
