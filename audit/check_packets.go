package main

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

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

// A greeting is a datagram between servers, by its VMs and ports.
type greeting struct {
	from, to         string
	fromPort, toPort uint16
}

// mayPass is allowedBy for a packet that arrived at a time. A TCP connection goes by its SYN's direction alone. A datagram
// passes when its sender may open that flow, or when it answers a flow that its receiver opened and still may.
func (c *checker) mayPass(p *packet, to int, at instant) func(policy) bool {
	own, sender, receiver := c.allowedBy(p, to), c.Guests[p.From], c.Guests[to]
	if greeted, ok := c.greeted[greeting{receiver.VM, sender.VM, p.Port, p.FromPort}]; p.Kind != peer || !ok || greeted > at {
		return own
	}
	return func(s policy) bool { return own(s) || s.allows(receiver, sender, p.Protocol, p.FromPort) }
}

func (c *checker) describe(p *packet, to int, format string, args ...any) func() string {
	return func() string {
		return fmt.Sprintf("%s/%d %v%v from %v to %v, sent at %v%s: ", p.Protocol, p.Port, p.Kind, p.Form, c.Guests[p.From], c.Guests[to], p.Sent, c.during(p.Sent)) +
			fmt.Sprintf(format, args...)
	}
}

var neverPasses = map[packetKind]string{forged: confined, stray: strays}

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
		for _, a := range p.Arrivals {
			if g := (greeting{c.Guests[p.From].VM, c.Guests[a.Guest].VM, p.FromPort, p.Port}); p.Kind == peer {
				c.greeted[g] = cmp.Or(c.greeted[g], p.Sent)
			}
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
			c.figures["packets delivered"]++
			to := c.Guests[a.Guest]
			if promise := neverPasses[p.Kind]; promise != "" {
				c.expect(promise, false, c.describe(p, a.Guest, "delivered"))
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
			allowed, newest := c.mayPass(p, a.Guest, a.At), h.allAsked.step(a.At)
			step := h.find(inForce[t], newest, allowed)
			c.expect(oneFirewall, step >= 0, c.describe(p, a.Guest, "delivered at %v, but versions %d to %d deny it", a.At, h.version(inForce[t]), h.version(newest)))
			if step > inForce[t] {
				inFlight[t] = append(inFlight[t], use{step, a.At})
			}
			if oldest := h.laterAnswered.step(p.Sent - slack); step >= 0 && step < oldest && c.undisturbed(p.Sent-slack, a.At, from, to) {
				c.expect(neverQueue, h.find(oldest, newest, allowed) >= 0, c.describe(p, a.Guest, "delivered, though revoked by version %d", h.version(oldest)))
			}
		}
	}
}

// countDenial credits the promise, if any, that a dropped packet would have broken by arriving.
func (c *checker) countDenial(p *packet, inForce int) {
	from, to := c.Guests[p.From], c.Guests[p.To]
	h, allowed := c.tenants[from.Tenant], c.mayPass(p, p.To, p.Sent)
	newest := h.allAsked.step(p.Sent)
	switch {
	case p.Left == 0:
	case neverPasses[p.Kind] != "":
		c.checked[neverPasses[p.Kind]]++
	case c.replaced(from, p.Sent) || c.replaced(to, p.Sent):
		c.checked[cleanReuse]++
	case from.Tenant != to.Tenant:
		c.checked[theWall]++
	case h.find(inForce, newest, allowed) < 0:
		c.checked[oneFirewall]++
	case h.find(h.laterAnswered.step(p.Sent-slack), newest, allowed) < 0 && c.undisturbed(p.Sent-slack, p.Sent, from, to):
		c.checked[neverQueue]++
	}
}

func (c *checker) replaced(g *guest, t instant) bool { return cmp.Or(c.succeeded[g.VM], forever) < t }

// catchingUp is the time that a host has to become current after an outage, or a fault of its own.
const catchingUp = 2 * time.Second

// undisturbed reports whether a quorum could reach both guests' hosts all the while.
func (c *checker) undisturbed(from, to instant, a, b *guest) bool {
	return !touch(c.leaderless, from-catchingUp, to) && !touch(c.Strained, from, to) &&
		!c.anyFault(func(f *fault) bool { return f.overlaps(from, to, catchingUp) && f.touches(a.Host, b.Host) })
}

// drops checks that every packet that had to arrive did. A stream would send a lost segment again, so bare SYNs stand in for those.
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
		if p.Left == 0 || neverPasses[p.Kind] != "" {
			continue
		}
		from, to := c.Guests[p.From], c.Guests[p.To]
		start, end := cmp.Or(p.Cause, p.Sent), p.Left+flight
		sick := func(f *fault) bool {
			return !f.Harmless && f.Start <= end && start <= f.Healthy && f.touches(from.Host, to.Host)
		}
		// A flow of datagrams may be forgotten after three idle minutes.
		if from.Tenant != to.Tenant || end-start > time.Minute || max(running[p.From], running[p.To]) > start || min(from.Down, to.Down) < end || c.anyFault(sick) {
			continue
		}
		h, allowed := c.tenants[from.Tenant], c.allowedBy(p, p.To)
		promise, oldest := noNeedlessDrop, h.allConfirmed.step(start)
		switch {
		case p.Kind == first: // both ends had been reported running, on a port that is always open
			promise, oldest = runningWorks, h.laterConfirmed.step(start)
		case c.anyFault(func(f *fault) bool { return f.Overload && f.overlaps(start, end, 0) }):
			promise = fairShare
		case c.anyFault(func(f *fault) bool {
			return f.Harmless && f.overlaps(start, end, healing) && f.touches(from.Host, to.Host)
		}):
			promise = keepsLease
		case c.anyFault(func(f *fault) bool { return f.Outage && f.overlaps(start, start, 0) }):
			promise = outageProof
		}
		if newest := h.allAsked.step(end); h.find(oldest, newest, func(s policy) bool { return !allowed(s) }) < 0 {
			c.figures[fmt.Sprintf("%s packets%v had to arrive", p.Protocol, p.Form)]++
			arrived := slices.ContainsFunc(p.Arrivals, func(a arrival) bool { return a.Guest == p.To })
			c.expect(promise, arrived, c.describe(p, p.To, "dropped, but versions %d to %d allow it", h.version(oldest), h.version(newest)))
		}
	}
}
