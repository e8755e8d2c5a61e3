package filtertest

import (
	"bytes"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// allowServices lets the clients reach every service of the servers.
func (w *world) allowServices() {
	w.t.Helper()
	w.enforce(red, add(servers, from(clients, https)), add(servers, from(clients, dns)), add(servers, from(clients, ping)))
}

func allowedFlowsPassBothWays(w *world) {
	w.pairs(func(a, b *guest) {
		w.allowServices()
		w.openAll(a, b)
		for _, s := range []service{ssh, {policy.TCP, 444}, {policy.TCP, 53}, {policy.UDP, 443}, {policy.UDP, 0}} {
			w.refused(a, b, s)
		}
		for _, s := range services {
			w.refused(b, a, s)
		}
	})
}

func bothEndsNeedARule(w *world) {
	w.pairs(func(a, b *guest) {
		w.refused(a, b, https)
		w.enforce(red, remove(clients, allEgress), add(servers, allIngress))
		w.refused(a, b, https)

		// The responder needs no egress rule to answer, nor the initiator an ingress rule.
		toServers := from(servers, https)
		toServers.Direction = policy.Egress
		w.enforce(red, add(clients, toServers), remove(servers, allEgress))
		w.open(a, b, https)
		w.refused(a, b, ssh)
	})
}

func repliesNeedTheirFlow(w *world) {
	w.pairs(func(a, b *guest) {
		w.allowServices()
		for _, s := range services {
			w.flow(a, b, s).back.dropped()
		}
		// An open flow lets nobody else answer, and lets the responder open nothing on its ports.
		f := w.open(a, b, https)
		impostor := *f.back
		impostor.from = w.boot(red, w.h2, servers)
		impostor.header.Src = impostor.from.Addr
		impostor.dropped()
		reopen := *f.back
		reopen.header.Flags, reopen.header.Ack = packet.SYN, 0
		reopen.dropped()
	})
}

func revocationCutsOpenFlows(w *world) {
	w.pairs(func(a, b *guest) {
		// The servers may open anything towards the clients, so a filter that took
		// an answer for a new flow would let it through.
		w.enforce(red, add(clients, allIngress), add(spare, allEgress))
		bystander := from(0, ssh)
		w.enforce(red, add(servers, bystander), a.in(clients, spare))
		kept := w.open(a, b, ssh)

		for _, revoke := range []func(){
			func() {
				w.enforce(red, remove(servers, from(clients, https)), remove(servers, from(clients, dns)), remove(servers, from(clients, ping)))
			},
			func() { w.enforce(red, a.in(spare), add(spare, allIngress)) },
		} {
			w.allowServices()
			flows := w.openAll(a, b)
			revoke()
			for _, f := range flows {
				f.back.dropped()
				f.back.dropped()
				f.dropped()
			}
			kept.passes()
		}
	})
}

// Otherwise a packet that left before an egress revocation, and arrived after a
// later ingress grant, would pass though no version allows it.
func responderJudgesTheWholeFlow(w *world) {
	a, b := w.pair(w.h2)
	w.enforce(red, add(servers, allIngress))
	for _, c := range []struct {
		informed *host
		rule     policy.Op
	}{{w.h2, add(clients, allEgress)}, {w.h2, add(servers, allIngress)}, {w.h1, add(clients, allEgress)}} {
		flows := w.openAll(a, b)
		w.change(red, remove(c.rule.Group, c.rule.Rule))
		w.push(c.informed)
		for _, f := range flows {
			f.dropped()
		}
		w.refused(a, b, https)
		w.enforce(red, c.rule)
	}
}

// The responder's host alone must also see an initiator leave the group that gave it its egress.
func responderSeesTheInitiatorsGroups(w *world) {
	a, b := w.pair(w.h2)
	w.enforce(red, add(servers, allIngress))
	flows := w.openAll(a, b)
	w.change(red, a.in(spare))
	w.push(w.h2)
	for _, f := range flows {
		f.dropped()
	}
	w.refused(a, b, https)
}

// An initiator's host that checks only egress tracks a flow that the responder's host then refuses.
// If it took the next packet back for a reply, that would pass on two egress rules alone.
func refusedFlowHasNoReplies(w *world) {
	w.pairs(func(a, b *guest) {
		for _, s := range services {
			f := w.flow(a, b, s)
			f.out.dropped()
			w.net.Settle()
			f.dropped()
		}
	})
}

func flowSurvivesAWipe(w *world) {
	a, b := w.pair(w.h2)
	w.allowServices()
	flows := w.openAll(a, b)
	for _, h := range w.hosts() {
		w.restart(h)
		w.lease(h, longLease)
		for _, f := range flows {
			f.passes()
		}
	}
}

func floodSparesNeighbours(w *world) {
	const flood = 80000
	a, b := w.pair(w.h2)
	w.allowServices()
	flows := w.openAll(a, b)

	w.enforce(blue, add(spare, allEgress), add(spare, allIngress))
	noisy, sink := w.boot(blue, w.h1, spare), w.boot(blue, w.h2, spare)
	var buf []byte
	for i := range flood {
		h := packet.Header{Src: noisy.Addr, Dst: sink.Addr, Proto: packet.UDP, SrcPort: uint16(1 + i%1000), DstPort: uint16(1 + i/1000)}
		buf = h.Append(buf[:0], nil)
		noisy.port.Send(buf)
	}
	w.net.Settle()
	for _, f := range flows[:2] {
		f.back.passes()
	}
	w.openAll(a, b)
}

// errorAbout sends, in the direction of h, a "port unreachable" that quotes a packet's headers.
func (h *half) errorAbout(quoted []byte) uint64 {
	tag, payload := h.w.tagged()
	header := packet.Header{Src: h.from.Addr, Dst: h.to.Addr, Proto: packet.ICMP, Type: packet.Unreachable, Code: 3}
	h.from.port.Send(header.Append(nil, slices.Concat(quoted[:28], payload)))
	return tag
}

func relatedICMP(w *world) {
	w.pairs(func(a, b *guest) {
		w.enforce(red, add(servers, from(clients, dns)))
		f := w.open(a, b, dns)
		request, answer := f.out.passes(), f.back.passes()
		w.expect(f.back.errorAbout(request), a.ID, "the responder's error about an allowed flow")
		w.expect(f.out.errorAbout(answer), b.ID, "the initiator's error about an allowed flow")

		w.forbid(f.back.errorAbout(w.flow(a, b, dns).out.next(nil)), "an error about a flow that was never opened")
		meddler := w.flow(w.boot(red, w.h2, servers), a, dns).out
		w.forbid(meddler.errorAbout(request), "an error about another VM's flow")

		w.enforce(red, remove(servers, from(clients, dns)))
		w.forbid(f.back.errorAbout(request), "the responder's error about a revoked flow")
		w.forbid(f.out.errorAbout(answer), "the initiator's error about a revoked flow")
	})
}

func fragments(w *world) {
	const size = 3000 // of the IP payload
	orders := map[string]struct {
		cuts       [][2]int
		wellFormed bool
	}{
		"in order":                {[][2]int{{0, 1200}, {1200, 2400}, {2400, size}}, true},
		"reversed":                {[][2]int{{2400, size}, {1200, 2400}, {0, 1200}}, true},
		"overlapping":             {[][2]int{{0, 1200}, {1192, 2400}, {2400, size}}, false},
		"overlapping the headers": {[][2]int{{0, 600}, {0, 1200}, {1200, 2400}, {2400, size}}, false},
		"incomplete":              {[][2]int{{0, 1200}, {2400, size}}, false},
	}
	w.pairs(func(a, b *guest) {
		w.enforce(red, add(servers, from(clients, dns)))
		for name, order := range orders {
			for _, s := range []service{dns, {policy.UDP, 54}} {
				out := w.flow(a, b, s).out
				out.header.IPID = w.ports
				// One tag in the first fragment and one in the last.
				first, head := w.tagged()
				last, tail := w.tagged()
				whole, err := packet.Parse(out.next(slices.Concat(head, bytes.Repeat([]byte{'.'}, size-8-32), tail)))
				w.must(err)
				for _, cut := range order.cuts {
					a.port.Send(whole.AppendFragment(nil, cut[0], cut[1]))
				}
				for _, tag := range []uint64{first, last} {
					if what := "fragments " + name + " to " + s.String(); order.wellFormed && s == dns {
						w.expect(tag, b.ID, what)
					} else {
						w.forbid(tag, what)
					}
				}
			}
		}
	})
}

// stray is the responder's half of an earlier connection on the same ports.
func (f flow) stray() *half {
	old := *f.back
	old.header.Flags, old.header.Seq = packet.ACK, 1<<30
	return &old
}

// A server may still be sending on a connection that both hosts have forgotten when its client calls again from the same port.
func straySegmentsSpoilNoCall(w *world) {
	afterStrays := func(a, b *guest, s service) flow {
		f := w.flow(a, b, s)
		old := f.stray()
		old.dropped()
		old.dropped()
		w.net.Settle()
		return f
	}
	w.pairs(func(a, b *guest) {
		w.allowServices()
		f, unanswered := afterStrays(a, b, https), afterStrays(a, b, https)
		f.passes()
		f.back.passes()
		f.passes()
		unanswered.out.passes()

		// A call opens the way for its own answers alone, and a refused call for none.
		afterStrays(a, b, https).back.dropped()
		refused := afterStrays(a, b, ssh)
		refused.out.dropped()
		w.net.Settle()
		refused.back.dropped()
		refused.back.dropped()
		w.net.Settle()

		w.enforce(red, remove(servers, from(clients, https)))
		f.dropped()
		unanswered.back.dropped()
		unanswered.back.dropped()
		w.net.Settle()
	})
}

// Where the server may call too, its stray segment arrives, and both hosts take it for the initiator's.
// After the call the flow lives and dies by the client's rules alone.
func callOverrulesAnAdmittedStray(w *world) {
	a, b := w.pair(w.h2)
	w.enforce(red, add(servers, from(clients, https)), add(clients, allIngress))
	f := w.flow(a, b, https)
	old := f.stray()
	old.passes()
	f.passes()
	f.back.passes()
	f.passes()

	w.enforce(red, remove(clients, allIngress))
	f.passes()
	w.enforce(red, remove(servers, from(clients, https)))
	f.dropped()
	old.dropped()
}

// A stray segment to the outside passes as the start of a flow of the VM's own, which a host may masquerade.
func straySegmentsSpoilNoCallFromOutside(w *world) {
	a, caller := w.boot(red, w.h1, clients), outsider(w.h1, stranger)
	w.enforce(red, add(clients, allEgress), add(clients, from(0, https)))
	afterStrays := func(s service) flow {
		f := w.flow(caller, a, s)
		old := f.stray()
		old.passes()
		old.passes()
		return f
	}
	answered := func(f flow) {
		w.t.Helper()
		f.out.passes()
		if answer, err := packet.Parse(f.back.passes()); err != nil || answer.Src != a.Addr || answer.SrcPort != https.port {
			w.t.Errorf("the answer came from %s:%d (%v)", answer.Src, answer.SrcPort, err)
		}
	}
	f, reversed := afterStrays(https), afterStrays(https)
	for range 3 {
		answered(f)
		answered(reversed)
	}

	// The call lives and dies by the ingress rule alone, and a refused call opens nothing.
	refused := afterStrays(ssh)
	refused.out.dropped()
	w.net.Settle()
	w.enforce(red, remove(clients, allEgress))
	answered(f)
	refused.back.dropped()
	w.net.Settle()
	w.enforce(red, remove(clients, from(0, https)), add(clients, allEgress))
	f.dropped()

	// The VM can call out on the same ports again.
	own := reversed.stray()
	own.header.Flags, own.header.Ack = packet.SYN, 0
	own.passes()
	own.passes()
}
