package filtertest

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// twin is an address that VMs of both tenants have, and a machine of the operator's too.
var twin = Office.Addr + 10

func addRange(p policy.Prefix) policy.Op    { return policy.RangeOp(policy.AddRange, p) }
func removeRange(p policy.Prefix) policy.Op { return policy.RangeOp(policy.RemoveRange, p) }

// shareOffice gives both tenants the office as a range, though the operator has opened it, and lets their VMs send and receive anything.
func (w *world) shareOffice() {
	w.allowEverything()
	w.setOutside(policy.Outside{Opened: []policy.Prefix{Office}})
	for _, tenant := range tenants {
		w.enforce(tenant, addRange(Office))
	}
}

func (w *world) plugInRange(tenant id.Tenant, h *host, addr policy.Addr) *guest {
	g := w.newGuest(tenant, addr, nil)
	g.ranged = true
	w.connect(g, h)
	return g
}

func (w *world) bootInRange(tenant id.Tenant, h *host, addr policy.Addr) *guest {
	w.t.Helper()
	g := w.plugInRange(tenant, h, addr)
	w.enforce(tenant, g.in(spare))
	return g
}

// reachesOnly requires that a flow's packets arrive at its ends, and nowhere else.
func (f conversation) reachesOnly() {
	w := f.out.w
	w.t.Helper()
	w.taken()
	f.passes()
	if arrived := w.taken(); len(arrived) != 2 {
		w.t.Errorf("wrongly allowed: %d packets arrived of the two of %s", len(arrived), f.out)
	}
}

func twinsInARangeTalkOnlyWithinTheirTenants(w *world) {
	w.shareOffice()
	var all [][3]*guest
	for _, tenant := range tenants {
		all = append(all, [3]*guest{w.bootInRange(tenant, w.h1, twin), w.bootInRange(tenant, w.h1, twin+1), w.bootInRange(tenant, w.h2, twin+2)})
	}
	for _, s := range services {
		for _, vms := range all {
			w.ports = 7000
			w.flow(vms[0], vms[1], s).reachesOnly()
			w.flow(vms[0], vms[2], s).reachesOnly()
			w.flow(vms[2], vms[0], s).reachesOnly()
		}
	}
	w.enforce(red, remove(spare, allIngress))
	w.refused(all[0][0], all[0][2], https)
	w.open(all[1][0], all[1][2], https)
	for _, h := range w.hosts() {
		w.refused(all[0][0], w.bootInRange(blue, h, twin+3+policy.Addr(w.vms)), dns)
	}
}

// No guest's own stack would send such a packet, so the random streams leave it out.
func aPacketToItsSendersAddressReachesNoTwin(w *world) {
	w.shareOffice()
	a := w.bootInRange(red, w.h1, twin)
	w.bootInRange(blue, w.h1, twin)
	for _, s := range services {
		w.taken()
		w.flow(a, a, s).out.passes()
		if arrived := w.taken(); len(arrived) != 1 {
			w.t.Errorf("wrongly allowed: a VM's packet to itself arrived %d times", len(arrived))
		}
	}
	w.enforce(red, remove(spare, allIngress))
	for _, s := range services {
		w.refused(a, a, s)
	}
}

func twinsInARangeKeepTheirOwnAnswers(w *world) {
	w.shareOffice()
	a, b := w.bootInRange(red, w.h1, twin), w.bootInRange(blue, w.h1, twin)
	for _, s := range services {
		w.ports = 7000
		ours := w.masqueraded(a, s)
		w.ports = 7000
		theirs := w.masqueraded(b, s)
		ours.isMasqueraded()
		theirs.isMasqueraded()
	}
	ours, theirs := w.call(a), w.call(b)

	// A router may have an address of the range, and path MTU discovery needs its errors.
	router := w.flow(outsider(w.h1, Office.Addr+1), a, dns).via(w.h1.Tunnel().Addr).out
	w.expect(router.errorAbout(ours.out.passes()), a.ID, "a router's error about an allowed flow")

	w.enforce(red, a.deleted())
	ours.back.dropped()
	theirs.passes()
}

func twinsInARangeHaveTheirOwnFloatingAddresses(w *world) {
	w.shareOffice()
	a, b := w.bootInRange(red, w.h1, twin), w.bootInRange(blue, w.h1, twin)
	w.enforce(red, a.floats(site))
	w.enforce(blue, b.floats(otherSite))
	for _, g := range []*guest{a, b} {
		for _, s := range services {
			w.flow(outsider(w.h1, stranger), g, s).via(g.Floating).passesAs(g.Floating)
			w.flow(g, outsider(w.h1, stranger), s).via(g.Floating).passesAs(g.Floating)
		}
	}
	w.enforce(red, a.floats(0))
	w.flow(outsider(w.h1, stranger), a, dns).via(site).out.dropped()
}

func aFreeAddressOfARangeIsNotTheOutside(w *world) {
	w.allowEverything()
	w.setOutside(policy.Outside{Opened: []policy.Prefix{Office}})
	w.enforce(red, addRange(Office))
	a, b, rival := w.bootInRange(red, w.h1, twin), w.bootInRange(red, w.h2, twin+1), w.boot(blue, w.h1, spare)
	open := w.open(a, b, dns)
	w.enforce(red, b.deleted())
	open.out.dropped()
	for _, addr := range []policy.Addr{b.Addr, Office.Addr, Office.Last()} {
		// One tenant's answer must not be kept for the other.
		w.open(rival, outsider(w.h1, addr), dns)
		w.counts(a, packet.Unbound, false, func() { w.refused(a, outsider(w.h1, addr), dns) })
		w.open(rival, outsider(w.h1, addr), dns)
	}
}

func aRangeCutsAtOnceAndEndsWithTheFloor(w *world) {
	w.allowEverything()
	w.setOutside(policy.Outside{Opened: []policy.Prefix{Office}})
	a, machine, half := w.boot(red, w.h1, spare), outsider(w.h1, twin), Office.Addr.Network(25)
	flows, kept := append(w.openAll(a, machine), w.openAll(machine, a)...), w.open(a, outsider(w.h1, half.Last()+1), https)
	for _, op := range []policy.Op{addRange(half), removeRange(half)} {
		w.change(red, op)
		w.push(w.h1)
		for _, f := range flows {
			f.dropped()
		}
		kept.passes()
	}
	w.reload(w.h1, w.head(), 0)
	w.refusedBothWays(a, machine)
	w.raiseFloor(w.head(), w.h1)
	w.openAll(a, machine)
}

func theOutsideCannotUseARange(w *world) {
	w.shareOffice()
	a, peer := w.bootInRange(red, w.h1, twin), w.bootInRange(red, w.h2, twin+1)
	w.enforce(red, a.floats(site))
	inner := w.open(a, peer, dns)
	for _, forged := range []policy.Addr{peer.Addr, stranger} {
		router := w.flow(outsider(w.h1, forged), a, dns).via(site).out
		quoted := inner.out.header
		quoted.Src = site
		w.forbid(router.errorAbout(quoted.Append(nil, nil)), "the outside's error about a flow between two VMs")
	}
	for _, s := range services {
		w.refused(outsider(w.h1, stranger), a, s)
		for _, forged := range []policy.Addr{peer.Addr, peer.Addr + 1} {
			w.counts(a, packet.Spoofed, true, w.flow(outsider(w.h1, forged), a, s).via(site).out.dropped)
		}
	}
}

func aHostStillReachesTheAddressesOfARange(w *world) {
	w.shareOffice()
	w.bootInRange(red, w.h1, twin)
	tag, payload := w.tagged()
	w.h1.FromHost(w.flow(outsider(w.h1, w.h1.Tunnel().Addr), outsider(w.h1, twin), dns).out.next(payload))
	w.expect(tag, 0, "the host's packet to a machine whose address a VM has too")
}

func aRangeOverAPoolTakesNothingFromItsHolders(w *world) {
	w.allowEverything()
	former, holder := w.boot(red, w.h1, spare), w.boot(blue, w.h1, spare)
	w.enforce(red, former.deleted())
	w.enforce(red, addRange(Pool))
	// The first port is still there, and so is all that led to it.
	heir, squatter := w.bootInRange(red, w.h1, former.Addr), w.bootInRange(red, w.h1, holder.Addr)
	for _, s := range services {
		w.flow(outsider(w.h1, stranger), holder, s).reachesOnly()
		w.flow(heir, squatter, s).reachesOnly()
		w.refused(outsider(w.h1, stranger), heir, s)
		w.masqueraded(squatter, s)
		w.masqueraded(holder, s)
	}
}

func aRangeMayHoldHostsAndFloatingAddresses(w *world) {
	w.allowEverything()
	rival := w.boot(blue, w.h1, spare)
	w.enforce(blue, rival.floats(site))
	w.enforce(red, addRange(FloatingPool), addRange(w.h1.Tunnel().Addr.Network(30)), addRange(w.h2.Tunnel().Addr.Network(32)), addRange(controller.Network(32)))
	a := w.bootInRange(red, w.h1, site)
	for _, b := range []*guest{w.bootInRange(red, w.h2, w.h1.Tunnel().Addr), w.bootInRange(red, w.h2, controller), w.bootInRange(red, w.h1, w.h2.Tunnel().Addr)} {
		w.flow(a, b, https).reachesOnly()
		w.flow(b, a, dns).reachesOnly()
		w.masqueraded(b, https)
	}
	w.masqueraded(a, https)
	w.flow(outsider(w.h1, stranger), rival, https).via(site).passesAs(site)
	w.refused(a, outsider(w.h1, otherSite), dns)
	w.refused(rival, outsider(w.h1, controller), dns)
}

func aRangeHidesNoResolver(w *world) {
	resolver := Office.Addr + 53
	w.setOutside(policy.Outside{Resolvers: []policy.Addr{resolver}})
	w.enforce(red, addRange(Office))
	a := w.bootInRange(red, w.h1, twin)
	asks := func(name string, want packet.Reason) {
		w.t.Helper()
		if got := w.h1.MayQuery(a.ID, resolver, policy.UDP, domain.NameOf(name)); got != want {
			w.t.Errorf("a query for %s gets %q, want %q", name, got, want)
		}
	}
	ownVMs := allEgress
	ownVMs.CIDR = Office
	const list id.Group = 0xe0000001
	w.enforce(red, append(policy.ListOps(list, nil, policy.NetworksOf(Office)), add(spare, ownVMs), add(spare, to(list, dns)))...)
	w.enforce(red, w.name(spare, api, https)...)
	for range 2 {
		asks("pypi.org", packet.NoEgressRule)
		asks(string(api), 0)
		w.enforce(red, add(spare, allEgress))
		asks("pypi.org", 0)
		w.refused(a, outsider(w.h1, resolver), dns)
		w.enforce(red, remove(spare, allEgress))
		w.bootInRange(red, w.h2, resolver)
	}
}

func noNameOrListOpensARange(w *world) {
	w.setOutside(policy.Outside{Opened: []policy.Prefix{Office}})
	const list id.Group = 0xe0000001
	w.enforce(red, append(policy.ListOps(list, nil, policy.NetworksOf(Office)), add(spare, to(list, dns)), add(spare, allIngress), addRange(Office))...)
	w.enforce(red, w.name(spare, api, https)...)
	a := w.bootInRange(red, w.h1, twin)
	for _, peer := range []*guest{outsider(w.h1, twin+1), w.bootInRange(red, w.h1, twin+2), w.bootInRange(red, w.h2, twin+3)} {
		w.tell(a, api, peer.Addr, stranger)
		w.refused(a, peer, https)
		w.refused(a, peer, dns)
	}
	w.call(a)
}

func oneChangeGivesAnAddressOfARangeToAnotherVM(w *world) {
	w.shareOffice()
	client := w.bootInRange(red, w.h1, twin)
	for i, h := range []*host{w.h2, w.h1} {
		old := w.bootInRange(red, w.h2, twin+1+policy.Addr(i))
		open, answered := w.open(client, old, dns), w.masqueraded(old, dns)
		next := w.plugInRange(red, h, old.Addr)
		w.change(red, old.deleted(), next.in(spare))
		for _, hears := range []*host{w.h2, w.h1} {
			w.push(hears)
			open.dropped()
			answered.back.dropped()
			w.refusedBothWays(client, next)
		}
		w.raiseFloor(w.head(), w.hosts()...)
		w.flow(client, next, https).reachesOnly()
		open.back.dropped()
		answered.back.dropped()
	}
}

func twinsInARangeSurviveALiveMove(w *world) {
	w.shareOffice()
	g, stays := w.bootInRange(red, w.h1, twin), w.bootInRange(blue, w.h2, twin)
	w.enforce(red, g.floats(site))
	flows := []conversation{w.open(w.bootInRange(red, w.h2, twin+1), g, https), w.open(w.bootInRange(blue, w.h1, twin+1), stays, https), w.call(stays)}
	public := w.flow(outsider(w.h1, stranger), g, dns).via(site)
	m := w.beginMove(g, w.h1, w.h2)
	public.passesAs(site)
	m.pause()
	m.resume()
	public.passesAs(site) // The first host relays it.
	m.finish(func() {
		for _, f := range flows {
			f.reachesOnly()
		}
		for _, h := range w.hosts() {
			w.refused(outsider(h, stranger), g, dns)
		}
	})
}

// CompareInRanges is Compare for tenants that share a range, and so an address, while further ranges come and go.
func CompareInRanges(t *testing.T, newNetwork NewNetwork, seed uint64, steps int) {
	t.Helper()
	compare(t, newStream(t, newNetwork, seed).intoRanges(), newStream(t, Reference, seed).intoRanges(), seed, steps)
}

// intoRanges replaces each VM with one in a range. Blue's gets the address of red's on its host.
func (s *stream) intoRanges() *stream {
	for _, g := range s.guests {
		s.enforce(g.tenant, g.deleted())
		g.port.Close()
	}
	for _, tenant := range tenants {
		s.enforce(tenant, addRange(Pool))
	}
	s.inRanges, s.guests[len(s.guests)-1].Addr = true, s.guests[1].Addr
	for _, g := range s.guests {
		*g = *s.plug(g.tenant, s.host(g), g.Addr, g.Groups...)
		s.enforce(g.tenant, g.in(g.Groups...))
	}
	return s
}

// rerange has red take an address of the outside as a range, or give that up.
func (s *stream) rerange() {
	s.change(red, pick(s.rng, addRange, removeRange, removeRange)(pick(s.rng, stranger, site).Network(32)))
}
