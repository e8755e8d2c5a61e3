package kernel

import (
	"context"
	"time"
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// forgetRested frees the memory of ports whose rest is over, and their part of an allowance. The gate does not wait for that to use them.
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
	var k layout.MappingKey
	var m layout.Mapping
	// A trie's walk starts again if its last key is deleted.
	over, each := map[layout.MappingKey]bool{}, in.nat.Resting.Iterate()
	for ctx.Err() == nil && each.Next(unsafe.Pointer(&k), unsafe.Pointer(&m)) {
		if hasRested(m.Seen, in.ticks()) {
			over[k] = true
		}
	}
	for k := range over {
		if ctx.Err() != nil {
			break
		}
		if err := in.rooms.sweeper.dropRest(k); err != nil {
			return err
		}
	}
	return each.Err()
}

func hasRested(seen, now uint32) bool {
	return now-seen+program.Lag >= uint32(program.Lag+layout.RestTicks)
}

// ticks is the time as the programs keep it.
func (in *instance) ticks() uint32 {
	return uint32((uint64(boottime.Now().UnixNano()) + in.state.Skew) >> layout.TickShift)
}
