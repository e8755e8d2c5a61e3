package nftables

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
)

// A packet's mark, between the chains. Only a judged packet has a route, so a host without these rules forwards nothing.
const (
	markOurs    = 0x1a100000
	markOursAll = 0xfff00000
	markJudged  = 0x00080000
	markDirect  = 0x00040000 // it does not use the tunnel: the other end is outside, or on this host
	markReply   = 0x00020000 // in the tunnel, the packet is the responder's
	markLocal   = 0x00010000 // both ends are on this host
	markZone    = 0x0000ffff // the zone of the VM on this host

	markStage = markOursAll | markJudged | markDirect
)

// The flags in the first byte of a tunnelled frame's source address. See packet.Role.
const (
	macReply     = 0x04
	macSure      = 0x08
	macByAddress = 0x10
)

const (
	network   = unix.NFT_PAYLOAD_NETWORK_HEADER
	transport = unix.NFT_PAYLOAD_TRANSPORT_HEADER
)

var (
	mark     = nft.Meta(unix.NFT_META_MARK, 4)
	scratch  = nft.Meta(unix.NFT_META_PRIORITY, 4)
	inName   = nft.Meta(unix.NFT_META_IIFNAME, unix.IFNAMSIZ)
	outName  = nft.Meta(unix.NFT_META_OIFNAME, unix.IFNAMSIZ)
	protocol = nft.Meta(unix.NFT_META_L4PROTO, 1)

	sourceMAC  = nft.Payload(unix.NFT_PAYLOAD_LL_HEADER, 6, 6)
	source     = nft.Payload(network, 12, 4)
	dest       = nft.Payload(network, 16, 4)
	sourcePort = nft.Payload(transport, 0, 2)
	destPort   = nft.Payload(transport, 2, 2)

	// A VXLAN datagram, counted from its UDP header.
	innerTenant    = nft.Payload(transport, 12, 4)
	innerDestMAC   = nft.Payload(transport, 16, 6)
	innerSourceMAC = nft.Payload(transport, 22, 6)
	innerFlags     = nft.Payload(transport, 22, 1)
	innerType      = nft.Payload(transport, 28, 2)
	innerSource    = nft.Payload(transport, 42, 4)
	innerDest      = nft.Payload(transport, 46, 4)

	// A zone has 16 bits. The kernel pads it with zeros, and takes it from the first
	// two bytes of a mark: on a little-endian machine both are plain numbers.
	flowZone     = nft.CT(unix.NFT_CT_ZONE, 4, nft.Original)
	markedZone   = mark.And(nft.U32(markZone))
	zoneBothWays = nft.CT(unix.NFT_CT_ZONE, 4).Becomes(markedZone)

	fromPort   = inName.Is([]byte(portPrefix)...)
	toPort     = outName.Is([]byte(portPrefix)...)
	fromTunnel = inName.Is(interfaceName(tunnelName)...)
	toTunnel   = outName.Is(interfaceName(tunnelName)...)
	isTCP      = protocol.Is(unix.IPPROTO_TCP)
	isUDP      = protocol.Is(unix.IPPROTO_UDP)
)

func constant(n uint32) nft.Value { return nft.Const(nft.U32(n)) }

func bitsAre(v nft.Value, mask, want uint32) nft.Step {
	return v.And(nft.U32(mask)).Is(nft.U32(want)...)
}

func with(v nft.Value, keep, set uint32) nft.Value { return v.Bits(nft.U32(keep), nft.U32(set)) }

func marking(zone nft.Value, flags uint32) nft.Step {
	return mark.Becomes(with(zone, markZone, markOurs|flags))
}

func addrBytes(a policy.Addr) []byte { return binary.BigEndian.AppendUint32(nil, uint32(a)) }
func portBytes(p uint16) []byte      { return binary.BigEndian.AppendUint16(nil, p) }

func prefixMask(bits uint8) []byte { return addrBytes(^policy.Addr(0) << (32 - bits)) }

func inPrefix(addr nft.Value, p policy.Prefix) nft.Step {
	return addr.And(prefixMask(p.Bits)).Is(addrBytes(p.Addr)...)
}

// program is the table's rules. They are the same whatever the policy.
type program struct {
	tunnel    policy.Endpoint
	flowLimit uint32
	chains    []*nft.Chain
}

func (p *program) chain(name string) *nft.Chain {
	c := &nft.Chain{Name: name}
	p.chains = append(p.chains, c)
	return c
}

func (p *program) hook(name, kind string, number uint32, priority int32) *nft.Chain {
	c := p.chain(name)
	c.Hook = &nft.Hook{Type: kind, Number: number, Priority: priority}
	return c
}

// The places of the chains among the kernel's own steps.
const (
	beforeReassembly = -450
	afterTracking    = -150
	sourceNAT        = 100
)

func buildChains(tunnel policy.Endpoint, flowLimit uint32) []*nft.Chain {
	p := &program{tunnel: tunnel, flowLimit: flowLimit}
	p.classify()
	p.admit()
	p.forward()
	p.encapsulate()
	p.decapsulate()
	return p.chains
}

func gateChain() *nft.Chain {
	c := &nft.Chain{Name: "tunnel", Hook: &nft.Hook{Type: "filter", Number: unix.NF_NETDEV_INGRESS, Device: tunnelName}}
	return c.Rule(bitsAre(mark, markStage, markOurs), nft.Meta(unix.NFT_META_PKTTYPE, 1).Becomes(nft.Const([]byte{unix.PACKET_HOST})))
}

// classify finds the VM on this host that a packet belongs to, and gives the packet that VM's
// zone. It runs before reassembly, so that no VM can add a fragment to another's datagram.
//
// A flow between VMs is in the zone both ways. A flow with the outside is in it only in
// its original direction, since its answers come back to the host's address.
// Two VMs of a tenant on this host share a zone of their own, which ends with either.
func (p *program) classify() {
	const moreFragments = 0x20
	notFirstFragment := nft.Payload(network, 6, 1).And([]byte{moreFragments}).Is(0)
	zoneOneWay := flowZone.Becomes(markedZone)
	p.hook("classify", "filter", unix.NF_INET_PRE_ROUTING, beforeReassembly).
		Rule(fromPort, nft.Goto("classify_port")).
		Rule(fromTunnel, zoneBothWays, nft.Accept).
		Rule(p.forTunnel(), notFirstFragment, nft.NoTrack, nft.Accept).
		Rule(mark.Becomes(sets[locals].At(dest)), marking(mark, markDirect), zoneOneWay)

	sender := nft.Join(inName, sourceMAC, source)
	p.chain("classify_port").
		Rule(dhcpRequest(), sender.In(sets[clients]), nft.NoTrack, mark.Becomes(constant(markOurs|markJudged|markDirect)), nft.Accept).
		Rule(mark.Becomes(sets[ports].At(sender)), nft.Goto("classify_dest")).
		Rule(nft.Drop)
	p.chain("classify_dest").
		Rule(mark.Becomes(sets[neighbours].At(source, dest)), zoneBothWays, nft.Accept).
		Rule(nft.Jump(poolDest)).
		Rule(dest.NotIn(sets[reserved]), marking(mark, markDirect), nft.Goto("classify_outside")).
		Rule(nft.Drop)
	// With no zone, an answer finds its caller's flow and not the stray segment's. It can start no flow: see to_outside.
	p.chain("classify_outside").
		Rule(isSYN, calls.Forget(sentCall(markedZone))).
		Rule(isTCP, notFirstFragment, sentCall(markedZone).In(calls), nft.Accept).
		Rule(zoneOneWay, nft.Accept)
}

const (
	poolDest   = "pool_dest"
	poolSource = "pool_source"
	poolStray  = "pool_stray"
)

// poolChains are rules rather than a set, since packets can see a set of ranges half changed.
func poolChains(pools []policy.Prefix) []*nft.Chain {
	to, from, stray := &nft.Chain{Name: poolDest}, &nft.Chain{Name: poolSource}, &nft.Chain{Name: poolStray}
	for _, pool := range pools {
		to.Rule(inPrefix(dest, pool), zoneBothWays, nft.Accept)
		from.Rule(inPrefix(source, pool), nft.Drop)
		stray.Rule(inPrefix(dest, pool), nft.Drop)
	}
	return []*nft.Chain{to, from, stray}
}

func dhcpRequest() nft.Step {
	return slices.Concat(dest.Is(255, 255, 255, 255), isUDP, nft.Payload(transport, 0, 4).Is(0, 68, 0, 67))
}

func (p *program) forTunnel() nft.Step {
	return slices.Concat(dest.Is(addrBytes(p.tunnel.Addr)...), isUDP, destPort.Is(portBytes(p.tunnel.Port)...))
}

// forward checks that a judged packet is leaving by the way that it was judged for, and then the lease.
func (p *program) forward() {
	// The kernel looks up every flow of a list to count it, so one list for a VM would cost milliseconds a packet.
	const listLength = 64
	notPort := []byte(portPrefix)
	const judged = markOurs | markJudged
	outside := bitsAre(mark, markStage|markLocal, judged|markDirect)
	toOwnPort := nft.Join(outName, markedZone).In(sets[sockets])
	leave := nft.Jump(leaseChain)
	p.hook("forward", "filter", unix.NF_INET_FORWARD, 0).
		Rule(unconfirmed, bitsAre(mark, markOursAll|markJudged, judged),
			flowCounts.OverLimit(nft.Join(markedZone, nft.Random(max(p.flowLimit/listLength, 1))), listLength), nft.Drop).
		// Without a mark, the tunnel device can use its cached route.
		Rule(toTunnel, bitsAre(mark, markStage, judged), fromPort, scratch.Becomes(mark), mark.Becomes(constant(0)), leave).
		Rule(bitsAre(mark, markStage, judged), toOwnPort, leave).
		Rule(bitsAre(mark, markStage|markLocal, judged|markDirect|markLocal), toOwnPort, leave).
		Rule(outside, inName.IsNot(notPort...), toOwnPort, leave).
		Rule(outside, fromPort, outName.IsNot(notPort...), outName.IsNot(interfaceName(tunnelName)...), leave).
		Rule(fromPort, nft.Drop).Rule(toPort, nft.Drop).Rule(fromTunnel, nft.Drop).Rule(toTunnel, nft.Drop).
		Rule(nft.Jump(poolStray)) // It would go back to the router that sent it.
	p.hook("masquerade", "nat", unix.NF_INET_POST_ROUTING, sourceNAT).
		Rule(outside, fromPort, nft.Masquerade)
}

// encapsulate addresses the datagrams that the tunnel device makes, which it sends blank to this host.
// The kernel so needs no route or neighbour for each remote VM, and one transaction changes everything.
func (p *program) encapsulate() {
	p.hook("encapsulate", "route", unix.NF_INET_LOCAL_OUT, beforeReassembly).
		Rule(bitsAre(scratch, markStage, markOurs|markJudged), nft.Goto("address"))
	p.chain("address").
		Rule(p.forTunnel(), nft.NoTrack,
			innerTenant.Becomes(sets[tenants].At(innerSource)),
			innerSourceMAC.Becomes(sets[senders].At(scratch.And(nft.U32(markZone|markReply)))),
			innerDestMAC.Becomes(sets[macs].At(innerTenant, innerDest)),
			scratch.Becomes(sets[homes].At(innerTenant, innerDest, innerDestMAC)),
			dest.Becomes(sets[hostAddrs].At(scratch)),
			destPort.Becomes(sets[hostPorts].At(scratch)),
			scratch.Becomes(constant(0)), nft.Accept).
		Rule(nft.Drop)
}

// decapsulate keeps VMs away from the host, and lets a datagram into the tunnel device only if
// its tenant has both its VMs, one here and one on the host that sent it. The mark goes with the frame.
func (p *program) decapsulate() {
	p.hook("input", "filter", unix.NF_INET_LOCAL_IN, 0).
		Rule(fromPort, nft.Goto("input_port")).
		Rule(isUDP, destPort.Is(portBytes(p.tunnel.Port)...), nft.Goto("decapsulate")).
		Rule(fromTunnel, nft.Drop)
	p.chain("input_port").Rule(dhcpRequest(), nft.Accept).Rule(nft.Drop)
	sender := innerSourceMAC.Bits([]byte{0, 255, 255, 255, 255, 255}, []byte{2, 0, 0, 0, 0, 0})
	p.chain("decapsulate").
		Rule(dest.Is(addrBytes(p.tunnel.Addr)...), innerType.Is(portBytes(unix.ETH_P_IP)...),
			mark.Becomes(sets[homes].At(innerTenant, innerSource, sender)), nft.Join(mark, source).In(sets[hosts]),
			mark.Becomes(sets[receivers].At(innerTenant, innerDest, innerDestMAC)), nft.Goto("role")).
		Rule(nft.Drop)
	// A host that only guesses that a packet is a reply is not believed: tracking here knows
	// addresses, not VMs, and could take an address's next owner for the last.
	p.chain("role").
		Rule(innerFlags.And([]byte{macReply}).Is(0), nft.Accept).
		Rule(innerFlags.And([]byte{macSure}).IsNot(0), marking(mark, markReply), nft.Accept).
		Rule(nft.Drop)
}
