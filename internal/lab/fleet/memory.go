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
const memoryPerHost, memoryPerStub = 6 << 20, 3 << 19

// limitMemory keeps the process to memoryPerHost, or else to a little more than is live, until ctx ends.
// Unlike a lower GC percent, a limit also has the runtime give back the holes that growing tables leave.
func limitMemory(ctx context.Context, hosts map[record.Host]HostSpec) {
	const runtimeOwn = 48 << 20
	var allowed int64
	for _, h := range hosts {
		if h.Stub {
			allowed += memoryPerStub
		} else {
			allowed += memoryPerHost
		}
	}
	debug.SetGCPercent(150)
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for limit := int64(0); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		metrics.Read(live)
		if next := runtimeOwn + max(allowed, int64(live[0].Value.Uint64())*9/8); next != limit {
			limit = next
			debug.SetMemoryLimit(limit)
		}
	}
}
