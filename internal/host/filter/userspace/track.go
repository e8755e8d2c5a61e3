package userspace

import (
	"maps"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

const (
	// MaxFlows is the most flows that are tracked for one VM. Past it the half
	// that has been idle longest is forgotten.
	MaxFlows = 1 << 16

	// The idle times after which a flow is forgotten, close to those of Linux.
	openTCPIdle = 5 * 24 * time.Hour
	otherIdle   = 3 * time.Minute

	smallestSweep = 32
)

// flowKey names a flow as one VM sees it. It names the peer by identity as well
// as by address, so the record of a flow never matches an address's next owner.
type flowKey struct {
	peer          policy.End
	local, remote socket
	proto         uint8
}

// socket is one end of a flow within a VM. The low half is what rules match
// when that end is the responder. The high half tells echo exchanges apart.
type socket uint32

func (s socket) service() uint16 { return uint16(s) }

func sockets(h *packet.Header) (src, dst socket) {
	if h.Proto != packet.ICMP {
		return socket(h.SrcPort), socket(h.DstPort)
	}
	asker := socket(h.EchoID) << 16
	if h.Type == packet.EchoReply {
		return socket(policy.ICMPPort(packet.EchoRequest, h.Code)), asker | socket(h.Code)
	}
	return asker | socket(h.Code), socket(policy.ICMPPort(h.Type, h.Code))
}

func keyOfSent(h *packet.Header, peer policy.End) flowKey {
	src, dst := sockets(h)
	return flowKey{peer: peer, local: src, remote: dst, proto: h.Proto}
}

func keyOfReceived(h *packet.Header, peer policy.End) flowKey {
	src, dst := sockets(h)
	return flowKey{peer: peer, local: dst, remote: src, proto: h.Proto}
}

// opens reports whether the packet by its nature starts a flow, and so answers none.
func opens(h *packet.Header) bool {
	return h.Proto == packet.TCP && h.Flags&(packet.SYN|packet.ACK) == packet.SYN ||
		h.Proto == packet.ICMP && h.Type != packet.EchoReply
}

// state is the record of a flow.
type state struct {
	expires   instant
	initiator bool // the port's VM, not the peer, is the initiator
	sure      bool // the VM sent an opening packet, or the peer has been heard as the initiator or with a sure reply
	heard     bool // a packet of the peer's has been admitted
	closing   bool // a FIN or RST has been seen
}

func (s state) role() packet.Role { return packet.Role{Reply: !s.initiator, Sure: s.sure} }

// tracker holds one VM's flows. Its zero value is empty and owns no memory.
//
// A flow is in at most one of two generations, and moves to the young one with
// each packet. That bounds the table without a list or an ordered walk.
type tracker struct {
	young, old map[flowKey]state
	sweepAt    int // the size at which expired flows are next removed
}

func (t *tracker) find(key flowKey, now instant) (state, bool) {
	s, ok := t.young[key]
	if !ok {
		s = t.old[key]
	}
	if s.expires <= now {
		return state{}, false
	}
	return s, true
}

func (t *tracker) record(key flowKey, s state, j *journey) {
	s.closing = s.closing || j.Flags&(packet.FIN|packet.RST) != 0
	s.expires = j.now + otherIdle
	if key.proto == packet.TCP && (s.sure || s.heard) && !s.closing && j.Flags&packet.SYN == 0 {
		s.expires = j.now + openTCPIdle
	}
	if t.young == nil {
		t.young = map[flowKey]state{}
	}
	t.young[key] = s
	delete(t.old, key)

	if len(t.young)+len(t.old) >= max(t.sweepAt, smallestSweep) {
		t.sweep(j.now)
	}
	if len(t.young) >= MaxFlows/2 {
		clear(t.old)
		t.young, t.old = t.old, t.young
	}
}

func (t *tracker) sweep(now instant) {
	expired := func(_ flowKey, s state) bool { return s.expires <= now }
	maps.DeleteFunc(t.young, expired)
	maps.DeleteFunc(t.old, expired)
	t.sweepAt = 2 * (len(t.young) + len(t.old))
}
