package filtertest

import (
	"errors"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

func (w *world) addHost() *host {
	added := &host{id: 3, Host: w.net.AddHost(3), floor: w.head()}
	w.more = append(w.more, added)
	for _, h := range w.hosts() {
		w.reset(h)
	}
	w.lease(added, longLease)
	return added
}

// A move plays the controllers' and the agents' steps of a live move.
type move struct {
	*world
	guest            *guest
	from, to         *host
	oldPort, newPort Port
	cargo            flow.Cargo
}

func (w *world) beginMove(g *guest, from, to *host) *move {
	g.Second = to.id
	w.enforce(g.tenant, g.in(g.Groups...))
	w.must(to.StandBy(g.ID, true))
	return &move{world: w, guest: g, from: from, to: to, oldPort: g.port, newPort: w.portFor(g, to)}
}

func (m *move) pause() {
	m.net.Settle()
	m.must(m.from.StandBy(m.guest.ID, true))
	var err error
	m.cargo, err = m.from.ExportFlows(m.guest.ID)
	m.must(err)
}

func (m *move) resume() {
	m.net.Settle()
	m.must(m.to.ImportFlows(m.guest.ID, m.cargo))
	m.must(m.to.StandBy(m.guest.ID, false))
	m.guest.port = m.newPort
}

// finish calls check after each of the steps that follow the guest's.
func (m *move) finish(check func()) {
	g := m.guest
	check()
	m.oldPort.Close()
	check()
	g.Host, g.Second = g.Second, g.Host
	for range 2 {
		m.change(g.tenant, g.in(g.Groups...))
		for _, h := range m.hosts() {
			m.push(h)
			check()
		}
		m.reset(m.to)
		check()
		m.raiseFloor(m.head(), m.hosts()...)
		check()
		g.Second = 0
	}
}

// passesInPieces sends a datagram's two fragments, the second first.
func (h *half) passesInPieces() {
	tag, payload := h.w.tagged()
	p, err := packet.Parse(h.next(append(make([]byte, 56), payload...)))
	h.w.must(err)
	h.from.port.Send(p.AppendFragment(nil, 64, 80))
	h.w.net.Settle()
	h.from.port.Send(p.AppendFragment(nil, 0, 64))
	h.w.expect(tag, h.to.ID, "the last fragment of "+h.String())
}

func flowsSurviveALiveMove(w *world) {
	w.addHost()
	w.enforce(red, add(clients, allEgress), add(spare, allEgress), add(spare, allIngress), add(servers, allIngress))
	g := w.boot(red, w.h1, spare)
	var flows, datagrams []conversation
	for _, h := range w.hosts() {
		client := w.boot(red, h, clients)
		flows = slices.Concat(flows, w.openAll(client, g), w.openAll(g, w.boot(red, h, servers)))
		datagrams = append(datagrams, w.open(client, g, dns))
	}
	// Replies go first, since only a record lets them pass.
	passOnce := func() {
		w.taken()
		for _, f := range flows {
			f.back.passes()
			f.out.passes()
		}
		if arrived := len(w.taken()); arrived != 2*len(flows) {
			w.t.Errorf("%d packets arrived of %d that were sent", arrived, 2*len(flows))
		}
	}
	m := w.beginMove(g, w.h1, w.h2)
	passOnce()
	m.pause()
	for _, f := range flows {
		f.out.isIgnored()
		f.back.isIgnored()
	}
	m.resume()
	for _, f := range datagrams {
		f.out.passesInPieces()
	}
	m.finish(passOnce)
}

func carriedFlowsAreJudgedAfresh(w *world) {
	client, server := w.pair(w.h1)
	w.enforce(red, add(servers, from(clients, https)), add(servers, from(clients, ssh)))
	revoked, kept := w.open(client, server, https), w.open(client, server, ssh)
	m := w.beginMove(server, w.h1, w.h2)
	m.pause()
	w.enforce(red, remove(servers, from(clients, https)))
	m.resume()
	m.finish(func() {
		revoked.dropped()
		kept.passes()
	})
}

func carriedFlowsKeepTheirAge(w *world) {
	client, server := w.pair(w.h1)
	w.enforce(red, add(servers, allIngress))
	old := w.open(client, server, dns)
	w.net.Sleep(flow.DatagramIdle * 2 / 3)
	young := w.open(client, server, dns)
	m := w.beginMove(server, w.h1, w.h2)
	m.pause()
	m.resume()
	w.net.Sleep(flow.DatagramIdle / 2)
	old.back.dropped()
	young.back.passes()

	w.net.Sleep(longLease)
	if err := w.h2.ImportFlows(server.ID, m.cargo); !errors.Is(err, filter.ErrDark) {
		w.t.Errorf("a host with no lease answers an import with %v", err)
	}
}

func aMoveThatIsCalledOffLosesNothing(w *world) {
	client, server := w.pair(w.h1)
	w.enforce(red, add(servers, allIngress), add(clients, allIngress))
	flows := w.openAll(client, server)
	m := w.beginMove(server, w.h1, w.h2)
	m.pause()
	w.must(w.h1.StandBy(server.ID, false))
	server.Second = 0
	w.change(red, server.in(servers))
	w.push(w.h1)
	for _, f := range flows {
		f.passes()
	}
	// The target has yet to hear of that, and its peers already take nothing from it.
	m.resume()
	w.refused(server, client, dns)
}

func floatingFlowsMoveAndMasqueradedOnesEnd(w *world) {
	w.enforce(red, add(servers, allEgress), add(servers, allIngress))
	g, out := w.boot(red, w.h1, servers), outsider(w.h1, stranger)
	masqueraded := w.flow(g, out, https)
	masqueraded.out.passes()
	w.enforce(red, g.floats(site))
	flows := []conversation{w.flow(out, g, https).via(site), w.flow(g, out, https).via(site)}
	pass := func(through ...*host) {
		for _, h := range through {
			out.port = uplink{h}
			for _, f := range flows {
				f.passesAs(site)
			}
		}
	}
	pass(w.h1)
	m := w.beginMove(g, w.h1, w.h2)
	pass(w.h1, w.h2)
	m.pause()
	flows[0].out.isIgnored()
	m.resume()
	masqueraded.out.isReset()
	m.finish(func() {
		pass(w.h2)
		if g.Second != 0 {
			pass(w.h1)
		}
	})
	out.port = uplink{w.h1}
	flows[0].out.dropped()
}

// The source hears nothing after the handover and keeps its lease, as one that has just been fenced does.
func aStaleRelayGainsNothing(w *world) {
	w.enforce(red, add(servers, allIngress))
	g, next := w.boot(red, w.h1, servers), w.boot(red, w.h2, servers)
	w.enforce(red, g.floats(site))
	m := w.beginMove(g, w.h1, w.h2)
	m.pause()
	m.resume()
	tellTarget := func(ops ...policy.Op) {
		w.change(red, ops...)
		w.raiseFloor(w.head(), w.h2)
	}
	call := func() *half { return w.flow(outsider(w.h1, stranger), g, dns).via(site).out }
	g.Host, g.Second = g.Second, g.Host
	tellTarget(g.in(servers))
	g.Second = 0
	tellTarget(g.in(servers))
	call().passes()

	w.setSecrets(w.h1, firstSecret^1)
	call().dropped()
	w.setSecrets(w.h1, firstSecret)

	tellTarget(remove(servers, allIngress))
	call().dropped()
	tellTarget(add(servers, allIngress))
	call().passes()

	tellTarget(g.floats(0), next.floats(site))
	call().dropped()
	w.flow(outsider(w.h2, stranger), next, dns).via(site).out.passes()
}

func aDetachmentDuringAMoveEndsItsFlows(w *world) {
	w.enforce(red, add(servers, allEgress))
	g, out := w.boot(red, w.h1, servers), outsider(w.h1, stranger)
	w.enforce(red, g.floats(site))
	f := w.flow(g, out, dns).via(site)
	f.passesAs(site)
	m := w.beginMove(g, w.h1, w.h2)
	m.pause()
	w.enforce(red, g.floats(0))
	w.enforce(red, g.floats(site))
	m.resume()
	f.back.dropped()
	w.flow(g, out, dns).via(site).passesAs(site)
}
