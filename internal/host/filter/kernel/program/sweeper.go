package program

import (
	"errors"
	"sync"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// A Sweeper runs programs to change what packets change too. Its work costs one room's size at most, and holds up no packet of another's.
type Sweeper struct {
	// mu guards the programs' scratch area, since one that the agent runs may be preempted.
	mu                                    sync.Mutex
	unmap, unfloat, unrest, mute, reprice *bpf.Loaded
}

// LoadSweeper loads the programs for a set of maps.
func LoadSweeper(r *bpf.Resources, maps *layout.Maps, masquerading *layout.NATMaps) (*Sweeper, error) {
	scratch, err := ebpf.NewMap(bpf.ArraySpec[[bpf.ScratchSize]byte]("sweep_scratch", 0))
	if err != nil {
		return nil, err
	}
	defer scratch.Close()
	var s Sweeper
	var unmapErr, unrestErr, unfloatErr, muteErr, repriceErr error
	s.unmap, unmapErr = r.Load("palisade_unmap", bpf.OwnLicence, assembleUnmap(scratch, maps, masquerading))
	s.unrest, unrestErr = r.Load("palisade_unrest", bpf.OwnLicence, assembleUnrest(scratch, maps, masquerading))
	s.unfloat, unfloatErr = r.Load("palisade_unfloat", bpf.OwnLicence, assembleUnfloat(scratch, maps, masquerading))
	s.mute, muteErr = r.Load("palisade_mute", bpf.OwnLicence, assembleMute(scratch, maps, masquerading))
	s.reprice, repriceErr = r.Load("palisade_reprice", bpf.OwnLicence, assembleReprice(scratch, maps, masquerading))
	return &s, errors.Join(unmapErr, unrestErr, unfloatErr, muteErr, repriceErr)
}

// DropMappings removes all that a room's VM has masqueraded, and leaves its ports at rest. No verdict rests on that: a mapping names its VM, and opens nothing.
func (s *Sweeper) DropMappings(slot, records uint32) (err error) {
	for first := uint32(0); first < 2*records && err == nil; first += sweepStep {
		err = runWith(s, s.unmap, slot<<layout.PlaceBits|first)
	}
	return err
}

// DropFlows ends the flows that a room's VM has under a floating address. Updates wait for it, so it visits no record.
func (s *Sweeper) DropFlows(slot uint32, vm id.VM) error {
	return runWith(s, s.unfloat, roomRef{VM: vm, Slot: slot})
}

// Mute drops the queries of a room's VM for some time.
func (s *Sweeper) Mute(slot uint32, vm id.VM, d time.Duration) error {
	return runWith(s, s.mute, muting{vm, slot, uint32(d.Microseconds())})
}

// Limit gives a room's VM another bandwidth.
func (s *Sweeper) Limit(slot uint32, vm id.VM, to flow.Bandwidth) error {
	return runWith(s, s.reprice, repricing{roomRef{VM: vm, Slot: slot}, to.Price()})
}

// DropRest removes a port's entry if its rest is over. Only a program can take the port's lock.
func (s *Sweeper) DropRest(k layout.MappingKey) error { return runWith(s, s.unrest, k) }

// run gives a program its argument as a frame's payload. scratch guards the program's scratch area.
func run[T any](scratch *sync.Mutex, program *bpf.Loaded, arg T) (uint32, error) {
	frame := make([]byte, EthLen+max(IPLen, unsafe.Sizeof(arg)))
	copy(frame[EthLen:], unsafe.Slice(bpf.As[byte](&arg), unsafe.Sizeof(arg)))
	scratch.Lock()
	defer scratch.Unlock()
	return program.Run(&ebpf.RunOptions{Data: frame})
}

func runWith[T any](s *Sweeper, sweep *bpf.Loaded, arg T) error {
	verdict, err := run(&s.mu, sweep, arg)
	if err == nil && verdict != Pass {
		return errors.New("a sweep of a VM's flows was cut short")
	}
	return err
}
