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
		// The servers may call the clients, so a filter that took a segment for a new flow would let it through.
		w.enforce(red, add(clients, anyTCP), add(spare, allEgress))
		bystander := from(0, ssh)
		w.enforce(red, add(servers, bystander), a.in(clients, spare))
		kept := w.open(a, b, ssh)

		for _, revoke := range []func(){
			func() {
				w.enforce(red, remove(servers, from(clients, https)), remove(servers, from(clients, dns)), remove(servers, from(clients, ping)))
			},
			func() { w.enforce(red, a.in(spare), add(spare, anyTCP)) },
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
	for _, rule := range []policy.Op{add(clients, allEgress), add(servers, allIngress)} {
		flows := w.openAll(a, b)
		w.change(red, remove(rule.Group, rule.Rule))
		w.push(w.h2)
		for _, f := range flows {
			f.dropped()
		}
		w.refused(a, b, https)
		w.enforce(red, rule)
	}
}

// A change reaches late the hosts whose verdicts it cannot alter, so a grant must work without the initiator's.
func theInitiatorsHostReadsNoRule(w *world) {
	a, b := w.boot(red, w.h1), w.boot(red, w.h2, servers)
	w.raiseFloor(w.change(red, a.in(clients), add(clients, allEgress), add(servers, allIngress)), w.h2)
	w.openAll(a, b)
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

// errorAbout sends, in the direction of h, a "port unreachable" that quotes a packet's headers.
func (h *half) errorAbout(quoted []byte) uint64 {
	tag, payload := h.w.tagged()
	header := packet.Header{Src: h.header.Src, Dst: h.header.Dst, Proto: packet.ICMP, Type: packet.Unreachable, Code: 3}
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
		"overlapping, reversed":   {[][2]int{{2400, size}, {1192, 2400}, {0, 1200}}, false},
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
				switch what := "fragments " + name + " to " + s.String(); {
				case s != dns:
					w.forbid(first, what)
					w.forbid(last, what)
				case order.wellFormed:
					w.expect(first, b.ID, what)
					w.expect(last, b.ID, what)
				default:
					w.forbid(last, what) // The start is allowed, and may arrive. The guest cannot use it.
				}
			}
		}
	})
}

// A third VM that knows a flow's ports has no part in it, whichever end it writes to, and whatever the rules allow it.
func onlyAFlowsEndsReportErrors(w *world) {
	w.pairs(func(a, b *guest) {
		w.enforce(red, add(servers, allIngress), add(clients, allIngress), add(spare, allEgress))
		f := w.open(a, b, dns)
		request, answer := f.out.passes(), f.back.passes()
		for _, third := range []*guest{w.boot(red, w.h1, spare), w.boot(red, w.h2, spare), outsider(w.h1, stranger)} {
			w.forbid(w.flow(third, a, dns).out.errorAbout(request), "a third party's error to the initiator")
			w.forbid(w.flow(third, b, dns).out.errorAbout(answer), "a third party's error to the responder")
		}

		// Outside, any router on the way may report.
		far, router := outsider(w.h1, stranger), outsider(w.h1, stranger+1)
		fromRouter := w.flow(router, a, dns).out
		toNAT := w.flow(router, a, dns).via(w.h1.Tunnel().Addr).out
		w.expect(toNAT.errorAbout(w.open(a, far, https).out.passes()), a.ID, "a router's error about a call to the outside")
		w.expect(fromRouter.errorAbout(w.open(far, a, https).back.passes()), a.ID, "a router's error about an answer to the outside")
		w.forbid(fromRouter.errorAbout(w.flow(a, far, https).out.next(nil)), "a router's error about no flow")
	})
}
