package daemon

import (
	"context"
	"runtime/metrics"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/hugepages"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	// largeHeap is the goal from which pages are made ready. A smaller heap has few, and its memory may be capped.
	largeHeap = 2 << 30
	// heapLooks is how often a second the heap's growth is read.
	heapLooks = 4
)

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
