package kernel

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// A shelf is a map of arrays, which the program finds by their slots. Slot zero stands for none.
//
// The kernel ends every change to such a map by waiting for all running programs, which takes tens of milliseconds.
// A shelf leaves that to goroutines of its own. Linux 6.1 ends a lookup in the same way, so a shelf makes none.
type shelf struct {
	outer *ebpf.Map
	spec  ebpf.MapSpec // of its arrays
	ids   []uint32     // of the array that each slot was last given
	probe *ebpf.Program

	mu      sync.Mutex
	taken   map[uint32]bool
	waiting sync.WaitGroup
	closed  atomic.Bool
}

// openShelf also lists the slots that an earlier agent filled.
func (l *life) openShelf(outer *ebpf.Map, spec *ebpf.MapSpec, ids []uint32) (_ *shelf, filled []uint32, _ error) {
	probe, err := l.load("palisade_probe", ownLicence, bpf.Program(l.GateScratch, func(b *bpf.Builder) {
		bpf.Lookup[byte](b, outer, func() { b.Return(0) }, &bpf.Context[skBuff](b).mark)
		b.Return(1)
	}))
	if err != nil {
		return nil, nil, err
	}
	s := &shelf{outer: outer, spec: *spec, ids: ids, probe: probe.Program, taken: map[uint32]bool{}}
	l.closers = append(l.closers, s.close)
	for slot := range uint32(len(ids)) {
		if ids[slot] == 0 {
			continue
		}
		if held, err := s.holds(slot); err != nil {
			return nil, nil, err
		} else if held {
			s.taken[slot], filled = true, append(filled, slot)
		}
	}
	return s, filled, nil
}

func (s *shelf) holds(slot uint32) (bool, error) {
	found, err := s.probe.Run(&ebpf.RunOptions{Data: make([]byte, ethLen+ipLen), Context: [...]uint32{unsafe.Offsetof(skBuff{}.mark) / 4: slot}})
	return found == 1, err
}

func (s *shelf) newArray(entries int) (*ebpf.Map, error) {
	spec := s.spec
	spec.MaxEntries = uint32(entries)
	return ebpf.NewMap(&spec)
}

func (s *shelf) get(slot uint32) (*ebpf.Map, error) {
	return ebpf.NewMapFromID(ebpf.MapID(atomic.LoadUint32(&s.ids[slot])))
}

// put returns as soon as the program can find the array.
func (s *shelf) put(array *ebpf.Map) (uint32, error) {
	info, err := array.Info()
	if err != nil {
		return 0, err
	}
	s.mu.Lock()
	slot := uint32(1)
	for s.taken[slot] {
		slot++
	}
	if int(slot) == len(s.ids) {
		s.mu.Unlock()
		return 0, fmt.Errorf("the kernel filter already has %d maps of the kind %q", slot-1, s.spec.Name)
	}
	s.taken[slot] = true
	s.mu.Unlock()

	id, _ := info.ID()
	atomic.StoreUint32(&s.ids[slot], uint32(id))
	done, fd := make(chan error, 1), uint32(array.FD())
	s.waiting.Go(func() { done <- s.outer.Put(slot, fd) })
	for {
		select {
		case err := <-done:
			if err != nil {
				s.free(slot)
				return 0, fmt.Errorf("giving the kernel a map: %w", err)
			}
			return slot, nil
		case <-time.After(20 * time.Microsecond):
			if held, _ := s.holds(slot); held { // If it cannot tell, done will.
				return slot, nil
			}
		}
	}
}

// retire empties slots to which nothing leads any more, once no packet can still be using them.
// What it has not done by close, or cannot do, is left to the next agent.
func (s *shelf) retire(slots ...uint32) {
	if len(slots) == 0 {
		return
	}
	s.waiting.Go(func() {
		blank, err := s.newArray(1)
		if err != nil {
			return
		}
		defer blank.Close()
		err = s.outer.Put(uint32(0), blank) // only for the wait
		for _, slot := range slots {
			if err == nil && !s.closed.Load() && s.outer.Delete(slot) == nil {
				s.free(slot)
			}
		}
	})
}

func (s *shelf) free(slot uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.taken, slot)
}

func (s *shelf) close() {
	s.closed.Store(true)
	s.waiting.Wait()
}
