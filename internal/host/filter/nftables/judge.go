package nftables

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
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
	// turned, in a flow's mark, says that the initiator is not the end that conntrack saw first.
	turned = 1 << 30
	// disputed says that the VM here, which the record has as the responder, may be the initiator. Either no SYN turned
	// the flow, but what may be an answer from a host that had forgotten it; or it is not turned, and the VM has sent a SYN.
	disputed = 1 << 31
	// latest is the key of stampOf that gives the stamp's short form.
	latest = 1<<32 - 1
	// attempts is how many transactions in a row must each fall within a few microseconds to drop a packet.
	attempts = 6
)

// A rule can keep nothing for the next, so during a verdict the packet's mark holds the variables.
const (
	shortStamp = 1<<16 - 1

	// Together these say which kind of entry to look for.
	kindShift, kindBits   = 16, 63 << kindShift
	sideShift, sideBits   = 22, 3 << sideShift
	phaseShift, phaseBits = 24, 7 << phaseShift

	pastLastGroup = 1 << 30
	allowed       = 1 << 31 // the list has the flow
)

// MaxGroups is the most groups that one VM can be in.
const MaxGroups = 16

// The kinds of peer, after the prefix lengths 0 to 32.
const (
	kindGroup     = 33
	kindException = 34
)

// A range of ports is stored as blocks whose sizes are powers of four.
const (
	portStep = 2
	// everyService stands for the number of fixed bits in a list that allows any protocol.
	everyService = 255
)

// assign writes some bits of the mark.
func assign(bits, value uint32) nft.Step { return mark.Becomes(with(mark, ^bits, value)) }

// role says where to find what a verdict needs.
type role struct {
	name                        string
	local, peer, protocol, port nft.Value
	// peerIsVM is the test that says that the peer's egress rules count. It is nil for an initiator.
	peerIsVM nft.Step
	// remember and forget keep the verdict with the flow, if there is one.
	remember, forget nft.Step
	// mayBeWrong says that the role is not certain in a disputed flow, so a refusal is not always final.
	mayBeWrong bool
}

func (p *program) roles() {
	original := func(key uint32, size int) nft.Value { return nft.CT(key, size, nft.Original) }
	first, second := original(unix.NFT_CT_SRC_IP, 4), original(unix.NFT_CT_DST_IP, 4)
	firstPort, secondPort := original(unix.NFT_CT_PROTO_SRC, 2), original(unix.NFT_CT_PROTO_DST, 2)
	tracked := func(name string, local, peer, port nft.Value, peerIsVM nft.Step, flags uint32) role {
		return role{
			name: name, local: local, peer: peer, protocol: flowProtocol, port: port, peerIsVM: peerIsVM,
			remember: flowMark.Becomes(with(mark, stampBits, flags)),
			// Stamps come round again after a week or more, longer than an idle flow is kept.
			forget: flowMark.Becomes(flowMark.And(nft.U32(turned | disputed))),
		}
	}
	typeAndCode, betweenVMs := nft.Payload(transport, 0, 2), replyZone.IsNot(0, 0)
	turnedResponder := tracked("turned_responder", first, second, firstPort, betweenVMs, turned)
	turnedResponder.mayBeWrong = true
	for _, r := range []role{
		tracked("initiator", first, second, secondPort, nil, 0),
		tracked("responder", second, first, secondPort, betweenVMs, 0),
		turnedResponder,
		tracked("turned_initiator", second, first, firstPort, nil, turned),
		{name: "first_initiator", local: first, peer: second, protocol: flowProtocol, port: secondPort},
		{name: "icmp_initiator", local: source, peer: dest, protocol: protocol, port: typeAndCode},
		{name: "icmp_responder", local: dest, peer: source, protocol: protocol, port: typeAndCode, peerIsVM: fromTunnel},
		{name: "tcp_initiator", local: source, peer: dest, protocol: protocol, port: destPort},
		{name: "tcp_responder", local: dest, peer: source, protocol: protocol, port: destPort, peerIsVM: fromTunnel},
		{name: "tcp_answer", local: source, peer: dest, protocol: protocol, port: sourcePort, peerIsVM: fromPort},
	} {
		p.verdict(r)
	}
}

// verdict makes a chain that returns with the allowed bit set, or does not return.
func (p *program) verdict(r role) {
	c := p.chain(r.name)
	for range attempts {
		c.Rule(nft.Jump(r.name+"_attempt")).Rule(isAllowed, scratch.Becomes(constant(0)), nft.Return)
	}
	c.Rule(nft.Drop)

	ask := func(side policy.Side) nft.Step {
		return slices.Concat(assign(^uint32(shortStamp), uint32(side)<<sideShift), nft.Jump(r.name+"_list"))
	}
	c = p.chain(r.name+"_attempt").Rule(mark.Becomes(constant(0)), mark.Becomes(stampOf.At(constant(latest))))
	if r.peerIsVM == nil {
		c.Rule(ask(policy.Sends))
	} else {
		c.Rule(ask(policy.Accepts)).Rule(isAllowed, r.peerIsVM, ask(policy.Reachable))
	}
	stillCurrent := mark.Becomes(stampOf.At(mark.And(nft.U32(shortStamp))))
	allow, refuse := slices.Concat(mark.Becomes(constant(allowed)), nft.Return), nft.Drop
	if r.mayBeWrong {
		c.Rule(isAllowed, bitsAre(flowMark, disputed, disputed), stillCurrent, flowMark.Becomes(with(mark, stampBits, turned|disputed)), allow)
		refuse = nft.Goto("refused_if_turned")
	}
	c.Rule(isAllowed, stillCurrent, r.remember, allow).
		Rule(stillCurrent, r.forget, refuse).
		Rule(mark.Becomes(constant(0)))

	p.list(r)
}

// list makes the chains that set the allowed bit if one allow list has the flow.
//
// Each map is read by one rule, which the others call. The kernel checks every element
// of a map against every rule that reads it, whenever either is added.
func (p *program) list(r role) {
	list, phase, groups := p.chain(r.name+"_list"), p.chain(r.name+"_phase"), p.chain(r.name+"_groups")
	group, entry, service := p.chain(r.name+"_group"), p.chain(r.name+"_entry"), p.chain(r.name+"_service")

	list.Rule(nft.Jump(phase.Name)).Rule(isAllowed, nft.Return)
	for n := uint32(1); n <= policy.Phases; n++ {
		list.Rule(assign(allowed|phaseBits, n<<phaseShift), nft.Jump(phase.Name)).Rule(bitsAre(mark, allowed, 0), nft.Return)
	}

	try := func(kind uint32, peer nft.Value) nft.Step {
		return slices.Concat(scratch.Becomes(peer), assign(kindBits, kind<<kindShift), nft.Jump(entry.Name))
	}
	phase.Rule(try(0, constant(0))).Rule(isAllowed, nft.Return).
		Rule(nft.Jump(groups.Name)).Rule(isAllowed, nft.Return).
		Rule(try(kindException, r.peer)).
		Rule(bitsAre(mark, sideBits, uint32(policy.Reachable)<<sideShift), nft.Return)
	for bits := uint8(32); bits > 0; bits-- {
		phase.Rule(try(uint32(bits), r.peer.And(prefixMask(bits))))
	}

	// The slot's number is where the kind goes.
	for n := range uint32(MaxGroups) {
		groups.Rule(assign(kindBits|pastLastGroup, n<<kindShift|pastLastGroup), nft.Jump(group.Name)).
			Rule(mark.And(nft.U32(pastLastGroup|allowed)).IsNot(nft.U32(0)...), nft.Return)
	}
	group.Rule(scratch.Becomes(sets[tenants].At(r.local)), scratch.Becomes(sets[slots].At(scratch, r.peer, mark.And(nft.U32(kindBits)))),
		assign(kindBits|pastLastGroup, kindGroup<<kindShift), nft.Goto(entry.Name))

	entry.Rule(scratch.Becomes(sets[entries].At(r.local, mark.And(nft.U32(kindBits|sideBits|phaseBits)), scratch)), nft.Goto(service.Name))

	found := slices.Concat(assign(allowed, allowed), nft.Return)
	service.Rule(isAllowed, nft.Return).
		Rule(nft.Join(scratch, constant(everyService), nft.Const([]byte{0}), nft.Const([]byte{0, 0})).In(sets[services]), found)
	for bits := 16; bits >= 0; bits -= portStep {
		port := r.port.And(portBytes(0xffff << (16 - bits)))
		service.Rule(nft.Join(scratch, constant(uint32(bits)), r.protocol, port).In(sets[services]), found)
	}
}
