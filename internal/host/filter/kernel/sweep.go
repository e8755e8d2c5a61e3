package kernel

import (
	"errors"
	"sync"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// A sweeper runs programs to change what packets change too. Its work costs one room's size at most, and holds up no packet of another's.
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
	load := func(into **loaded, name string, body func(g *gateProgram)) (err error) {
		*into, err = in.load(name, ownLicence, bpf.Program(scratch, func(b *bpf.Builder) {
			g := newGateProgram(b, &in.kernelMaps, &in.nat)
			g.begin()
			body(g)
			g.Return(pass)
		}))
		return err
	}
	return errors.Join(load(&s.unmap, "palisade_unmap", func(g *gateProgram) {
		first := argument[uint32](g)
		g.Loop(sweepStep, func(i *uint64) {
			g.Set(&g.at.place, add(first, i))
			bpf.IfFound(g.Builder, g.nat.Places, &g.at, func(*mappingKey) {
				g.Repeat(attempts, func(*uint64) {
					done := g.Var(0)
					g.locked(g.placeLock(), func() { g.Set(done, g.vacate()) })
					g.If(ne(done, 0), g.Break)
				})
			})
		})
	}), load(&s.unrest, "palisade_unrest", func(g *gateProgram) {
		k := argument[mappingKey](g)
		g.locked(portLock(k), func() {
			bpf.IfFound(g.Builder, g.nat.Resting, k, func(m *mapping) { g.If(not(g.holdsPort(m)), func() { g.endRest(k) }) })
		})
	}), load(&s.unfloat, "palisade_unfloat", func(g *gateProgram) {
		r := argument[roomRef](g)
		header := pageOf[roomHeader](g.program, &r.slot, 0)
		g.If(eq(&header.vm, &r.vm), func() { g.Atomic(asm.AddAtomic, &header.detachments, 1) })
	}))
}

// roomRef names the VM too, since another may have the slot by the time that a program runs.
type roomRef struct {
	vm   id.VM
	slot uint32
}

// dropMappings removes all that a room's VM has masqueraded, and leaves its ports at rest. No verdict rests on that: a mapping names its VM, and opens nothing.
func (s *sweeper) dropMappings(r room) (err error) {
	for first := uint32(0); first < 2*r.records && err == nil; first += sweepStep {
		err = runWith(s, s.unmap, r.slot<<placeBits|first)
	}
	return err
}

// dropFlows ends the flows that a room's VM has under a floating address. Updates wait for it, so it visits no record.
func (s *sweeper) dropFlows(r room) error { return runWith(s, s.unfloat, roomRef{r.vm, r.slot}) }

// dropRest removes a port's entry if its rest is over. Only a program can take the port's lock.
func (s *sweeper) dropRest(k mappingKey) error { return runWith(s, s.unrest, k) }

// runWith gives a program its argument as a frame's payload.
func runWith[T any](s *sweeper, program *loaded, arg T) error {
	frame := make([]byte, ethLen+ipLen)
	copy(frame[ethLen:], unsafe.Slice(as[byte](&arg), unsafe.Sizeof(arg)))
	s.mu.Lock()
	defer s.mu.Unlock()
	verdict, err := program.Run(&ebpf.RunOptions{Data: frame})
	if err == nil && verdict != pass {
		return errors.New("a sweep of a VM's flows was cut short")
	}
	return err
}

func argument[T any](g *gateProgram) *T {
	arg := bpf.New[T](g.Builder)
	g.do(asm.FnSkbLoadBytes, bpf.Packet, ethLen, bpf.Address(arg), sizeOf[T]())
	return arg
}
