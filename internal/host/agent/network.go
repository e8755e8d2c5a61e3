package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// secretsFor returns the tunnel's secrets under a profile. After a restore the controllers cannot know those that the
// hosts are using, so each host keeps its own until the fleet has moved to the new one. A host that has none needs none:
// it has lost its filter's memo, and so serves no VM before the others send under the new secret.
func (m *memo) secretsFor(p *wire.Profile) policy.Secrets {
	told := p.Network.Secrets
	if !p.InheritsSecrets {
		return told
	}
	return policy.Secrets{Send: cmp.Or(told.Send, m.Secrets.Send, told.Others[0])}.With(m.Secrets).With(told)
}

// SetAddresses gives all the addresses at which the host may answer other machines.
func (c *Core) SetAddresses(now time.Time, addrs []policy.Addr) {
	had := c.addresses
	c.addresses = c.addressSeen.Update(now, addrs)
	for _, a := range slices.Backward(c.addresses) {
		if _, old := slices.BinarySearch(had, a); !old {
			c.pages.urgent = a
		}
	}
	if further := c.furtherAddresses(); c.profile != nil && !slices.Equal(further, c.Saved.Addresses) {
		c.Saved.Addresses = further
		c.Env.Save(c.Saved)
	}
}

// furtherAddresses are those of the host that its join does not name.
func (c *Core) furtherAddresses() []policy.Addr {
	return slices.DeleteFunc(slices.Clone(c.addresses), func(a policy.Addr) bool { return a == c.Tunnel.Addr || a == c.natAddr })
}

// reportAddresses gives a request the next page of the host's further addresses, once the host knows the network.
func (c *Core) reportAddresses(q *wire.Request) {
	if c.profile == nil {
		return
	}
	fleet := policy.Fleet{Network: c.profile.Network}
	fleet.Outside.Reported = nil // Those stay closed only for as long as they are reported.
	addrs := slices.DeleteFunc(c.furtherAddresses(), func(a policy.Addr) bool {
		verdict := fleet.Bars(a, policy.AnyProto, 0)
		return verdict != policy.Allow && verdict != policy.Closed && verdict != policy.Unbound
	})
	isStillOpen := func(a policy.Addr) bool {
		_, closed := slices.BinarySearch(c.profile.Network.Outside.Reported, a)
		return !closed && fleet.Bars(a, policy.AnyProto, 0) == policy.Allow
	}
	if i := slices.IndexFunc(addrs, isStillOpen); i >= 0 {
		c.pages.urgent = addrs[i]
	}
	q.Exposed = &[]policy.Addr{}
	q.Page, addrs = c.pages.turn(addrs)
	for _, a := range addrs {
		if fleet.Bars(a, policy.AnyProto, 0) == policy.Allow {
			*q.Exposed = append(*q.Exposed, a)
		} else {
			q.Sheltered = append(q.Sheltered, a)
		}
	}
}

// addressPages goes round a list that is too long for one request, for ever, so that a lost page needs no answer.
// An address that is new, or still open, goes out of turn, but never in two requests running.
type addressPages struct {
	next, urgent policy.Addr
	outOfTurn    bool
}

func (p *addressPages) turn(all []policy.Addr) (wire.AddressPage, []policy.Addr) {
	if len(all) <= wire.MaxExposed {
		return wire.AddressPage{}, all
	}
	page := wire.AddressPage{First: p.next, Total: len(all)}
	if p.outOfTurn = p.urgent != 0 && !p.outOfTurn; p.outOfTurn {
		page.First, p.urgent = p.urgent, 0
	}
	begin, _ := slices.BinarySearch(all, page.First)
	addrs := all[begin:]
	if len(addrs) > wire.MaxExposed {
		addrs, page.Next = addrs[:wire.MaxExposed], addrs[wire.MaxExposed]
	}
	if !p.outOfTurn {
		p.next = page.Next
	}
	return page, addrs
}

// watchAddresses runs beside the core, since the kernel may keep a list of addresses waiting while it makes VMs' devices.
func (d *daemon) watchAddresses() {
	for d.Addresses != nil && pause.For(d.alive.ctx, time.Second) == nil {
		if addrs, err := d.Addresses(); err != nil {
			d.Log.Warn("cannot list the host's addresses", "err", err)
		} else {
			d.do(func(now time.Time) { d.core.SetAddresses(now, addrs) })
		}
	}
}
