package kernel

import (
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
		readings, rs.ended = append(readings, rs.ended...), nil
		return nil
	})
	return readings, err
}

// PortsChanged implements filter.Counter.
func (f *Filter) PortsChanged() <-chan struct{} { return f.portChanges }

func readingOf(h *layout.RoomHeader) filter.Reading {
	sent, received := h.Allowances[0].Bytes, h.Allowances[1].Bytes
	return filter.Reading{Port: h.Port, Tenant: h.Tenant, VM: h.VM, Traffic: vm.Traffic{sent[0], sent[1], received[0], received[1]}}
}
