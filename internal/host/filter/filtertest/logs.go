package filtertest

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

func (w *world) liveRecords(g *guest) (list []filter.Record) {
	w.t.Helper()
	w.net.Settle()
	w.must(w.host(g).Records(g.ID, func(r filter.Record) { list = append(list, r) }))
	return list
}

// refusals counts a VM's by kind, and lists the lanes that have lost some.
func (w *world) refusals(g *guest) (packets map[flow.RefusalKey]uint64, lost []flow.Lane) {
	w.t.Helper()
	w.net.Settle()
	packets = map[flow.RefusalKey]uint64{}
	for lane := range flow.Lanes {
		refused, err := w.host(g).Refusals(g.ID, lane)
		w.must(err)
		for _, r := range refused.List {
			packets[r.RefusalKey] += r.Packets
		}
		if refused.Lost {
			lost = append(lost, lane)
		}
	}
	return packets, lost
}

func (w *world) takeNotes(h *host) map[id.VM]nat.Notes {
	w.t.Helper()
	w.net.Settle()
	all := map[id.VM]nat.Notes{}
	w.must(h.TakeNotes(func(n nat.Notes) { all[n.VM] = n }))
	return all
}

func refusalOf(peer policy.Addr, s service, reason packet.Reason, inbound bool) flow.RefusalKey {
	return flow.RefusalKey{Peer: peer, Service: s.port, Proto: uint8(s.proto), Reason: reason, Inbound: inbound}
}

func liveFlowsAreListed(w *world) {
	w.pairs(func(a, b *guest) {
		w.allowServices()
		connection := w.open(a, b, https)
		w.open(a, b, dns)
		w.refused(a, b, ssh)
		if ours, theirs := w.liveRecords(a), w.liveRecords(b); len(ours) != 0 || len(theirs) != 2 {
			w.t.Errorf("the initiator has %+v and the responder %+v, want none and two", ours, theirs)
		}
		running, err := w.host(b).Running()
		w.must(err)
		if !slices.Contains(running, nat.Owner{Tenant: red, End: policy.End{Addr: b.Addr, VM: b.ID}}) {
			w.t.Errorf("%s is not among %v", b.ID, running)
		}

		w.net.Sleep(flow.DatagramIdle + time.Second)
		left := w.liveRecords(b)
		if len(left) != 1 {
			w.t.Fatalf("after a silence the responder has %+v, want the connection alone", left)
		}
		r := left[0]
		if r.PeerVM != a.ID || r.PeerAddr != a.Addr || r.Caller != connection.out.header.SrcPort || r.Service != https.port || !r.Open() || r.Idle < flow.DatagramIdle {
			w.t.Errorf("the connection is listed as %+v", r)
		}
		connection.out.with(packet.FIN | packet.ACK).passes()
		connection.back.with(packet.FIN | packet.ACK).passes()
		w.net.Sleep(time.Minute)
		if closed := w.liveRecords(b); len(closed) != 0 {
			w.t.Errorf("a closed connection is listed as %+v", closed)
		}
	})
}

func halfClosedConnectionsAreListed(w *world) {
	a, b := w.pair(w.h2)
	w.allowServices()
	const fin, rst = packet.FIN | packet.ACK, packet.RST
	open := map[uint16]bool{}
	for _, c := range []struct {
		turns [3]uint8 // of the initiator, the responder, and the initiator again
		open  bool
	}{
		{[3]uint8{fin}, true}, {[3]uint8{fin, 0, fin}, true}, {[3]uint8{0, fin}, true},
		{[3]uint8{fin, fin}, false}, {[3]uint8{0, fin, fin}, false}, {[3]uint8{fin, fin, fin}, false},
		{[3]uint8{fin, rst}, false}, {[3]uint8{fin, 0, rst}, false}, {[3]uint8{rst, fin}, false},
	} {
		connection := w.open(a, b, https)
		for i, end := range []*half{connection.out, connection.back, connection.out} {
			if c.turns[i] != 0 {
				end.with(c.turns[i]).passes()
			}
		}
		if c.open {
			open[connection.out.header.SrcPort] = true
		}
	}
	w.net.Sleep(time.Hour)
	listed := map[uint16]bool{}
	for _, r := range w.liveRecords(b) {
		listed[r.Caller] = r.Open()
	}
	if !maps.Equal(listed, open) {
		w.t.Errorf("the connections from the ports %v are listed, want %v", listed, open)
	}
}

func stoppedAnswersGetTheirReason(w *world) {
	a, _ := w.twoTenants()
	flows := []conversation{w.masqueraded(a, dns), w.masqueraded(a, https)}
	w.enforce(red, block(all(policy.Both, anywhere)))
	for _, f := range flows {
		w.counts(a, packet.Blocked, true, f.back.isIgnored)
	}
}

func refusalsAreLogged(w *world) {
	w.pairs(func(a, b *guest) {
		w.allowServices()
		w.refused(a, b, ssh)
		w.refused(a, b, ssh)
		w.refused(outsider(w.host(b), stranger), b, ping)
		w.refused(a, outsider(w.h1, controller), https)
		w.refused(w.boot(blue, w.host(b)), b, ssh) // Another tenant's attempt is no business of this one's.
		a.port.Send(ipv6ToLinkLocal(a.ID, b.ID, nil))
		w.host(a).MayQuery(a.ID, controller, policy.UDP, domain.NameOf("pypi.org"))
		query := refusalOf(controller, dns, packet.Reserved, false)
		query.Name = "pypi.org"
		w.openAll(a, b)
		for g, want := range map[*guest]map[flow.RefusalKey]uint64{
			a: {refusalOf(controller, https, packet.Reserved, false): 1, query: 1},
			b: {refusalOf(a.Addr, ssh, packet.NoIngressRule, true): 2, refusalOf(stranger, ping, packet.NoIngressRule, true): 1},
		} {
			if got, lost := w.refusals(g); !maps.Equal(got, want) || lost != nil {
				w.t.Errorf("%s has the refusals %+v and losses in %v, want %+v", g.ID, got, lost, want)
			}
		}
	})
}

func aFloodOfRefusalsStaysInItsLane(w *world) {
	a, b := w.pair(w.h2)
	w.allowServices()
	scanner := w.boot(red, w.h1)
	w.refused(a, b, ssh)
	for port := range uint16(2 * flow.LaneSize) {
		w.flow(scanner, b, service{policy.UDP, 1000 + port}).out.send()
		w.flow(outsider(w.h2, stranger), b, service{policy.UDP, 1000 + port}).out.send()
	}
	got, lost := w.refusals(b)
	if got[refusalOf(a.Addr, ssh, packet.NoIngressRule, true)] != 1 || len(got) != 1+2*flow.LaneSize || len(lost) != 2 || lost[1] != flow.PeerLane(scanner.Addr) {
		w.t.Errorf("after two scans the refusals are %+v, with losses in %v", got, lost)
	}
}

func masqueradedFlowsAreNoted(w *world) {
	a, _ := w.twoTenants()
	h := w.host(a)
	noted := func(f conversation) nat.Note {
		w.t.Helper()
		sent, answer := f.out.header, f.back.header
		want := nat.Use{
			Public: policy.Endpoint{Addr: h.Tunnel().Addr, Port: answer.DstPort | answer.EchoID},
			Peer:   policy.Endpoint{Addr: stranger, Port: sent.DstPort}, Caller: ownPort(sent), Proto: sent.Proto,
		}
		notes := w.takeNotes(h)[a.ID]
		if len(notes.List) == 0 || notes.List[0].Use != want || notes.Tenant != a.tenant || notes.Lost {
			w.t.Fatalf("the notes are %+v, want one of %+v", notes, want)
		}
		return notes.List[0]
	}
	for _, s := range services {
		began := w.net.Now()
		f := w.masqueraded(a, s)
		first := noted(f)
		if !slices.ContainsFunc(w.liveRecords(a), func(r filter.Record) bool { return r.Public() == first.Public }) {
			w.t.Errorf("no record has the port of %+v", first)
		}
		f.isMasqueraded()
		if again := w.takeNotes(h); len(again) != 0 && w.net.Now().Sub(began) < nat.NoteEvery/2 {
			w.t.Errorf("a flow is noted again at once: %+v", again)
		}
		w.net.Sleep(nat.NoteEvery)
		f.isMasqueraded()
		// Only a connection is known to have been the same flow all along.
		if next := noted(f); next.At <= first.At || (next.Since < next.At) != (s == https) || next.Since < first.At {
			w.t.Errorf("the note %+v follows %+v", next, first)
		}
	}
	last := w.masqueraded(a, dns)
	a.port.Close()
	noted(last)
}

func aFloodOfFlowsCostsOnlyItsOwnNotes(w *world) {
	a, b := w.twoTenants()
	w.masqueraded(b, https)
	for n := range uint16(nat.MaxNotes + 100) {
		w.flow(a, outsider(w.host(a), stranger), service{policy.UDP, 10000 + n}).out.send()
		if n%64 == 0 {
			w.net.Settle()
		}
	}
	notes := w.takeNotes(w.host(a))
	if flood, quiet := notes[a.ID], notes[b.ID]; !flood.Lost || len(flood.List) != nat.MaxNotes || quiet.Lost || len(quiet.List) == 0 {
		w.t.Errorf("the flood has %d notes (lost: %v), and its neighbour %+v", len(flood.List), flood.Lost, quiet)
	}
}

func anAddressesNextVMInheritsNoRefusal(w *world) {
	old, server := w.pair(w.h2)
	for range 3 {
		w.refused(old, server, service{policy.UDP, 9})
	}
	w.enforce(red, old.deleted())
	old.port.Close()
	next := w.plug(red, w.h1, old.Addr)
	w.enforce(red, next.in(clients))
	w.refused(next, server, service{policy.UDP, 9})
	w.net.Settle()
	refused, err := w.host(server).Host.(filter.Flows).Refusals(server.ID, flow.PeerLane(next.Addr))
	w.must(err)
	if len(refused.List) != 2 || refused.List[0].Packets != 3 || refused.List[1].Packets != 1 {
		w.t.Errorf("the refusals are %+v, want 3 packets of one VM and 1 of the next", refused.List)
	}
}
