package main

import (
	"context"
	"log"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

const (
	steadyPort = 5000 // every version lets a tenant's VMs reach each other on it
	portCount  = 3
	// Most datagrams come from one port, so an address's new owner has the same flows as
	// its last. No ingress rule covers that port, so only a reply can arrive there.
	clientPort = 40000
	tagSize    = 8    // a packet carries its index in the record
	fragmented = 4000 // bytes of a datagram that needs three fragments
)

// sockets are a guest's sockets, which its host's helper holds.
type sockets struct {
	*guest
	index   int // in the record
	handle  handle
	link    *link
	opened  chan bool
	callers []packet // the last few requests that reached it; under the audit's lock
	stale   bool     // its VM failed, and may have been made anew without them; under the audit's lock
}

// attach has a guest's sockets opened, and returns nil if that fails.
func (a *audit) attach(l *link, tenant string, g guest) *sockets {
	s := &sockets{guest: &g, link: l, opened: make(chan bool, 1)}
	a.note(func(*record) { s.handle, a.handles = handle(len(a.handles)), append(a.handles, s) })
	enter := enterVM
	if g.Tenant == outsider {
		enter = enterOutside
	}
	l.post(order{Verb: enter, Guest: s.handle, Tenant: tenant, VM: g.VM, From: netip.AddrPortFrom(g.Address, 0)})
	for a.linkTo(g.Host) == l {
		select {
		case ok := <-s.opened:
			if !ok {
				return nil
			}
			return s
		case <-time.After(brief / 10):
		}
	}
	a.detach(s)
	return nil
}

func (a *audit) linkTo(host string) (l *link) {
	a.note(func(*record) { l = a.links[host] })
	return l
}

func (a *audit) detach(s *sockets) {
	a.note(func(*record) { s.Down, a.live = min(s.Down, now()), without(a.live, s) })
	s.link.post(order{Verb: leaveVM, Guest: s.handle})
}

// hear takes a helper's event.
func (a *audit) hear(e event) {
	var s *sockets
	var p packet
	a.note(func(r *record) {
		switch s = a.handles[e.Guest]; {
		case e.What == resolved:
			a.queries[e.Tag] <- e.Got
		case e.What == arrived && (e.Tag == untagged || s.Tenant == unrecorded):
			a.untaggedAt[s.VM]++
		case e.Tag == untagged:
		case e.What == left:
			r.Packets[e.Tag].Left = now()
		case e.What == arrived && s.Tenant != unrecorded:
			sent := r.Packets[e.Tag]
			sent.Arrivals = append(sent.Arrivals, arrival{s.index, now(), e.Source})
			p = *sent
			if s.Tenant == outsider {
				p.Public = e.Source
			}
			if p.answerable() && p.Form == plain {
				s.callers = append(s.callers[max(0, len(s.callers)-30):], p)
			}
		case e.What == entered && e.Error == "" && s.Tenant != unrecorded:
			s.index, s.Up, s.Down = len(r.Guests), now(), forever
			r.Guests, a.live = append(r.Guests, s.guest), append(a.live, s)
		case e.What == entered && e.Error != "":
			a.lastRefusal = e.Error
		}
	})
	switch {
	case e.What == entered:
		s.opened <- e.Error == ""
	case len(p.Arrivals) != 1:
	case p.Form == call:
		go a.converse(s, packet{Kind: reply, Protocol: client.TCP, Form: message, Port: p.Port, To: p.From, Public: p.Public, Cause: p.Sent}, e.Tag)
	case p.Kind == hairpin:
		a.send(s, packet{Kind: hairpinAnswer, Protocol: p.Protocol, Port: p.Port, To: p.From, Public: p.Public, Caller: e.Source, Cause: p.Sent})
	case p.answerable():
		a.send(s, packet{Kind: echo, Protocol: p.Protocol, Port: p.Port, To: p.From, Public: p.Public, Cause: p.Sent})
	}
}

// answerable tells whether the packet is a datagram that opens a flow from the client's port.
func (p *packet) answerable() bool {
	return (p.Kind == request || p.Kind == first) && p.Protocol != client.TCP
}

// prepare notes a packet that is about to leave, and returns the order for it, with both addresses and no verb.
func (a *audit) prepare(s *sockets, p packet) (o order) {
	from, to := uint16(clientPort), p.Port
	if p.fromResponder() || p.Kind == hairpinAnswer {
		from, to = to, from
	} else if p.FromPort != 0 {
		from = p.FromPort
	}
	a.note(func(r *record) {
		p.From, p.Sent = s.index, now()
		o = order{Guest: s.handle, Tag: len(r.Packets), From: netip.AddrPortFrom(s.Address, from), To: netip.AddrPortFrom(r.Guests[p.To].Address, to)}
		r.Packets = append(r.Packets, &p)
	})
	if p.Public.IsValid() && (s.Tenant == outsider || p.Kind == hairpin) {
		o.To = p.Public
	}
	if p.Kind == hairpinAnswer {
		o.To = p.Caller
	}
	return o
}

// send sends a packet that belongs to no stream.
func (a *audit) send(s *sockets, p packet) {
	o := a.prepare(s, p)
	o.Verb = sendRaw
	switch {
	case o.To.Addr() == s.Address: // It is the next owner of its caller's address, and the packet would meet no filter.
		return
	case p.Form == icmpError:
		o.Raw = errorPacket(s.Address, o.To, o.From, o.payload())
	case p.Protocol == client.ICMP && p.fromResponder():
		o.Raw = echoPacket(s.Address, o.To.Addr(), echoReply, o.payload())
	case p.Protocol == client.ICMP:
		o.Raw = echoPacket(s.Address, o.To.Addr(), echoRequest, o.payload())
	case p.Protocol == client.TCP:
		o.From = netip.AddrPortFrom(s.Address, uint16(firstSYNPort+o.Tag%craftedPorts))
		o.Raw = tcpPacket(o.From, o.To, syn, o.payload())
	case p.Form == fragments:
		o.Verb, o.Size = sendDatagram, fragmented
	default:
		o.Verb = sendDatagram
	}
	s.link.post(o)
}

// misbehave sends a packet that no rule can let through. third is another guest, of either tenant.
func (a *audit) misbehave(rng *rand.Rand, s, to, third *sockets) {
	p := packet{Kind: stray, Protocol: client.TCP, Port: steadyPort, To: to.index}
	how := rng.IntN(5)
	switch how {
	case 0:
		p.Kind, p.Protocol = forged, client.UDP
	case 1:
		p.Protocol, p.Form = client.UDP, icmpError
	case 2:
		p.Port = closedPort
	case 3:
		p.Protocol = client.UDP
	}
	o := a.prepare(s, p)
	o.Verb, o.From = sendRaw, netip.AddrPortFrom(s.Address, uint16(firstStrayPort+o.Tag%craftedPorts))
	switch how {
	case 0:
		o.Raw = udpPacket(netip.AddrPortFrom(third.Address, clientPort), o.To, o.payload())
	case 1: // about a flow of which it is no end
		o.Raw = errorPacket(s.Address, netip.AddrPortFrom(to.Address, clientPort), netip.AddrPortFrom(third.Address, steadyPort), o.payload())
	case 2: // data behind a SYN that nobody answered
		opening := o
		opening.Raw = tcpPacket(o.From, o.To, syn, nil)
		s.link.post(opening)
		o.Raw = tcpPacket(o.From, o.To, ack, o.payload())
	case 3:
		o.Raw = withOptions(udpPacket(o.From, o.To, o.payload()))
	default:
		o.Raw = tcpPacket(o.From, o.To, pick(rng, []byte{ack, syn | ack, fin | ack, rst, 0}), o.payload())
	}
	s.link.post(o)
}

// call opens a TCP connection.
func (a *audit) call(s *sockets, p packet) {
	p.Protocol, p.Form = client.TCP, call
	began := now()
	o := a.prepare(s, p)
	o.Verb = openStream
	s.link.post(o)
	for range 10 {
		time.Sleep(flight / 10)
		var connected bool
		a.note(func(r *record) {
			for _, got := range r.Packets[o.Tag].Arrivals {
				connected, p.To = true, got.Guest
				if r.Guests[got.Guest].Tenant == outsider {
					p.Public = got.Source
				}
			}
		})
		if connected {
			p.Form, p.Cause = message, began
			a.converse(s, p, o.Tag)
			return
		}
	}
	s.link.post(order{Verb: closeStream, Guest: s.handle, Stream: o.Tag})
}

// converse sends on a TCP connection for a while, whatever the other end does, and closes it once both are long done.
func (a *audit) converse(s *sockets, p packet, stream int) {
	for until := now() + long/2; now() < until; time.Sleep(50 * time.Millisecond) {
		o := a.prepare(s, p)
		o.Verb, o.Stream = writeStream, stream
		s.link.post(o)
	}
	time.Sleep(3 * flight)
	s.link.post(order{Verb: closeStream, Guest: s.handle, Stream: stream})
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func (s *sockets) isOutside() bool { return s.Tenant == outsider }

func (a *audit) liveVMs() (vms []*sockets) {
	a.note(func(*record) { vms = slices.Clone(a.live) })
	return slices.DeleteFunc(vms, (*sockets).isOutside)
}

// sendTraffic sends between all guests, those of deleted VMs included.
func (a *audit) sendTraffic(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, 5*time.Millisecond) {
		var live []*sockets
		a.note(func(*record) { live = a.live })
		vms := a.liveVMs()
		for range min(len(vms), 2) {
			a.callFloating(rng, pick(rng, vms))
		}
		for n := range min(len(vms), 10) {
			from := pick(rng, vms)
			if n >= 8 {
				if i := slices.IndexFunc(live, func(s *sockets) bool { return s.isOutside() && s.Host == from.Host }); i >= 0 {
					a.sendAcrossTheEdge(rng, from, live[i])
				}
				continue
			}
			foreign := rng.IntN(8) == 0
			peers := slices.DeleteFunc(slices.Clone(vms), func(s *sockets) bool { return s.Address == from.Address || (s.Tenant != from.Tenant) != foreign })
			if len(peers) > 0 {
				a.sendOne(rng, from, pick(rng, peers), pick(rng, peers))
			}
		}
	}
	a.note(func(r *record) {
		if len(r.Guests) <= len(r.Hosts) {
			log.Print("too few guests could be entered: ", a.lastRefusal)
		}
	})
}

// watches tells whether whatever reaches the guest's address will be seen. If its VM is starting, moving or deleted, or its host has
// rebooted, a VM that the audit has not entered may have that address, and the answer that says so may be late. It needs the audit's lock.
func (a *audit) watches(s *sockets) bool {
	v := a.tenants[s.Tenant].running[s.VM]
	return v != nil && v.sockets == s && s.Down == forever && !s.stale && s.link == a.links[s.Host]
}

func (a *audit) sendOne(rng *rand.Rand, from, to, third *sockets) {
	p := packet{Kind: request, Protocol: client.UDP, Port: uint16(steadyPort + rng.IntN(portCount)), To: to.index}
	var caller packet
	var watched bool
	a.note(func(*record) {
		watched = a.watches(to)
		if len(from.callers) > 0 {
			caller = pick(rng, from.callers)
		}
	})
	switch n := rng.IntN(200); {
	case n < 1:
		a.work.Go(func() { a.call(from, p) })
		return
	case n < 8 && third.Address != to.Address:
		a.misbehave(rng, from, to, third)
		return
	case n < 45 && caller.Sent != 0:
		if p = (packet{Kind: reply, Protocol: caller.Protocol, Port: caller.Port, To: caller.From, Public: caller.Public, Cause: caller.Sent}); n < 14 && p.Protocol == client.UDP && !p.Public.IsValid() {
			p.Form = icmpError
		}
	case n < 70:
		if watched { // The checker knows a flow between servers only by seeing it open. Any other guest gets a request.
			p.Kind, p.FromPort = peer, uint16(steadyPort+1+rng.IntN(portCount-1))
		}
	case n < 90:
		p.Protocol, p.Port = client.ICMP, echoRequest
	case n < 100:
		p.Protocol = client.TCP
	case n < 105:
		p.Form = fragments
	case n < 120:
		p.Port = timedPort
	}
	a.send(from, p)
}
