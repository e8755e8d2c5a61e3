package kernel

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// An outerMap is a map of arrays, which the program finds by their slots. Slot zero stands for none.
//
// The kernel ends every change to such a map by waiting for all running programs, which takes tens of milliseconds.
// An outerMap leaves that to goroutines of its own. Linux 6.1 ends a lookup in the same way, so an outerMap makes none.
type outerMap struct {
	outer *ebpf.Map
	spec  ebpf.MapSpec // of its arrays
	ids   []uint32     // of the array that each slot was last given
	probe *ebpf.Program

	mu      sync.Mutex
	taken   map[uint32]bool
	full    uint32 // no slot up to this one is free
	waiting sync.WaitGroup
	closed  atomic.Bool
}

// openOuterMap also lists the slots that an earlier agent filled.
func (in *instance) openOuterMap(outer *ebpf.Map, spec *ebpf.MapSpec, ids []uint32) (_ *outerMap, filled []uint32, _ error) {
	probe, err := in.load("palisade_probe", ownLicence, bpf.Program(in.GateScratch, func(b *bpf.Builder) {
		bpf.Lookup[byte](b, outer, func() { b.Return(0) }, &bpf.Context[skBuff](b).mark)
		b.Return(1)
	}))
	if err != nil {
		return nil, nil, err
	}
	o := &outerMap{outer: outer, spec: *spec, ids: ids, probe: probe.Program, taken: map[uint32]bool{}}
	in.closers = append(in.closers, o.close)
	for slot := range uint32(len(ids)) {
		if ids[slot] == 0 {
			continue
		}
		if held, err := o.holds(slot); err != nil {
			return nil, nil, err
		} else if held {
			o.taken[slot], filled = true, append(filled, slot)
		}
	}
	return o, filled, nil
}

func (o *outerMap) holds(slot uint32) (bool, error) {
	found, err := o.probe.Run(&ebpf.RunOptions{Data: make([]byte, ethLen+ipLen), Context: [...]uint32{unsafe.Offsetof(skBuff{}.mark) / 4: slot}})
	return found == 1, err
}

func (o *outerMap) newArray(entries int) (*ebpf.Map, error) {
	spec := o.spec
	spec.MaxEntries = uint32(entries)
	return ebpf.NewMap(&spec)
}

func (o *outerMap) get(slot uint32) (*ebpf.Map, error) {
	return ebpf.NewMapFromID(ebpf.MapID(atomic.LoadUint32(&o.ids[slot])))
}

// put returns as soon as the program can find the array.
func (o *outerMap) put(array *ebpf.Map) (uint32, error) {
	o.mu.Lock()
	slot := o.full + 1
	for o.taken[slot] {
		slot++
	}
	if int(slot) == len(o.ids) {
		o.mu.Unlock()
		return 0, fmt.Errorf("the kernel filter already has %d maps of the kind %q", slot-1, o.spec.Name)
	}
	o.taken[slot], o.full = true, slot
	o.mu.Unlock()

	if err := o.fill(slot, array); err != nil {
		o.free(slot)
		return 0, fmt.Errorf("giving the kernel a map: %w", err)
	}
	return slot, nil
}

// fill gives the array to a slot that is empty, or has it already.
func (o *outerMap) fill(slot uint32, array *ebpf.Map) error {
	info, err := array.Info()
	if err != nil {
		return err
	}
	id, _ := info.ID()
	atomic.StoreUint32(&o.ids[slot], uint32(id))
	fd := uint32(array.FD())
	return untilSeen(&o.waiting, func() error { return o.outer.Put(slot, fd) }, func() bool {
		held, _ := o.holds(slot) // If it cannot tell, the call will.
		return held
	})
}

// untilSeen makes a call that ends by waiting for the kernel's readers, and returns as soon as its effect is seen.
func untilSeen(calls *sync.WaitGroup, call func() error, seen func() bool) error {
	done := make(chan error, 1)
	calls.Go(func() { done <- call() })
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(20 * time.Microsecond):
			if seen() {
				return nil
			}
		}
	}
}

// retire empties slots to which nothing leads any more, once no packet can still be using them.
// What it has not done by close, or cannot do, is left to the next agent.
func (o *outerMap) retire(slots ...uint32) {
	if len(slots) == 0 {
		return
	}
	o.waiting.Go(func() {
		blank, err := o.newArray(1)
		if err != nil {
			return
		}
		defer blank.Close()
		if o.outer.Put(uint32(0), blank) != nil { // only for the wait
			return
		}
		// Each removal waits too, and those that run together wait together.
		const together = 128
		for part := range slices.Chunk(slots, 1+len(slots)/together) {
			o.waiting.Go(func() {
				for _, slot := range part {
					if !o.closed.Load() && o.outer.Delete(slot) == nil {
						o.free(slot)
					}
				}
			})
		}
	})
}

func (o *outerMap) free(slot uint32) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.taken, slot)
	o.full = min(o.full, slot-1)
}

func (o *outerMap) close() {
	o.closed.Store(true)
	o.waiting.Wait()
}
