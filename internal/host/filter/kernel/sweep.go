package kernel

import (
	"errors"
	"sync"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
)

// A sweeper runs programs to change what packets change too. Its work costs one room's size at most, and holds up no packet of another's.
type sweeper struct {
	// mu guards the programs' scratch area, since one that the agent runs may be preempted.
	mu                     sync.Mutex
	unmap, unfloat, unrest *loaded
}

func (s *sweeper) open(in *instance) error {
	scratch, err := ebpf.NewMap(&ebpf.MapSpec{Name: "sweep_scratch", Type: ebpf.Array, KeySize: 4, ValueSize: bpf.ScratchSize, MaxEntries: 1})
	if err != nil {
		return err
	}
	defer scratch.Close()
	var unmapErr, unrestErr, unfloatErr error
	s.unmap, unmapErr = in.load("palisade_unmap", ownLicence, program.AssembleUnmap(scratch, &in.Maps, &in.nat))
	s.unrest, unrestErr = in.load("palisade_unrest", ownLicence, program.AssembleUnrest(scratch, &in.Maps, &in.nat))
	s.unfloat, unfloatErr = in.load("palisade_unfloat", ownLicence, program.AssembleUnfloat(scratch, &in.Maps, &in.nat))
	return errors.Join(unmapErr, unrestErr, unfloatErr)
}

// dropMappings removes all that a room's VM has masqueraded, and leaves its ports at rest. No verdict rests on that: a mapping names its VM, and opens nothing.
func (s *sweeper) dropMappings(r room) (err error) {
	for first := uint32(0); first < 2*r.Records && err == nil; first += program.SweepStep {
		err = runWith(s, s.unmap, r.slot<<layout.PlaceBits|first)
	}
	return err
}

// dropFlows ends the flows that a room's VM has under a floating address. Updates wait for it, so it visits no record.
func (s *sweeper) dropFlows(r room) error {
	return runWith(s, s.unfloat, program.RoomRef{VM: r.VM, Slot: r.slot})
}

// dropRest removes a port's entry if its rest is over. Only a program can take the port's lock.
func (s *sweeper) dropRest(k layout.MappingKey) error { return runWith(s, s.unrest, k) }

// runWith gives a program its argument as a frame's payload.
func runWith[T any](s *sweeper, sweep *loaded, arg T) error {
	frame := make([]byte, program.EthLen+program.IPLen)
	copy(frame[program.EthLen:], unsafe.Slice(bpf.As[byte](&arg), unsafe.Sizeof(arg)))
	s.mu.Lock()
	defer s.mu.Unlock()
	verdict, err := sweep.Run(&ebpf.RunOptions{Data: frame})
	if err == nil && verdict != program.Pass {
		return errors.New("a sweep of a VM's flows was cut short")
	}
	return err
}
