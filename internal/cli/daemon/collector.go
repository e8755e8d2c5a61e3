package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/share"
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

// held is the bytes of heap and stacks that were live at three times.
type held struct {
	now uint64
	// lasting is the least of the last 5 s.
	lasting uint64
	// calm is from the last collection during which requests held little, and so is the state's own.
	calm uint64
}

// memoryLimit counts what GOGC does not: stacks, and the holes that large requests leave in the heap. The runtime gives
// holes back and maps more, up to half as much again, and that too must fit in 1 GiB above a controller's idle size.
//
// The state earns ample room for garbage, since each collection must mark all of it. What a flood holds earns that
// only past what a flooded controller can hold, and only if it lasts: a burst is gone before the room would be filled.
func (h held) memoryLimit() int64 {
	const least, flooded = 750e6, 530e6
	const ofFlood, ofState = 3.125, 3.75
	return int64(max(least+ofFlood*max(float64(h.lasting)-flooded, 0), 1.5*float64(h.now), ofState*float64(h.calm)))
}

// calmRequests is what some 2,500 small requests hold while they wait.
const calmRequests = 32 << 20

// heapWatch follows the live heap, from a reading every quarter of a second.
type heapWatch struct {
	held
	recent []uint64
	cycles uint64
	// flooded says that requests have held much since the last collection.
	flooded bool
}

func (w *heapWatch) note(live, cycles uint64, requests int) {
	w.recent = append(w.recent[max(0, len(w.recent)-19):], live)
	w.now, w.lasting = live, slices.Min(w.recent)
	floodedNow := requests > calmRequests
	if cycles == w.cycles {
		w.flooded = w.flooded || floodedNow
		return
	}
	if !w.flooded && !floodedNow || live < w.calm {
		w.calm = live
	}
	w.cycles, w.flooded = cycles, floodedNow
}

// paceCollector sets the collector's goals until ctx ends. An operator's GOGC or GOMEMLIMIT stands.
func paceCollector(ctx context.Context, requests *share.Budget) {
	if os.Getenv("GOGC")+os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	var watch heapWatch
	setGOGC, setLimit := 0, int64(0)
	for {
		metrics.Read(samples)
		heap, stacks, cycles := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		watch.note(heap+stacks, cycles, requests.Held())
		gogc, limit := gogcFor(watch.now), watch.memoryLimit()&^(32<<20-1)
		if gogc != setGOGC { // setting it stops the world
			debug.SetGCPercent(gogc)
		}
		if limit != setLimit { // so does this
			debug.SetMemoryLimit(limit)
		}
		setGOGC, setLimit = gogc, limit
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
