package main

import "net/netip"

// publicCall checks a VM's datagram to a floating address as two flights, each by its own tenant's policy, to which the other end is the outside.
// inForce gives the oldest step of a tenant's that may hold at a time.
func (c *checker) publicCall(p *packet, inForce func(tenant int, at instant) int) {
	from, called := c.Guests[p.From], p.Public.Addr()
	for _, a := range p.Arrivals {
		c.figures["packets delivered between VMs by a floating address"]++
		to, source := c.Guests[a.Guest], a.Source.Addr()
		allowedFor := func(g *guest, allows func(policy) bool) bool {
			h := c.tenants[g.Tenant]
			return h.find(inForce(g.Tenant, p.Sent), h.allAsked.step(a.At), func(s policy) bool { return allows(s.atBest(p.Sent, a.At)) }) >= 0
		}
		// Of the audit's rules, only those for 0.0.0.0/0 hold the address that stands for a masqueraded caller.
		caller := &guest{Tenant: outsider, Address: netip.IPv4Unspecified()}
		if floatingPool.Contains(source) {
			caller.Address = source
		}
		left := allowedFor(from, func(s policy) bool {
			return (!floatingPool.Contains(source) || s.floatingOf(from.VM) == source) && s.allows(from, &guest{Tenant: outsider, Address: called}, p.Protocol, p.Port)
		})
		came := allowedFor(to, func(s policy) bool { return s.floatingOf(to.VM) == called && s.allows(caller, to, p.Protocol, p.Port) })
		c.expect(confined, !netip.MustParsePrefix(pool).Contains(source), c.describe(p, a.Guest, "delivered from the private address %s", source))
		c.expect(theWall, left, c.describe(p, a.Guest, "delivered from %s, though its sender could not send it so", source))
		c.expect(theWall, came, c.describe(p, a.Guest, "delivered from %s, though no one outside could send it so", source))
	}
}
