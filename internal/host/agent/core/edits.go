package core

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// tenantsEdits gives each tenant one edit, of its changes after a version, in the memory of an empty list.
func tenantsEdits(list []policy.Edit, shared, own []byte, after id.Version) ([]policy.Edit, error) {
	edits, sharedErr := wire.ParseEdits(list, shared)
	edits, ownErr := wire.ParseEdits(edits, own)
	slices.SortStableFunc(edits, func(a, b policy.Edit) int { return cmp.Compare(a.Tenant, b.Tenant) })
	list = edits[:0]
	for i := 0; i < len(edits); i++ {
		e := edits[i]
		e.Ops = policy.After(e.Ops, after)
		if i+1 < len(edits) && edits[i+1].Tenant == e.Tenant {
			i++
			local := policy.After(edits[i].Ops, after)
			e.Ops = policy.Merge(make([]byte, 0, len(e.Ops)+len(local)), e.Ops, local)
		}
		list = append(list, e)
	}
	clear(edits[len(list):])
	return list, errors.Join(sharedErr, ownErr)
}

// takeEdits adds an update's edits to the filter's, and notes the tenants that it leaves behind.
// An update that ends before the head can still help a tenant that is behind.
func (c *Core) takeEdits(now time.Time, u *wire.Update, shared []byte, p *policy.Update) error {
	edits, err := tenantsEdits(p.Edits, shared, u.Edits, c.complete)
	var untouched []id.Tenant
	for _, l := range c.behind {
		_, edited := slices.BinarySearchFunc(edits, l.tenant, func(e policy.Edit, t id.Tenant) int { return cmp.Compare(e.Tenant, t) })
		// An older update may lack a tenant only because the host did not have it then.
		if !edited && !has(u.Deferred, l.tenant) && u.To >= c.head {
			untouched = append(untouched, l.tenant)
		}
	}
	p.Edits = edits[:0]
	for _, e := range edits {
		if c.addToAside(u, e) {
			continue
		}
		head := c.headOf(e.Tenant)
		if head > c.complete {
			e.Ops = policy.After(e.Ops, head)
		}
		to := min(u.To, policy.Fitting(e.Ops, c.strideBytes()))
		if to < u.To {
			e.Ops, e.Floor = policy.Until(e.Ops, to), min(e.Floor, to)
		}
		_, lags := c.searchLag(e.Tenant)
		switch {
		case u.From > head || head >= to:
		case lags && to < u.To && !c.stride.rested(now):
			c.reach(now, e.Tenant, head, true, p)
		case !lags && to == u.To && c.isLarge(e):
			c.setAside(now, head, to, e)
		default:
			c.takeEdit(e, p)
			c.reach(now, e.Tenant, to, to < u.To, p)
		}
	}
	clear(edits[len(p.Edits):])
	for _, t := range untouched {
		if !c.addToAside(u, policy.Edit{Tenant: t}) && u.From <= c.headOf(t) {
			c.reach(now, t, u.To, false, p)
		}
	}
	for _, t := range u.Deferred {
		if head := c.headOf(t); head < u.To {
			l := c.leaveAt(now, t, head)
			l.wanted = l.wanted || l.aside == nil && u.Omitted && u.From >= c.complete // from any later head, the sender tries again
		}
	}
	return err
}

// takeEdit gives the filter the edit of a held tenant, and keeps that of a loading one.
func (c *Core) takeEdit(e policy.Edit, p *policy.Update) {
	if l := c.findLoading(e.Tenant); l != nil {
		l.ops, l.floor = append(l.ops, e.Ops...), max(l.floor, e.Floor)
	} else {
		p.Edits = append(p.Edits, e)
	}
}

// reach notes how far an update takes a tenant. cut says that the changes were cut short, so that the rest must be pulled.
func (c *Core) reach(now time.Time, t id.Tenant, head id.Version, cut bool, p *policy.Update) {
	if _, lags := c.searchLag(t); lags || head < p.To {
		l := c.leaveAt(now, t, head)
		l.wanted, l.cut = cut, cut
	}
}

// takeCatchups adds what a pull has brought for the tenants that the answer's update has not served.
func (c *Core) takeCatchups(now time.Time, pulled *Pulled, p *policy.Update) {
	for _, k := range pulled.Catchups {
		i, lags := c.searchLag(k.Tenant)
		if lags {
			c.behind[i].pulled += len(k.Ops)
		}
		head, l := c.headOf(k.Tenant), c.findLoading(k.Tenant)
		edited := slices.ContainsFunc(p.Edits, func(e policy.Edit) bool { return e.Tenant == k.Tenant })
		if l != nil {
			k = l.resume(k)
		}
		switch {
		case k.Table != nil && l != nil && l.since <= k.To:
			ops := slices.Concat(k.Ops, policy.After(l.ops, k.To))
			p.Loads = append(p.Loads, k.load(ops, max(k.Floor, l.floor)))
			if lags && head < k.To {
				c.reach(now, k.Tenant, k.To, false, p)
			}
		case !lags || head < k.From || head >= k.To || edited:
		case k.Table == nil:
			c.takeEdit(policy.Edit{Tenant: k.Tenant, Floor: k.Floor, Ops: policy.After(k.Ops, head)}, p)
			c.reach(now, k.Tenant, k.To, k.To < pulled.Update.To, p)
		case l == nil:
			p.Loads = append(p.Loads, k.load(nil, 0))
			c.reach(now, k.Tenant, k.To, false, p)
			c.leaveAt(now, k.Tenant, k.To).replaced = true
		}
	}
}
