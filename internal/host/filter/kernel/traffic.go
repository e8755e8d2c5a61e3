package kernel

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// Readings implements filter.Counter. The counts are in the rooms, and so go on while there is no agent.
func (f *Filter) Readings() (readings []filter.Reading, err error) {
	err = f.wire(func() error {
		rs := &f.instance.rooms
		for _, r := range rs.byVM {
			h, err := rs.header(r.slot)
			if err != nil {
				return err
			}
			readings = append(readings, readingOf(h))
		}
		rs.ended = slices.DeleteFunc(rs.ended, func(e *endedRoom) bool { return e.saved && !rs.outerMap.Taken(e.slot) })
		for _, e := range rs.ended {
			readings = append(readings, e.last)
		}
		return nil
	})
	return readings, err
}

// maxHeldRooms bounds the memory and the slots that wait for a disk. Further rooms leave their counts only in the agent.
const maxHeldRooms = 128

// An endedRoom has lost its port. It is held in the kernel until its count is saved, so that an agent which is killed loses nothing.
type endedRoom struct {
	last        filter.Reading
	slot        uint32 // zero once another room has it
	held, saved bool
}

func (rs *rooms) keepLastReading(slot uint32) {
	h, err := rs.header(slot)
	if err != nil || len(rs.ended) == filter.MaxLastReadings {
		rs.outerMap.Retire(slot)
		return
	}
	e := &endedRoom{last: readingOf(h), slot: slot}
	e.last.Last, e.held = true, e.last.Traffic != vm.Traffic{} && len(rs.ended) < maxHeldRooms
	if rs.ended = append(rs.ended, e); !e.held {
		rs.outerMap.Retire(slot)
	}
}

func (rs *rooms) slotReused(slot uint32) {
	for _, e := range rs.ended {
		if e.slot == slot {
			e.slot = 0
		}
	}
}

// Saved implements filter.Counter.
func (f *Filter) Saved(port uint64) {
	_ = f.wire(func() error { // It fails only if the rooms are gone.
		rs := &f.instance.rooms
		for _, e := range rs.ended {
			if e.last.Port != port {
				continue
			}
			if e.held {
				rs.outerMap.Retire(e.slot)
			}
			e.held, e.saved = false, true
		}
		return nil
	})
}

// PortsChanged implements filter.Counter.
func (f *Filter) PortsChanged() <-chan struct{} { return f.portChanges }

func readingOf(h *layout.RoomHeader) filter.Reading {
	sent, received := h.Allowances[0].Bytes, h.Allowances[1].Bytes
	return filter.Reading{Port: h.Port, Tenant: h.Tenant, VM: h.VM, Traffic: vm.Traffic{sent[0], sent[1], received[0], received[1]}}
}
