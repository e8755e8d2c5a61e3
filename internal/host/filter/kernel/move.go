package kernel

import (
	"errors"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
)

var _ filter.Mover = (*Filter)(nil)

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

// ExportFlows implements filter.Mover. Like the others, it does not wait for the wiring, since a guest stands still meanwhile.
func (f *Filter) ExportFlows(vm id.VM) (cargo flow.Cargo, err error) {
	err = f.withRoom(vm, func(r openRoom) error {
		cargo.Now = r.now
		return r.eachRecord(func(c flow.Carried, _ int) {
			if c.Travels(r.now) {
				cargo.Records = append(cargo.Records, c)
			}
		})
	})
	if err == nil {
		cargo.Answers, _, err = f.Answers(vm)
	}
	return cargo, err
}

// ImportFlows implements filter.Mover.
func (f *Filter) ImportFlows(vm id.VM, cargo flow.Cargo) error {
	return f.withInstance(func(in *instance) error {
		r, err := in.openRoom(vm)
		if err != nil {
			return err
		}
		defer r.array.Close()
		if !in.hasLease() {
			return filter.ErrDark
		}
		count := r.array.MaxEntries() - layout.FirstBucketPage
		numbers, pages := make([]uint32, count), make([]page, count)
		for i := range count {
			numbers[i] = layout.FirstBucketPage + i
		}
		buckets := unsafe.Slice(bpf.As[layout.Bucket](&pages[0]), len(pages)*layout.BucketsPerPage)
		program.Import(r.RoomHeader, buckets, cargo, (*f.seconded.Load())[vm], r.now)
		_, err = r.array.BatchUpdate(numbers, pages, nil)
		return errors.Join(err, in.importAnswers(vm, cargo.LocalAnswers(r.now)))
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
