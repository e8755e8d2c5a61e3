package program

import (
	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// The agent runs these programs to change what packets change too. Each takes its argument as a frame's payload.

// sweepStep is how many places one run visits.
const sweepStep = 1 << 11

// roomRef names the VM too, since another may have the slot by the time that a program runs.
type roomRef struct {
	VM   id.VM
	Slot uint32
}

func assembleSweep(scratch *ebpf.Map, m *layout.Maps, nat *layout.NATMaps, body func(*gateProgram)) asm.Instructions {
	return bpf.Program(scratch, func(b *bpf.Builder) {
		g := newGateProgram(b, m, nat)
		g.begin()
		body(g)
		g.Return(Pass)
	})
}

// assembleUnmap removes the mappings of sweepStep places, from its argument on.
func assembleUnmap(scratch *ebpf.Map, m *layout.Maps, nat *layout.NATMaps) asm.Instructions {
	return assembleSweep(scratch, m, nat, func(g *gateProgram) {
		first := argument[uint32](g.program)
		g.Loop(sweepStep, func(i *uint64) {
			g.Set(&g.at.Place, add(first, i))
			bpf.IfFound(g.Builder, g.nat.Places, &g.at, func(*layout.MappingKey) {
				g.Repeat(attempts, func(*uint64) {
					done := g.Var(0)
					g.locked(g.placeLock(), func() { g.Set(done, g.vacate()) })
					g.If(ne(done, 0), g.Break)
				})
			})
		})
	})
}

// assembleUnrest removes the entry of a MappingKey if its rest is over.
func assembleUnrest(scratch *ebpf.Map, m *layout.Maps, nat *layout.NATMaps) asm.Instructions {
	return assembleSweep(scratch, m, nat, func(g *gateProgram) {
		k := argument[layout.MappingKey](g.program)
		g.locked(portLock(k), func() {
			bpf.IfFound(g.Builder, g.nat.Resting, k, func(m *layout.Mapping) { g.If(not(g.holdsPort(m)), func() { g.endRest(k) }) })
		})
	})
}

// assembleUnfloat ends the floating flows of the VM that a roomRef names.
func assembleUnfloat(scratch *ebpf.Map, m *layout.Maps, nat *layout.NATMaps) asm.Instructions {
	return assembleSweep(scratch, m, nat, func(g *gateProgram) {
		r := argument[roomRef](g.program)
		header := pageOf[layout.RoomHeader](g.program, &r.Slot, 0)
		g.If(eq(&header.VM, &r.VM), func() { g.Atomic(asm.AddAtomic, &header.Detachments, 1) })
	})
}

type repricing struct {
	roomRef
	Price uint64
}

// assembleReprice gives a VM's allowances the price of a repricing, and forgives their debts.
func assembleReprice(scratch *ebpf.Map, m *layout.Maps, nat *layout.NATMaps) asm.Instructions {
	return assembleSweep(scratch, m, nat, func(g *gateProgram) {
		r := argument[repricing](g.program)
		header := pageOf[layout.RoomHeader](g.program, &r.Slot, 0)
		g.If(eq(&header.VM, &r.VM), func() {
			for i := range header.Allowances {
				g.Set(&header.Allowances[i].Price, &r.Price)
				g.Set(&header.Allowances[i].PaidUntil, 0)
			}
		})
	})
}

func argument[T any](p *program) *T {
	arg := bpf.New[T](p.Builder)
	p.do(asm.FnSkbLoadBytes, bpf.Packet, EthLen, bpf.Address(arg), bpf.SizeOf[T]())
	return arg
}
