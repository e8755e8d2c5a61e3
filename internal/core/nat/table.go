package nat

import (
	"math/rand/v2"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Table is one host's mappings. It deals only the shared ports, and refuses a flow that finds none.
// The kernel's also deals private ports and reuses a tenant's idle ones, which changes when a flow is refused, and never whose a packet is.
type Table struct {
	Config
	// MTU is the uplink's.
	MTU  int
	Rand *rand.Rand

	byPort map[outer]*mapping
	byFlow map[inner]*mapping
	// hostsEchoes has the time at which the host last used each identifier.
	hostsEchoes map[uint16]time.Duration
	notes       map[Owner]Notes
}

// Owner is the VM that a flow belongs to.
type Owner struct {
	Tenant id.Tenant
	policy.End
}

// A service is the far end of a flow. An echo's has no port.
type service struct {
	addr  policy.Addr
	proto uint8
	port  uint16
}

// outer is a flow as the outside sees it, and inner as its VM does.
type (
	outer struct {
		service
		port uint16
	}
	inner struct {
		Owner
		service
		port uint16
	}
)

type mapping struct {
	inner
	outer outer
	seen  time.Duration
	// ended says that the VM is gone, so the port only rests.
	ended bool
	// These are of TCP.
	answered, sentFIN, gotFIN, reset bool
	noted                            bool
	notedAt                          time.Duration
}

func (m *mapping) isOpen() bool {
	return m.answered && !m.reset && (!m.sentFIN || !m.gotFIN) && !m.ended
}

func (m *mapping) holdsPort(now time.Duration) bool {
	return now-m.seen < Rest || m.isOpen() && now-m.seen < flow.ConnectionIdle
}

func (m *mapping) note(p *packet.Packet, fromVM bool, now time.Duration) {
	m.seen = now
	if p.Proto != packet.TCP {
		return
	}
	if p.Flags&(packet.SYN|packet.ACK|packet.RST) == packet.SYN && (m.sentFIN || m.gotFIN || m.reset) {
		m.answered, m.sentFIN, m.gotFIN = false, false, false
	}
	fin := p.Flags&packet.FIN != 0
	m.answered, m.sentFIN, m.gotFIN = m.answered || !fromVM, m.sentFIN || fin && fromVM, m.gotFIN || fin && !fromVM
	m.reset = p.Flags&packet.RST != 0
}

// ends reads a flow from a packet that its VM sent, or else from one that its peer did. It reports false if the packet names none.
func ends(p *packet.Packet, fromVM bool) (far service, own policy.Addr, port uint16, ok bool) {
	h := p.Header
	if p.IsICMPError() {
		if h, ok = p.Quoted(); !ok {
			return far, 0, 0, false
		}
		fromVM = !fromVM
	}
	far, own, port = service{h.Dst, h.Proto, h.DstPort}, h.Src, h.SrcPort
	echo := uint8(packet.EchoRequest)
	if !fromVM {
		far, own, port, echo = service{h.Src, h.Proto, h.SrcPort}, h.Dst, h.DstPort, packet.EchoReply
	}
	if h.Proto == packet.ICMP {
		return far, own, h.EchoID, h.Type == echo
	}
	return far, own, port, Carries(policy.Proto(h.Proto), 0)
}

// Out translates a whole datagram that a VM sends in a flow that it opened.
func (t *Table) Out(owner Owner, p *packet.Packet, now time.Duration) (packet.Packet, packet.Reason) {
	far, _, port, ok := ends(p, true)
	// A peer keeps one path MTU for the whole address, so a VM that lowered it would have its neighbours' answers cut up.
	lowersMTU := p.Proto == packet.ICMP && p.Type == packet.Unreachable && p.Code == packet.TooBig
	if !ok || len(p.Bytes) > t.MTU || lowersMTU {
		return *p, packet.NeedsFloating
	}
	own := inner{owner, far, port}
	m := t.byFlow[own]
	if m == nil || !t.isForVMs(far.proto, m.outer.port, now) {
		if m = t.add(own, now); m == nil {
			return *p, packet.FlowLimit
		}
	}
	t.noteUse(m, p, now)
	m.note(p, true, now)
	moved := p.WithSrcPort(m.outer.port)
	return moved.WithSrc(t.Addr), 0
}

// PeerOf is the far end of a masqueraded flow.
func PeerOf(c *flow.Carried) policy.Endpoint {
	if c.Proto == packet.ICMP {
		return policy.Endpoint{Addr: c.PeerAddr}
	}
	return policy.Endpoint{Addr: c.PeerAddr, Port: c.Service}
}

// Public is what the peer of a masqueraded flow sees, or zero if the flow has no port.
func (t *Table) Public(owner Owner, c *flow.Carried) policy.Endpoint {
	peer := PeerOf(c)
	if m := t.byFlow[inner{owner, service{peer.Addr, c.Proto, peer.Port}, c.Caller}]; m != nil {
		return policy.Endpoint{Addr: t.Addr, Port: m.outer.port}
	}
	return policy.Endpoint{}
}

// In translates a packet that has come to the NAT address. With no owner and no reason, the packet is the host's.
func (t *Table) In(p *packet.Packet, now time.Duration) (Owner, packet.Packet, packet.Reason) {
	start := p.Start()
	far, own, port, ok := ends(&start, false)
	if !ok || p.Offset != 0 || own != t.Addr || !t.isForVMs(far.proto, port, now) {
		return Owner{}, *p, 0
	}
	m := t.byPort[outer{far, port}]
	switch {
	case m == nil:
		return Owner{}, *p, packet.NoFlow
	case m.ended:
		m.seen = now
		return Owner{}, *p, packet.NoFlow
	case p.IsFragment():
		m.seen = now // The peer is not silent, so no other tenant may get the port.
		return m.Owner, *p, packet.NeedsFloating
	}
	m.note(p, false, now)
	moved := p.WithDstPort(m.port)
	return m.Owner, moved.WithDst(m.Addr), 0
}

// FromHost reports whether a packet that the host itself sends, or forwards for a container, may leave.
// It is not for the datagrams of the host's own tunnels, which always may, since nothing answers their source ports.
func (t *Table) FromHost(p *packet.Packet, now time.Duration) bool {
	start := p.Start()
	far, own, port, ok := ends(&start, true)
	if !ok || p.Offset != 0 || start.IsICMPError() || own != t.Addr || !t.Masquerades(port) {
		return true
	}
	if far.proto != packet.ICMP {
		return false
	}
	if t.hostsEchoes == nil {
		t.hostsEchoes = map[uint16]time.Duration{}
	}
	t.hostsEchoes[port] = now
	return true
}

// Release ends a VM's flows, and leaves their ports at rest.
func (t *Table) Release(vm id.VM, now time.Duration) {
	for own, m := range t.byFlow {
		if own.VM != vm {
			continue
		}
		delete(t.byFlow, own)
		if m.holdsPort(now) {
			m.seen = now
		}
		m.ended = true
	}
}

func (t *Table) isForVMs(proto uint8, port uint16, now time.Duration) bool {
	used, byHost := t.hostsEchoes[port]
	return t.Masquerades(port) && (proto != packet.ICMP || !byHost || now-used >= Rest)
}

// GroupsToRefuse is how many groups a new flow draws before it is refused.
const GroupsToRefuse = 16

// add returns nil if the flow finds no port.
func (t *Table) add(own inner, now time.Duration) *mapping {
	for range GroupsToRefuse {
		first := Shared.First + uint16(t.Rand.IntN(SharedCount))
		var ofTenant, ofVM int
		var free []uint16
		for i := range uint16(GroupSize) {
			switch m := t.byPort[outer{own.service, first ^ i}]; {
			case !t.isForVMs(own.proto, first^i, now):
			case m == nil || !m.holdsPort(now):
				free = append(free, first^i)
			case m.Tenant == own.Tenant:
				ofTenant++
				if m.Addr == own.Addr {
					ofVM++
				}
			}
		}
		if MayTake(ofTenant, ofVM, len(free)) {
			return t.take(own, free[0])
		}
	}
	return nil
}

func (t *Table) take(own inner, port uint16) *mapping {
	if t.byPort == nil {
		t.byPort, t.byFlow = map[outer]*mapping{}, map[inner]*mapping{}
	}
	m := &mapping{inner: own, outer: outer{own.service, port}}
	if old := t.byPort[m.outer]; old != nil && t.byFlow[old.inner] == old {
		delete(t.byFlow, old.inner)
	}
	if old := t.byFlow[own]; old != nil {
		old.ended = true
	}
	t.byPort[m.outer], t.byFlow[own] = m, m
	return m
}
