package kernel

import (
	"errors"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Limit implements filter.Meter. The limit is in the VM's room, and so outlives the agent.
func (f *Filter) Limit(vm id.VM, to flow.Bandwidth) error {
	return f.withInstance(func(in *instance) error { return in.rooms.limit(vm, to) })
}

// limit asks only the kernel, as find does.
func (rs *rooms) limit(vm id.VM, to flow.Bandwidth) error {
	room, slot, err := rs.find(vm)
	switch {
	case errors.Is(err, ebpf.ErrKeyNotExist):
		return nil
	case err != nil || room.Allowances[0].Price == to.Price():
		return err
	}
	return rs.sweeper.Limit(slot, vm, to)
}
