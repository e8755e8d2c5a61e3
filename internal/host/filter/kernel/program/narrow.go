package program

import (
	"time"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// No router may cut a wrapper up, and a VM that allows fragments need not heed the router's error. So the gate heeds it, and cuts before it wraps.

const (
	narrowPathLife = 10 * time.Minute
	leastPathMTU   = 576
	// longestCut is the most that the kernel takes out of a packet at once, in fragments' units of eight bytes.
	longestCut = 4088
)

func (g *gateProgram) narrowPath(ip *ipHeader) *layout.NarrowPath {
	place := g.Var(shr(mul(or(shl(&ip.src, 32), &ip.dst), packet.WrapperIDSpread), 48))
	return bpf.Element(g.Builder, bpf.Lookup[layout.NarrowPaths](g.Builder, g.nat.Paths, g.Abort, 0)[:], place)
}

// notePathMTU is for an ICMP message that quotes a wrapper. It must have an identifier that those addresses have used.
func (g *gateProgram) notePathMTU() {
	told, quoted := bpf.As[report](&g.transport), &bpf.As[icmpError](&g.transport).ip
	sent := g.lastWrapped(&quoted.id)
	g.If(all(eq(&told.kind, packet.Unreachable), eq(&told.code, packet.TooBig), ge(&told.mtu, leastPathMTU), eq(&sent.ip.src, &quoted.src), eq(&sent.ip.dst, &quoted.dst)), func() {
		path := g.narrowPath(quoted)
		g.Set(&path.MTU, &told.mtu)
		g.Set(&path.Seen, shr(&g.now, layout.TickShift))
		g.Set(&path.Src, &quoted.src)
		g.Set(&path.Dst, &quoted.dst)
	})
}

// fitPath ends the program for a packet that it must cut up, and has a copy come by again for each fragment.
func (g *gateProgram) fitPath() {
	g.If(eq(&g.eth.from.mark, layout.MarkCut), g.cut, func() {
		path := g.narrowPath(&g.ip)
		mtu := g.Var(&path.MTU)
		g.If(all(eq(and(&g.ip.fragment, dontFragment), 0), eq(&path.Src, &g.ip.src), eq(&path.Dst, &g.ip.dst), ge(mtu, leastPathMTU),
			gt(add(&g.ip.length, packet.WrapperLen), mtu), lt(g.since(&path.Seen), Lag+narrowPathLife>>layout.TickShift)), func() {
			step := g.Var(and(sub(mtu, packet.WrapperLen+IPLen), 0xfff8))
			g.SetIf(gt(step, longestCut), step, longestCut)
			g.Set(&g.eth.from.mark, layout.MarkCut)
			g.Loop(maxJoined/(leastPathMTU-packet.WrapperLen-IPLen)+1, func(i *uint64) {
				g.If(ge(add(mul(i, step), IPLen), &g.ip.length), g.Break)
				g.Set(&g.eth.to.low, or(shl(i, 16), step))
				g.write(0, &g.eth, EthLen)
				g.Helper(asm.FnCloneRedirect, bpf.Packet, &g.skb.device, unix.BPF_F_INGRESS)
			})
			g.Return(bpf.Drop)
		})
	})
}

// cut makes such a copy its fragment.
func (g *gateProgram) cut() {
	before, step := g.Var(shr(&g.eth.to.low, 16)), g.Var(and(&g.eth.to.low, 0xffff))
	start := g.Var(mul(before, step))
	size := g.Var(sub(&g.ip.length, add(start, IPLen)))
	g.Set(&g.ip.fragment, add(&g.ip.fragment, shr(start, 3)))
	g.If(gt(size, step), func() {
		g.Set(size, step)
		g.Set(&g.ip.fragment, or(&g.ip.fragment, morePieces))
	})
	g.resize(add(start, size, EthLen+IPLen))
	g.Loop(before, func(*uint64) { g.do(asm.FnSkbAdjustRoom, bpf.Packet, sub(0, step), unix.BPF_ADJ_ROOM_NET, 0) })
	g.setLength(add(size, IPLen))
	g.write(EthLen, &g.ip, IPLen)
}
