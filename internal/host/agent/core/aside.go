package core

import (
	"bytes"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A large edit would hold up the host's other tenants while the filter took it in. So the host leaves its tenant behind,
// has the filter prepare it beside other work, and meanwhile applies and acknowledges the others' changes.

// Aside is an edit that is being prepared, and the tenant's changes that have come since.
type Aside struct {
	// Edit reaches the version to. Nothing changes it.
	Edit policy.Edit
	to   id.Version
	// rest goes on from there to received.
	rest     policy.Edit
	received id.Version
}

func (c *Core) isLarge(e policy.Edit) bool {
	return c.LargeEdit != 0 && len(e.Ops) >= c.LargeEdit && has(c.held, e.Tenant)
}

func (c *Core) setAside(now time.Time, from, to id.Version, e policy.Edit) {
	e.Ops = bytes.Clone(e.Ops)
	a := &Aside{Edit: e, to: to, rest: policy.Edit{Tenant: e.Tenant}, received: to}
	c.leaveAt(now, e.Tenant, from).aside = a
	c.Env.Prepare(a)
}

// addToAside reports whether the tenant has one. That keeps an update's edit, unless it has a stride already. The rest is then pulled.
func (c *Core) addToAside(u *wire.Update, e policy.Edit) bool {
	i, lags := c.searchLag(e.Tenant)
	if !lags || c.behind[i].aside == nil {
		return false
	}
	a := c.behind[i].aside
	if ops := policy.After(e.Ops, a.received); u.From <= a.received && a.received < u.To && len(a.rest.Ops)+len(ops) <= c.strideBytes() {
		a.rest.Ops, a.rest.Floor, a.received = append(a.rest.Ops, ops...), max(a.rest.Floor, e.Floor), u.To
	}
	return true
}

// Prepared applies an edit that was set aside, unless a pull, a shed or a reset has overtaken it.
func (c *Core) Prepared(now time.Time, a *Aside) {
	t := a.Edit.Tenant
	if i, lags := c.searchLag(t); !lags || c.behind[i].aside != a || c.needsReset() {
		return
	}
	wasCatchingUp := c.catchesUp(now)
	err := c.catchUp(now, a.Edit, a.to)
	switch {
	case err != nil || a.received == a.to:
	case c.isLarge(a.rest):
		c.setAside(now, a.to, a.received, a.rest)
	default:
		err = c.catchUp(now, a.rest, a.received)
	}
	if err != nil {
		c.Log.Error("cannot apply an update; loading the filter again", "err", err)
		return
	}
	c.wantSkipped(c.head)
	c.followCatchUp(now, wasCatchingUp)
	c.useGrants(now)
	c.sendSealed(&c.link, c.replica, c.route.witness, c.acknowledgement(now, 0))
}

// catchUp takes a tenant that is behind up to a version, as a pull would.
func (c *Core) catchUp(now time.Time, e policy.Edit, to id.Version) error {
	pulled := &Pulled{Pulled: &wire.Pulled{Update: wire.Update{To: to}}, Catchups: []Catchup{{Edit: e, From: c.headOf(e.Tenant), To: to}}}
	return c.apply(now, &wire.Update{From: c.head, To: c.head}, nil, pulled)
}

// wantSkipped has the host pull the tenants that updates from a version would not continue.
func (c *Core) wantSkipped(from id.Version) {
	for i := range c.behind {
		if l := &c.behind[i]; l.aside == nil && l.head < from && !l.wanted {
			l.wanted, c.pulls.unplanned = true, true
		}
	}
}

// mostExcepted keeps an acknowledgement short. A host that is behind with more has little to say of the others.
const mostExcepted = 16

// ahead is what the host can acknowledge beyond the version that all its tenants have reached.
// After an error it does not know which the filter has behind, nor without a profile which it is loading.
func (c *Core) ahead(loading []id.Tenant) (a wire.Ahead) {
	if c.complete == c.head || c.needsReset() || c.profile == nil || len(loading)+len(c.behind) > mostExcepted {
		return a
	}
	a = wire.Ahead{Head: c.head, Except: slices.Clone(loading), Received: true}
	for _, l := range c.behind {
		a.Except, a.Received = append(a.Except, l.tenant), a.Received && l.aside != nil && l.aside.received >= c.head
	}
	slices.Sort(a.Except)
	a.Except = slices.Compact(a.Except)
	return a
}
