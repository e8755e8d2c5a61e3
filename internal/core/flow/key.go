package flow

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// way says who opened a flow. Only a flow to the outside is recorded as outbound.
type way bool

const (
	inbound  way = false // the peer
	outbound way = true  // the Room's VM
)

// key names a flow. It names the peer by identity as well as by address, so it means nothing to an address's next owner.
type key struct {
	peerVM   id.VM
	peerAddr policy.Addr
	// caller is the initiator's port, or an echo's identifier. service is what rules match.
	caller, service uint16
	proto           uint8
	way             way
}

func (k key) peer() policy.End { return policy.End{Addr: k.peerAddr, VM: k.peerVM} }

// flowWith is the flow that the key names in a VM's Room.
func (k key) flowWith(vm policy.End) policy.Flow {
	f := policy.Flow{From: k.peer(), To: vm, Proto: policy.Proto(k.proto), Port: k.service}
	if k.way == outbound {
		f.From, f.To = f.To, f.From
	}
	return f
}

// keyOfCall is the flow in which the packet would be the initiator's, and whether anything can answer it.
func keyOfCall(h *packet.Header, peer policy.End, way way) (k key, answerable bool) {
	k = key{peerVM: peer.VM, peerAddr: peer.Addr, caller: h.SrcPort, service: h.DstPort, proto: h.Proto, way: way}
	if h.Proto != packet.ICMP {
		return k, true
	}
	k.caller, k.service = h.EchoID, policy.ICMPPort(h.Type, h.Code)
	return k, h.Type == packet.EchoRequest
}

// keyOfAnswer is the flow in which the packet would be the responder's, if there can be one.
func keyOfAnswer(h *packet.Header, peer policy.End, way way) (key, bool) {
	call := *h
	call.SrcPort, call.DstPort, call.Type = h.DstPort, h.SrcPort, packet.EchoRequest
	k, _ := keyOfCall(&call, peer, way)
	return k, h.Proto != packet.ICMP || h.Type == packet.EchoReply
}
