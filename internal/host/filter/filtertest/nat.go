package filtertest

import (
	"bytes"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// uplinkMTU is that of the way to Outside.
const uplinkMTU = 1500

// ownPort is the port or the echo's identifier that stands for a packet's sender.
func ownPort(h packet.Header) uint16 { return h.SrcPort | h.EchoID }

// answerAt has the outside's end of a flow send to a port of an address.
func answerAt(h *packet.Header, addr policy.Addr, port uint16) {
	h.Dst = addr
	if h.Proto == packet.ICMP {
		h.EchoID = port
	} else {
		h.DstPort = port
	}
}

// masqueraded starts a flow from a VM to the outside, whose end then answers where the flow seems to come from.
func (w *world) masqueraded(g *guest, s service) conversation {
	w.t.Helper()
	f := w.flow(g, outsider(w.host(g), stranger), s)
	f.isMasqueraded()
	return f
}

// isMasqueraded sends a packet each way. It returns the first as the outside saw it.
func (f conversation) isMasqueraded() packet.Packet {
	w, g := f.out.w, f.out.from
	w.t.Helper()
	seen := w.checkTranslated(f.out.passes(), w.host(g).Tunnel().Addr, stranger)
	if !(nat.Config{}).Masquerades(ownPort(seen.Header)) {
		w.t.Errorf("a flow left as %+v, which is no masquerading port", seen.Header)
	}
	answerAt(&f.back.header, seen.Src, ownPort(seen.Header))
	answer := w.checkTranslated(f.back.passes(), stranger, g.Addr)
	if answer.DstPort|answer.EchoID != ownPort(f.out.header) {
		w.t.Errorf("%s had the answer %+v", f.out, answer.Header)
	}
	return seen
}

// counts requires that a VM's drops for one reason grow while it sends, or is sent, something.
func (w *world) counts(g *guest, reason packet.Reason, inbound bool, send func()) {
	w.t.Helper()
	count := func() uint64 {
		if inbound {
			return w.drops(g).To[reason]
		}
		return w.drops(g).From[reason]
	}
	before := count()
	send()
	if count() == before {
		w.t.Errorf("no drop is counted as %s: %+v", reason.Name(), w.drops(g))
	}
}

// reachesNoVM sends a packet that the host itself may get, and answer.
func (h *half) reachesNoVM() {
	h.w.t.Helper()
	h.w.taken()
	h.send()
	h.w.noVMGot(h.String())
}

func (w *world) noVMGot(what string) {
	w.t.Helper()
	if slices.ContainsFunc(w.taken(), func(a arrival) bool { return a.at != 0 }) {
		w.t.Errorf("wrongly allowed: %s", what)
	}
}

// twoTenants gives each tenant a VM on the first host, which may send and receive anything.
func (w *world) twoTenants() (a, b *guest) {
	w.allowEverything()
	return w.boot(red, w.h1, spare), w.boot(blue, w.h1, spare)
}

func twinFlowsGetPortsOfTheirOwn(w *world) {
	a, b := w.twoTenants()
	for _, s := range services {
		w.ports = 7000
		ours := w.masqueraded(a, s)
		w.ports = 7000
		theirs := w.masqueraded(b, s)
		first := ours.back.header
		for range 2 {
			ours.isMasqueraded()
			theirs.isMasqueraded()
		}
		if now := ours.back.header; now.DstPort != first.DstPort || now.EchoID != first.EchoID {
			w.t.Errorf("a flow moved from %+v to %+v", first, now)
		}
	}
}

// The VM admits everything, so only the translation keeps these out.
func theNATAddressOnlyAnswers(w *world) {
	a, _ := w.twoTenants()
	for _, s := range services {
		f := w.masqueraded(a, s)
		for _, alter := range []func(*packet.Header){
			func(h *packet.Header) { h.Src++ },
			func(h *packet.Header) { h.SrcPort, h.Type = h.SrcPort+1, packet.EchoRequest },
			func(h *packet.Header) { h.DstPort, h.EchoID = h.DstPort^1, h.EchoID^1 },
		} {
			stray := f.back.with(f.back.header.Flags)
			alter(&stray.header)
			stray.reachesNoVM()
		}
		w.enforce(red, remove(spare, allEgress))
		w.counts(a, packet.NoEgressRule, true, f.back.isIgnored)
		w.enforce(red, add(spare, allEgress))
	}
	idle := w.masqueraded(a, dns)
	w.net.Sleep(flow.DatagramIdle)
	idle.back.dropped()
}

func errorsAreMasqueraded(w *world) {
	a, b := w.twoTenants()
	natAddr := w.h1.Tunnel().Addr
	for _, s := range services {
		f := w.masqueraded(a, s)
		request, answer := f.out.passes(), f.back.passes()
		router := w.flow(outsider(w.h1, stranger+1), a, dns).via(natAddr).out
		inward := w.checkTranslated(w.expect(router.errorAbout(request), a.ID, "a router's error"), stranger+1, a.Addr)
		if quoted, _ := inward.Quoted(); quoted.Src != a.Addr || quoted.Dst != stranger || ownPort(quoted) != ownPort(f.out.header) {
			w.t.Errorf("%s got an error about %+v", f.out, quoted)
		}
		outward := w.checkTranslated(w.expect(f.out.errorAbout(answer), 0, "the VM's error"), natAddr, stranger)
		if quoted, _ := outward.Quoted(); quoted.Dst != natAddr || quoted.DstPort != f.back.header.DstPort || quoted.EchoID != f.back.header.EchoID {
			w.t.Errorf("%s got an error about %+v", f.back, quoted)
		}

		tag, payload := w.tagged()
		tooBig := packet.Header{Src: a.Addr, Dst: stranger, Proto: packet.ICMP, Type: packet.Unreachable, Code: packet.TooBig}
		a.port.Send(tooBig.Append(nil, slices.Concat(answer[:28], payload)))
		w.forbid(tag, "an error that would lower the path MTU for all of the host's VMs")

		foreign := slices.Clone(request)
		foreign[15]++ // the last byte of its source
		w.forbid(router.errorAbout(foreign), "an error about a packet from another address")
		forged := f.back.header
		w.forbid(w.flow(b, f.out.to, dns).out.errorAbout(forged.Append(nil, make([]byte, 8))), "a neighbour's error about the flow")
	}
}

// Only the host or the VM with the floating address may get what names no owner.
func otherProtocolsNeedAFloatingAddress(w *world) {
	a, b := w.twoTenants()
	w.enforce(blue, b.floats(site))
	out := outsider(w.h1, stranger)
	const sctp, timestamp = 132, 13
	for _, s := range []service{esp, {proto: sctp}, {policy.ICMP, policy.ICMPPort(timestamp, 0)}, {policy.ICMP, policy.ICMPPort(packet.EchoReply, 0)}} {
		f := w.flow(a, out, s).via(w.h1.Tunnel().Addr)
		w.counts(a, packet.NeedsFloating, false, f.out.dropped)
		f.back.reachesNoVM()
		w.flow(b, out, s).out.passes()
	}
}

// datagramOf gives the direction's next packet, of this length. A tag ends it.
func (h *half) datagramOf(length int) (tag uint64, whole packet.Packet) {
	tag, tail := h.w.tagged()
	padding := length - len(h.header.Append(nil, tail))
	whole, err := packet.Parse(h.next(append(bytes.Repeat([]byte{'.'}, padding), tail...)))
	h.w.must(err)
	return tag, whole
}

func (h *half) sendAll(packets [][]byte) {
	for _, p := range packets {
		h.from.port.Send(p)
	}
}

// The VM's MTU is below the uplink's, so it must cut up some datagrams that the uplink can carry.
func whatCrossesTheUplinkWholeGetsThrough(w *world) {
	a, _ := w.twoTenants()
	for _, s := range []service{dns, ping} {
		f := w.masqueraded(a, s)
		for _, length := range []int{packet.MTU + 1, uplinkMTU} {
			for _, order := range []func([][]byte){func([][]byte) {}, slices.Reverse[[][]byte]} {
				tag, call := f.out.datagramOf(length)
				pieces := call.Split(packet.MTU)
				order(pieces)
				f.out.sendAll(pieces)
				if got := w.checkTranslated(w.expect(tag, 0, "a large call"), w.h1.Tunnel().Addr, stranger); len(got.Bytes) != length {
					w.t.Errorf("%d of %d bytes left as one packet", len(got.Bytes), length)
				}
			}
			tag, answer := f.back.datagramOf(length)
			f.back.from.port.Send(answer.Bytes)
			w.checkTranslated(w.expect(tag, a.ID, "a large answer"), stranger, a.Addr)
		}
	}
}

func fragmentsNeedAFloatingAddress(w *world) {
	a, b := w.twoTenants()
	ours, theirs := w.masqueraded(a, dns), w.masqueraded(b, dns)
	for _, length := range []int{uplinkMTU + 1, 20_000} {
		_, call := ours.out.datagramOf(length)
		w.taken()
		w.counts(a, packet.NeedsFloating, false, func() { ours.out.sendAll(call.Split(packet.MTU)) })
		if left := w.taken(); len(left) > 0 {
			w.t.Errorf("wrongly allowed: %d pieces of %d bytes left", len(left), length)
		}
	}
	// Both answers have one identifier, and the start of one comes with the end of the other.
	theirs.back.header.IPID = ours.back.header.IPID
	_, first := ours.back.datagramOf(3000)
	_, second := theirs.back.datagramOf(3000)
	w.counts(a, packet.NeedsFloating, true, func() { ours.back.sendAll(slices.Concat(first.Split(1200)[:1], second.Split(1200)[1:])) })
	theirs.back.sendAll(second.Split(1200))
	w.noVMGot("pieces to the NAT address")
	ours.isMasqueraded()
}

// hostsOwn is a host as the sender of packets.
type hostsOwn struct{ *host }

func (h hostsOwn) Send(b []byte) { h.FromHost(b) }
func (h hostsOwn) Close()        {}

func masqueradingPortsAreNeverTheHosts(w *world) {
	a, _ := w.twoTenants()
	self := &guest{VM: policy.VM{Addr: w.h1.Tunnel().Addr}, port: hostsOwn{w.h1}}
	for _, s := range []service{https, dns} {
		f := w.masqueraded(a, s)
		own := w.flow(self, f.out.to, s).out
		own.passes()
		own.header.SrcPort = f.back.header.DstPort
		own.dropped()
		f.isMasqueraded()
	}

	// No range of identifiers can be kept from the host's pings, so there the VM gives way.
	f := w.masqueraded(a, ping)
	own := w.flow(self, f.out.to, ping).out
	own.header.EchoID = f.back.header.EchoID
	own.passes()
	f.back.dropped()
	if seen := f.isMasqueraded(); seen.EchoID == own.header.EchoID {
		w.t.Error("wrongly allowed: the VM has kept the host's identifier")
	}
}

// The neighbour asks for more ports to the same service than it can get.
func anEndedFlowsPortRests(w *world) {
	a, b := w.twoTenants()
	var old []conversation
	for range 20 {
		old = append(old, w.masqueraded(a, dns))
	}
	w.enforce(red, a.deleted())
	a.port.Close()
	w.enforce(blue, w.plug(blue, w.h1, a.Addr).in(spare))
	for range nat.SharedCount / 2 {
		b.port.Send(w.flow(b, old[0].out.to, dns).out.next(nil))
	}
	for _, f := range old {
		f.back.dropped()
	}
	w.net.Sleep(flow.DatagramIdle)
	w.masqueraded(b, dns)
}

// Two tenants' VMs could otherwise open a way to each other, each by calling the other's port.
func noVMCallsANATAddress(w *world) {
	a, _ := w.twoTenants()
	open := w.masqueraded(a, dns)
	w.tellOfNAT(stranger)
	w.counts(a, packet.Reserved, false, open.dropped)
	w.tellOfNAT(stranger + 1)
	open.isMasqueraded()
	w.refused(a, outsider(w.h1, stranger+1), dns)
	w.refused(a, outsider(w.h1, w.h2.Tunnel().Addr), dns)
}

func allRoutesReplaceTheOld(w *world) {
	a, _ := w.twoTenants()
	open, routes := w.masqueraded(a, dns), w.snapshot(0).Routes
	route := func(u policy.Update) {
		w.net.Settle()
		u.Epoch, u.From, u.To = epoch, w.h1.head, w.h1.head
		w.must(w.h1.Apply(&u))
	}
	route(policy.Update{Routes: []policy.Route{{Host: 99, Tunnel: policy.Endpoint{Addr: stranger, Port: w.h2.Tunnel().Port}}}})
	open.dropped()
	route(policy.Update{Routes: routes, AllRoutes: true})
	open.isMasqueraded()
	w.refused(a, outsider(w.h1, w.h2.Tunnel().Addr), dns)
}

func aPeersFragmentsKeepItsPort(w *world) {
	a, b := w.twoTenants()
	var old []conversation
	for range 20 {
		old = append(old, w.masqueraded(a, dns))
	}
	stream := func() {
		for _, f := range old {
			_, answer := f.back.datagramOf(3000)
			w.counts(a, packet.NeedsFloating, true, func() { f.back.sendAll(answer.Split(1200)[:1]) })
		}
	}
	w.net.Sleep(nat.Rest * 3 / 4)
	stream()
	w.net.Sleep(nat.Rest * 3 / 4)
	for range nat.SharedCount / 2 {
		b.port.Send(w.flow(b, old[0].out.to, dns).out.next(nil))
	}
	stream()
}
