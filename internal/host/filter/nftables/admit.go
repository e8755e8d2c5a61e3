package nftables

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
)

// The bits of a packet's tracking state.
const (
	stateRelated    = 4
	stateUntracked  = 1 | 64 // invalid, or exempt
	statusAnswered  = 1 << 1
	statusConfirmed = 1 << 3
)

const (
	tcpSYN, tcpACK = 0x02, 0x10
	// callLife is how long an admitted SYN waits for its answer. A repeated SYN starts it again.
	callLife = time.Minute
	// strayLife is twice as long as conntrack keeps, by default, a flow that began with no SYN and has had no answer.
	strayLife = 10 * time.Minute
)

func tcpFlagsAre(mask, want byte) nft.Step {
	return slices.Concat(isTCP, nft.Payload(transport, 13, 1).And([]byte{mask}).Is(want))
}

// sentCall and receivedCall are a packet's key in calls, dials and strays.
func sentCall(zone nft.Value) nft.Value { return nft.Join(zone, source, sourcePort, dest, destPort) }
func receivedCall(zone nft.Value) nft.Value {
	return nft.Join(zone, dest, destPort, source, sourcePort)
}

var (
	isSYN = tcpFlagsAre(tcpSYN|tcpACK, tcpSYN)

	flowMark     = nft.CT(unix.NFT_CT_MARK, 4)
	flowState    = nft.CT(unix.NFT_CT_STATE, 4)
	direction    = nft.CT(unix.NFT_CT_DIRECTION, 1)
	flowProtocol = nft.CT(unix.NFT_CT_PROTOCOL, 1)
	replyZone    = nft.CT(unix.NFT_CT_ZONE, 2, nft.Reply)

	untracked = flowState.And(nft.U32(stateUntracked)).IsNot(nft.U32(0)...)
	// unconfirmed tests that no packet of the flow has passed.
	unconfirmed = bitsAre(nft.CT(unix.NFT_CT_STATUS, 4), statusConfirmed, 0)
	unanswered  = bitsAre(nft.CT(unix.NFT_CT_STATUS, 4), statusAnswered, 0)
	isTurned    = bitsAre(flowMark, turned, turned)
	notTurned   = bitsAre(flowMark, turned, 0)
	isAllowed   = bitsAre(mark, allowed, allowed)
	isRelated   = bitsAre(flowState, stateRelated, stateRelated)
	dispute     = flowMark.Becomes(with(flowMark, ^uint32(disputed), disputed))
	settle      = flowMark.Becomes(with(flowMark, ^uint32(disputed), 0))
	// inDoubt tests that the flow was turned by a packet that need not have opened it.
	inDoubt = bitsAre(flowMark, turned|disputed, turned|disputed)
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
	asInitiator, asReply := bitsAre(mark, markReply, 0), bitsAre(mark, markReply, markReply)
	passLone := func(local nft.Value, flags uint32) nft.Step {
		return slices.Concat(isAllowed, mark.Becomes(sets[locals].At(local)), pass(mark, flags))
	}

	// Conntrack starts no flow for an ICMP message that asks nothing, and disowns a TCP segment
	// that surprises it. Such a packet is judged by itself, as if it opened a flow.
	alone := func(name, role string, may, pass nft.Step) {
		p.chain(name).
			Rule(may, protocol.Is(unix.IPPROTO_ICMP), nft.Jump("icmp_"+role)).
			Rule(may, isTCP, nft.Jump("tcp_"+role)).
			Rule(pass).
			Rule(nft.Drop)
	}
	alone("lone_to_tunnel", "initiator", nil, passLone(source, 0))
	alone("lone_from_tunnel", "responder", asInitiator, passLone(dest, 0))
	alone("lone_from_outside", "responder", nil, passLone(dest, markDirect))

	// A VM's stray segment leaves a flow that has the VM as its initiator. Conntrack then disowns a SYN
	// to those ports, and the SYN-ACK, so neither can turn the flow. The SYN is noted in calls instead.
	// That admits nothing: it only has what the VM sends back judged as the responder's.
	p.chain("lone_call").
		Rule(nft.Jump("tcp_responder")).
		Rule(isAllowed, scratch.Becomes(sets[locals].At(dest)),
			calls.Keep(receivedCall(scratch.And(nft.U32(markZone))), callLife)).
		Rule(scratch.Becomes(constant(0)), passLone(dest, 0)).
		Rule(nft.Drop)
	answersCall := slices.Concat(tcpFlagsAre(tcpACK, tcpACK), sentCall(markedZone).In(calls))
	p.chain("lone_answer").Rule(nft.Jump("tcp_answer")).Rule(passLone(source, markReply)).Rule(nft.Drop)
	p.chain("answer").Rule(nft.Jump("turned_responder")).Rule(isAllowed, nft.Goto("send")).Rule(nft.Drop)
	p.chain("untracked_from_tunnel").
		Rule(asInitiator, isSYN, nft.Goto("lone_call")).
		// If the stray segment was let in here, this host disowns the SYN-ACK too. It passes only as that segment did.
		Rule(tcpFlagsAre(tcpSYN|tcpACK, tcpSYN|tcpACK), assign(markReply, 0)).
		Rule(nft.Goto("lone_from_tunnel"))

	// The caller's host has a flow too if it let the stray segment in, and there the SYN is noted in dials. What the VM
	// then sends goes by itself, as the initiator's, for the peer's host to judge. That host's first reply turns the flow.
	// A SYN that finds dials full is dropped, or its connection could outlive a revocation.
	p.chain("lone_dial").
		Rule(nft.Jump("tcp_initiator")).
		Rule(isAllowed, scratch.Becomes(sets[locals].At(source)),
			dials.Keep(sentCall(scratch.And(nft.U32(markZone))), callLife),
			scratch.Becomes(constant(0)), passLone(source, 0)).
		Rule(nft.Drop)
	p.chain("tcp_reply").
		Rule(tcpFlagsAre(tcpSYN, tcpSYN), settle, dials.Forget(sentCall(markedZone))). // The peer has called since.
		Rule(tcpFlagsAre(tcpSYN, 0), sentCall(markedZone).In(dials), dispute).
		Rule(bitsAre(flowMark, disputed, disputed), nft.Goto("lone_to_tunnel"))

	judged(p.chain("to_tunnel").
		Rule(untracked, answersCall, nft.Goto("lone_answer")).
		Rule(untracked, isSYN, nft.Goto("lone_dial")).
		Rule(untracked, nft.Goto("lone_to_tunnel")).
		Rule(isTCP, direction.Is(nft.Reply), notTurned, nft.Jump("tcp_reply")).
		Rule(unanswered, notTurned, answersCall, nft.Goto("answer")),
		"sent", nft.Goto("send"))
	p.chain("send").
		Rule(direction.Is(nft.Reply), notTurned, pass(flowZone, markReply)).
		Rule(direction.Is(nft.Original), isTurned, pass(flowZone, markReply)).
		Rule(pass(flowZone, 0))

	wasCalled := slices.Concat(isTCP, receivedCall(flowZone).In(calls))
	judged(p.chain("from_tunnel").
		Rule(untracked, nft.Goto("untracked_from_tunnel")).
		Rule(isRelated, nft.Jump("error_sender")).
		Rule(asReply, unconfirmed, nft.Drop).
		Rule(asInitiator, direction.Is(nft.Reply), notTurned, nft.Goto("turn_to_turned_responder")).
		Rule(asInitiator, direction.Is(nft.Original), isTurned, nft.Goto("turn_to_responder")).
		Rule(asReply, direction.Is(nft.Original), notTurned, isTCP, nft.Goto("turn_to_turned_initiator")).
		Rule(inDoubt, nft.Jump("received_in_doubt")),
		"received", pass(flowZone, 0))
	for _, role := range []string{"turned_responder", "responder", "turned_initiator"} {
		c := p.chain("turn_to_"+role).Rule(bitsAre(flowState, stateRelated, 0), nft.Jump(role))
		if role == "turned_responder" {
			c.Rule(isAllowed, isSYN, pass(flowZone, 0)).
				Rule(isAllowed, wasCalled, pass(flowZone, 0)).
				Rule(isAllowed, flowProtocol.IsNot(unix.IPPROTO_ICMP), dispute)
		}
		c.Rule(isAllowed, pass(flowZone, 0)).Rule(nft.Drop)
	}

	// A flow in doubt also passes the way that it was first seen: what the VM sends goes as the initiator's, for the
	// peer's host to judge, and that host's replies are let in. The flow stays turned and gets no stamp from this.
	// If it turned back, a packet that another core was judging at that moment could pass on two egress rules alone.
	p.chain("refused_if_turned").Rule(fromPort, inDoubt, nft.Goto("as_first_seen")).Rule(nft.Drop)
	p.chain("received_in_doubt").
		Rule(asReply, direction.Is(nft.Reply), nft.Goto("as_first_seen")).
		Rule(asInitiator, wasCalled, settle)
	p.chain("as_first_seen").Rule(nft.Jump("first_initiator")).Rule(isAllowed, pass(flowZone, 0)).Rule(nft.Drop)

	judged(p.chain("to_neighbour").Rule(untracked, nft.Goto("lone_to_tunnel")),
		"responder", slices.Concat(mark.Becomes(sets[locals].At(dest)), pass(mark, markDirect|markLocal)))

	// To the outside a stray segment's flow is masqueraded, and conntrack would take a later caller's answers for
	// part of it. So the flow is noted in strays, an admitted call on its ports in calls, and classify does the rest.
	meetsStray := receivedCall(flowZone).In(strays)
	p.chain("outside_call").
		Rule(nft.Jump("received")).
		Rule(isAllowed, calls.Keep(receivedCall(flowZone), strayLife)).
		Rule(isAllowed, pass(flowZone, markDirect)).
		Rule(nft.Drop)

	// Link-local addresses are the host's own business, and often give out its credentials.
	linkLocal := policy.PrefixFrom(netip.MustParsePrefix("169.254.0.0/16"))
	judged(p.chain("to_outside").
		Rule(untracked, nft.Drop).
		Rule(nft.Join(inName, flowZone).NotIn(sets[sockets]), nft.Drop). // a flow of the address's last owner, or of no zone
		Rule(inPrefix(dest, linkLocal), nft.Drop).
		Rule(isUDP, destPort.Is(portBytes(p.tunnel.Port)...), nft.Drop).
		Rule(unanswered, direction.Is(nft.Original), tcpFlagsAre(tcpSYN, 0), strays.Keep(sentCall(flowZone), strayLife)),
		"sent", pass(flowZone, markDirect))

	judged(p.chain("from_outside").
		Rule(source.In(sets[reserved]), nft.Drop).
		Rule(nft.Jump(poolSource)).
		Rule(untracked, nft.Goto("lone_from_outside")).
		Rule(replyZone.IsNot(0, 0), nft.Drop). // an ICMP error about a flow between VMs
		Rule(unconfirmed, isTCP, meetsStray, nft.Goto("outside_call")),
		"received", pass(flowZone, markDirect))

	for _, way := range []struct {
		name      string
		responder byte // the direction of the packet, if the VM here is its flow's responder
	}{{"sent", nft.Reply}, {"received", nft.Original}} {
		p.chain(way.name).
			Rule(isTurned, direction.Is(way.responder), nft.Goto("turned_initiator")).
			Rule(isTurned, nft.Goto("turned_responder")).
			Rule(direction.Is(way.responder), nft.Goto("responder")).
			Rule(nft.Goto("initiator"))
	}
	p.errorSender()
	p.roles()
}

// errorSender has an ICMP error judged by itself, unless it comes from the other end of the flow that it quotes.
// Conntrack relates an error from any sender. A rule cannot compare two values, so they are XORed bit by bit.
func (p *program) errorSender() {
	c := p.chain("error_sender").
		Rule(direction.Is(nft.Original), scratch.Becomes(nft.CT(unix.NFT_CT_SRC_IP, 4, nft.Original))).
		Rule(direction.Is(nft.Reply), scratch.Becomes(nft.CT(unix.NFT_CT_DST_IP, 4, nft.Original)))
	for n := range 32 {
		bit := uint32(1) << n
		c.Rule(bitsAre(source, bit, bit), scratch.Becomes(with(scratch, ^uint32(0), bit)))
	}
	c.Rule(scratch.IsNot(nft.U32(0)...), nft.Goto("lone_from_tunnel"))
}

// judged ends a chain with a verdict, by the flow's stamp if it can.
func judged(c *nft.Chain, way string, pass nft.Step) {
	c.Rule(flowMark.And(nft.U32(stampBits)).In(currentStamp), pass).
		Rule(nft.Jump(way)).
		Rule(isAllowed, pass).
		Rule(nft.Drop)
}
