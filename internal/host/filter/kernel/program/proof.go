package program

import (
	"unsafe"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// This file has the gate prove the source of a packet between two floating addresses. It follows its namesake in package packet.

// wrapper is the packet.WrapperLen bytes that come before such a packet.
type wrapper struct {
	ip                          ipHeader
	srcPort, dstPort, length, _ bpf.BE16
	proof                       [2]bpf.BE32
}

// wrapped views a frame's packet.
type wrapped struct {
	wrapper
	inner ipHeader
}

// report is the header of an ICMP message that quotes a packet.
type report struct {
	kind, code  uint8
	sum, _, mtu bpf.BE16
}

// packetStart is a packet's first packet.StartLen bytes.
type packetStart struct {
	ip       ipHeader
	ports, _ bpf.BE32
}

func (g *gateProgram) lastWrapped(id any) *packetStart {
	return bpf.As[packetStart](bpf.Element(g.Builder, bpf.Lookup[layout.WrappedStarts](g.Builder, g.nat.Wrapped, g.Abort, 0)[:], id))
}

// needsProof is policy.Network.NeedsProof.
func (g *gateProgram) needsProof(ip *ipHeader) bpf.Cond {
	needs := g.Var(0)
	g.If(g.inBlocks(layout.FloatingPoolsKey, &ip.src), func() { g.SetIf(g.inBlocks(layout.FloatingPoolsKey, &ip.dst), needs, 1) })
	return ne(needs, 0)
}

func isWrapper(ip *ipHeader, t *transport) bpf.Cond {
	return all(isWholeAndPlain(ip), eq(&ip.proto, packet.UDP), eq(&t.dstPort, packet.ProofPort))
}

func isWholeAndPlain(ip *ipHeader) bpf.Cond {
	return all(eq(&ip.version, plainIPv4), eq(and(&ip.fragment, morePieces|offsetMask), 0))
}

// finishBeforeWrapping ends the switch's program for a VM's packet that the gate may wrap, if that is not yet as it will be on the wire.
func (p *program) finishBeforeWrapping() {
	p.If(all(eq(&p.to.vm, 0), eq(&p.skb.device, &p.sentBy)), func() {
		p.If(ne(p.floatingOf(&p.from.addr), 0), func() {
			p.If(p.inBlocks(layout.FloatingPoolsKey, &p.to.addr), func() { p.If(ne(p.lacksChecksum(), 0), p.returnByPlainWay) })
		})
	})
}

// wrap is packet.Wrapped. No router may cut the wrapper up, since the gate could not join its pieces.
func (g *gateProgram) wrap() {
	g.fitPath()
	w, proof := bpf.New[wrapper](g.Builder), g.proof(&g.secrets().Send)
	start := bpf.As[packetStart](&g.ip)
	id := g.Var(shr(mul(xor(shl(&g.ip.proto, 32), proof, &start.ports), packet.WrapperIDSpread), 48))
	g.If(all(eq(and(&g.ip.fragment, offsetMask), 0), ge(&g.ip.length, packet.StartLen)), func() { bpf.Copy(g.Builder, g.lastWrapped(id), start) })
	bpf.Copy(g.Builder, &w.ip, &g.ip)
	g.Set(&w.ip.id, id)
	for _, f := range [][2]any{
		{&w.ip.length, add(&g.ip.length, packet.WrapperLen)}, {&w.ip.fragment, dontFragment}, {&w.ip.proto, packet.UDP}, {&w.ip.sum, 0},
		{&w.srcPort, packet.ProofPort}, {&w.dstPort, packet.ProofPort}, {&w.length, add(&g.ip.length, packet.WrapperLen-IPLen)},
		{&w.proof[0], shr(proof, 32)}, {&w.proof[1], proof},
	} {
		g.Set(f[0], f[1])
	}
	g.Set(bpf.As[uint16](&w.ip.sum), g.checksumOf(&w.ip))
	g.do(asm.FnSkbAdjustRoom, bpf.Packet, packet.WrapperLen, unix.BPF_ADJ_ROOM_MAC, 0)
	g.write(EthLen, w, packet.WrapperLen)
}

// unwrap takes any proof out of a packet that goes to the switch, and gives the program's verdict.
func (g *gateProgram) unwrap() *uint64 {
	return g.function("unwrap", func() {
		g.ReturnIf(eq(&g.eth.from.mark, layout.MarkTurnedBack), Pass)
		g.If(g.needsProof(&g.ip), func() {
			w, s := bpf.As[wrapped](&g.ip), g.secrets()
			g.ReturnIf(either(not(isWrapper(&g.ip, &g.transport)), lt(&g.skb.len, EthLen+unsafe.Sizeof(*w)), ne(&w.inner.src, &g.ip.src), ne(&w.inner.dst, &g.ip.dst)), bpf.Drop)
			given := g.Var(or(shl(&w.proof[0], 32), &w.proof[1]))
			right := g.Var(g.proof(&s.Send))
			for i := range s.Others {
				g.If(all(ne(given, right), ne(&s.Others[i], 0)), func() { g.Set(right, g.proof(&s.Others[i])) })
			}
			g.ReturnIf(ne(given, right), bpf.Drop)
			g.do(asm.FnSkbAdjustRoom, bpf.Packet, -packet.WrapperLen, unix.BPF_ADJ_ROOM_MAC, 0)
			g.Return(Pass)
		})
		var quotes []bpf.Cond
		for _, kind := range packet.QuotingTypes {
			quotes = append(quotes, eq(&bpf.As[report](&g.transport).kind, kind))
		}
		quoted := bpf.As[icmpError](&g.transport)
		g.ReturnIf(not(all(g.is(packet.ICMP), isWholeAndPlain(&g.ip), either(quotes...), ge(&g.skb.len, EthLen+IPLen+unsafe.Sizeof(*quoted)),
			isWrapper(&quoted.ip, bpf.As[transport](&quoted.start)))), Pass)
		g.If(g.needsProof(&quoted.ip), g.unwrapQuoted)
	})
}

// unwrapQuoted is packet.AboutUnwrapped.
func (g *gateProgram) unwrapQuoted() {
	type start struct {
		report
		_ wrapper
	}
	g.notePathMTU()
	g.If(lt(&g.ip.length, IPLen+packet.WrapperLen+bpf.SizeOf[icmpError]()), g.returnRequoted)
	was, now := bpf.New[start](g.Builder), bpf.New[report](g.Builder)
	g.do(asm.FnSkbLoadBytes, bpf.Packet, EthLen+IPLen, bpf.Address(was), unsafe.Sizeof(*was))
	bpf.Copy(g.Builder, now, &was.report)
	g.SetIf(all(eq(&now.kind, packet.Unreachable), eq(&now.code, packet.TooBig), gt(&now.mtu, packet.WrapperLen)), &now.mtu, sub(&now.mtu, packet.WrapperLen))
	// The new header must add up to all that it replaces.
	g.Set(&now.sum, 0)
	lacking := g.Helper(asm.FnCsumDiff, bpf.Address(now), unsafe.Sizeof(*now), bpf.Address(was), unsafe.Sizeof(*was), 0)
	g.Set(bpf.As[uint16](&now.sum), xor(g.fold(lacking), 0xffff))
	g.setLength(sub(&g.ip.length, packet.WrapperLen))
	g.do(asm.FnSkbAdjustRoom, bpf.Packet, -packet.WrapperLen, unix.BPF_ADJ_ROOM_NET, 0)
	g.write(EthLen, &g.ip, IPLen)
	g.write(EthLen+IPLen, now, unsafe.Sizeof(*now))
}

// returnRequoted is the part of that for a message that quotes too little.
func (g *gateProgram) returnRequoted() {
	type message struct {
		report
		quote packetStart
	}
	was, now := bpf.As[message](&g.transport), bpf.New[message](g.Builder)
	bpf.Copy(g.Builder, &now.report, &was.report)
	bpf.Copy(g.Builder, &now.quote, g.lastWrapped(&was.quote.ip.id))
	g.ReturnIf(either(ne(&now.kind, packet.Unreachable), ne(&now.code, packet.TooBig),
		ne(&now.quote.ip.src, &was.quote.ip.src), ne(&now.quote.ip.dst, &was.quote.ip.dst)), bpf.Drop)
	g.SetIf(gt(&now.mtu, packet.WrapperLen), &now.mtu, sub(&now.mtu, packet.WrapperLen))
	g.Set(&now.sum, 0)
	g.Set(bpf.As[uint16](&now.sum), g.fold(g.Helper(asm.FnCsumDiff, 0, 0, bpf.Address(now), unsafe.Sizeof(*now), 0)))
	g.setLength(IPLen + unsafe.Sizeof(*now))
	g.resize(EthLen + IPLen + unsafe.Sizeof(*now))
	g.write(EthLen, &g.ip, IPLen)
	g.write(EthLen+IPLen, now, unsafe.Sizeof(*now))
	g.Return(Pass)
}

// setLength changes the frame's IP header, and not yet the kernel's.
func (g *gateProgram) setLength(length any) {
	g.Set(&g.ip.length, length)
	g.Set(&g.ip.sum, 0)
	g.Set(bpf.As[uint16](&g.ip.sum), g.checksumOf(&g.ip))
}

// proof is packet.Proof, for the frame's addresses. The kernel offers programs no SipHash.
func (g *gateProgram) proof(secret any) *uint64 {
	return g.Call("proof", func(params []*uint64) {
		v0, v1 := g.Var(xor(params[0], uint64(0x736f6d6570736575))), g.Var(uint64(0x646f72616e646f6d))
		v2, v3 := g.Var(xor(params[0], uint64(0x6c7967656e657261))), g.Var(uint64(0x7465646279746573))
		rotated := func(v *uint64, bits int) bpf.Expr { return or(shl(v, bits), shr(v, 64-bits)) }
		mix := func(a, b *uint64, bits int) {
			g.Set(a, add(a, b))
			g.Set(b, xor(rotated(b, bits), a))
		}
		rounds := func(n int) {
			for range n {
				mix(v0, v1, 13)
				g.Set(v0, rotated(v0, 32))
				mix(v2, v3, 16)
				mix(v0, v3, 21)
				mix(v2, v1, 17)
				g.Set(v2, rotated(v2, 32))
			}
		}
		const length = uint64(8) << 56
		for _, word := range []*uint64{g.Var(or(shl(&g.ip.src, 32), &g.ip.dst)), g.Var(length)} {
			g.Set(v3, xor(v3, word))
			rounds(2)
			g.Set(v0, xor(v0, word))
		}
		g.Set(v2, xor(v2, 0xff))
		rounds(4)
		g.Return(xor(v0, v1, v2, v3))
	}, secret)
}
