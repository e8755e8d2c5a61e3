package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// A collection takes every idle core, and makes whoever allocates help with the marking, which
// slows all rollouts. So a controller spends memory to make them rare:
// it collects at heapGoal, unless that would take a GOGC outside these bounds.
const (
	heapGoal            = 700e6
	leastGOGC, mostGOGC = 200, 500
)

func gogcFor(liveBytes uint64) int {
	return min(max(int(100*heapGoal/float64(liveBytes+1))-100, leastGOGC), mostGOGC)
}

// memoryLimitFor counts what GOGC does not: stacks, and the holes that large requests leave in the heap. The runtime gives
// holes back and maps more, up to half as much again, and that too must fit in 1 GiB above a controller's idle size.
// The limit grows only past what a flooded controller of 4,000 hosts holds.
//
// Only what has stayed live earns ample room for garbage. A burst of requests is gone before that room would be filled.
func memoryLimitFor(lastingBytes, liveBytes uint64) int64 {
	const least, flooded = 750e6, 530e6
	return int64(max(least+3.125*max(float64(lastingBytes)-flooded, 0), 1.5*float64(liveBytes)))
}

// paceCollector follows the live heap until ctx ends. An operator's GOGC or GOMEMLIMIT stands.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC")+os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	live, set, limit := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}, 0, int64(0)
	var recent []uint64 // of heap and stacks, for 5 s
	for {
		metrics.Read(live)
		held := live[0].Value.Uint64() + live[1].Value.Uint64()
		recent = append(recent[max(0, len(recent)-19):], held)
		if want := gogcFor(live[0].Value.Uint64()); want != set { // setting it stops the world
			set = want
			debug.SetGCPercent(want)
		}
		if want := memoryLimitFor(slices.Min(recent), held) &^ (32<<20 - 1); want != limit { // so does this
			limit = want
			debug.SetMemoryLimit(want)
		}
		if pause.For(ctx, 250*time.Millisecond) != nil {
			return
		}
	}
}

// agentGC keeps an agent small, since a host's memory is for its VMs. It makes little garbage once it is served.
const agentGC = 25

// shrink gives back the memory that loading took, and keeps it from growing again.
func shrink() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(agentGC)
	}
	debug.FreeOSMemory()
}
