package kernel

import (
	"context"
	"time"
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// forgetRested frees the memory of ports whose rest is over. The gate does not wait for that to use them.
func (f *Filter) forgetRested(ctx context.Context) {
	for pause.For(ctx, time.Minute) == nil {
		f.mu.RLock()
		if f.instance != nil {
			if err := f.instance.forgetRested(ctx); err != nil {
				f.cfg.Log.Error("cannot forget the ports of ended flows", "err", err)
			}
		}
		f.mu.RUnlock()
	}
}

func (in *instance) forgetRested(ctx context.Context) error {
	var k mappingKey
	var m mapping
	isOver := func() bool { return int32(in.ticks()-m.seen) > int32(flow.DatagramIdle>>tickShift) }
	// A trie's walk starts again if its last key is deleted.
	over, each := map[mappingKey]bool{}, in.nat.Resting.Iterate()
	for ctx.Err() == nil && each.Next(unsafe.Pointer(&k), unsafe.Pointer(&m)) {
		if isOver() {
			over[k] = true
		}
	}
	for k := range over {
		if ctx.Err() == nil && in.nat.Resting.Lookup(unsafe.Pointer(&k), unsafe.Pointer(&m)) == nil && isOver() {
			_ = in.nat.Resting.Delete(unsafe.Pointer(&k)) // The gate may have taken the port.
		}
	}
	return each.Err()
}

// ticks is the time as the programs keep it.
func (in *instance) ticks() uint32 {
	return uint32((uint64(boottime.Now().UnixNano()) + in.state.skew) >> tickShift)
}
