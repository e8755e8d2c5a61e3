package nftables

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/filter/nftables/nft"
	"github.com/palisade-cloud/palisade/internal/policy"
)

// The stamp numbers the states of the sets. It serves twice:
//
// A verdict takes many lookups, and a transaction can fall between two of them. So it
// counts only if the stamp at its start is still current at its end, and is otherwise made again.
//
// A flow's conntrack mark keeps the stamp under which it was last allowed, and its
// packets need no other verdict while that is current.
const (
	stampBits = 1<<30 - 1
	// turned, in a flow's mark, says that the VM here sent first, and then admitted the other end as the initiator.
	turned = 1 << 30
	// allowed, in a packet's mark during a verdict, says that a list has the flow.
	allowed = 1 << 31
	// inGroup, there too, says for a moment that the peer has one more group.
	inGroup = 1 << 30
	// attempts is how many transactions in a row must each fall within a few microseconds to drop a packet.
	attempts = 6
)

// MaxGroups is the most groups that one VM can be in.
const MaxGroups = 16

// The kinds of peer in an entry's key, after the prefix lengths 0 to 32.
const (
	kindGroup     = 33
	kindException = 34
)

func entryKind(side policy.Side, kind uint8) uint32 { return uint32(side)<<8 | uint32(kind) }

// A range of ports is stored as blocks whose sizes are powers of four.
const (
	portStep = 2
	// everyService stands for the number of fixed bits in a list that allows any protocol.
	everyService = 255
)

// The bits of a packet's tracking state.
const (
	stateRelated   = 4
	stateUntracked = 1 | 64 // invalid, or exempt
)

var (
	flowMark  = nft.CT(unix.NFT_CT_MARK, 4)
	flowState = nft.CT(unix.NFT_CT_STATE, 4)
	direction = nft.CT(unix.NFT_CT_DIRECTION, 1)
	replyZone = nft.CT(unix.NFT_CT_ZONE, 2, nft.Reply)

	untracked = flowState.And(nft.U32(stateUntracked)).IsNot(nft.U32(0)...)
	isTurned  = bitsAre(flowMark, turned, turned)
	isAllowed = bitsAre(mark, allowed, allowed)
)

// admit decides which end of a packet's flow the VM on this host is, and has the flow judged.
//
// The responder's host judges a whole flow, both ways. A packet that comes through the
// tunnel as the initiator's is judged as such whatever tracking says, and one that comes as a
// reply has been judged by its sender. So no packet passes on two egress rules alone.
func (p *program) admit() {
	p.hook("admit", "filter", unix.NF_INET_PRE_ROUTING, afterTracking).
		Rule(bitsAre(mark, markStage, markOurs), fromPort, nft.Goto("to_tunnel")).
		Rule(bitsAre(mark, markStage, markOurs), nft.Goto("from_tunnel")).
		Rule(bitsAre(mark, markStage, markOurs|markOutside), fromPort, nft.Goto("to_outside")).
		Rule(bitsAre(mark, markStage, markOurs|markOutside), nft.Goto("from_outside")).
		Rule(flowZone.In(sets[zones]), nft.Goto("from_outside")) // an answer to the host's address

	pass := func(zone nft.Value, flags uint32) nft.Step {
		return slices.Concat(marking(zone, markJudged|flags), nft.Accept)
	}
	isICMP, asInitiator := protocol.Is(unix.IPPROTO_ICMP), bitsAre(mark, markReply, 0)
	passLone := func(local nft.Value, flags uint32) nft.Step {
		return slices.Concat(isAllowed, mark.Becomes(sets[locals].At(local)), pass(mark, flags))
	}

	// Conntrack starts no flow for an ICMP message that asks nothing, so such a packet is judged by itself.
	p.chain("lone_to_tunnel").Rule(isICMP, nft.Jump("lone_initiator")).Rule(passLone(source, 0)).Rule(nft.Drop)
	p.chain("lone_from_tunnel").Rule(isICMP, asInitiator, nft.Jump("lone_responder")).Rule(passLone(dest, 0)).Rule(nft.Drop)
	p.chain("lone_from_outside").Rule(isICMP, nft.Jump("lone_responder")).Rule(passLone(dest, markOutside)).Rule(nft.Drop)

	judged(p.chain("to_tunnel").Rule(untracked, nft.Goto("lone_to_tunnel")), "sent", nft.Goto("send"))
	p.chain("send").
		Rule(direction.Is(nft.Reply), pass(flowZone, markReply)).
		Rule(isTurned, pass(flowZone, markReply)).
		Rule(pass(flowZone, 0))

	judged(p.chain("from_tunnel").
		Rule(untracked, nft.Goto("lone_from_tunnel")).
		Rule(direction.Is(nft.Original), bitsAre(mark, markReply, markReply), nft.Drop).
		Rule(asInitiator, direction.Is(nft.Reply), bitsAre(flowMark, turned, 0), nft.Goto("turn")),
		"received", pass(flowZone, 0))
	p.chain("turn").
		Rule(bitsAre(flowState, stateRelated, 0), nft.Jump("turned_responder")).
		Rule(isAllowed, pass(flowZone, 0)).
		Rule(nft.Drop)

	// Link-local addresses are the host's own business, and often give out its credentials.
	linkLocal := policy.PrefixFrom(netip.MustParsePrefix("169.254.0.0/16"))
	judged(p.chain("to_outside").
		Rule(untracked, nft.Drop).
		Rule(nft.Join(inName, flowZone).NotIn(sets[sockets]), nft.Drop). // a flow of the address's last owner
		Rule(inPrefix(dest, linkLocal), nft.Drop).
		Rule(isUDP, destPort.Is(portBytes(p.tunnel.Port)...), nft.Drop),
		"sent", pass(flowZone, markOutside))

	judged(p.chain("from_outside").
		Rule(source.In(sets[reserved]), nft.Drop).
		Rule(nft.Jump(poolSource)).
		Rule(untracked, nft.Goto("lone_from_outside")).
		Rule(replyZone.IsNot(0, 0), nft.Drop), // an ICMP error about a flow between VMs
		"received", pass(flowZone, markOutside))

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

// role says where to find what a verdict needs.
type role struct {
	name                        string
	local, peer, protocol, port nft.Value
	// peerIsVM is the test that says that the peer's egress rules count. It is nil for an initiator.
	peerIsVM nft.Step
	// remember and forget keep the verdict with the flow, if there is one.
	remember, forget nft.Step
}

func (p *program) roles() {
	original := func(key uint32, size int) nft.Value { return nft.CT(key, size, nft.Original) }
	first, second := original(unix.NFT_CT_SRC_IP, 4), original(unix.NFT_CT_DST_IP, 4)
	firstPort, secondPort := original(unix.NFT_CT_PROTO_SRC, 2), original(unix.NFT_CT_PROTO_DST, 2)
	tracked := func(name string, local, peer, port nft.Value, peerIsVM nft.Step, flags uint32) role {
		return role{
			name: name, local: local, peer: peer, protocol: nft.CT(unix.NFT_CT_PROTOCOL, 1), port: port, peerIsVM: peerIsVM,
			remember: flowMark.Becomes(with(mark, stampBits, flags)),
			// Stamps come round again after a week or more, longer than an idle flow is kept.
			forget: flowMark.Becomes(flowMark.And(nft.U32(turned))),
		}
	}
	typeAndCode, betweenVMs := nft.Payload(transport, 0, 2), replyZone.IsNot(0, 0)
	for _, r := range []role{
		tracked("initiator", first, second, secondPort, nil, 0),
		tracked("responder", second, first, secondPort, betweenVMs, 0),
		tracked("turned_responder", first, second, firstPort, betweenVMs, turned),
		{name: "lone_initiator", local: source, peer: dest, protocol: protocol, port: typeAndCode},
		{name: "lone_responder", local: dest, peer: source, protocol: protocol, port: typeAndCode, peerIsVM: fromTunnel},
	} {
		p.verdict(r)
	}
}

// verdict makes a chain that returns with the allowed bit set, or drops.
func (p *program) verdict(r role) {
	c := p.chain(r.name)
	for range attempts {
		c.Rule(nft.Jump(r.name+"_attempt")).Rule(isAllowed, scratch.Becomes(constant(0)), nft.Return)
	}
	c.Rule(nft.Drop)

	c = p.chain(r.name+"_attempt").Rule(mark.Becomes(constant(0)), mark.Becomes(stampOf.At(constant(0))))
	if r.peerIsVM == nil {
		c.Rule(nft.Jump(p.list(r, policy.Sends, "_sends")))
	} else {
		c.Rule(nft.Jump(p.list(r, policy.Accepts, "_accepts")))
		c.Rule(isAllowed, r.peerIsVM, mark.Becomes(mark.And(nft.U32(stampBits))), nft.Jump(p.list(r, policy.Reachable, "_reachable")))
	}
	c.Rule(mark.And(nft.U32(stampBits)).NotIn(currentStamp), mark.Becomes(constant(0)), nft.Return).
		Rule(isAllowed, r.remember, nft.Return).
		Rule(r.forget, nft.Drop)

	// The service list is in scratch.
	found := slices.Concat(mark.Becomes(with(mark, stampBits, allowed)), nft.Return)
	c = p.chain(r.name+"_service").
		Rule(isAllowed, nft.Return).
		Rule(nft.Join(scratch, constant(everyService), nft.Const([]byte{0}), nft.Const([]byte{0, 0})).In(sets[services]), found)
	for bits := 16; bits >= 0; bits -= portStep {
		port := r.port.And(portBytes(0xffff << (16 - bits)))
		c.Rule(nft.Join(scratch, constant(uint32(bits)), r.protocol, port).In(sets[services]), found)
	}
}

// list makes a chain that sets the allowed bit if any entry of one list has the flow.
func (p *program) list(r role, side policy.Side, suffix string) string {
	try := func(kind uint8, peer nft.Value) nft.Step {
		return slices.Concat(scratch.Becomes(sets[entries].At(r.local, constant(entryKind(side, kind)), peer)), nft.Jump(r.name+"_service"))
	}
	groups := p.chain(r.name + suffix + "_groups")
	for n := range uint32(MaxGroups) {
		groups.Rule(scratch.Becomes(sets[tenants].At(r.local)), scratch.Becomes(sets[slots].At(scratch, r.peer, constant(n))),
			mark.Becomes(with(mark, ^uint32(inGroup), inGroup))).
			Rule(bitsAre(mark, inGroup, 0), nft.Return).
			Rule(mark.Becomes(with(mark, ^uint32(inGroup), 0)), try(kindGroup, scratch))
	}

	c := p.chain(r.name + suffix)
	if side != policy.Reachable {
		c.Rule(try(0, constant(0))).Rule(isAllowed, nft.Return)
	}
	c.Rule(nft.Jump(groups.Name)).Rule(isAllowed, nft.Return).Rule(try(kindException, r.peer))
	for bits := uint8(32); bits > 0 && side != policy.Reachable; bits-- {
		c.Rule(try(bits, r.peer.And(prefixMask(bits))))
	}
	return c.Name
}
