package kernel

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf"
)

// A shelf is a map of arrays, which the program finds by their slots. Slot zero stands for none.
//
// The kernel ends every change to such a map by waiting for all running programs, which takes tens of
// milliseconds. A shelf leaves that to goroutines of its own.
type shelf struct {
	outer *ebpf.Map
	spec  ebpf.MapSpec // of its arrays

	mu      sync.Mutex
	taken   map[uint32]bool
	waiting sync.WaitGroup
	closed  atomic.Bool
}

// openShelf also lists the slots that an earlier agent filled.
func openShelf(outer *ebpf.Map, spec *ebpf.MapSpec) (*shelf, []uint32, error) {
	s := &shelf{outer: outer, spec: *spec, taken: map[uint32]bool{}}
	slots, ids := make([]uint32, outer.MaxEntries()), make([]uint32, outer.MaxEntries())
	n, err := outer.BatchLookup(new(ebpf.MapBatchCursor), slots, ids, nil)
	if err != nil && !errors.Is(err, ebpf.ErrKeyNotExist) {
		return nil, nil, err
	}
	for _, slot := range slots[:n] {
		s.taken[slot] = true
	}
	if n > 0 && slots[0] == 0 {
		return s, slots[1:n], nil
	}
	return s, slots[:n], nil
}

func (s *shelf) newArray(entries int) (*ebpf.Map, error) {
	spec := s.spec
	spec.MaxEntries = uint32(entries)
	return ebpf.NewMap(&spec)
}

func (s *shelf) get(slot uint32) (array *ebpf.Map, err error) {
	err = s.outer.Lookup(slot, &array)
	return array, err
}

// put returns as soon as the program can find the array.
func (s *shelf) put(array *ebpf.Map) (uint32, error) {
	s.mu.Lock()
	slot := uint32(1)
	for s.taken[slot] {
		slot++
	}
	s.taken[slot] = true
	s.mu.Unlock()

	done, fd := make(chan error, 1), uint32(array.FD())
	s.waiting.Go(func() { done <- s.outer.Put(slot, fd) })
	for s.outer.Lookup(slot, new(uint32)) != nil {
		select {
		case err := <-done:
			if err != nil {
				s.free(slot)
				return 0, fmt.Errorf("giving the kernel a map: %w", err)
			}
		case <-time.After(20 * time.Microsecond):
		}
	}
	return slot, nil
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
