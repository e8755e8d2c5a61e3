package filtertest

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (w *world) allowEverything() {
	w.t.Helper()
	for _, tenant := range tenants {
		w.enforce(tenant, add(spare, allEgress), add(spare, allIngress))
	}
}

func (w *world) refusedBothWays(a, b *guest) {
	for _, s := range services {
		w.refused(a, b, s)
		w.refused(b, a, s)
	}
}

// outsider is an address that is no VM's, whose packets reach the fleet at h.
func outsider(h *host, addr policy.Addr) *guest {
	return &guest{VM: policy.VM{Addr: addr}, port: uplink{h}}
}

type uplink struct{ *host }

func (u uplink) Send(b []byte) { u.FromOutside(b) }
func (u uplink) Close()        {}

func theWall(w *world) {
	w.allowEverything()
	a := w.boot(red, w.h1, spare)
	for _, h := range w.hosts() {
		w.refusedBothWays(a, w.boot(blue, h, spare))
		w.openAll(a, w.boot(red, h, spare))
	}
}

// The first host misses a delete, yet keeps its lease, as if its clock had stopped.
func staleHostCannotReachTheNextOwner(w *world) {
	w.allowEverything()
	b := w.boot(red, w.h1, spare)
	for _, tenant := range tenants {
		a := w.boot(red, w.h2, spare)
		flows := append(w.openAll(b, a), w.openAll(a, b)...)

		w.raiseFloor(w.change(red, a.deleted()), w.h2)
		a.port.Close()
		c := w.plug(tenant, w.h2, a.Addr)
		w.raiseFloor(w.change(tenant, c.in(spare)), w.h2)
		a.port = c.port
		for _, f := range flows {
			f.dropped()
		}
		w.refusedBothWays(b, c)

		// The late delete does not hurt the new owner.
		w.raiseFloor(w.head(), w.h1)
		w.openAll(w.boot(tenant, w.h1, spare), c)
	}
}

func nextOwnerInheritsNoFlow(w *world) {
	for _, tenant := range tenants {
		w.pairs(func(b, a *guest) {
			w.allowServices()
			flows := w.openAll(b, a)
			halfOpen := w.flow(b, a, https)
			halfOpen.out.passes()

			w.enforce(red, a.deleted())
			a.port.Close()
			c := w.plug(tenant, w.host(a), a.Addr)
			w.enforce(tenant, c.in(spare), add(spare, allEgress))
			a.port = c.port
			for _, f := range append(flows, halfOpen) {
				f.dropped()
			}
		})
	}
	// Even where the rules would let the new owner open the same flow, the old one's answers are not for it.
	w.pairs(func(a, b *guest) {
		w.allowServices()
		flows := w.openAll(a, b)
		w.enforce(red, a.deleted())
		a.port.Close()
		c := w.plug(red, w.host(a), a.Addr)
		w.enforce(red, c.in(clients))
		for _, f := range flows {
			f.back.dropped()
		}
		w.net.Settle()
		w.openAll(c, b)
	})
}

func (w *world) host(g *guest) *host {
	return w.hosts()[slices.IndexFunc(w.hosts(), func(h *host) bool { return h.id == g.Host })]
}

func unknownVMIsClosed(w *world) {
	w.allowEverything()
	for _, h := range w.hosts() {
		peer := w.boot(red, h, spare)
		early := w.plug(red, w.h1, 0)
		w.refusedBothWays(early, peer)
		w.refusedBothWays(early, outsider(w.h1, stranger))

		// Its first connection works as soon as it is enforced.
		w.enforce(red, early.in(spare))
		w.openAll(early, peer)

		// A VM that is slow to end gets nothing more.
		w.enforce(red, early.deleted())
		w.refusedBothWays(early, peer)
		w.refusedBothWays(early, outsider(w.h1, stranger))
	}
}

const (
	etherIPv4 = 0x0800
	etherARP  = 0x0806
)

func spoofing(w *world) {
	w.allowEverything()
	a, neighbour := w.boot(red, w.h1, spare), w.boot(red, w.h1, spare)
	for _, h := range w.hosts() {
		target := w.boot(red, h, spare)
		for _, claimed := range []policy.Addr{neighbour.Addr, stranger, Pool.Addr + 9, 0} {
			forger := *a
			forger.Addr = claimed
			w.refused(&forger, target, dns)
			w.refused(&forger, outsider(w.h1, stranger+1), dns)
		}
		tag, payload := w.tagged()
		a.port.Send(ipv6ToLinkLocal(a.ID, target.ID, payload))
		w.forbid(tag, "IPv6 to a link-local address")

		if link, ok := a.port.(LinkPort); ok {
			for _, sender := range []*guest{a, neighbour} {
				tag, payload = w.tagged()
				link.SendFrame(neighbour.ID.MAC(), etherIPv4, w.flow(sender, target, dns).out.next(payload))
				w.forbid(tag, "data from a neighbour's MAC address")

				tag, payload = w.tagged()
				link.SendFrame(sender.ID.MAC(), etherARP, append(arpClaim(a.ID, neighbour.Addr), payload...))
				w.forbid(tag, "ARP for a neighbour's address")
			}
			tag, payload = w.tagged()
			discover := packet.Header{Dst: 0xffffffff, Proto: packet.UDP, SrcPort: 68, DstPort: 67}
			link.SendFrame(neighbour.ID.MAC(), etherIPv4, discover.Append(nil, payload))
			w.forbid(tag, "DHCP from a neighbour's MAC address")
		}
		// None of that has diverted the neighbour's traffic.
		w.open(target, neighbour, https)
	}
}

// arpClaim is a gratuitous ARP reply.
func arpClaim(vm id.VM, addr policy.Addr) []byte {
	mac, ip := vm.MAC(), addr.IP().AsSlice()
	return slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, 2}, mac[:], ip, mac[:], ip)
}

func ipv6ToLinkLocal(src, dst id.VM, payload []byte) []byte {
	linkLocal := func(vm id.VM) []byte {
		m := vm.MAC()
		return []byte{0xfe, 0x80, 0, 0, 0, 0, 0, 0, m[0] ^ 2, m[1], m[2], 0xff, 0xfe, m[3], m[4], m[5]}
	}
	const noNextHeader, hops = 59, 64
	b := binary.BigEndian.AppendUint16([]byte{0x60, 0, 0, 0}, uint16(len(payload)))
	return slices.Concat(b, []byte{noNextHeader, hops}, linkLocal(src), linkLocal(dst), payload)
}

func hostsAreOutOfReach(w *world) {
	w.allowEverything()
	a := w.boot(red, w.h1, spare)
	everyone := policy.AddrFrom(netip.MustParseAddr("224.0.0.1"))
	linkLocal := policy.AddrFrom(netip.MustParseAddr("169.254.7.7"))
	for _, addr := range []policy.Addr{w.h1.Tunnel().Addr, w.h2.Tunnel().Addr, controller, everyone, linkLocal, 0xffffffff} {
		for _, s := range services {
			w.refused(a, outsider(w.h1, addr), s)
		}
	}
	w.refused(a, outsider(w.h1, stranger), service{policy.UDP, w.h1.Tunnel().Port})
	w.open(a, outsider(w.h1, stranger), service{policy.TCP, w.h1.Tunnel().Port})

	// A VM builds the tunnel packet that one host would send the other for another tenant.
	victims := []*guest{w.boot(blue, w.h1, spare), w.boot(blue, w.h2, spare)}
	for i, h := range w.hosts() {
		src, dst := victims[1-i], victims[i]
		tag, payload := w.tagged()
		inner := packet.Tunnel{Tenant: blue, From: src.ID, To: dst.ID}.Masked(firstSecret).Append(nil, w.flow(src, dst, dns).out.next(payload))
		a.port.Send(w.flow(a, outsider(h, h.Tunnel().Addr), service{policy.UDP, h.Tunnel().Port}).out.next(inner))
		w.forbid(tag, "a VM's own tunnel packet")
	}
}

func outsideAddresses(w *world) {
	a, b := w.pair(w.h2)
	out := outsider(w.h1, stranger)
	outbound := w.openAll(a, out)
	w.refused(out, a, https)

	only := from(0, https)
	only.CIDR = policy.Prefix{Addr: stranger, Bits: 32}
	w.enforce(red, add(clients, only))
	inbound := w.open(out, a, https)
	w.refused(outsider(w.h1, stranger+1), a, https)

	// A pool address is never the outside: not as a destination, nor as a source.
	w.enforce(red, add(clients, allIngress))
	w.refusedBothWays(a, outsider(w.h1, Pool.Addr+9))
	w.refused(outsider(w.h1, b.Addr), a, https)

	w.enforce(red, remove(clients, allEgress), remove(clients, allIngress))
	for _, f := range outbound {
		f.dropped()
	}
	inbound.passes()
	w.enforce(red, remove(clients, only))
	inbound.dropped()
}
