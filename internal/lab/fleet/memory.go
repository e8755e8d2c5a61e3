package fleet

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// memoryPerHost is what a worker fills before it collects, unless its hosts need more. A real agent
// collects its own few megabytes in a moment, but here one collection holds up hundreds of hosts.
const memoryPerHost, memoryPerStub, memoryPerWorker = 6 << 20, 3 << 19, 128 << 20

// paceCollections keeps the heap to its hosts' allowance, until ctx ends. A limit on memory would not do:
// hosts that outgrew it would have the worker collect without pause.
func paceCollections(ctx context.Context, hosts map[record.Host]HostSpec) {
	allowed := uint64(memoryPerWorker)
	for _, h := range hosts {
		switch h.Kind {
		case Real:
			allowed += memoryPerHost
		case Stub:
			allowed += memoryPerStub
		case Idle:
		}
	}
	for percent := 0; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if next := roomFor(runtimeCount("/gc/heap/live:bytes"), allowed); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// roomFor is the garbage that a worker gathers between collections, in percent of its live heap.
func roomFor(live, allowed uint64) int {
	const least, most = 50, 400
	return min(max(int(100*allowed/max(live, 1))-100, least), most)
}

func runtimeCount(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
