package nftables

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/filter/nftables/nft"
	"github.com/palisade-cloud/palisade/internal/policy"
)

// The bits of a packet's tracking state.
const (
	stateRelated    = 4
	stateUntracked  = 1 | 64 // invalid, or exempt
	statusConfirmed = 1 << 3
)

var (
	flowMark  = nft.CT(unix.NFT_CT_MARK, 4)
	flowState = nft.CT(unix.NFT_CT_STATE, 4)
	direction = nft.CT(unix.NFT_CT_DIRECTION, 1)
	replyZone = nft.CT(unix.NFT_CT_ZONE, 2, nft.Reply)

	untracked = flowState.And(nft.U32(stateUntracked)).IsNot(nft.U32(0)...)
	// unconfirmed tests that no packet of the flow has passed.
	unconfirmed = bitsAre(nft.CT(unix.NFT_CT_STATUS, 4), statusConfirmed, 0)
	isTurned    = bitsAre(flowMark, turned, turned)
	isAllowed   = bitsAre(mark, allowed, allowed)
)

// admit decides which end of a packet's flow the VM on this host is, and has the flow judged.
//
// The responder's host judges a whole flow, both ways. A packet that comes through the
// tunnel as the initiator's is judged as such whatever tracking says, and one that comes as a
// reply has been judged by its sender. So no packet passes on two egress rules alone.
func (p *program) admit() {
	p.hook("admit", "filter", unix.NF_INET_PRE_ROUTING, afterTracking).
		Rule(bitsAre(mark, markStage|markLocal, markOurs|markDirect|markLocal), nft.Goto("to_neighbour")).
		Rule(bitsAre(mark, markStage, markOurs), fromPort, nft.Goto("to_tunnel")).
		Rule(bitsAre(mark, markStage, markOurs), nft.Goto("from_tunnel")).
		Rule(bitsAre(mark, markStage, markOurs|markDirect), fromPort, nft.Goto("to_outside")).
		Rule(bitsAre(mark, markStage, markOurs|markDirect), nft.Goto("from_outside")).
		Rule(flowZone.In(sets[zones]), nft.Goto("from_outside")) // an answer to the host's address

	pass := func(zone nft.Value, flags uint32) nft.Step {
		return slices.Concat(marking(zone, markJudged|flags), nft.Accept)
	}
	asInitiator := bitsAre(mark, markReply, 0)
	passLone := func(local nft.Value, flags uint32) nft.Step {
		return slices.Concat(isAllowed, mark.Becomes(sets[locals].At(local)), pass(mark, flags))
	}

	// Conntrack starts no flow for an ICMP message that asks nothing, and disowns a TCP segment
	// that surprises it. Such a packet is judged by itself, as if it opened a flow.
	alone := func(name, role string, may, pass nft.Step) {
		p.chain(name).
			Rule(may, protocol.Is(unix.IPPROTO_ICMP), nft.Jump("icmp_"+role)).
			Rule(may, protocol.Is(unix.IPPROTO_TCP), nft.Jump("tcp_"+role)).
			Rule(pass).
			Rule(nft.Drop)
	}
	alone("lone_to_tunnel", "initiator", nil, passLone(source, 0))
	alone("lone_from_tunnel", "responder", asInitiator, passLone(dest, 0))
	alone("lone_from_outside", "responder", nil, passLone(dest, markDirect))

	judged(p.chain("to_tunnel").Rule(untracked, nft.Goto("lone_to_tunnel")), "sent", nft.Goto("send"))
	p.chain("send").
		Rule(direction.Is(nft.Reply), pass(flowZone, markReply)).
		Rule(isTurned, pass(flowZone, markReply)).
		Rule(pass(flowZone, 0))

	judged(p.chain("from_tunnel").
		Rule(untracked, nft.Goto("lone_from_tunnel")).
		Rule(bitsAre(mark, markReply, markReply), unconfirmed, nft.Drop).
		Rule(asInitiator, direction.Is(nft.Reply), bitsAre(flowMark, turned, 0), nft.Goto("turn")),
		"received", pass(flowZone, 0))
	p.chain("turn").
		Rule(bitsAre(flowState, stateRelated, 0), nft.Jump("turned_responder")).
		Rule(isAllowed, pass(flowZone, 0)).
		Rule(nft.Drop)

	judged(p.chain("to_neighbour").Rule(untracked, nft.Goto("lone_to_tunnel")),
		"responder", slices.Concat(mark.Becomes(sets[locals].At(dest)), pass(mark, markDirect|markLocal)))

	// Link-local addresses are the host's own business, and often give out its credentials.
	linkLocal := policy.PrefixFrom(netip.MustParsePrefix("169.254.0.0/16"))
	judged(p.chain("to_outside").
		Rule(untracked, nft.Drop).
		Rule(nft.Join(inName, flowZone).NotIn(sets[sockets]), nft.Drop). // a flow of the address's last owner
		Rule(inPrefix(dest, linkLocal), nft.Drop).
		Rule(isUDP, destPort.Is(portBytes(p.tunnel.Port)...), nft.Drop),
		"sent", pass(flowZone, markDirect))

	judged(p.chain("from_outside").
		Rule(source.In(sets[reserved]), nft.Drop).
		Rule(nft.Jump(poolSource)).
		Rule(untracked, nft.Goto("lone_from_outside")).
		Rule(replyZone.IsNot(0, 0), nft.Drop), // an ICMP error about a flow between VMs
		"received", pass(flowZone, markDirect))

	for _, way := range []struct {
		name      string
		responder byte // the direction of the packet, if the VM here is its flow's responder
	}{{"sent", nft.Reply}, {"received", nft.Original}} {
		p.chain(way.name).
			Rule(isTurned, nft.Goto("turned_responder")).
			Rule(direction.Is(way.responder), nft.Goto("responder")).
			Rule(nft.Goto("initiator"))
	}
	p.roles()
}

// judged ends a chain with a verdict, by the flow's stamp if it can.
func judged(c *nft.Chain, way string, pass nft.Step) {
	c.Rule(flowMark.And(nft.U32(stampBits)).In(currentStamp), pass).
		Rule(nft.Jump(way)).
		Rule(isAllowed, pass).
		Rule(nft.Drop)
}
