package kernel

import (
	"errors"
	"sync"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// A sweeper runs programs over the places of one room, so its work costs that room's size, and holds up no packet of another's.
type sweeper struct {
	// mu guards the programs' scratch area, since one that the agent runs may be preempted.
	mu                     sync.Mutex
	unmap, unfloat, unrest *loaded
}

// sweepStep is how many places one run visits.
const sweepStep = 1 << 11

func (s *sweeper) open(in *instance) error {
	scratch, err := ebpf.NewMap(&ebpf.MapSpec{Name: "sweep_scratch", Type: ebpf.Array, KeySize: 4, ValueSize: bpf.ScratchSize, MaxEntries: 1})
	if err != nil {
		return err
	}
	defer scratch.Close()
	assemble := func(visit func(g *gateProgram)) asm.Instructions {
		return bpf.Program(scratch, func(b *bpf.Builder) {
			g := newGateProgram(b, &in.kernelMaps, &in.nat)
			g.begin()
			g.Set(&g.room, shr(&g.skb.mark, placeBits))
			g.Loop(sweepStep, func(i *uint64) {
				g.Set(&g.at.place, add(&g.skb.mark, i))
				visit(g)
			})
			g.Return(pass)
		})
	}
	if s.unmap, err = in.load("palisade_unmap", ownLicence, assemble(func(g *gateProgram) {
		bpf.IfFound(g.Builder, g.nat.Places, &g.at, func(*mappingKey) {
			g.Repeat(attempts, func(*uint64) {
				done := g.Var(0)
				g.locked(g.placeLock(), func() { g.Set(done, g.vacate()) })
				g.If(ne(done, 0), g.Break)
			})
		})
	})); err != nil {
		return err
	}
	if s.unrest, err = in.load("palisade_unrest", ownLicence, bpf.Program(scratch, func(b *bpf.Builder) {
		g := newGateProgram(b, &in.kernelMaps, &in.nat)
		g.begin()
		g.do(asm.FnSkbLoadBytes, bpf.Packet, ethLen, bpf.Address(&g.key), sizeOf[mappingKey]())
		g.locked(portLock(&g.key), func() {
			bpf.IfFound(b, in.nat.Resting, &g.key, func(m *mapping) { g.If(not(g.holdsPort(m)), func() { g.endRest(&g.key) }) })
		})
		g.Return(pass)
	})); err != nil {
		return err
	}
	s.unfloat, err = in.load("palisade_unfloat", ownLicence, assemble(func(g *gateProgram) {
		g.Repeat(attempts, func(*uint64) {
			r := g.record(g.Var(and(&g.at.place, 1<<placeBits-1)))
			control := g.Var(&r.control)
			g.If(either(lt(and(control, stateMask), datagram), eq(and(&r.who, outsideFlag), 0), ne(shr(&r.who, floatingShift), &g.skb.priority)), g.Break)
			g.If(eq(g.Atomic(asm.CmpXchg, &r.control, and(control, ^uint64(stateMask)), control), control), g.Break)
		})
	}))
	return err
}

// dropMappings removes all that a room's VM has masqueraded, and leaves its ports at rest. No verdict rests on that: a mapping names its VM, and opens nothing.
func (s *sweeper) dropMappings(r room) error { return s.run(s.unmap, r, 0) }

// dropFlows ends the flows that a room's VM has under a floating address.
func (s *sweeper) dropFlows(r room, floating policy.Addr) error { return s.run(s.unfloat, r, floating) }

// dropRest removes a port's entry if its rest is over. Only a program can take the port's lock.
func (s *sweeper) dropRest(k mappingKey) error {
	frame := make([]byte, ethLen+ipLen)
	copy(frame[ethLen:], as[[unsafe.Sizeof(k)]byte](&k)[:])
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.unrest.Run(&ebpf.RunOptions{Data: frame})
	return err
}

func (s *sweeper) run(program *loaded, r room, floating policy.Addr) error {
	const markAt, priorityAt = unsafe.Offsetof(skBuff{}.mark) / 4, unsafe.Offsetof(skBuff{}.priority) / 4
	for first := uint32(0); first < 2*r.records; first += sweepStep {
		s.mu.Lock()
		verdict, err := program.Run(&ebpf.RunOptions{
			Data: make([]byte, ethLen+ipLen), Context: [...]uint32{markAt: r.slot<<placeBits | first, priorityAt: uint32(floating)},
		})
		if s.mu.Unlock(); err != nil {
			return err
		}
		if verdict != pass {
			return errors.New("a sweep of a VM's flows was cut short")
		}
	}
	return nil
}
