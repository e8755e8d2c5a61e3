package filtertest

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// MayAnswerNAT reports whether a packet to a host has the form of a floating address's answer to a masqueraded VM.
func MayAnswerNAT(b []byte) bool {
	p, err := packet.Parse(b)
	port := p.DstPort | p.EchoID
	if quoted, ok := p.Quoted(); p.IsICMPError() && ok {
		port = ownPort(quoted)
	}
	return err == nil && FloatingPool.Contains(p.Src) && (nat.Config{}).Masquerades(port)
}

// routed is taken, with a router that sends what has left for a floating address on to a host.
func (w *world) routed(hostOf func(policy.Addr) *host) (all []arrival) {
	for recent := w.taken(); len(recent) > 0; recent = w.taken() {
		all = append(all, recent...)
		for _, a := range recent {
			if p, err := packet.Parse(a.packet); err == nil && a.at == 0 && FloatingPool.Contains(p.Dst) {
				hostOf(p.Dst).FromOutside(a.wire)
			}
		}
	}
	return all
}

// publicCall is a flow from a VM to the floating address of a VM, which may be the same.
type publicCall struct{ conversation }

func (w *world) publicCall(caller, server *guest, s service) publicCall {
	f := w.flow(caller, server, s)
	f.out.header.Dst = server.Floating
	return publicCall{f}
}

// carry sends packets from one end, and returns the one that reaches the other with this payload, or nil.
func (c publicCall) carry(h *half, payload []byte, packets ...[]byte) []byte {
	w := h.w
	w.taken()
	for _, b := range packets {
		h.from.port.Send(b)
	}
	hostOf := func(a policy.Addr) *host {
		if a == h.from.Floating {
			return w.host(h.from)
		}
		return w.host(h.to)
	}
	var got []byte
	for _, a := range w.routed(hostOf) {
		switch {
		case a.at == 0 || !bytes.Contains(a.packet, payload):
		case a.at == h.to.ID:
			got = a.packet
		default:
			w.t.Errorf("%s reached %s", h, a.at)
		}
	}
	return got
}

func (c publicCall) send(h *half) []byte {
	_, payload := h.w.tagged()
	return c.carry(h, payload, h.next(payload))
}

// passes requires that each end sees the other's public address.
func (c publicCall) passes() {
	w, caller, server := c.out.w, c.out.from, c.out.to
	w.t.Helper()
	arrive := func(h *half, src policy.Addr) packet.Packet {
		w.t.Helper()
		b := c.send(h)
		if b == nil {
			w.t.Fatalf("needless drop: %s; the drops are %v and %v", h, w.drops(h.from), w.drops(h.to))
		}
		return w.checkTranslated(b, src, h.to.Addr)
	}
	seen := arrive(c.out, cmp.Or(caller.Floating, w.host(caller).Tunnel().Addr))
	answerAt(&c.back.header, seen.Src, ownPort(seen.Header))
	if answer := arrive(c.back, server.Floating); answer.DstPort|answer.EchoID != ownPort(c.out.header) {
		w.t.Errorf("%s had the answer %+v", c.out, answer.Header)
	}
}

func (c publicCall) stops(halves ...*half) {
	c.out.w.t.Helper()
	for _, h := range halves {
		if c.send(h) != nil {
			h.w.t.Errorf("wrongly allowed: %s", h)
		}
	}
}

// publicSite is a VM of red's on the first host, which admits anyone at its floating address.
func (w *world) publicSite() *guest {
	w.enforce(red, add(servers, allIngress), add(servers, allEgress), add(clients, allEgress))
	w.enforce(blue, add(spare, allEgress))
	server := w.boot(red, w.h1, servers)
	w.enforce(red, server.floats(site))
	return server
}

// eachCaller runs a case for a VM of each tenant on each host, with a floating address and without.
func (w *world) eachCaller(run func(caller *guest)) {
	for _, h := range w.hosts() {
		for _, caller := range []*guest{w.boot(red, h, clients), w.boot(blue, h, spare)} {
			for _, own := range []policy.Addr{otherSite, 0} {
				w.enforce(caller.tenant, caller.floats(own))
				run(caller)
			}
		}
	}
}

func vmsCallFloatingAddresses(w *world) {
	server := w.publicSite()
	call := func(caller *guest) {
		for _, s := range services {
			c := w.publicCall(caller, server, s)
			c.passes()
			c.passes()
		}
		if drops := w.drops(caller); drops != (packet.Drops{}) {
			w.t.Errorf("the calls of %s cost it the drops %v", caller.ID, drops)
		}
	}
	w.eachCaller(call)
	call(server)
}

func eachFlightIsJudgedAtItsOwnEnd(w *world) {
	server := w.publicSite()
	w.enforce(red, remove(servers, allEgress))
	w.eachCaller(func(caller *guest) {
		for _, end := range []struct {
			*guest
			rule policy.Rule
		}{{caller, allEgress}, {server, allIngress}} {
			c := w.publicCall(caller, server, https)
			c.passes()
			w.change(end.tenant, remove(end.Groups[0], end.rule))
			w.push(w.host(end.guest))
			c.stops(c.back, c.out)
			w.enforce(end.tenant, add(end.Groups[0], end.rule))
		}
	})
}

func onlyARuleForAnyoneAdmitsAMasqueradedCaller(w *world) {
	server := w.publicSite()
	admit := func(cidr policy.Prefix) policy.Op {
		r := allIngress
		r.CIDR = cidr
		return add(servers, r)
	}
	// A caller's groups and its own address count for nothing out there.
	w.enforce(red, remove(servers, allIngress), admit(Pool), add(servers, from(clients, https)))
	w.eachCaller(func(caller *guest) {
		c := w.publicCall(caller, server, https)
		w.counts(server, packet.NoIngressRule, true, func() { c.stops(c.out) })
	})
	w.enforce(red, admit(policy.Prefix{Bits: 1}), admit(policy.Prefix{Addr: 1 << 31, Bits: 1}), admit(policy.Prefix{Addr: w.h2.Tunnel().Addr, Bits: 32}), add(servers, from(0, dns)))
	w.eachCaller(func(caller *guest) {
		w.publicCall(caller, server, dns).passes()
		if c := w.publicCall(caller, server, https); caller.Floating != 0 {
			c.passes()
		} else {
			w.counts(server, packet.NoIngressRule, true, func() { c.stops(c.out) })
		}
	})
	// Most hosts are in a closed network.
	w.setOutside(policy.Outside{Closed: []policy.Prefix{{Addr: w.h2.Tunnel().Addr, Bits: 32}}})
	w.publicCall(w.boot(blue, w.h2, spare), server, dns).passes()
}

// fromNAT is a flow to the site from a port of an address, as its host sees it.
func (w *world) fromNAT(addr policy.Addr, port uint16, server *guest) conversation {
	f := w.flow(outsider(w.h1, addr), server, dns).via(site)
	f.out.header.SrcPort, f.back.header.DstPort = port, port
	return f
}

func (w *world) tellOfNAT(addr policy.Addr) {
	w.net.Settle()
	w.must(w.h1.Apply(&policy.Update{Epoch: epoch, From: w.h1.head, To: w.h1.head, Routes: []policy.Route{{Host: w.h2.id, Tunnel: w.h2.Tunnel(), NAT: addr}}}))
}

func aStrangersFlowEndsWhenAHostTakesItsAddress(w *world) {
	server, trusted := w.publicSite(), allIngress
	trusted.CIDR = Outside
	w.enforce(red, remove(servers, allIngress), add(servers, trusted))
	f := w.fromNAT(stranger, nat.Shared.First, server)
	f.passesAs(site)
	w.tellOfNAT(stranger)
	f.dropped()
}

func anAddressThatItsHostIsLeavingIsNoStrangersYet(w *world) {
	server, trusted := w.publicSite(), allIngress
	trusted.CIDR = Outside
	leaving := func(addrs ...policy.Addr) { w.setNetwork(func(n *policy.Network) { n.Leaving = addrs }, w.h1) }
	leaving(stranger)
	w.tellOfNAT(stranger) // Another host has taken it meanwhile.
	f := w.fromNAT(stranger, nat.Shared.First, server)
	f.passesAs(site)
	w.enforce(red, remove(servers, allIngress), add(servers, trusted))
	w.tellOfNAT(0)
	f.dropped()
	leaving()
	f.passesAs(site)
}

func onlyMasqueradingPortsAreAnswered(w *world) {
	server := w.publicSite()
	w.tellOfNAT(stranger)
	for _, r := range []nat.Ports{nat.Shared, nat.Private} {
		for _, port := range []uint16{r.First, r.Last} {
			f := w.fromNAT(stranger, port, server)
			f.back.dropped() // It has not been called yet.
			f.passesAs(site)
		}
		w.fromNAT(stranger, r.First-1, server).out.dropped()
		w.fromNAT(stranger, r.Last+1, server).out.dropped()
		w.fromNAT(stranger, r.First-1, server).back.dropped()
	}
	// Every port is the host's own at an address that it does not masquerade as.
	w.fromNAT(w.h2.Tunnel().Addr, nat.Shared.First, server).out.dropped()
	w.fromNAT(controller, nat.Shared.First, server).out.dropped()
	w.flow(outsider(w.h1, stranger), server, esp).via(site).out.dropped()
}

func aNewNATAddressCallsNoPoolUntilItIsKnown(w *world) {
	server := w.publicSite()
	for _, known := range []policy.Addr{0, stranger} {
		w.setNetwork(func(n *policy.Network) { n.KnownNAT = known }, w.hosts()...)
		w.eachCaller(func(caller *guest) {
			c := w.publicCall(caller, server, https)
			if caller.Floating != 0 {
				c.passes()
				return
			}
			w.counts(caller, packet.NoRoute, false, func() { c.stops(c.out) })
			w.masqueraded(caller, https)
		})
	}
}

func errorsAndLargeDatagramsMakeBothFlights(w *world) {
	const headers = 28
	server := w.publicSite()
	w.eachCaller(func(caller *guest) {
		c := w.publicCall(caller, server, dns)
		c.passes()
		for _, h := range []*half{c.out, c.back} {
			got := c.send(h)
			seen, err := packet.Parse(got)
			w.must(err)
			report := packet.Header{Src: seen.Dst, Dst: seen.Src, Proto: packet.ICMP, Type: packet.Unreachable, Code: 3}
			back, err := packet.Parse(c.carry(h.other, seen.Payload, report.Append(nil, got)))
			w.must(err)
			if q, _ := back.Quoted(); q.Src != h.header.Src || q.Dst != h.header.Dst || q.SrcPort != h.header.SrcPort || q.DstPort != h.header.DstPort {
				w.t.Errorf("the error about %s quotes %+v", h, q)
			}
		}

		for _, h := range []*half{c.out, c.back} {
			_, tail := w.tagged()
			whole, err := packet.Parse(h.next(slices.Concat(make([]byte, uplinkMTU-headers-len(tail)), tail)))
			w.must(err)
			got := c.carry(h, tail, whole.Split(packet.MTU)...)
			if got == nil {
				w.t.Fatalf("the largest datagram of %s did not arrive; the drops are %v", h, w.drops(caller))
			}
			if h == c.back && caller.Floating == 0 {
				w.checkTranslated(got, site, caller.Addr)
			}
		}
	})
}

func aCallFollowsAnAddressThatLeavesItsHost(w *world) {
	old := w.publicSite()
	next, caller := w.boot(red, w.h2, servers), w.boot(blue, w.h1, spare)
	w.publicCall(caller, old, https).passes()
	w.enforce(red, old.floats(0), next.floats(site))
	w.publicCall(caller, next, https).passes()
}

func neighboursCallAFloatingAddressThroughALiveMove(w *world) {
	server := w.publicSite()
	caller := w.boot(blue, w.h2, spare)
	w.enforce(blue, caller.floats(otherSite))
	call := func() { w.publicCall(caller, server, dns).passes() }
	for _, way := range [][2]*host{{w.h1, w.h2}, {w.h2, w.h1}} {
		m := w.beginMove(server, way[0], way[1])
		call()
		m.pause()
		m.resume()
		m.finish(call)
	}
}

// leaves sends a packet of the call's, and returns it as it left its host.
func (c publicCall) leaves() packet.Packet {
	w := c.out.w
	w.taken()
	c.out.send()
	left := w.taken()
	if len(left) != 1 {
		w.t.Fatalf("%d packets have left", len(left))
	}
	p, err := packet.Parse(left[0].wire)
	w.must(err)
	return p
}

func onlyAHostCanSendFromAFloatingAddress(w *world) {
	server, caller := w.publicSite(), w.boot(blue, w.h2, spare)
	w.enforce(blue, caller.floats(otherSite))
	const old, next = 0x0123456789abcdef, 0xfedcba9876543210
	w.setNetwork(func(n *policy.Network) { n.Secrets = policy.Secrets{Send: old, Others: [3]policy.Secret{2: next}} }, w.hosts()...)
	call := w.publicCall(caller, server, dns)
	call.passes()
	seen := call.leaves()

	for what, wrap := range map[string]func(packet.Packet) []byte{
		"":                       func(p packet.Packet) []byte { return p.Wrapped(next) },
		"with no proof":          func(p packet.Packet) []byte { return p.Bytes },
		"under another secret":   func(p packet.Packet) []byte { return p.Wrapped(old + 1) },
		"under an empty place's": func(p packet.Packet) []byte { return p.Wrapped(0) },
		"in another pair's wrapper": func(p packet.Packet) []byte {
			return seen.Append(nil, slices.Concat(seen.Payload[:8], p.WithSrc(otherSite+1).Bytes))
		},
		"with another pair's proof": func(p packet.Packet) []byte {
			wrapper := seen.WithSrc(otherSite + 1)
			return wrapper.Append(nil, slices.Concat(seen.Payload[:8], p.WithSrc(otherSite+1).Bytes))
		},
	} {
		tag, payload := w.tagged()
		p, err := packet.Parse(packet.Header{Src: otherSite, Dst: site, Proto: packet.UDP, SrcPort: 999, DstPort: dns.port}.Append(nil, payload))
		w.must(err)
		if w.h1.FromOutside(wrap(p)); what == "" {
			w.expect(tag, server.ID, "a call under the next secret")
		} else {
			w.forbid(tag, "a call "+what)
		}
	}
}

func aRoutersErrorIsAboutThePacketWithin(w *world) {
	server, caller := w.publicSite(), w.boot(blue, w.h2, spare)
	w.enforce(blue, caller.floats(otherSite), add(spare, allIngress))
	call := w.publicCall(caller, server, dns)
	seen := call.leaves()
	for _, kind := range packet.QuotingTypes {
		w.h2.FromOutside(packet.Header{Src: stranger, Dst: otherSite, Proto: packet.ICMP, Type: kind}.Append(nil, seen.Bytes))
		got := w.taken()
		if len(got) != 1 || bytes.Contains(got[0].packet, seen.Payload[:8]) {
			w.t.Fatalf("of type %d, these arrived, which should be one with no proof: %v", kind, got)
		}
		p := w.checkTranslated(got[0].packet, stranger, caller.Addr)
		if q, _ := p.Quoted(); p.IsICMPError() && (q.Src != caller.Addr || q.SrcPort != call.out.header.SrcPort) {
			w.t.Errorf("the error of type %d quotes %+v", kind, q)
		}
	}
}

func aShortQuoteStillTellsThePathsMTU(w *world) {
	server, caller := w.publicSite(), w.boot(blue, w.h2, spare)
	w.enforce(blue, caller.floats(otherSite), add(spare, allIngress))
	call := w.publicCall(caller, server, dns)
	seen := call.leaves()
	w.publicCall(caller, server, dns).leaves()
	report := func(code uint8, quote []byte) {
		w.h2.FromOutside(packet.Header{Src: stranger, Dst: otherSite, Proto: packet.ICMP, Type: packet.Unreachable, Code: code}.Append(nil, quote))
	}
	for _, n := range []int{packet.StartLen, packet.WrapperLen + packet.StartLen - 1} {
		report(packet.TooBig, seen.Bytes[:n])
		got := w.taken()
		if len(got) != 1 || bytes.Contains(got[0].packet, seen.Payload[:8]) {
			w.t.Fatalf("for a quote of %d bytes, these arrived, which should be one with no proof: %v", n, got)
		}
		p := w.checkTranslated(got[0].packet, stranger, caller.Addr)
		if q, _ := p.Quoted(); q.Src != caller.Addr || q.SrcPort != call.out.header.SrcPort {
			w.t.Errorf("a quote of %d bytes became %+v", n, q)
		}
	}
	guessed, otherPair := seen.Header, seen.Header
	guessed.IPID++
	otherPair.Dst = otherSite + 1
	report(packet.TooBig, guessed.Append(nil, nil))
	report(packet.TooBig, otherPair.Append(nil, nil))
	report(packet.TooBig-1, seen.Bytes[:packet.StartLen])
	if got := w.taken(); len(got) != 0 {
		w.t.Errorf("these arrived, though they name no flow or tell no MTU: %v", got)
	}
}
