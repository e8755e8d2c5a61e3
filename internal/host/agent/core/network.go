package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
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
	c.addresses = c.addressSeen.Update(now, addrs)
	addrs = slices.Sorted(slices.Values(addrs))
	c.inherited = slices.DeleteFunc(c.inherited, func(a policy.Addr) bool { return has(addrs, a) })
	if further := c.furtherAddresses(); c.profile != nil && !slices.Equal(further, c.Saved.Addresses) {
		c.Saved.Addresses = further
		c.Env.Save(c.Saved)
	}
}

// Addresses are those that the host has, or that linger, in order.
func (c *Core) Addresses() []policy.Addr { return c.addresses }

// inheritAddresses lets the last agent's addresses linger.
func (c *Core) inheritAddresses(now time.Time) {
	c.SetAddresses(now, c.Saved.Addresses)
	c.inherited = slices.Clone(c.addresses)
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
	isStillOpen := func(a policy.Addr) bool {
		return !c.profile.Network.Outside.Reported.Contains(a) && fleet.Bars(a, policy.AnyProto, 0) == policy.Allow
	}
	// An inherited address lingers only to stay closed. One that was opened while the host was off may be another machine's by now.
	c.addresses = c.addressSeen.Forget(func(a policy.Addr) bool { return has(c.inherited, a) && isStillOpen(a) })
	addrs := slices.DeleteFunc(c.furtherAddresses(), func(a policy.Addr) bool { return fleet.Bars(a, policy.AnyProto, 0) == policy.NotUnicast })
	q.Exposed = &[]policy.Addr{}
	q.Page, addrs = c.pages.turn(addrs, isStillOpen)
	c.recorded.ask(q.ID, addrs, c.addresses)
	for _, a := range addrs {
		if fleet.Bars(a, policy.AnyProto, 0) == policy.Allow {
			*q.Exposed = append(*q.Exposed, a)
		} else {
			q.Sheltered = append(q.Sheltered, a)
		}
	}
}

// addressPages goes round a list that is too long for one request, for ever, so that a lost page needs no answer.
// An address that is still open, or else one that has come or gone, goes out of turn, but never in two requests running.
type addressPages struct {
	next      policy.Addr
	outOfTurn bool
	// sent is what the pages so far add up to.
	sent []policy.Addr
}

func (p *addressPages) turn(all []policy.Addr, isOpen func(policy.Addr) bool) (wire.AddressPage, []policy.Addr) {
	if len(all) <= wire.MaxExposed {
		p.sent = all
		return wire.AddressPage{}, all
	}
	page, urgent := wire.AddressPage{First: p.next, Whole: fingerprint.Of(all)}, p.urgent(all, isOpen)
	if p.outOfTurn = urgent != 0 && !p.outOfTurn; p.outOfTurn {
		page.First = urgent
	}
	begin, _ := slices.BinarySearch(all, page.First)
	addrs := all[begin:]
	if len(addrs) > wire.MaxExposed {
		addrs, page.Next = addrs[:wire.MaxExposed], addrs[wire.MaxExposed]
	}
	if !p.outOfTurn {
		p.next = page.Next
	}
	p.sent = page.Replace(p.sent, addrs)
	return page, addrs
}

// urgent is zero if no address is.
func (p *addressPages) urgent(all []policy.Addr, isOpen func(policy.Addr) bool) policy.Addr {
	first := func(addrs []policy.Addr, fits func(policy.Addr) bool) policy.Addr {
		if i := slices.IndexFunc(addrs, fits); i >= 0 {
			return addrs[i]
		}
		return 0
	}
	return cmp.Or(first(all, isOpen), first(all, func(a policy.Addr) bool { return !has(p.sent, a) }), first(p.sent, func(a policy.Addr) bool { return !has(all, a) }))
}

// recordedAddresses follows which of the host's further addresses the state has, in this epoch.
type recordedAddresses struct {
	// addrs are in order, and the state had them all by the version at. enforced is from the latest grant.
	addrs        []policy.Addr
	at, enforced id.Version
	// asked has the latest requests that named any others.
	asked []askedPage
}

type askedPage struct {
	request wire.RequestID
	addrs   []policy.Addr
}

// pagesAwaited is about a lease's worth of requests, after which an answer is of no use anyway.
const pagesAwaited = int(timing.Lease / timing.Retry)

// ask comes with each request, and forgets what the state will now forget: all but the host's own addresses.
func (r *recordedAddresses) ask(request wire.RequestID, page, own []policy.Addr) {
	r.addrs = slices.DeleteFunc(slices.Clone(r.addrs), func(a policy.Addr) bool { return !has(own, a) })
	if slices.ContainsFunc(page, func(a policy.Addr) bool { return !has(r.addrs, a) }) {
		r.asked = append(r.asked[max(0, len(r.asked)-pagesAwaited):], askedPage{request, page})
	}
}

func (r *recordedAddresses) answered(a *wire.Answer) {
	r.enforced = a.FleetEnforced
	if i := slices.IndexFunc(r.asked, func(p askedPage) bool { return p.request == a.Request }); i >= 0 && a.AddressesAt != 0 {
		r.addrs, r.at = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.addrs, r.asked[i].addrs)))), max(r.at, a.AddressesAt)
		r.asked = r.asked[i+1:]
	}
}

// ReachableView reports false until the host has heard from the controllers.
func (c *Core) ReachableView() (policy.AddressView, bool) {
	if c.profile == nil {
		return policy.AddressView{}, false
	}
	var joined []policy.Addr
	if session := id.Version(c.memo.Session); session != 0 && session <= c.recorded.enforced {
		joined = []policy.Addr{c.profile.Tunnel.Addr, c.profile.NAT}
	}
	return policy.AddressView{Recorded: c.recorded.addrs, At: c.recorded.at, Enforced: c.recorded.enforced, Own: c.addresses, Joined: joined}, true
}
