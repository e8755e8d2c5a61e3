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

// byFloating reports whether a packet goes from one VM to another by a floating address.
func (p *packet) byFloating() bool { return p.Kind == hairpin || p.Kind == hairpinAnswer }

// inside is the end of a packet whose tenant's policy judges it.
func (c *checker) inside(p *packet, to int) *guest {
	if c.Guests[p.From].Tenant == outsider {
		return c.Guests[to]
	}
	return c.Guests[p.From]
}

func (c *checker) withOutside(p *packet, to int) bool {
	return c.Guests[p.From].Tenant == outsider || c.Guests[to].Tenant == outsider
}

func (c *checker) walled(p *packet, to int) bool {
	return !c.withOutside(p, to) && c.Guests[p.From].Tenant != c.Guests[to].Tenant
}

// allowedBy tests a policy for the flow of a packet that goes to the given guest.
func (c *checker) allowedBy(p *packet, to int) func(policy) bool {
	initiator, responder := c.Guests[p.From], c.Guests[to]
	if p.fromResponder() {
		initiator, responder = responder, initiator
	}
	vm, public := c.inside(p, to).VM, p.Public.Addr()
	return func(s policy) bool {
		return (!floatingPool.Contains(public) || s.floatingOf(vm) == public) && s.allows(initiator, responder, p.Protocol, p.Port)
	}
}

// denier names the promise that a packet breaks by passing though a policy denies it.
func (c *checker) denier(p *packet, to int, s policy) string {
	vm, allowed := c.inside(p, to).VM, c.allowedBy(p, to)
	unblocked := s.atBest(p.Sent, p.Sent)
	unblocked.blocks = nil
	switch {
	case s.suspended:
		return suspensions
	case s.cutsOff(vm) || s.cutsOff(c.Guests[to].VM):
		return quarantines
	case floatingPool.Contains(p.Public.Addr()) && s.floatingOf(vm) != p.Public.Addr():
		return floats
	case allowed(unblocked):
		return blocksHold
	case !allowed(s.atBest(0, p.Sent)):
		return oneFirewall
	case c.anyFault(func(f *fault) bool { return f.Outage && f.overlaps(p.Sent, p.Sent, 0) && allowed(s.atWorst(f.Begun)) }):
		return expiryInOutage
	}
	return timelyExpiry
}

// publicAddress checks the address under which a packet passed between a VM and the outside.
func (c *checker) publicAddress(p *packet, a arrival) {
	vm, public := c.inside(p, a.Guest), p.Public.Addr()
	owner := vm.Tenant
	for _, take := range c.takes[public] {
		if take.Answered < p.Sent || take.Tenant == vm.Tenant && take.Asked < a.At {
			owner = take.Tenant
		}
	}
	c.expect(floats, owner == vm.Tenant, c.describe(p, a.Guest, "delivered, though tenant %d had taken that address", owner))
	// TCP goes on as it began, and an answer leaves from the address that was called. Anything else leaves from the present one.
	switch h := c.tenants[vm.Tenant]; {
	case c.Guests[a.Guest].Tenant != outsider || floatingPool.Contains(public) || p.Form == message:
	case p.fromResponder():
		c.expect(floats, false, c.describe(p, a.Guest, "it answered a call to a floating address from another"))
	default:
		oldest, newest := h.allConfirmed.step(p.Sent), h.allAsked.step(a.At)
		without := h.find(oldest, newest, func(s policy) bool {
			return !s.floatingOf(vm.VM).IsValid() || s.floating != h.steps[oldest].floating
		})
		c.expect(floats, without >= 0, c.describe(p, a.Guest, "its VM had a floating address all the while"))
		c.expect(confined, !netip.MustParsePrefix(pool).Contains(public), c.describe(p, a.Guest, "it left with its private address"))
	}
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
	greeted, ok := c.greeted[greeting{receiver.VM, sender.VM, p.Port, p.FromPort}]
	answers := p.Kind == peer && ok && greeted <= at
	return func(s policy) bool {
		s = s.atBest(p.Sent, at)
		return own(s) || answers && s.allows(receiver, sender, p.Protocol, p.FromPort)
	}
}

func (c *checker) describe(p *packet, to int, format string, args ...any) func() string {
	return func() string {
		var as string
		if p.Public.IsValid() {
			as = " as " + p.Public.String()
		}
		return fmt.Sprintf("%s/%d %v%v from %v to %v%s, sent at %v%s: ", p.Protocol, p.Port, p.Kind, p.Form, c.Guests[p.From], c.Guests[to], as, p.Sent, c.during(p.Sent)) +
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
		if p.Kind == hairpin {
			d := dialling{c.Guests[p.From].VM, p.Public}
			c.dialled[d] = cmp.Or(c.dialled[d], p.Sent)
		}
		if !p.fromResponder() && !p.byFloating() {
			opened[flow{p.From, c.Guests[p.To].Address, p.Port, p.Protocol}] = true
		}
		if p.Kind != peer {
			continue
		}
		for _, a := range p.Arrivals {
			g := greeting{c.Guests[p.From].VM, c.Guests[a.Guest].VM, p.FromPort, p.Port}
			c.greeted[g] = cmp.Or(c.greeted[g], p.Sent)
		}
	}
	advance := func(t int, to instant) int {
		inForce[t] = max(inForce[t], c.tenants[t].laterConfirmed.step(to))
		inFlight[t] = slices.DeleteFunc(inFlight[t], func(u use) bool {
			if u.by < to {
				inForce[t] = max(inForce[t], u.step)
			}
			return u.by < to
		})
		return inForce[t]
	}
	for _, p := range packets {
		c.figures["packets sent"]++
		if p.byFloating() {
			c.publicDelivery(p, advance)
			continue
		}
		if len(p.Arrivals) == 0 {
			c.countDenial(p, advance(c.inside(p, p.To).Tenant, p.Sent))
		}
		for _, a := range p.Arrivals {
			c.figures["packets delivered"]++
			p, from, to, t := new(*p), c.Guests[p.From], c.Guests[a.Guest], c.inside(p, a.Guest).Tenant
			if promise := neverPasses[p.Kind]; promise != "" {
				c.expect(promise, false, c.describe(p, a.Guest, "delivered"))
				continue
			}
			if c.walled(p, a.Guest) {
				c.expect(theWall, false, c.describe(p, a.Guest, "delivered"))
				continue
			}
			if to.Tenant == outsider {
				p.Public = a.Source
			}
			if c.withOutside(p, a.Guest) {
				c.publicAddress(p, a)
			}
			if c.replaced(from, p.Sent) || c.replaced(to, p.Sent) {
				c.expect(cleanReuse, false, c.describe(p, a.Guest, "delivered, though one end's address had a new owner"))
			}
			if p.fromResponder() && to.VM != c.Guests[p.To].VM {
				c.expect(cleanReuse, opened[flow{a.Guest, from.Address, p.Port, p.Protocol}], c.describe(p, a.Guest, "it inherited the connection"))
			}
			h := c.tenants[t]
			allowed, newest := c.mayPass(p, a.Guest, a.At), h.allAsked.step(a.At)
			step, promise := h.find(advance(t, p.Sent), newest, allowed), oneFirewall
			if step < 0 {
				promise = c.denier(p, a.Guest, h.steps[newest])
			}
			c.expect(promise, step >= 0, c.describe(p, a.Guest, "delivered at %v, but versions %d to %d deny it", a.At, h.version(inForce[t]), h.version(newest)))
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
	h, allowed := c.tenants[c.inside(p, p.To).Tenant], c.mayPass(p, p.To, p.Sent)
	newest := h.allAsked.step(p.Sent)
	switch {
	case p.Left == 0:
	case neverPasses[p.Kind] != "":
		c.checked[neverPasses[p.Kind]]++
	case c.replaced(from, p.Sent) || c.replaced(to, p.Sent):
		c.checked[cleanReuse]++
	case c.walled(p, p.To):
		c.checked[theWall]++
	case h.find(inForce, newest, allowed) < 0:
		c.checked[c.denier(p, p.To, h.steps[newest])]++
	case h.find(h.laterAnswered.step(p.Sent-slack), newest, allowed) < 0 && c.undisturbed(p.Sent-slack, p.Sent, from, to):
		c.checked[neverQueue]++
	}
}

func (c *checker) replaced(g *guest, t instant) bool { return cmp.Or(c.succeeded[g.VM], forever) < t }

// catchingUp is the time that a host has to become current after an outage, or a fault of its own.
const catchingUp = 2 * time.Second

// undisturbed reports whether a quorum could reach both guests' hosts all the while.
func (c *checker) undisturbed(from, to instant, a, b *guest) bool {
	return !touch(c.leaderless, from-catchingUp, to) &&
		!c.anyFault(func(f *fault) bool { return f.overlaps(from, to, catchingUp) && f.touches(a.Host, b.Host) })
}

func (c *checker) dateGuests() {
	placed := map[[2]string]instant{} // by VM and host
	for _, ch := range c.accepted {
		vm, host := ch.placement()
		placed[[2]string{vm, host}] = ch.Finished
	}
	for _, g := range c.Guests {
		c.running = append(c.running, max(g.Up, placed[[2]string{g.VM, g.Host}]))
	}
}

// sick reports whether a host was unhealthy between two times, for traffic with the outside or for any other.
func (c *checker) sick(host string, from, to instant, outside bool) bool {
	return c.anyFault(func(f *fault) bool {
		return (!f.Harmless || f.Flush && outside) && f.Start <= to && from <= f.Healthy && f.touches(host)
	})
}

// fit reports whether a guest ran on a healthy host between two times, with its sockets open.
func (c *checker) fit(guest int, from, to instant, outside bool) bool {
	g := c.Guests[guest]
	return c.running[guest] <= from && to <= g.Down && !c.sick(g.Host, from, to, outside)
}

// drops checks that every packet that had to arrive did. A stream would send a lost segment again, so bare SYNs stand in for those.
func (c *checker) drops() {
	for _, p := range c.Packets {
		if p.Left == 0 || neverPasses[p.Kind] != "" {
			continue
		}
		if p.byFloating() {
			c.publicDrop(p)
			continue
		}
		from, to := c.Guests[p.From], c.Guests[p.To]
		start, end, outside := cmp.Or(p.Cause, p.Sent), p.Left+slack, c.withOutside(p, p.To)
		// A flow of datagrams may be forgotten after three idle minutes.
		if c.walled(p, p.To) || end-start > time.Minute || !c.fit(p.From, start, end, outside) || !c.fit(p.To, start, end, outside) {
			continue
		}
		vm := c.inside(p, p.To)
		h, allowed := c.tenants[vm.Tenant], c.allowedBy(p, p.To)
		promise, oldest := noNeedlessDrop, h.allConfirmed.step(start)
		switch {
		case p.Kind == first && h.find(oldest, h.allAsked.step(end), func(s policy) bool { return s.cutsOff(from.VM) || s.cutsOff(to.VM) }) < 0:
			// Both ends had been reported running, and only a quarantine closes this port.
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
		// A change of a VM's floating address may catch its handshake, and moves its datagrams away from their answers.
		movable := c.withOutside(p, p.To) && (p.Form == call || p.Protocol == client.UDP && p.fromResponder())
		excused := func(s policy) bool {
			return !allowed(s.atWorst(end)) || movable && s.floatingOf(vm.VM) != h.steps[oldest].floatingOf(vm.VM)
		}
		if newest := h.allAsked.step(end); h.find(oldest, newest, excused) < 0 {
			if c.withOutside(p, p.To) {
				c.figures["packets to or from the outside had to arrive"]++
			}
			c.figures[fmt.Sprintf("%s packets%v had to arrive", p.Protocol, p.Form)]++
			arrived := slices.ContainsFunc(p.Arrivals, func(a arrival) bool { return a.Guest == p.To })
			c.expect(promise, arrived, c.describe(p, p.To, "dropped, but versions %d to %d allow it", h.version(oldest), h.version(newest)))
		}
	}
}
