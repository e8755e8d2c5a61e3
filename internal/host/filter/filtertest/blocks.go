package filtertest

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// all is a block of all traffic with a network.
func all(d policy.Direction, network policy.Prefix) policy.Block {
	return policy.Block{Direction: d, Proto: policy.AnyProto, Hi: 65535, CIDR: network}
}

func block(b policy.Block) policy.Op   { return policy.Op{Kind: policy.AddBlock, Rule: b.Rule()} }
func unblock(b policy.Block) policy.Op { return policy.Op{Kind: policy.RemoveBlock, Rule: b.Rule()} }

func aBlockBeatsEveryRule(w *world) {
	w.allowEverything()
	a, neighbour, peer := w.boot(red, w.h1, spare), w.boot(blue, w.h1, spare), outsider(w.h1, stranger)
	flows := append(w.openAll(a, peer), w.openAll(peer, a)...)
	kept := []conversation{w.open(a, outsider(w.h1, stranger+1), https), w.open(neighbour, peer, https)}
	public := w.boot(red, w.h1, spare)
	w.enforce(red, public.floats(site))
	for _, f := range []conversation{w.flow(peer, public, https).via(site), w.flow(public, peer, https).via(site)} {
		f.passesAs(site)
		flows = append(flows, f)
	}

	w.change(red, block(all(policy.Both, stranger.Network(32))))
	w.push(w.h1)
	w.refusedBothWays(a, peer)
	if drops, want := w.drops(a), uint64(len(services)); drops.From[packet.Blocked] != want || drops.To[packet.Blocked] != want {
		w.t.Errorf("the drops are %v, want %d blocked each way", drops, want)
	}
	for _, f := range flows {
		f.dropped()
	}
	for _, f := range kept {
		f.passes()
	}
}

func aBlocksDirectionIsWhoOpened(w *world) {
	w.allowEverything()
	a, peer := w.boot(red, w.h1, spare), outsider(w.h1, stranger)
	called, calling := w.open(peer, a, https), w.open(a, peer, https)
	w.enforce(red, block(policy.Block{Direction: policy.Egress, Proto: https.proto, Lo: https.port, Hi: https.port}))
	calling.dropped()
	called.passes()
	w.open(a, peer, service{policy.UDP, https.port})
	other := w.open(a, peer, service{policy.TCP, https.port + 1})

	w.enforce(red, block(all(policy.Ingress, anywhere)))
	called.dropped()
	other.passes()
}

func aBlockedAddressReportsOnNoFlow(w *world) {
	w.allowEverything()
	a, public := w.boot(red, w.h1, spare), w.boot(red, w.h1, spare)
	w.enforce(red, public.floats(site))
	peer, router, otherRouter := outsider(w.h1, stranger), outsider(w.h1, stranger+1), outsider(w.h1, stranger+2)
	called := w.flow(peer, public, dns).via(site)
	called.passesAs(site)
	call, answer := w.open(a, peer, dns).out.passes(), called.back.passes()
	report := func(from *guest, passes bool, what string) {
		for vm, tag := range map[id.VM]uint64{
			a.ID:      w.flow(from, a, dns).via(w.h1.Tunnel().Addr).out.errorAbout(call),
			public.ID: w.flow(from, public, dns).via(site).out.errorAbout(answer),
		} {
			if passes {
				w.expect(tag, vm, what)
			} else {
				w.forbid(tag, what)
			}
		}
	}
	w.enforce(red, block(policy.Block{Direction: policy.Both, Proto: ssh.proto, Lo: ssh.port, Hi: ssh.port, CIDR: router.Addr.Network(32)}))
	report(router, true, "the error of a router that is blocked on another port")
	w.enforce(red, block(all(policy.Both, router.Addr.Network(32))))
	report(router, false, "a blocked router's error")
	report(otherRouter, true, "another router's error")
}

func aBlockHoldsBetweenVMs(w *world) {
	w.pairs(func(client, server *guest) {
		w.enforce(red, add(servers, allIngress), add(clients, allIngress))
		for _, b := range []policy.Block{all(policy.Ingress, client.Addr.Network(32)), all(policy.Egress, server.Addr.Network(32))} {
			cut, kept := w.open(client, server, https), w.open(server, client, https)
			w.enforce(red, block(b))
			cut.dropped()
			kept.passes()
			w.enforce(red, unblock(b))
		}
	})
}

func aBlockHoldsOnTheWayToAFloatingAddress(w *world) {
	server := w.publicSite()
	w.eachCaller(func(caller *guest) {
		seenAs := cmp.Or(caller.Floating, w.host(caller).Tunnel().Addr)
		for _, at := range []*guest{server, caller} {
			b := all(policy.Ingress, seenAs.Network(32))
			if at == caller {
				b = all(policy.Egress, site.Network(32))
			}
			c := w.publicCall(caller, server, https)
			c.passes()
			w.enforce(at.tenant, block(b))
			w.counts(at, packet.Blocked, at != caller, func() { c.stops(c.out) })
			w.enforce(at.tenant, unblock(b))
		}
	})
}

func blocksOfEverySizeHold(w *world) {
	w.allowEverything()
	a := w.boot(red, w.h1, spare)
	for bits := range uint8(33) {
		b := all(policy.Both, stranger.Network(bits))
		w.enforce(red, block(b))
		w.refused(outsider(w.h1, stranger), a, dns)
		w.enforce(red, unblock(b))
		if bits > 0 {
			w.enforce(red, block(all(policy.Both, (stranger^1<<(32-bits)).Network(bits))))
		}
		w.open(outsider(w.h1, stranger), a, dns)
	}
}

func aLiftWaitsForTheFloor(w *world) {
	w.allowEverything()
	a, peer := w.boot(red, w.h1, spare), outsider(w.h1, stranger)
	narrow, wide := all(policy.Ingress, stranger.Network(32)), all(policy.Both, stranger.Network(32))
	w.change(red, block(narrow), block(wide))
	w.enforce(red, unblock(wide))
	w.refused(peer, a, dns)

	lifted := w.change(red, unblock(narrow))
	w.raiseFloor(lifted-1, w.h1)
	w.refused(peer, a, dns)
	w.reset(w.h1)
	w.refused(peer, a, dns)
	w.raiseFloor(lifted, w.h1)
	open := w.open(peer, a, dns)

	// Neither the floor nor the head has this one.
	w.change(red, block(wide))
	w.change(red, unblock(wide))
	w.push(w.h1)
	open.dropped()
	w.raiseFloor(w.head(), w.h1)
	w.open(peer, a, dns)
}

func aBlockFollowsALiveMove(w *world) {
	client, server := w.pair(w.h1)
	w.enforce(red, add(servers, allIngress))
	cut, kept := w.open(client, server, https), w.open(client, server, ssh)
	m := w.beginMove(server, w.h1, w.h2)
	m.pause()
	w.enforce(red, block(policy.Block{Direction: policy.Both, Proto: https.proto, Lo: https.port, Hi: https.port}))
	m.resume()
	m.finish(func() {
		cut.dropped()
		kept.passes()
	})
}

func addUntil(g id.Group, r policy.Rule, deadline policy.Time) policy.Op {
	return policy.Op{Kind: policy.AddRule, Group: g, Rule: r, Expires: deadline}
}

// tellTime is what an agent does by itself, with no word from the controllers.
func (w *world) tellTime(now policy.Time, hosts ...*host) {
	w.t.Helper()
	w.net.Settle()
	for _, h := range hosts {
		h.time = now
		w.must(h.Apply(&policy.Update{Epoch: epoch, From: h.head, To: h.head, Time: now}))
	}
}

func aHostEndsAnExpiredRuleByItself(w *world) {
	client, server := w.pair(w.h2)
	web, shell, names := from(clients, https), from(clients, ssh), from(clients, dns)
	w.enforce(red, addUntil(servers, web, 100), addUntil(servers, shell, 100), addUntil(servers, names, 100))
	w.enforce(red, addUntil(servers, shell, 200), add(servers, names))
	ends, extended, kept := w.open(client, server, https), w.open(client, server, ssh), w.open(client, server, dns)
	w.tellTime(99, w.h2)
	ends.passes()
	w.tellTime(100, w.h2)
	ends.dropped()
	extended.passes()
	if got, want := w.state(w.h2).Expiry, (policy.Expiry{Next: 200, Last: 100}); got.Next != want.Next || got.Last != want.Last || len(got.Overdue) > 0 {
		w.t.Errorf("the deadlines are %+v, want %+v", got, want)
	}

	// The controllers' copy still has the rule.
	w.reset(w.h2)
	w.refused(client, server, https)
	w.tellTime(200, w.h2)
	extended.dropped()
	kept.passes()

	// An extension that comes too late is a grant like any other.
	w.change(red, addUntil(servers, web, 300))
	w.push(w.hosts()...)
	w.refused(client, server, https)
	w.raiseFloor(w.head(), w.hosts()...)
	w.open(client, server, https)
}

// reblock adds or lifts a block that comes near the stream's flows.
func (s *stream) reblock() {
	if len(s.blocks) > s.rng.IntN(3) {
		s.change(red, unblock(s.blocks[0]))
		s.blocks = s.blocks[1:]
		return
	}
	addr := pick(s.rng, stranger, pick(s.rng, s.reds()...).Addr)
	b := all(pick(s.rng, policy.Ingress, policy.Egress, policy.Both), addr.Network(pick[uint8](s.rng, 32, 31, 24)))
	if s.rng.IntN(2) == 0 {
		b.Proto, b.Lo, b.CIDR = pick(s.rng, policy.TCP, policy.UDP), uint16(1+s.rng.IntN(3)), addr.Network(uint8(s.rng.IntN(33)))
		b.Hi = b.Lo + uint16(s.rng.IntN(2))
	}
	if !slices.Contains(s.blocks, b) {
		s.blocks = append(s.blocks, b)
		s.change(red, block(b))
	}
}

// retime gives a rule a deadline that is near, or else lets some time pass at one host.
func (s *stream) retime() string {
	if rules := s.undoRules(red); len(rules) > 0 && s.rng.IntN(2) == 0 {
		r := pick(s.rng, rules...)
		op := addUntil(r.Group, r.Rule, pick(s.rng, 0, s.h1.time+1, s.h2.time+3))
		return fmt.Sprintf("version %d is %+v", s.change(red, op), op)
	}
	h := pick(s.rng, s.hosts()...)
	s.tellTime(max(s.h1.time, s.h2.time)+1, h)
	return fmt.Sprintf("it is %d at %s", h.time, h.id)
}
