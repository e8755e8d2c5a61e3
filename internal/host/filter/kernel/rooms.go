package kernel

import (
	"errors"
	"math/rand/v2"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/masquerade"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/outermap"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
)

// rooms gives each port an array of its own for its flows, its fragments and its counters.
type rooms struct {
	outerMap *outermap.Map
	ports    *ebpf.Map
	sweeper  *program.Sweeper
	dealer   *masquerade.Dealer
	ended    []*endedRoom
	byVM     map[id.VM]room
	notes    noteReader
	books    books
}

type room struct {
	layout.Identity
	slot uint32
}

func (r room) keys() [2]uint64 { return [2]uint64{uint64(r.VM), layout.DeviceKey | uint64(r.Device)} }

// open takes over the rooms to which the ports map leads, and retires the rest.
func (rs *rooms) open(slots []uint32) error {
	rs.byVM = map[id.VM]room{}
	for _, slot := range slots {
		h, err := rs.header(slot)
		if err != nil {
			return err
		}
		r, found := room{h.Identity, slot}, uint32(0)
		if rs.ports.Lookup(r.keys()[0], &found) == nil && found == slot {
			rs.byVM[r.VM] = r
		} else if err := rs.retire(r); err != nil {
			return err
		}
	}
	return rs.deal()
}

// deal shares the private ports among the tenants that have rooms.
func (rs *rooms) deal() error {
	records := map[id.Tenant]uint64{}
	for _, r := range rs.byVM {
		records[r.Tenant] += uint64(r.Records)
	}
	return rs.dealer.Deal(records)
}

func (rs *rooms) header(slot uint32) (*layout.RoomHeader, error) {
	array, err := rs.outerMap.Get(slot)
	if err != nil {
		return nil, err
	}
	defer array.Close()
	return readPage[layout.RoomHeader](array, 0)
}

// provide gives a port an empty room, unless it has one.
func (rs *rooms) provide(port layout.Identity) error {
	if rs.byVM[port.VM].Identity == port {
		return nil
	}
	if err := rs.release(port.VM); err != nil {
		return err
	}
	array, err := rs.outerMap.NewArray(layout.FirstBucketPage + 2*int(port.Records)/(layout.BucketsPerPage*program.Ways))
	if err != nil {
		return err
	}
	defer array.Close()
	first := new(page)
	*bpf.As[layout.RoomHeader](first) = layout.RoomHeader{Identity: port, Port: rand.Uint64(), Seeds: [2]uint64{rand.Uint64(), rand.Uint64()}}
	if err := array.Put(uint32(0), unsafe.Pointer(first)); err != nil {
		return err
	}
	r := room{Identity: port}
	if r.slot, err = rs.outerMap.Put(array); err != nil {
		return err
	}
	rs.byVM[r.VM] = r
	rs.slotReused(r.slot)
	rs.books.add(port)
	// The VM's key comes last, since the next agent goes by it.
	if err = errors.Join(rs.deal(), rs.ports.Put(r.keys()[1], r.slot), rs.ports.Put(r.keys()[0], r.slot)); err != nil {
		err = errors.Join(err, rs.release(r.VM))
	}
	return err
}

// release frees a VM's room. After an error nothing leads to the room, and the next repair tries again.
func (rs *rooms) release(vm id.VM) error {
	r, ok := rs.byVM[vm]
	if !ok {
		return nil
	}
	rs.books.release(vm)
	for _, k := range r.keys() {
		_ = rs.ports.Delete(k) // fails only if it is not there
	}
	if err := rs.retire(r); err != nil {
		return err
	}
	delete(rs.byVM, vm)
	return rs.deal()
}

// retire drops the mappings first, so that a room which an agent leaves behind is the sign of any.
func (rs *rooms) retire(r room) error {
	err := rs.sweeper.DropMappings(r.slot, r.Records)
	if err == nil {
		rs.keepNotes(r)
		delete(rs.notes.taken, r.slot)
		rs.keepLastReading(r.slot)
	}
	return err
}

// find asks only the kernel, so it may run beside the other methods.
func (rs *rooms) find(vm id.VM) (header *layout.RoomHeader, slot uint32, err error) {
	if err = rs.ports.Lookup(uint64(vm), &slot); err == nil {
		header, err = rs.header(slot)
	}
	return header, slot, err
}
