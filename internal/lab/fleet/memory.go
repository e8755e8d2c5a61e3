package fleet

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// heapPerHost is the heap that a worker fills before it collects, unless its hosts need more. A real agent
	// collects its own few megabytes in a moment, but here one collection holds up hundreds of hosts.
	heapPerHost = 6 << 20
	// The heap may outgrow what is live by at least and at most these percentages.
	leastGrowth, mostGrowth = 10, 150
)

// paceCollections keeps the heap to heapPerHost as far as it can, until ctx ends.
func paceCollections(ctx context.Context, hosts int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := 0; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		metrics.Read(live)
		room := 100*hosts*heapPerHost/int(1+live[0].Value.Uint64()) - 100
		if next := min(max(room, leastGrowth), mostGrowth); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// wantHugePages asks for them for the heap to come. One host's tables fit in a processor's TLB, and those of
// hundreds do not, so with small pages every host would pay for being packed. See journal/host-apply.md.
//
// Go has no setting for this. The advice outlasts the slice, whose addresses the heap then grows into.
func wantHugePages(hosts int) {
	_ = unix.Madvise(make([]byte, 2*hosts*heapPerHost), unix.MADV_HUGEPAGE) // a kernel without them is only slower
	debug.FreeOSMemory()
}
