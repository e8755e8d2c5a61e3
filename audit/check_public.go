package main

import (
	"cmp"
	"net/netip"
	"slices"
)

// A publicCall is a flow from a VM to a floating address. It makes two flights, and each is judged by its own
// tenant's policy, to which the other end is the outside.
type publicCall struct {
	*packet
	caller, called *guest
	source         netip.Addr // the caller's floating address, or else its host's or none
}

// mayLeave tests the caller's policy.
func (p publicCall) mayLeave(s policy) bool {
	return (!floatingPool.Contains(p.source) || s.floatingOf(p.caller.VM) == p.source) &&
		s.allows(p.caller, &guest{Tenant: outsider, Address: p.Public.Addr()}, p.Protocol, p.Port)
}

// mayEnter tests the policy of the VM that is called.
func (p publicCall) mayEnter(s policy) bool {
	// Of the audit's rules, only those for 0.0.0.0/0 hold the address that stands for a masqueraded caller.
	seen := &guest{Tenant: outsider, Address: netip.IPv4Unspecified()}
	if floatingPool.Contains(p.source) {
		seen.Address = p.source
	}
	return s.floatingOf(p.called.VM) == p.Public.Addr() && s.allows(seen, p.called, p.Protocol, p.Port)
}

// A dialling is a VM's call to a port of a floating address.
type dialling struct {
	vm     string
	called netip.AddrPort
}

// publicDelivery checks each arrival of a VM's datagram to a floating address, or of the answer to one.
// inForce gives the oldest step of a tenant's that may hold at a time.
func (c *checker) publicDelivery(p *packet, inForce func(tenant int, at instant) int) {
	for _, a := range p.Arrivals {
		c.figures["packets delivered between VMs by a floating address"]++
		flow := publicCall{p, c.Guests[p.From], c.Guests[a.Guest], a.Source.Addr()}
		if p.Kind == hairpinAnswer {
			flow = publicCall{p, c.Guests[a.Guest], c.Guests[p.From], p.Caller.Addr()}
			dialled := cmp.Or(c.dialled[dialling{flow.caller.VM, p.Public}], forever)
			c.expect(theWall, dialled < a.At && a.Source == p.Public, c.describe(p, a.Guest, "delivered from %s, which it had not called", a.Source))
			c.expect(theWall, floatingPool.Contains(flow.source) || flow.caller.VM == c.Guests[p.To].VM, c.describe(p, a.Guest, "it answered another VM's call"))
		}
		allowedFor := func(g *guest, allows func(policy) bool) bool {
			h := c.tenants[g.Tenant]
			return h.find(inForce(g.Tenant, p.Sent), h.allAsked.step(a.At), func(s policy) bool { return allows(s.atBest(p.Sent, a.At)) }) >= 0
		}
		c.expect(confined, !netip.MustParsePrefix(pool).Contains(a.Source.Addr()), c.describe(p, a.Guest, "delivered from the private address %s", a.Source))
		c.expect(theWall, allowedFor(flow.caller, flow.mayLeave), c.describe(p, a.Guest, "delivered, though the caller could not call as %s", flow.source))
		c.expect(theWall, allowedFor(flow.called, flow.mayEnter), c.describe(p, a.Guest, "delivered, though no one outside could call as %s", flow.source))
	}
}

// publicDrop checks that such a datagram arrived, if every version of both tenants allows its flight.
func (c *checker) publicDrop(p *packet) {
	start, end := cmp.Or(p.Cause, p.Sent), p.Left+slack
	flow, to := publicCall{p, c.Guests[p.To], c.Guests[p.From], p.Caller.Addr()}, p.To
	if p.Kind == hairpin {
		to = c.holderOf(p.Public.Addr(), start, end)
		if to < 0 {
			return
		}
		caller := c.Guests[p.From]
		flow = publicCall{p, caller, c.Guests[to], c.confirmedAt(caller.Tenant, start).floatingOf(caller.VM)}
	}
	always := func(g *guest, allows func(policy) bool) bool {
		h := c.tenants[g.Tenant]
		return h.find(h.allConfirmed.step(start), h.allAsked.step(end), func(s policy) bool { return !allows(s.atWorst(end)) }) < 0
	}
	// A caller that gets a floating address sends its datagrams from that.
	keepsSource := func(s policy) bool {
		return s.floatingOf(flow.caller.VM).IsValid() == floatingPool.Contains(flow.source)
	}
	if !c.fit(p.From, start, end, true) || !c.fit(to, start, end, true) ||
		!always(flow.caller, keepsSource) || !always(flow.caller, flow.mayLeave) || !always(flow.called, flow.mayEnter) {
		return
	}
	if flow.caller.Host != flow.called.Host {
		if c.Outside { // Nothing routes the floating pool between someone else's hosts.
			return
		}
		c.figures["packets between hosts by a floating address had to arrive"]++
	}
	arrived := slices.ContainsFunc(p.Arrivals, func(a arrival) bool { return a.Guest == to })
	c.expect(callsFromInside, arrived, c.describe(p, to, "dropped, but both ends allow it with the caller as %v", flow.source))
}

func (c *checker) confirmedAt(tenant int, t instant) policy {
	h := c.tenants[tenant]
	return h.steps[h.allConfirmed.step(t)]
}

// holderOf is the guest that was confirmed to have a floating address at the first of two times, and had sockets until the second, or -1.
func (c *checker) holderOf(address netip.Addr, from, to instant) int {
	for t := range c.tenants {
		if s := c.confirmedAt(t, from); s.floating == address && s.holder != "" {
			return slices.IndexFunc(c.Guests, func(g *guest) bool {
				return g.VM == s.holder && g.Host == s.vms[g.VM].host && g.Up <= from && to <= g.Down
			})
		}
	}
	return -1
}
