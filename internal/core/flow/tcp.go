package flow

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The idle times after which a record ends.
const (
	// DatagramIdle is for datagrams, and for a SYN that has had no SYN-ACK.
	DatagramIdle = 3 * time.Minute
	// ConnectionIdle is for all other TCP, since a connection may stay half closed for as long as it likes.
	ConnectionIdle = 5 * 24 * time.Hour
)

// state is how far a flow has come. Besides opening, which carries no data, states only decide what a full Room gives up.
type state uint8

const (
	datagram      state = iota
	opening             // a SYN has been delivered
	answered            // the responder has sent a SYN-ACK
	established         // the initiator has acknowledged that, which a sender with a forged address cannot
	closing             // both ends have sent a FIN, or one a RST. Those may be forged, so the record stays
	initiatorDone       // only the initiator has sent a FIN
	responderDone       // only the responder has
)

type record struct {
	seen     time.Duration
	ack      uint32        // what acknowledges the SYN-ACK
	floating policy.Addr   // under which a flow with the outside was opened
	opened   policy.Moment // zero unless the VM opened the flow, to the outside
	state    state
}

func (r record) expired(now time.Duration) bool {
	if r.state <= opening {
		return now-r.seen >= DatagramIdle
	}
	return now-r.seen >= ConnectionIdle
}

const handshakeFlags = packet.SYN | packet.ACK | packet.RST

func isSYN(h *packet.Header) bool    { return h.Flags&handshakeFlags == packet.SYN }
func isSYNACK(h *packet.Header) bool { return h.Flags&handshakeFlags == packet.SYN|packet.ACK }

// carries keeps a bare SYN on the ports of an open connection from turning that connection round.
// Empty segments pass, since a responder in TIME-WAIT answers a SYN with an ACK, and needs the RST that follows.
func (r record) carries(p *packet.Packet) bool { return r.state != opening || len(p.Payload) == 0 }

func (r record) afterInitiator(p *packet.Packet) record {
	switch {
	case isSYN(&p.Header) && r.state == datagram:
		r.state = opening
	case isSYN(&p.Header) && r.state >= closing:
		r.state = answered // either the ports are used again, or this is a late copy, which must cost no data
	case r.state == answered && p.Flags&(handshakeFlags|packet.FIN) == packet.ACK && (p.Ack == r.ack || r.opened != 0): // The VM cannot forge its address.
		r.state = established
	case !isSYN(&p.Header):
		r.noteEnd(p, initiatorDone)
	}
	return r
}

func (r record) afterResponder(p *packet.Packet) record {
	if isSYNACK(&p.Header) && (r.state == opening || r.state == answered) {
		if r.state = answered; r.opened == 0 {
			r.ack = p.Seq + 1 + uint32(len(p.Payload))
		}
	} else {
		r.noteEnd(p, responderDone)
	}
	return r
}

// noteEnd takes the state in which the packet's sender alone has sent a FIN.
func (r *record) noteEnd(p *packet.Packet, senderDone state) {
	switch {
	case r.state < answered || p.Flags&(packet.FIN|packet.RST) == 0:
	case p.Flags&packet.RST == 0 && (r.state < closing || r.state == senderDone):
		r.state = senderDone
	default:
		r.state = closing
	}
}

// Reset is the segment that tells the sender of a dropped packet that its connection is gone, if one is due.
// It travels as a reply.
func Reset(p *packet.Packet, dropped packet.Reason) (packet.Header, bool) {
	if dropped != packet.NoFlow || p.Proto != packet.TCP || p.Flags&packet.RST != 0 {
		return packet.Header{}, false
	}
	h := packet.Header{Src: p.Dst, Dst: p.Src, Proto: packet.TCP, SrcPort: p.DstPort, DstPort: p.SrcPort, Flags: packet.RST, Seq: p.Ack}
	if p.Flags&packet.ACK == 0 {
		// RFC 9293, 3.10.7.1. With neither ACK nor RST, a SYN would not have been dropped.
		h.Flags, h.Seq, h.Ack = packet.RST|packet.ACK, 0, p.Seq+uint32(len(p.Payload))+uint32(p.Flags&packet.FIN)
	}
	return h, true
}
