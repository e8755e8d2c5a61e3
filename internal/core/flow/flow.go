// Package flow says which packets belong to a flow. It is the specification that every filter follows.
//
// The responder's host keeps the one record of a flow, and judges the flow whole, on every packet,
// against the present window. Nothing is ever inferred from a packet that has no record:
//
//  1. A packet that matches a record at its sender's host, of a flow that is still allowed, leaves
//     as a reply. It opens nothing, and its receiver's host needs neither a record nor a rule.
//  2. A SYN is never a reply, and ends its sender's record of the reverse flow. Only an echo reply answers an echo.
//  3. Any other packet leaves as an initiator's, and the receiver's host judges that direction. If it is allowed,
//     a datagram or a SYN makes a record. Another TCP segment needs one, and else its sender gets a reset.
//  4. An ICMP error passes with the flow that it quotes, and by no rule, unless a block would deny its sender that flow.
//
// The outside has no host, so a VM's Room also plays that part for the flows that the VM opens to it.
package flow

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Room is all that a host remembers of one VM's traffic. So the next owner of the VM's address
// inherits none of it, and no VM can use up another's share. It owns no memory until it is used.
type Room struct {
	Tenant id.Tenant
	VM     policy.End
	// Size is the most records that it holds.
	Size int
	// Answers are those of its resolver.
	Answers Answers

	records           records
	partsIn, partsOut reassembler
	// paidAt is when the VM will have paid for its costly verdicts.
	paidAt  time.Duration
	allowed allowed
	// detached says that the VM has lost a floating address since the Room was made.
	detached bool
}

// Passage is one packet between a Room's VM and a peer. The caller has checked the
// lease, and that the window binds both ends' addresses as they claim.
type Passage struct {
	packet.Packet
	Peer   policy.End
	Policy *policy.Set
	// Now counts from any fixed moment.
	Now time.Duration
	// Floating is the address that stands for the VM's on the outside, or zero. The Packet has the VM's own.
	// The caller sets it for Receive, having checked that the VM has it, and Send sets it for the caller.
	Floating policy.Addr
	// answerOnly says that the packet can be nothing but a reply.
	answerOnly bool
}

// Send judges a whole datagram from the VM. If the peer is a VM it denies nothing, and reads no rule
// but for a flow that the peer opened: a host need not learn at once of rules that only others judge.
func (r *Room) Send(p *Passage) (reply bool, drop packet.Reason) {
	if p.Peer.VM != 0 {
		return r.answers(p, inbound)
	}
	if p.Policy.Table(r.Tenant).InRange(p.Peer.Addr) {
		return false, packet.Unbound
	}
	// A NAT address may be answered. Any other packet to one fails its verdict.
	fleet := &p.Policy.Fleet
	if v := fleet.Bars(p.Peer.Addr, policy.Proto(p.Proto), p.DstPort); v != policy.Allow && !fleet.IsNAT(p.Peer.Addr) {
		return false, packet.Denial(v)
	}
	if reply, drop = r.answers(p, inbound); reply || drop != 0 {
		return reply, drop
	}
	return false, r.admit(p, outbound)
}

// MayQuery gives the reason for which the VM may not ask a resolver outside for a name. It needs no packet, and leaves no record.
func (r *Room) MayQuery(p *Passage, proto policy.Proto, name domain.Name) packet.Reason {
	k := key{peerAddr: p.Peer.Addr, service: policy.DNSPort, proto: uint8(proto), way: outbound}
	return packet.Denial(r.judge(p, k, policy.Naming{Asked: &name}))
}

// Receive judges a whole datagram for the VM. reply is what Send said of it, and false if it comes from outside.
func (r *Room) Receive(p *Passage, reply bool) packet.Reason {
	var drop packet.Reason
	if !reply && p.Peer.VM == 0 {
		reply, drop = r.answers(p, outbound)
	}
	if reply || drop != 0 {
		return drop
	}
	return r.admit(p, inbound)
}

// ReceiveAnswer is Receive for a packet that came to the host's NAT address. It opens nothing, whatever the rules admit.
func (r *Room) ReceiveAnswer(p *Passage) packet.Reason {
	p.answerOnly = true
	reply, drop := r.answers(p, outbound)
	if p.answerOnly = false; reply || drop != 0 {
		return drop
	}
	return packet.NoFlow
}

// answers plays the sender's host: it reports whether the packet is a reply in a flow that was opened this way.
func (r *Room) answers(p *Passage, way way) (reply bool, drop packet.Reason) {
	if p.IsICMPError() {
		return r.quotes(p, way, keyOfCall)
	}
	k, ok := keyOfAnswer(&p.Header, p.Peer, way)
	if !ok {
		return false, 0
	}
	if isSYN(&p.Header) {
		r.records.remove(k)
		return false, 0
	}
	rec, ok := r.find(p, k, false)
	if !ok || !rec.carries(&p.Packet) && !isSYNACK(&p.Header) {
		return false, 0
	}
	if reply, drop = r.allows(p, k, rec); reply {
		r.records.put(k, rec.afterResponder(&p.Packet), p.Now)
	}
	return reply, drop
}

// admit plays the receiver's host, for a packet that is no reply.
func (r *Room) admit(p *Passage, way way) packet.Reason {
	if p.IsICMPError() {
		if allowed, drop := r.quotes(p, way, keyOfAnswer); allowed || drop != 0 {
			return drop
		}
		return packet.NoFlow
	}
	k, answerable := keyOfCall(&p.Header, p.Peer, way)
	opened := r.opened(p, k)
	if denied := packet.Denial(r.judge(p, k, r.naming(p, k, opened))); denied != 0 {
		return denied
	}
	opens := p.Proto != packet.TCP || isSYN(&p.Header)
	rec, ok := r.find(p, k, opens)
	switch {
	case !answerable:
		return 0
	case !opens && (!ok || !rec.carries(&p.Packet)):
		return packet.NoFlow
	case !ok && !r.records.makeRoom(r.Size, p.Policy.Table(r.Tenant), p.Now):
		return packet.FlowLimit
	}
	rec.opened = opened
	r.records.put(k, rec.afterInitiator(&p.Packet), p.Now)
	return 0
}

// quotes reports whether an ICMP error is about a packet that its receiver sent, in a flow that is recorded and allowed.
func (r *Room) quotes(p *Passage, way way, keyOf func(*packet.Header, policy.End, way) (key, bool)) (bool, packet.Reason) {
	quoted, ok := p.Quoted()
	if !ok || quoted.Src != p.Dst {
		return false, 0
	}
	peer := p.Peer
	if peer.VM == 0 && p.Dst == r.VM.Addr {
		peer.Addr = quoted.Dst // any router on the way may report
	} else if quoted.Dst != p.Src {
		return false, 0
	}
	k, ok := keyOf(&quoted, peer, way)
	var rec record
	if ok {
		rec, ok = r.find(p, k, false)
	}
	if !ok {
		return false, 0
	}
	allowed, drop := r.allows(p, k, rec)
	if allowed && peer != p.Peer {
		k.peerAddr = p.Peer.Addr
		if p.Policy.Table(r.Tenant).Blocked(k.flowWith(r.VM)) {
			return false, packet.Blocked
		}
	}
	return allowed, drop
}

// allows gives a reason to drop the packet only if its flow could not be judged, or if it cannot be an initiator's.
func (r *Room) allows(p *Passage, k key, rec record) (bool, packet.Reason) {
	v := r.judge(p, k, r.naming(p, k, rec.opened))
	if v == policy.TooCostly {
		return false, packet.FlowLimit
	}
	if p.answerOnly {
		return v == policy.Allow, packet.Denial(v)
	}
	return v == policy.Allow, 0
}
