package filtertest

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// FloatingPool holds the floating addresses. The outside takes packets from it.
var FloatingPool = policy.PrefixFrom(netip.MustParsePrefix("198.51.100.0/24"))

var (
	site, otherSite = FloatingPool.Addr + 1, FloatingPool.Addr + 2
	esp             = service{proto: 50}
)

// floats is the edit that gives the VM this floating address, or none.
func (g *guest) floats(a policy.Addr) policy.Op {
	g.Floating = a
	return g.in(g.Groups...)
}

// attached is what a controller sends with snapshots.
func (w *world) attached() policy.Attached {
	attached, has := policy.Attached{}, map[policy.Addr]policy.Addr{}
	for i, c := range w.log {
		for _, op := range c.ops {
			switch vm := op.VM; {
			case op.Kind == policy.DeleteVM:
				delete(has, vm.Addr)
			case op.Kind == policy.PutVM && has[vm.Addr] != vm.Floating:
				has[vm.Addr], attached[vm.Floating] = vm.Floating, id.Version(i+1)
			}
		}
	}
	delete(attached, 0)
	return attached
}

// via has the outside's end of a flow send to a floating address.
func (f conversation) via(a policy.Addr) conversation {
	for _, h := range []*half{f.out, f.back} {
		if h.from.ID == 0 {
			h.header.Dst = a
		}
	}
	return f
}

// passesAs requires that each end of a flow with the outside sees the address that it knows, and right checksums.
func (f conversation) passesAs(outer policy.Addr) {
	w := f.out.w
	w.t.Helper()
	for _, h := range []*half{f.out, f.back} {
		src, dst := outer, h.to.Addr
		if h.from.ID == 0 {
			src = h.from.Addr
		}
		w.checkTranslated(h.passes(), src, dst)
	}
}

func (w *world) checkTranslated(b []byte, src, dst policy.Addr) packet.Packet {
	w.t.Helper()
	p, err := packet.Parse(b)
	w.must(err)
	const ipLen = 20
	if p.Src != src || p.Dst != dst || !bytes.Equal(p.Bytes[ipLen:], p.Append(nil, p.Payload)[ipLen:]) {
		w.t.Errorf("%x arrived, want one from %s to %s with a right checksum", b, src, dst)
	}
	return p
}

func aFloatingAddressStandsForItsVM(w *world) {
	a, neighbour, out := w.boot(red, w.h1, clients), w.boot(blue, w.h1, spare), outsider(w.h1, stranger)
	w.enforce(red, a.floats(site))
	w.flow(out, a, https).via(site).out.dropped()
	w.refused(a, out, https)

	w.enforce(red, add(clients, allIngress))
	var flows []conversation
	for _, s := range append(slices.Clone(services), service{proto: 47}) {
		flows = append(flows, w.flow(out, a, s).via(site))
		flows[len(flows)-1].passesAs(site)
	}
	w.enforce(red, remove(clients, allIngress), add(clients, allEgress))
	for _, f := range flows {
		f.out.dropped()
	}
	for _, s := range services {
		f := w.flow(a, out, s).via(site)
		f.passesAs(site)
		f.passesAs(site)
	}

	// A protocol with no ports leaves only the address to tell two tenants' flows apart.
	w.enforce(blue, neighbour.floats(otherSite), add(spare, allEgress))
	ours, theirs := w.flow(a, out, esp).via(site), w.flow(neighbour, out, esp).via(otherSite)
	for range 2 {
		ours.passesAs(site)
		theirs.passesAs(otherSite)
	}
	w.enforce(red, a.in())
	ours.dropped()
}

func errorsAndFragmentsAreTranslated(w *world) {
	a, out := w.boot(red, w.h1, clients), outsider(w.h1, stranger)
	w.enforce(red, a.floats(site), add(clients, allEgress))
	f := w.flow(a, out, dns).via(site)
	request, answer := f.out.passes(), f.back.passes()
	router := w.flow(outsider(w.h1, stranger+1), a, dns).via(site).out
	inward := w.checkTranslated(w.expect(router.errorAbout(request), a.ID, "a router's error"), stranger+1, a.Addr)
	outward := w.checkTranslated(w.expect(f.out.errorAbout(answer), 0, "the VM's error"), site, stranger)
	for _, c := range []struct {
		got      packet.Packet
		original []byte
		src, dst policy.Addr
	}{{inward, request, a.Addr, stranger}, {outward, answer, stranger, site}} {
		// The original's tail makes the quote a whole packet again, so that its checksum can be checked.
		if quoted, err := packet.Parse(slices.Concat(c.got.Payload[:28], c.original[28:])); err != nil || quoted.Src != c.src || quoted.Dst != c.dst {
			w.t.Errorf("an error arrived about %+v (%v), want one about %s to %s", quoted.Header, err, c.src, c.dst)
		}
	}

	for _, c := range []struct {
		*half
		src, dst policy.Addr
	}{{f.out, site, stranger}, {f.back, stranger, a.Addr}} {
		for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}} {
			whole, err := packet.Parse(c.next(bytes.Repeat([]byte{'.'}, 3000)))
			w.must(err)
			w.taken()
			for _, i := range order {
				c.from.port.Send(whole.Split(1200)[i])
			}
			var parts packet.Reassembly
			var got []byte
			for _, arrived := range w.taken() {
				part, err := packet.Parse(arrived.packet)
				w.must(err)
				got = part.Bytes
				if part.IsFragment() {
					got, err = parts.Add(&part)
				}
				w.must(err)
				if part.Src != c.src || part.Dst != c.dst {
					w.t.Errorf("a fragment arrived as %+v", part.Header)
				}
			}
			w.checkTranslated(got, c.src, c.dst)
		}
	}
}

func aFlowKeepsItsAddress(w *world) {
	a, out := w.boot(red, w.h1, clients), outsider(w.h1, stranger)
	w.enforce(red, add(clients, allEgress), add(clients, from(0, https)))
	before, stream := []conversation{w.open(a, out, ssh), w.open(out, a, https)}, w.open(a, out, dns)
	w.enforce(red, a.floats(site))
	before = append(before, w.open(out, a, https))
	for _, f := range before {
		f.passes()
	}
	stream.back.passes()
	stream.via(site).passesAs(site)
	// The floating address is no second way into a connection that was opened without it.
	stray := *before[0].back
	stray.header.Dst = site
	stray.dropped()

	in, call := w.flow(out, a, https).via(site), w.flow(a, out, ssh).via(site)
	for range 2 {
		in.passesAs(site)
		call.passesAs(site)
	}
	w.flow(out, a, https).via(site).out.with(packet.ACK).isReset()
	w.enforce(red, a.floats(otherSite))
	for _, f := range []conversation{in, call} {
		f.dropped()
		f.via(otherSite).dropped()
	}
	stream.back.dropped()
	w.enforce(red, a.floats(0))
	w.flow(out, a, https).via(otherSite).out.dropped()
	in.back.dropped()
	for _, f := range before {
		f.passes()
	}
}

// The host hears of the two changes apart, together, and in a snapshot.
func aDetachedAddressComesBackWithNoFlows(w *world) {
	a, out := w.boot(red, w.h1, clients), outsider(w.h1, stranger)
	w.enforce(red, add(clients, allEgress), add(clients, from(0, https)))
	own := w.open(a, out, ssh)
	w.enforce(red, a.floats(site))
	for _, between := range []func(){func() { w.push(w.h1) }, func() {}, nil} {
		flows := []conversation{w.flow(out, a, https).via(site), w.flow(a, out, ssh).via(site), w.flow(a, out, dns).via(site)}
		for _, keep := range []func(){func() {}, func() { w.reset(w.h1) }, func() { w.reload(w.h1, w.head()-2, w.head()) }} {
			keep()
			for _, f := range flows {
				f.passesAs(site)
			}
		}
		w.change(red, a.floats(0))
		if between != nil {
			between()
		}
		w.change(red, a.floats(site))
		if between == nil {
			w.reset(w.h1)
		}
		w.raiseFloor(w.head(), w.hosts()...)
		flows[0].dropped()
		flows[1].dropped()
		flows[2].back.dropped()
		own.passes()
	}
}

// Both changes are below the floor of a snapshot, which is all that the host gets. Its head may have passed them while it lacked the tenant.
func aMissedDetachmentEndsItsFlows(w *world) {
	a, neighbour, out := w.boot(red, w.h1, clients), w.boot(red, w.h1, clients), outsider(w.h1, stranger)
	w.enforce(red, add(clients, allEgress), add(clients, from(0, https)))
	own := w.open(a, out, ssh)
	w.enforce(red, a.floats(site), neighbour.floats(otherSite))
	other := w.flow(out, neighbour, https).via(otherSite)
	other.passesAs(otherSite)
	withoutRed := func() {
		u := w.snapshot(w.h1.floor)
		u.Loads = u.Loads[1:]
		w.net.Settle()
		w.must(w.h1.Apply(u))
	}
	for _, away := range []func(){func() {}, withoutRed} {
		flows := []conversation{w.flow(out, a, https).via(site), w.flow(a, out, ssh).via(site), w.flow(a, out, dns).via(site)}
		for range 2 {
			for _, f := range flows {
				f.passesAs(site)
			}
			away()
			w.h1.floor = w.change(red, a.in(clients, spare))
			w.reset(w.h1)
		}
		away()
		w.change(red, a.floats(0))
		w.h1.floor = w.change(red, a.floats(site))
		away()
		w.reset(w.h1)
		flows[0].dropped()
		flows[1].dropped()
		flows[2].back.dropped()
		own.passes()
		other.passesAs(otherSite)
	}
}

// Both changes come after the snapshot was made, and the host's head passes them before it has loaded that.
func aDetachmentDuringALoadEndsItsFlows(w *world) {
	a, h := w.boot(red, w.h1, clients), w.h1
	w.enforce(red, add(clients, allEgress), add(clients, from(0, https)), a.floats(site))
	connection := w.flow(outsider(h, stranger), a, https).via(site)
	connection.passesAs(site)
	w.net.Settle()
	made := w.snapshot(h.floor)
	w.must(h.Apply(&policy.Update{Epoch: epoch, From: h.head, To: h.head, Drops: []id.Tenant{red}}))
	w.change(red, a.floats(0))
	head := w.change(red, a.floats(site))
	w.must(h.Apply(&policy.Update{Epoch: epoch, From: h.head, To: head}))
	load := made.Loads[0]
	load.Ops, load.Floor = w.opsAfter(red, made.To), head
	w.must(h.Apply(&policy.Update{Epoch: epoch, From: head, To: head, Loads: []policy.Load{load}}))
	connection.dropped()
	w.flow(outsider(h, stranger), a, https).via(site).passesAs(site)
}

func aFloatingAddressMovesWithTheFloor(w *world) {
	w.enforce(red, add(servers, allIngress))
	for _, h := range w.hosts() {
		old, next := w.boot(red, w.h1, servers), w.boot(red, h, servers)
		call := func(g *guest) conversation { return w.flow(outsider(w.host(g), stranger), g, https).via(site) }
		w.enforce(red, old.floats(site))
		open := call(old)
		open.passesAs(site)

		moved := w.change(red, old.floats(0), next.floats(site))
		w.push(w.hosts()...)
		open.dropped()
		call(old).out.dropped()
		call(next).out.dropped()

		w.raiseFloor(moved, w.hosts()...)
		open.dropped()
		call(next).passesAs(site)
		w.reset(h)
		call(next).passesAs(site)
		w.enforce(red, next.deleted())
		call(next).out.dropped()
	}
}

func theWallHoldsThroughFloatingAddresses(w *world) {
	w.enforce(red, add(clients, allEgress), add(clients, allIngress))
	w.enforce(blue, add(spare, allEgress), add(spare, allIngress))
	a := w.boot(red, w.h1, clients)
	w.enforce(red, a.floats(site))
	toOwnAddress := func(src policy.Addr) *half {
		call := w.flow(outsider(w.h1, src), a, dns).out
		call.header.SrcPort = policy.FirstSharedPort
		return call
	}
	for _, h := range w.hosts() {
		rival := w.boot(blue, h, spare)
		for _, own := range []policy.Addr{otherSite, 0} {
			w.enforce(blue, rival.floats(own))
			for _, s := range services {
				w.refused(rival, a, s)
			}
		}
		// These are the sources that its packets could have if a router sent them back in.
		for _, src := range []policy.Addr{otherSite, rival.Addr, h.Tunnel().Addr} {
			toOwnAddress(src).dropped()
		}
		toOwnAddress(stranger).passes()
		w.fromNAT(rival.Addr, policy.FirstSharedPort, a).out.dropped()
		w.fromNAT(h.Tunnel().Addr, policy.FirstSharedPort-1, a).out.dropped()
		for _, g := range []*guest{rival, a} {
			forged := w.flow(g, outsider(h, stranger), dns).out
			forged.header.Src = site
			forged.dropped()
		}
	}
}
