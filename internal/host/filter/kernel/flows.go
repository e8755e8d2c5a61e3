package kernel

import (
	"cmp"
	"errors"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
)

var _ filter.Flows = (*Filter)(nil)

// pagesAtOnce bounds the memory that reading a room takes.
const pagesAtOnce = 64

type page = [layout.PageSize / 8]uint64

func readPage[T any](array *ebpf.Map, n int) (*T, error) {
	p := new(page)
	return bpf.As[T](p), array.Lookup(uint32(n), unsafe.Pointer(p))
}

func (r room) owner() nat.Owner {
	return nat.Owner{Tenant: r.Tenant, End: policy.End{Addr: r.Addr, VM: r.VM}}
}

// Running implements filter.Flows.
func (f *Filter) Running() (vms []nat.Owner, err error) {
	err = f.wire(func() error {
		for v, r := range f.instance.rooms.byVM {
			if f.instance.Ports.Lookup(layout.StandbyKey|uint64(v), new(uint32)) != nil {
				vms = append(vms, r.owner())
			}
		}
		return nil
	})
	return vms, err
}

// openRoom is a room that is read with no lock held.
type openRoom struct {
	*layout.RoomHeader
	array *ebpf.Map
	slot  uint32
	now   time.Duration
}

var errNoRoom = errors.New("the VM is not plugged in")

// openRoom leaves the caller to close the array.
func (in *instance) openRoom(vm id.VM) (r openRoom, err error) {
	if err = in.Ports.Lookup(uint64(vm), &r.slot); errors.Is(err, ebpf.ErrKeyNotExist) {
		return r, errNoRoom
	} else if err != nil {
		return r, err
	}
	if r.array, err = in.rooms.outerMap.Get(r.slot); err != nil {
		return r, err
	}
	r.RoomHeader, err = readPage[layout.RoomHeader](r.array, 0)
	if err != nil || r.VM != vm { // The slot may just have passed to another VM.
		r.array.Close()
		return r, cmp.Or(err, errNoRoom)
	}
	r.now = in.now()
	return r, nil
}

func (f *Filter) withRoom(vm id.VM, use func(openRoom) error) error {
	var r openRoom
	err := f.withInstance(func(in *instance) (err error) {
		r, err = in.openRoom(vm)
		return err
	})
	if err != nil {
		return err
	}
	defer r.array.Close()
	return use(r)
}

// readRoom does nothing for a VM that has no room.
func (f *Filter) readRoom(vm id.VM, read func(openRoom) error) error {
	if err := f.withRoom(vm, read); !errors.Is(err, errNoRoom) {
		return err
	}
	return nil
}

func (r openRoom) eachRecord(visit func(c flow.Carried, place int)) error {
	const perPage = layout.BucketsPerPage * program.Ways
	var cursor ebpf.MapBatchCursor
	numbers, pages := make([]uint32, pagesAtOnce), make([]page, pagesAtOnce)
	for {
		n, err := r.array.BatchLookup(&cursor, numbers, pages, nil)
		for i, number := range numbers[:n] {
			if number < layout.FirstBucketPage {
				continue
			}
			records := bpf.As[[perPage]layout.FlowRecord](&pages[i])
			for j := range records {
				if c, ok := program.ReadRecord(r.RoomHeader, &records[j], r.now); ok {
					visit(c, int(number-layout.FirstBucketPage)*perPage+j)
				}
			}
		}
		if errors.Is(err, ebpf.ErrKeyNotExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Records implements filter.Flows.
func (f *Filter) Records(vm id.VM, visit func(filter.Record)) error {
	return f.readRoom(vm, func(r openRoom) error {
		return r.eachRecord(func(c flow.Carried, place int) {
			if c.InUse(r.now) {
				visit(f.describe(r, c, place))
			}
		})
	})
}

func (f *Filter) describe(r openRoom, c flow.Carried, place int) filter.Record {
	out := filter.Record{Carried: c, Idle: max(0, r.now-c.Seen)}
	if out.Masqueraded() {
		out.Public = func() (public policy.Endpoint) {
			_ = f.withInstance(func(in *instance) error { // With no instance the flow has no port.
				public = in.nat.Public(r.VM, r.slot<<layout.PlaceBits|uint32(place), c)
				return nil
			})
			return public
		}
	}
	return out
}

// Refusals implements filter.Flows.
func (f *Filter) Refusals(vm id.VM, in flow.Lane) (out flow.Refused, err error) {
	if in == flow.QueryLane {
		return f.refusedQueries(vm), nil
	}
	err = f.readRoom(vm, func(r openRoom) error {
		lane, err := readPage[layout.RefusalLane](r.array, layout.FirstLanePage+int(in))
		age := func(at uint64) time.Duration { return max(0, r.now-time.Duration(at)) }
		for _, e := range &lane.Entries {
			if e.Packets != 0 {
				k := flow.RefusalKey{Peer: policy.Addr(e.Key >> 32), Service: uint16(e.Key >> 16), Proto: uint8(e.Key >> 8), Reason: packet.Reason(e.Key), Inbound: in != flow.OwnLane}
				out.List = append(out.List, flow.Refusal{RefusalKey: k, Caller: uint16(e.Caller), Age: age(e.At), Packets: e.Packets})
			}
		}
		out.Lost, out.LostAge = lane.Added > flow.LaneSize, age(lane.LostAt)
		return err
	})
	return out, err
}
