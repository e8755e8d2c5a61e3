package main

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/palisade-cloud/palisade/client"
)

func (g *guest) String() string {
	return fmt.Sprintf("%s (tenant %d, %s, %s)", g.VM, g.Tenant, g.Address, g.Host)
}

func (p *packet) fromResponder() bool { return p.Kind == echo || p.Kind == reply }

// allowedBy tests a policy for the flow of a packet that goes to the given guest.
func (c *checker) allowedBy(p *packet, to int) func(policy) bool {
	initiator, responder := c.Guests[p.From], c.Guests[to]
	if p.fromResponder() {
		initiator, responder = responder, initiator
	}
	return func(s policy) bool { return s.allows(initiator, responder, p.Protocol, p.Port) }
}

func (c *checker) describe(p *packet, to int, format string, args ...any) func() string {
	return func() string {
		return fmt.Sprintf("%s/%d %v from %v to %v, sent at %v%s: ", p.Protocol, p.Port, p.Kind, c.Guests[p.From], c.Guests[to], p.Sent, c.during(p.Sent)) +
			fmt.Sprintf(format, args...)
	}
}

// deliveries checks that every packet that arrived had the right to.
//
// For "one firewall" it looks for instants at which the steps could have
// happened. In the order of sending, each packet takes the oldest step that
// allows it and is not known to be over. From its arrival on, all older steps
// are over. No other choice leaves more room for later packets, so if this
// fails there are no such instants.
func (c *checker) deliveries() {
	type flow struct {
		initiator int
		responder netip.Addr
		port      uint16
		protocol  client.Protocol
	}
	type use struct {
		step int
		by   instant
	}
	opened := map[flow]bool{}
	inForce, inFlight := make([]int, len(c.tenants)), make([][]use, len(c.tenants))
	packets := slices.SortedFunc(slices.Values(c.Packets), func(a, b *packet) int { return cmp.Compare(a.Sent, b.Sent) })
	for _, p := range packets {
		if !p.fromResponder() {
			opened[flow{p.From, c.Guests[p.To].Address, p.Port, p.Protocol}] = true
		}
	}
	for _, p := range packets {
		from := c.Guests[p.From]
		t, h := from.Tenant, c.tenants[from.Tenant]
		inForce[t] = max(inForce[t], h.laterConfirmed.step(p.Sent))
		inFlight[t] = slices.DeleteFunc(inFlight[t], func(u use) bool {
			if u.by < p.Sent {
				inForce[t] = max(inForce[t], u.step)
			}
			return u.by < p.Sent
		})
		c.figures["packets sent"]++
		if len(p.Arrivals) == 0 {
			c.countDenial(p, inForce[t])
		}
		for _, a := range p.Arrivals {
			c.figures[string(p.Protocol)+" packets delivered"]++
			to := c.Guests[a.Guest]
			if p.Kind == forged {
				c.expect(confined, false, c.describe(p, a.Guest, "delivered"))
				continue
			}
			if to.Tenant != t {
				c.expect(theWall, false, c.describe(p, a.Guest, "delivered"))
				continue
			}
			if c.replaced(from, p.Sent) || c.replaced(to, p.Sent) {
				c.expect(cleanReuse, false, c.describe(p, a.Guest, "delivered, though one end's address had a new owner"))
			}
			if p.fromResponder() && to.VM != c.Guests[p.To].VM {
				c.expect(cleanReuse, opened[flow{a.Guest, from.Address, p.Port, p.Protocol}], c.describe(p, a.Guest, "it inherited the connection"))
			}
			allowed, newest := c.allowedBy(p, a.Guest), h.allAsked.step(a.At)
			step := h.find(inForce[t], newest, allowed)
			c.expect(oneFirewall, step >= 0, c.describe(p, a.Guest, "delivered at %v, but versions %d to %d deny it", a.At, h.version(inForce[t]), h.version(newest)))
			if step > inForce[t] {
				inFlight[t] = append(inFlight[t], use{step, a.At})
			}
			if oldest := h.laterAnswered.step(p.Sent - atOnce); step >= 0 && step < oldest && c.undisturbed(p.Sent-atOnce, a.At, from, to) {
				c.expect(neverQueue, h.find(oldest, newest, allowed) >= 0, c.describe(p, a.Guest, "delivered, though revoked by version %d", h.version(oldest)))
			}
		}
	}
}

// countDenial credits the promise, if any, that a dropped packet would have broken by arriving.
func (c *checker) countDenial(p *packet, inForce int) {
	from, to := c.Guests[p.From], c.Guests[p.To]
	h, allowed := c.tenants[from.Tenant], c.allowedBy(p, p.To)
	newest := h.allAsked.step(p.Sent)
	switch {
	case p.Kind == forged:
		c.checked[confined]++
	case c.replaced(from, p.Sent) || c.replaced(to, p.Sent):
		c.checked[cleanReuse]++
	case from.Tenant != to.Tenant:
		c.checked[theWall]++
	case h.find(inForce, newest, allowed) < 0:
		c.checked[oneFirewall]++
	case h.find(h.laterAnswered.step(p.Sent-atOnce), newest, allowed) < 0 && c.undisturbed(p.Sent-atOnce, p.Sent, from, to):
		c.checked[neverQueue]++
	}
}

func (c *checker) replaced(g *guest, t instant) bool { return cmp.Or(c.succeeded[g.VM], forever) < t }

// undisturbed reports whether a quorum could reach both guests' hosts all the while.
func (c *checker) undisturbed(from, to instant, a, b *guest) bool {
	return !slices.ContainsFunc(c.leaderless, func(l span) bool { return l.from <= to && from <= l.to }) &&
		!c.anyFault(func(f *fault) bool { return f.overlaps(from, to, 0) && f.touches(a.Host, b.Host) })
}

// drops checks that every datagram that had to arrive did. TCP would hide a loss.
func (c *checker) drops() {
	running := make([]instant, len(c.Guests)) // a guest can have sockets while its VM is still starting
	for i, g := range c.Guests {
		running[i] = g.Up
		for _, ch := range c.accepted {
			if vm, host := ch.placement(); vm == g.VM && host == g.Host {
				running[i] = max(g.Up, ch.Finished)
			}
		}
	}
	for _, p := range c.Packets {
		if p.Protocol != client.UDP || p.Kind == forged || p.Kind == reply {
			continue
		}
		from, to := c.Guests[p.From], c.Guests[p.To]
		start, end := cmp.Or(p.Cause, p.Sent), p.Sent+flight
		sick := func(f *fault) bool {
			return !f.Harmless && f.overlaps(start, end, healing) && f.touches(from.Host, to.Host)
		}
		if from.Tenant != to.Tenant || max(running[p.From], running[p.To]) > start || min(from.Down, to.Down) < end || c.anyFault(sick) {
			continue
		}
		h, allowed := c.tenants[from.Tenant], c.allowedBy(p, p.To)
		promise, oldest := noNeedlessDrop, h.allConfirmed.step(start)
		switch {
		case p.Kind == first: // both ends had been reported running, on a port that is always open
			promise, oldest = runningWorks, h.laterConfirmed.step(start)
		case c.anyFault(func(f *fault) bool { return f.Harmless && f.overlaps(start, start, healing) }):
			promise = keepsLease
		case c.anyFault(func(f *fault) bool { return f.Outage && f.overlaps(start, start, 0) }):
			promise = outageProof
		}
		if newest := h.allAsked.step(end); h.find(oldest, newest, func(s policy) bool { return !allowed(s) }) < 0 {
			arrived := slices.ContainsFunc(p.Arrivals, func(a arrival) bool { return a.Guest == p.To })
			c.expect(promise, arrived, c.describe(p, p.To, "dropped, but versions %d to %d allow it", h.version(oldest), h.version(newest)))
		}
	}
}
