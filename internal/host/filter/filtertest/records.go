package filtertest

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// These cases are about flows whose responder may also call their initiator, and about records that are lost.

var anyTCP = policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Hi: 65535, CIDR: anywhere}

// mutual runs a case in which the clients may reach the servers' services, and the servers anything of the clients'.
func (w *world) mutual(run func(a, b *guest)) {
	w.pairs(func(a, b *guest) {
		w.allowServices()
		w.enforce(red, add(clients, allIngress))
		run(a, b)
	})
}

// forgetful runs a case with each way for a VM's host to lose its records.
func (w *world) forgetful(run func(a, b *guest, forget func(*guest))) {
	for _, forget := range []func(*guest){w.move, w.replug, w.rebootUnder} {
		a, b := w.pair(w.h2)
		w.allowServices()
		run(a, b, forget)
		w.enforce(red, w.undoRules(red)...)
	}
}

func (w *world) move(g *guest) {
	w.t.Helper()
	w.net.Settle()
	g.port.Close()
	if w.host(g) == w.h1 {
		w.connect(g, w.h2)
	} else {
		w.connect(g, w.h1)
	}
	w.enforce(red, g.in(g.Groups...))
}

func (w *world) replug(g *guest) {
	w.net.Settle()
	g.port.Close()
	w.connect(g, w.host(g))
}

func (w *world) rebootUnder(g *guest) {
	w.t.Helper()
	w.restart(w.host(g))
	w.lease(w.host(g), longLease)
}

// with is the same direction of the same ports, with other flags.
func (h *half) with(flags uint8) *half {
	other := *h
	other.header.Flags = flags
	return &other
}

// reversed is a new flow that the responder opens on the same two ports.
func (f conversation) reversed() conversation {
	r := conversation{out: f.back.with(packet.SYN), back: f.out.with(packet.SYN | packet.ACK)}
	r.out.other, r.back.other = r.back, r.out
	return r
}

func aConnectionLivesByItsSYN(w *world) {
	w.mutual(func(a, b *guest) {
		f := w.open(a, b, https)
		w.enforce(red, remove(clients, allIngress))
		f.passes()
		w.enforce(red, add(clients, allIngress), remove(servers, from(clients, https)))
		for range 3 {
			f.back.isReset()
			f.out.dropped()
		}
		w.allowServices()
		f.passes()
	})
}

func aDatagramPassesByEitherDirection(w *world) {
	w.mutual(func(a, b *guest) {
		f := w.open(a, b, dns)
		w.enforce(red, remove(servers, from(clients, dns)))
		// The server's answers opened nothing, but its next datagram does.
		f.out.dropped()
		w.net.Settle()
		f.back.passes()
		f.out.passes()
		w.enforce(red, remove(clients, allIngress))
		f.dropped()
	})
}

// The two may call each other on one port. The one that spoke first loses its record, or its address, and the other keeps sending.
func peersFindEachOtherAgain(w *world) {
	tunnel := service{policy.UDP, 51820}
	replace := func(g *guest) {
		w.enforce(red, g.deleted())
		g.port.Close()
		*g = *w.plug(red, w.h1, g.Addr)
		w.enforce(red, g.in(clients))
	}
	for _, forget := range []func(*guest){w.move, w.rebootUnder, replace} {
		a, b := w.pair(w.h2)
		w.enforce(red, add(servers, from(clients, tunnel)), add(clients, from(servers, tunnel)))
		f := w.flow(a, b, tunnel)
		f.out.header.SrcPort, f.back.header.DstPort = tunnel.port, tunnel.port
		f.passes()
		forget(a)
		f.back.passes()
		f.passes()
	}
}

func theInitiatorsHostNeedsNoRecord(w *world) {
	w.forgetful(func(a, b *guest, forget func(*guest)) {
		flows := w.openAll(a, b)
		forget(a)
		for _, f := range flows {
			f.back.passes()
			f.passes()
		}
	})
}

func aLostRecordEndsItsConnection(w *world) {
	w.forgetful(func(a, b *guest, forget func(*guest)) {
		conn, queries := w.open(a, b, https), w.open(a, b, dns)
		forget(b)
		queries.back.dropped()
		conn.back.isIgnored()
		queries.passes()
		conn.out.isReset()
		conn.out.with(packet.FIN).isReset()
		conn.out.with(packet.RST).isIgnored()

		// Nor does the server take the connection over, where it may call.
		w.enforce(red, add(clients, allIngress))
		conn.back.isReset()
		w.enforce(red, remove(servers, from(clients, https)))
		conn.out.isIgnored()
		conn.back.isReset()
	})
}

func recordsOutliveARepair(w *world) {
	if _, ok := w.h1.Host.(Tamperer); !ok {
		w.t.Skip("no other program can reach this filter")
	}
	a, b := w.pair(w.h2)
	w.allowServices()
	w.enforce(red, add(clients, anyTCP))
	flows := w.openAll(a, b)
	for _, h := range w.hosts() {
		h.Host.(Tamperer).Tamper()
		w.state(h)
		w.reset(h)
		w.lease(h, longLease)
		for _, f := range flows {
			f.back.passes()
			f.passes()
		}
	}
	w.enforce(red, remove(servers, from(clients, https)))
	flows[0].dropped()
}

// The server still sends on an old connection when its client calls again from the same port, and the rule goes before the last ACK.
func straySegmentsOpenNothing(w *world) {
	w.mutual(func(a, b *guest) {
		f := w.flow(a, b, https)
		stray := f.back.with(packet.ACK)
		stray.isReset()
		f.passes()
		w.enforce(red, remove(servers, from(clients, https)))
		f.dropped()
		stray.dropped()
	})
}

func aSYNCarriesNoDataUntilItIsAnswered(w *world) {
	w.pairs(func(a, b *guest) {
		w.allowServices()
		f := w.flow(a, b, https)
		f.out.passes()
		f.back.with(packet.ACK).isIgnored()
		f.out.with(packet.ACK).isReset()

		// A server in TIME-WAIT challenges the SYN, and a closed port refuses it.
		f.back.with(packet.ACK).passesEmpty()
		f.out.with(packet.RST).passesEmpty()
		f.back.with(packet.RST | packet.ACK).passesEmpty()
		f.out.with(packet.ACK).isReset()

		f.back.passes()
		f.passes()
	})
}

func aBareSYNEndsItsOwnConnection(w *world) {
	w.pairs(func(a, b *guest) {
		w.allowServices()
		other := w.open(a, b, https)
		for _, mayCall := range []bool{false, true} {
			f := w.open(a, b, https)
			if syn := f.back.with(packet.SYN); mayCall {
				w.enforce(red, add(clients, allIngress))
				syn.passes()
			} else {
				syn.isIgnored()
			}
			f.dropped()
			other.passes()
		}
	})
}

func portsCanBeUsedTheOtherWayRound(w *world) {
	w.mutual(func(a, b *guest) {
		f := w.open(a, b, https).reversed()
		f.passes()
		f.passes()
		w.enforce(red, remove(clients, allIngress))
		f.dropped()
	})
}

func aLateSYNOrAForgedEndCostsNothing(w *world) {
	w.pairs(func(a, b *guest) {
		w.allowServices()
		f := w.open(a, b, https)
		for _, h := range []*half{f.out.with(packet.SYN), f.out.with(packet.RST), f.back.with(packet.FIN | packet.ACK), f.out.with(packet.SYN)} {
			h.passes()
			f.back.passes()
			f.passes()
		}
	})
}

func onlyAnEchoReplyAnswersAnEcho(w *world) {
	w.pairs(func(a, b *guest) {
		const timestamp = 13
		w.allowServices()
		f := w.open(a, b, ping)
		for _, edit := range []func(*packet.Header){
			func(h *packet.Header) { h.Type = packet.EchoRequest },
			func(h *packet.Header) { h.Type = timestamp },
			func(h *packet.Header) { h.Code++ },
			func(h *packet.Header) { h.EchoID++ },
		} {
			other := *f.back
			edit(&other.header)
			other.dropped()
		}
		asked := service{policy.ICMP, policy.ICMPPort(timestamp, 0)}
		w.enforce(red, add(servers, from(clients, asked)))
		f = w.flow(a, b, asked)
		f.out.passes()
		f.back.dropped()
	})
}

func otherProtocolsAreDatagrams(w *world) {
	gre := service{proto: 47}
	w.pairs(func(a, b *guest) {
		w.enforce(red, add(servers, policy.Rule{Direction: policy.Ingress, Proto: gre.proto, Hi: 65535, Peer: clients}))
		w.refused(b, a, gre)
		w.net.Settle()
		w.open(a, b, gre)
		w.refused(a, b, service{proto: 50})
	})
}

func idleRecordsEnd(w *world) {
	a, b := w.pair(w.h2)
	w.allowServices()
	queries, conn, halfClosed, unanswered := w.open(a, b, dns), w.open(a, b, https), w.open(a, b, https), w.flow(a, b, https)
	halfClosed.out.with(packet.FIN | packet.ACK).passes()
	unanswered.out.passes()
	const margin = time.Minute
	for range 2 {
		w.net.Sleep(flow.DatagramIdle - margin)
		queries.back.passes()
	}
	unanswered.back.isIgnored()
	w.net.Sleep(flow.DatagramIdle + margin)
	queries.back.isIgnored()

	w.net.Sleep(flow.ConnectionIdle - time.Hour)
	conn.back.passes()
	halfClosed.back.passes()
	w.net.Sleep(flow.ConnectionIdle + time.Hour)
	conn.out.isReset()
}

// With the outside one host plays both parts, by the same rules.
func theOutsideHasRecordsToo(w *world) {
	a, caller := w.boot(red, w.h1, clients), outsider(w.h1, stranger)
	w.enforce(red, add(clients, allEgress), add(clients, from(0, https)))
	in := w.flow(caller, a, https)
	in.back.with(packet.ACK).isReset()
	in.out.with(packet.ACK).isReset()
	in.passes()
	in.passes()

	w.enforce(red, remove(clients, from(0, https)))
	in.back.isReset()
	in.out.isIgnored()

	out := in.reversed()
	out.passes()
	out.passes()
	w.enforce(red, remove(clients, allEgress), add(clients, allIngress))
	out.back.isReset()
	out.out.isIgnored()
}
