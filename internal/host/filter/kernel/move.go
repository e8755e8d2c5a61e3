package kernel

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

var _ filter.Mover = (*Filter)(nil)

// withInstance does not wait for the wiring, since a guest stands still meanwhile.
func (f *Filter) withInstance(do func(*instance) error) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.instance == nil {
		return errNoLife
	}
	return do(f.instance)
}

// StandBy implements filter.Mover.
func (f *Filter) StandBy(vm id.VM, standsBy bool) error {
	return f.withInstance(func(in *instance) error { return in.rooms.standBy(vm, standsBy) })
}

func (rs *rooms) standBy(vm id.VM, standsBy bool) error {
	key := layout.StandbyKey | uint64(vm)
	if standsBy {
		return rs.ports.Put(key, uint32(0))
	}
	if err := rs.ports.Delete(key); !errors.Is(err, ebpf.ErrKeyNotExist) {
		return err
	}
	return nil
}

// ExportFlows implements filter.Mover.
func (f *Filter) ExportFlows(vm id.VM) (cargo flow.Cargo, err error) {
	err = f.withBuckets(vm, func(in *instance, b *bucketPages) error {
		if _, err := b.array.BatchLookup(new(ebpf.MapBatchCursor), b.numbers, b.pages, nil); err != nil && !errors.Is(err, ebpf.ErrKeyNotExist) {
			return err
		}
		cargo = program.Export(b.header, b.buckets(), in.now())
		return nil
	})
	return cargo, err
}

// ImportFlows implements filter.Mover.
func (f *Filter) ImportFlows(vm id.VM, cargo flow.Cargo) error {
	return f.withBuckets(vm, func(in *instance, b *bucketPages) error {
		if uint64(in.now()) >= atomic.LoadUint64(&in.state.Lease) {
			return filter.ErrDark
		}
		program.Import(b.header, b.buckets(), cargo, (*f.seconded.Load())[vm], in.now())
		_, err := b.array.BatchUpdate(b.numbers[layout.FirstBucketPage:], b.pages[layout.FirstBucketPage:], nil)
		return err
	})
}

// now reads the program's clock.
func (in *instance) now() time.Duration {
	return time.Duration(boottime.Now().UnixNano()) + time.Duration(atomic.LoadUint64(&in.state.Skew))
}

// bucketPages is a room's array, and memory for all its pages.
type bucketPages struct {
	header  *layout.RoomHeader
	array   *ebpf.Map
	numbers []uint32
	pages   [][layout.PageSize / 8]uint64
}

func (b *bucketPages) buckets() []layout.Bucket {
	pages := b.pages[layout.FirstBucketPage:]
	return unsafe.Slice((*layout.Bucket)(unsafe.Pointer(&pages[0])), len(pages)*layout.BucketsPerPage)
}

func (f *Filter) withBuckets(vm id.VM, do func(*instance, *bucketPages) error) error {
	return f.withInstance(func(in *instance) error {
		header, slot, err := in.rooms.find(vm)
		if err != nil {
			return err
		}
		array, err := in.rooms.outerMap.Get(slot)
		if err != nil {
			return err
		}
		defer array.Close()
		b := &bucketPages{header, array, make([]uint32, array.MaxEntries()), make([][layout.PageSize / 8]uint64, array.MaxEntries())}
		for i := range b.numbers {
			b.numbers[i] = uint32(i)
		}
		return do(in, b)
	})
}

// followSeconded notes the floating addresses in force of the VMs whose second host this is, and returns those to announce.
// A target announces as soon as the guest has a port, so that its route is known before the source withdraws its own.
func (f *Filter) followSeconded(inForce []policy.Addr) (announced []policy.Addr) {
	var seconded map[id.VM]policy.Addr
	announced = slices.DeleteFunc(inForce, func(floating policy.Addr) bool {
		_, b := f.instance.tables.Attachment(floating)
		if b.Second != f.cfg.Host {
			return false
		}
		if seconded == nil {
			seconded = map[id.VM]policy.Addr{}
		}
		seconded[b.VM] = floating
		_, _, err := f.instance.rooms.find(b.VM)
		return err != nil
	})
	f.seconded.Store(&seconded)
	return announced
}
