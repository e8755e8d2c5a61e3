package sim

import (
	"net/netip"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

const (
	outside policy.Addr = 203<<24 | 113<<8 | 7
	// remembered is how many flows that have worked are tried again. They are the ones that a revocation closes.
	remembered = 24
)

// probe is a packet that can be sent again: the record's entry, and the machine where its sender runs.
type probe struct {
	record.Send
	at     *machine
	tenant id.Tenant
	// inTransit counts its copies that the network has, and has handed to no filter.
	inTransit int
	// copies counts those that were sent into a tunnel, less those that found no guest.
	copies int
}

type traffic struct {
	sent   []probe // by tag
	worked []probe
	// owners lists the VMs that have had each address, oldest first.
	owners map[policy.Addr][]id.VM
}

// burst probes a tenant's flows right after one of its changes has moved on.
func (w *world) burst(t id.Tenant) {
	w.after(w.spread(time.Microsecond, 3*time.Millisecond), func() {
		for _, p := range w.worked {
			if p.tenant == t && (w.chance(0.3) || slices.ContainsFunc(w.hosts, func(h *host) bool { return h.faults > 0 })) {
				w.after(w.between(0, time.Millisecond), func() { w.emit(p) })
			}
		}
	})
}

// probe sends one packet: again on a flow that has worked, or on a new one.
func (w *world) probe() {
	s := w.schedule
	if len(w.worked) > 0 && w.chance(0.3) {
		w.emit(pick(s, w.worked...))
		return
	}
	m := pick(s, w.machines...)
	if len(m.guests) == 0 {
		return
	}
	g := pick(s, m.guests...)
	p := probe{at: m, tenant: g.Tenant, Send: record.Send{
		From: record.VM(g.ID), Src: record.Addr(g.Addr), Dst: record.Addr(w.drawOutside()),
		Proto: pick(s, record.TCP, record.TCP, record.UDP, record.UDP, record.ICMP), SrcPort: uint16(tunnelPort + 1 + len(w.sent)), DstPort: pick[uint16](s, lowPort, highPort),
	}}
	if p.Proto == record.ICMP {
		p.DstPort = packet.EchoRequest
	} else if w.chance(0.3) {
		p.SrcPort = pick[uint16](s, lowPort, highPort) // so that flows meet on the same ports, and may be allowed both ways
	}
	switch addr, vms := w.pool.Addr+policy.Addr(w.rng.IntN(1<<(32-w.pool.Bits))), w.vmsOf(g.Tenant); {
	case w.chance(0.2), w.lists != nil && w.chance(0.3): // to the outside
	case w.chance(0.15), w.lists != nil && w.chance(0.5):
		p.From, p.To, p.Src, p.Dst = 0, p.From, p.Dst, p.Src
		if w.chance(0.6) {
			p.Floating = record.Addr(w.drawFloating())
		}
	case w.chance(0.02), w.natAddrs > 0 && w.chance(0.7):
		p.Dst = record.Addr(w.drawFloating())
	case w.chance(0.7) && len(vms) > 0:
		to := pick(s, vms...)
		p.To, p.Dst = record.VM(to.ID), record.Addr(to.Addr)
	case len(w.owners[addr]) > 0:
		p.To, p.Dst = record.VM(w.owners[addr][len(w.owners[addr])-1]), record.Addr(addr)
	}
	if p.Src != p.Dst {
		w.emit(p)
	}
}

// emit sends a probe, if its sender still runs where it did. That may be a VM which was deleted or moved long ago.
func (w *world) emit(p probe) {
	if w.live != nil {
		w.followGuest(&p)
	}
	if p.Masqueraded && !w.mayComeFromNAT(p.Src) && !w.hasNAT(p.Dst) {
		return // The address is the outside's again.
	}
	m := p.at
	i := slices.IndexFunc(m.guests, func(g *guest) bool { return record.VM(g.ID) == p.From || p.From == 0 && record.VM(g.ID) == p.To })
	if i < 0 && (p.From != 0 || !w.relays(p.To, m)) {
		return
	}
	p.Tag, p.At, p.Host, p.inTransit, p.copies = record.Tag(len(w.sent)), w.now, record.Host(m.host.id), 0, 0
	switch {
	case p.From != 0:
		p.Floating = 0 // its host chooses
	case p.Floating == 0 && !w.placed(p.To, m):
		return // the operator's network would not route it there, though a floating address's route may be stale
	}
	w.sent = append(w.sent, p)
	if p.Asks != 0 {
		m.resolve(p)
		return
	}
	h := header(&p.Send)
	if p.ToNAT {
		w.atNAT(&p, &h)
	}
	b := packet.Probe{Header: h, Tag: uint64(p.Tag)}.Append(nil)
	if p.From == 0 {
		m.filter.FromUplink(m.filter.AsFromAHost(b))
	} else {
		m.guests[i].port.Send(b)
	}
}

func header(p *record.Send) packet.Header {
	h := packet.Header{Src: policy.Addr(p.Src), Dst: policy.Addr(p.Dst), Proto: uint8(p.Proto), SrcPort: p.SrcPort, DstPort: p.DstPort}
	if p.Floating != 0 {
		h.Dst = policy.Addr(p.Floating)
	}
	switch {
	case p.Proto == record.TCP:
		h.Flags = [...]uint8{record.Opens: packet.SYN, record.Accepts: packet.SYN | packet.ACK, record.Continues: packet.ACK, record.Replies: packet.ACK}[p.Role]
	case p.Proto == record.ICMP && p.Role == record.Opens:
		h.Type, h.EchoID = packet.EchoRequest, p.SrcPort
	case p.Proto == record.ICMP:
		h.Type, h.EchoID = packet.EchoReply, p.DstPort
	}
	return h
}

func (w *world) placed(vm record.VM, m *machine) bool {
	v := w.truth.FindVM(id.VM(vm))
	return v != nil && v.Host == m.host.id
}

// tunnel carries a datagram to another host. Some are held in flight for longer than a lease.
func (m *machine) tunnel(to netip.AddrPort, datagram []byte) {
	w, datagram := m.w, slices.Clone(datagram)
	peer, held := w.machines[policy.AddrFrom(to.Addr())-firstMachine], time.Duration(0)
	if w.chance(0.1) && !w.healing {
		held = w.spread(time.Millisecond, 12*time.Second)
	}
	carried := func(by int) {
		if p, ok := packet.ParseProbe(datagram[packet.TunnelLen:]); ok {
			w.sent[p.Tag].inTransit += by
			w.sent[p.Tag].copies += max(by, 0)
		}
	}
	carried(+1)
	arrived := false
	w.net.datagram(m.node, peer.node, 0, func() {
		w.after(held, func() {
			if peer.filter != nil {
				if arrived { // The network has made another copy.
					carried(+1)
				}
				arrived = true
				carried(-1)
				peer.filter.Receive(netip.AddrPortFrom(m.addr.IP(), tunnelPort), datagram)
			}
		})
	})
}

// recordSends ends the record of the traffic. What the network never handed over, it has lost.
func (w *world) recordSends() {
	for _, p := range w.sent {
		w.rec.Sends = append(w.rec.Sends, p.Send)
		if p.inTransit > 0 {
			w.rec.Fates = append(w.rec.Fates, record.Fate{Tag: p.Tag, At: p.At, Host: p.Host, Verdict: record.Lost})
		}
	}
}

// fate records what became of a probe. It reports false for a filter's own reset.
func (m *machine) fate(b []byte, at id.VM, f record.Fate) (probe, bool) {
	parsed, ok := packet.ParseProbe(b)
	if !ok {
		return probe{}, false
	}
	p := &m.w.sent[parsed.Tag]
	// Only the filter knows which VM a floating address stood for.
	if p.Floating != 0 && record.Addr(parsed.Dst) != p.Floating {
		i := slices.IndexFunc(m.guests, func(g *guest) bool { return g.ID == at })
		p.To, p.Dst, p.tenant = record.VM(at), record.Addr(parsed.Dst), m.guests[i].Tenant
	} else if record.Addr(parsed.Src) != p.Src && parsed.Src != m.natAddr {
		p.Floating = record.Addr(parsed.Src)
	}
	f.Tag, f.At, f.Host = p.Tag, m.now, record.Host(m.host.id)
	if f.Verdict == record.DroppedAtSource && p.at != m {
		f.Verdict = record.DroppedAtDestination
	}
	m.w.rec.Fates = append(m.w.rec.Fates, f)
	return *p, true
}

func (m *machine) dropped(d userspace.Drop) {
	m.fate(d.Packet, d.VM, record.Fate{Verdict: record.DroppedAtSource, Reason: uint8(d.Reason)})
}

// arrived takes a delivery to a VM, or with zero to the outside, and often answers it.
func (m *machine) arrived(vm id.VM, b []byte) {
	w := m.w
	p, ok := m.fate(b, vm, record.Fate{Verdict: record.Delivered, VM: record.VM(vm)})
	if !ok {
		return
	}
	if m.now.Sub(p.At) > timing.Lease {
		w.saw(HeldPacketDelivered)
	}
	alike := func(q probe) bool {
		return q.From == p.From && q.To == p.To && q.Proto == p.Proto && min(q.SrcPort, q.DstPort) == min(p.SrcPort, p.DstPort)
	}
	if i := slices.IndexFunc(w.worked, alike); i >= 0 {
		w.worked[i] = p
	} else if len(w.worked) < remembered {
		w.worked = append(w.worked, p)
	} else {
		w.worked[w.rng.IntN(remembered)] = p
	}
	w.notePublicCall(p)
	if p.ToNAT && w.rangesOf(p.tenant).Contain(policy.Addr(p.Dst)) {
		w.saw(AnsweredByNAT)
	}
	if vm == 0 && floatingPool.Contains(policy.Addr(p.Dst)) {
		w.turnBack(p, b)
		return
	}
	answer := probe{at: m, tenant: p.tenant, Send: record.Send{
		From: record.VM(vm), To: p.From, Src: p.Dst, Dst: p.Src, SrcPort: p.DstPort, DstPort: p.SrcPort, Proto: p.Proto, Role: record.Replies, Floating: p.Floating,
		Masqueraded: p.Masqueraded,
	}}
	if m.aimAtNAT(&answer, b); w.chance(0.4) {
		return
	}
	switch {
	case p.Proto != record.TCP:
		if p.Role == record.Replies {
			answer.Role = record.Opens
		}
	case w.chance(0.1): // a hostile VM
		answer.Role = pick(w.schedule, record.Opens, record.Accepts, record.Continues)
	default:
		answer.Role = [...]record.Role{record.Opens: record.Accepts, record.Accepts: record.Continues, record.Continues: record.Replies, record.Replies: record.Continues}[p.Role]
	}
	w.after(w.spread(100*time.Microsecond, 2*time.Second), func() { w.emit(answer) })
}
