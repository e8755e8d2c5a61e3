package kernel

import (
	"errors"
	"math/rand/v2"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// rooms gives each port an array of its own for its flows, its fragments and its counters.
type rooms struct {
	outerMap *outerMap
	ports    *ebpf.Map
	sweeper  sweeper
	shares   shares
	byVM     map[id.VM]room
}

type room struct {
	identity
	slot uint32
}

func (r room) keys() [2]uint64 { return [2]uint64{uint64(r.vm), deviceKey | uint64(r.device)} }

// open takes over the rooms to which the ports map leads, and retires the rest.
func (rs *rooms) open(slots []uint32) error {
	rs.byVM = map[id.VM]room{}
	for _, slot := range slots {
		h, err := rs.header(slot)
		if err != nil {
			return err
		}
		r, found := room{h.identity, slot}, uint32(0)
		if rs.ports.Lookup(r.keys()[0], &found) == nil && found == slot {
			rs.byVM[r.vm] = r
		} else if err := rs.retire(r); err != nil {
			return err
		}
	}
	if err := rs.shares.open(); err != nil {
		return err
	}
	return rs.shares.deal(rs.byVM)
}

func (rs *rooms) header(slot uint32) (*roomHeader, error) {
	array, err := rs.outerMap.get(slot)
	if err != nil {
		return nil, err
	}
	defer array.Close()
	first := new([pageSize / 8]uint64)
	return as[roomHeader](first), array.Lookup(uint32(0), unsafe.Pointer(first))
}

// provide gives a port an empty room, unless it has one.
func (rs *rooms) provide(port identity) error {
	if rs.byVM[port.vm].identity == port {
		return nil
	}
	if err := rs.release(port.vm); err != nil {
		return err
	}
	array, err := rs.outerMap.newArray(firstBucketPage + 2*int(port.records)/(bucketsPerPage*ways))
	if err != nil {
		return err
	}
	defer array.Close()
	first := new([pageSize / 8]uint64)
	*as[roomHeader](first) = roomHeader{identity: port, seeds: [2]uint64{rand.Uint64(), rand.Uint64()}}
	if err := array.Put(uint32(0), unsafe.Pointer(first)); err != nil {
		return err
	}
	r := room{identity: port}
	if r.slot, err = rs.outerMap.put(array); err != nil {
		return err
	}
	rs.byVM[r.vm] = r
	// The VM's key comes last, since the next agent goes by it.
	if err = errors.Join(rs.shares.deal(rs.byVM), rs.ports.Put(r.keys()[1], r.slot), rs.ports.Put(r.keys()[0], r.slot)); err != nil {
		err = errors.Join(err, rs.release(r.vm))
	}
	return err
}

// release frees a VM's room. After an error nothing leads to the room, and the next repair tries again.
func (rs *rooms) release(vm id.VM) error {
	r, ok := rs.byVM[vm]
	if !ok {
		return nil
	}
	for _, k := range r.keys() {
		_ = rs.ports.Delete(k) // fails only if it is not there
	}
	if err := rs.retire(r); err != nil {
		return err
	}
	delete(rs.byVM, vm)
	return rs.shares.deal(rs.byVM)
}

// retire drops the mappings first, so that a room which an agent leaves behind is the sign of any.
func (rs *rooms) retire(r room) error {
	err := rs.sweeper.dropMappings(r)
	if err == nil {
		rs.outerMap.retire(r.slot)
	}
	return err
}

// find asks only the kernel, so it may run beside the other methods.
func (rs *rooms) find(vm id.VM) (header *roomHeader, slot uint32, err error) {
	if err = rs.ports.Lookup(uint64(vm), &slot); err == nil {
		header, err = rs.header(slot)
	}
	return header, slot, err
}
