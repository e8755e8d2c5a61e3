// Package outermap drives a map of arrays without waiting for the kernel.
package outermap

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// An Map is a map of arrays, which the program finds by their slots. Slot zero stands for none.
//
// The kernel ends every change to such a map by waiting for all running programs, which takes tens of milliseconds.
// An Map leaves that to goroutines of its own. Linux 6.1 ends a lookup in the same way, so an Map makes none.
type Map struct {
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

// probeContext is the start of struct __sk_buff, whose mark names the slot that the probe looks at.
type probeContext struct{ _, _, slot uint32 }

// Open also lists the slots that an earlier agent filled. ids must outlast the agent. scratch is any program's.
func Open(outer *ebpf.Map, spec *ebpf.MapSpec, ids []uint32, scratch *ebpf.Map) (_ *Map, filled []uint32, _ error) {
	probe, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: "palisade_probe", Type: ebpf.SchedCLS, License: "Apache-2.0", Instructions: bpf.Program(scratch, func(b *bpf.Builder) {
		bpf.Lookup[byte](b, outer, func() { b.Return(0) }, &bpf.Context[probeContext](b).slot)
		b.Return(1)
	})})
	if err != nil {
		return nil, nil, fmt.Errorf("the kernel filter needs Linux 6.1 or later, with BTF: %w", err)
	}
	o := &Map{outer: outer, spec: *spec, ids: ids, probe: probe, taken: map[uint32]bool{}}
	for slot := range uint32(len(ids)) {
		if ids[slot] == 0 {
			continue
		}
		if held, err := o.holds(slot); err != nil {
			o.Close()
			return nil, nil, err
		} else if held {
			o.taken[slot], filled = true, append(filled, slot)
		}
	}
	return o, filled, nil
}

func (o *Map) holds(slot uint32) (bool, error) {
	found, err := o.probe.Run(&ebpf.RunOptions{Data: make([]byte, 64), Context: probeContext{slot: slot}})
	return found == 1, err
}

func (o *Map) NewArray(entries int) (*ebpf.Map, error) {
	spec := o.spec
	spec.MaxEntries = uint32(entries)
	return ebpf.NewMap(&spec)
}

func (o *Map) Get(slot uint32) (*ebpf.Map, error) {
	return ebpf.NewMapFromID(ebpf.MapID(atomic.LoadUint32(&o.ids[slot])))
}

// Put returns as soon as the program can find the array.
func (o *Map) Put(array *ebpf.Map) (uint32, error) {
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
func (o *Map) fill(slot uint32, array *ebpf.Map) error {
	info, err := array.Info()
	if err != nil {
		return err
	}
	id, _ := info.ID()
	atomic.StoreUint32(&o.ids[slot], uint32(id))
	fd := uint32(array.FD())
	return UntilSeen(&o.waiting, func() error { return o.outer.Put(slot, fd) }, func() bool {
		held, _ := o.holds(slot) // If it cannot tell, the call will.
		return held
	})
}

// UntilSeen makes a call that ends by waiting for the kernel's readers, and returns as soon as its effect is seen.
func UntilSeen(calls *sync.WaitGroup, call func() error, seen func() bool) error {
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

// Retire empties slots to which nothing leads any more, once no packet can still be using them.
// What it has not done by close, or cannot do, is left to the next agent.
func (o *Map) Retire(slots ...uint32) {
	if len(slots) == 0 {
		return
	}
	o.waiting.Go(func() {
		blank, err := o.NewArray(1)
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

func (o *Map) free(slot uint32) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.taken, slot)
	o.full = min(o.full, slot-1)
}

// Taken reports whether a slot has an array, which it has until the kernel has finished retiring it.
func (o *Map) Taken(slot uint32) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.taken[slot]
}

// InUse counts the slots that are taken once the kernel has finished all changes.
func (o *Map) InUse() int {
	o.waiting.Wait()
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.taken)
}

func (o *Map) Close() {
	o.closed.Store(true)
	o.waiting.Wait()
	o.probe.Close()
}
