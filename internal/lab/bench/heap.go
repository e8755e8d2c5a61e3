package bench

import (
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/parallel"
)

// ClientsGCPercent is the least for the driver and the readers. Their heaps are small and each collection scans
// the stack of every request in flight, so at the default pace they would collect most of the time.
const ClientsGCPercent = 400

// garbagePerRequest is about what the driver allocates for a change or a read.
const garbagePerRequest = 14 << 10

// prepareHeap gives the driver room for the garbage of the whole run, as far as its machine allows, and returns what undoes that.
// A collection makes it send a tenth of a second late. So does the first touch of each page in a virtual machine, which is therefore done now.
func (r *run) prepareHeap() (undo func()) {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	room := r.roomForGarbage()
	was := debug.SetGCPercent(max(ClientsGCPercent, 100*room/int(stats.HeapAlloc)))

	const blockSize = 32 << 20
	blocks := make([][]byte, room/blockSize)
	parallel.For(len(blocks), func(i int) {
		blocks[i] = make([]byte, blockSize)
		for page := 0; page < blockSize; page += os.Getpagesize() {
			blocks[i][page] = 1
		}
	})
	clear(blocks)
	runtime.GC()
	return func() { debug.SetGCPercent(was) }
}

func (r *run) roomForGarbage() int {
	requests := 0.0
	for _, p := range r.spec.Phases {
		requests += p.Seconds * (p.ChangesPerS + 3*p.VMChurnPerMin/60) // a VM is deleted, and another made and read
		if len(r.readers) == 0 {
			requests += p.Seconds * p.ReadsPerS
		}
	}
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // fails only for a bad pointer
	spare := int(machine.Freeram) * int(machine.Unit) / 2
	if r.Listener == nil {
		spare /= 4 // the controllers may still grow
	}
	return min(int(requests)*garbagePerRequest, spare)
}
