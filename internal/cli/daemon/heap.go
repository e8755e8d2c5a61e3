package daemon

import (
	"context"
	"errors"
	"math"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"

	"github.com/palisade-cloud/palisade/internal/node/hugepages"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	// largeHeap is the goal from which pages are made ready. A smaller heap has few, and its memory may be capped.
	largeHeap = 2 << 30
	// heapLooks is how often a second the heap's growth is read.
	heapLooks = 4
)

// spareMemory returns how far the heap may grow for the sake of speed alone: to half of what it could have, on the machine and in its
// control group, and no further than its huge pages. The rest is for the page cache and other programs. In doubt it is zero.
func spareMemory(heap hugepages.Heap) uint64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	machine, err := proc.Meminfo()
	if err != nil || machine.MemAvailableBytes == nil {
		return 0
	}
	group, err := memlimit.FromCgroup()
	if errors.Is(err, memlimit.ErrNoLimit) || errors.Is(err, memlimit.ErrNoCgroup) {
		group = math.MaxUint64
	}
	own := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(own)
	resident := own[0].Value.Uint64() - own[1].Value.Uint64()
	return min((resident+*machine.MemAvailableBytes)/2, group/2, heap.Size()/8*7)
}

// populateAhead keeps the pages resident that a large heap will fill in the next two seconds, until ctx ends.
//
// The first touch of a page can take a virtual machine milliseconds. A heap reaches new ones, or those that the runtime
// has given back, just as it is being collected, and the two together made the applier four times slower.
func populateAhead(ctx context.Context, heap hugepages.Heap) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	for last := uint64(0); pause.For(ctx, time.Second/heapLooks) == nil; {
		metrics.Read(samples)
		goal, objects := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		filled := objects + samples[2].Value.Uint64() + samples[3].Value.Uint64()
		if goal >= largeHeap && last < objects && objects < goal {
			heap.Populate(filled, filled+min(2*heapLooks*(objects-last), goal-objects+goal/16))
		}
		last = objects
	}
}
