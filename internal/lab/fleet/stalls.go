package fleet

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// A StallWatch notes when a machine keeps a process waiting, for a core or for its disk. It times work of its own.
type StallWatch struct {
	// product is the id of the process in which this part runs Palisade's code, or zero.
	product atomic.Int64

	mu     sync.Mutex
	stalls []record.Span
	used   []Reading
}

// Watched is what a StallWatch has seen, with what it takes to tell whether the product caused a stall.
type Watched struct {
	Stalls []record.Span
	// Used follows the part's product, if it has one.
	Used []Reading
	// Machine is the same for all parts that one kernel runs.
	Machine string
	Cores   []int
	// SharedThreads is how many threads run both the watch and the product, or zero if that is another process.
	SharedThreads int
}

// Reading is the CPU time that has been used since the first.
type Reading struct {
	At  record.Time
	CPU time.Duration
}

// WatchStalls times a short sleep over and over, until ctx ends.
func WatchStalls(ctx context.Context) *StallWatch {
	const nap, usual = 5 * time.Millisecond, 8 * time.Millisecond
	w := &StallWatch{}
	var pid int64
	var last, sum time.Duration
	go w.repeat(ctx, usual, func() {
		if now := w.product.Load(); now != 0 {
			cpu := cpuTime(now)
			if now == pid {
				sum += max(cpu-last, 0)
			}
			pid, last = now, cpu
			w.mu.Lock()
			w.used = append(w.used, Reading{Now(), sum})
			w.mu.Unlock()
		}
		time.Sleep(nap)
		runtime.Gosched() // A goroutine that a timer wakes goes ahead of all that are waiting to run.
	})
	return w
}

// cpuTime is zero for a process that has ended.
func cpuTime(pid int64) time.Duration {
	const scheduled = 2 // Linux's CPUCLOCK_SCHED, as clock_getcpuclockid(3) gives it
	var ts unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|scheduled), &ts)
	return time.Duration(ts.Nano())
}

// watchDisk also times a small write to a folder's disk.
func (w *StallWatch) watchDisk(ctx context.Context, dir string) {
	const gap, usual = 50 * time.Millisecond, 60 * time.Millisecond
	file, err := os.CreateTemp(dir, "stalls-")
	if err != nil {
		return // Nor will the controller start.
	}
	defer file.Close()
	_ = os.Remove(file.Name()) // Only its time matters, so no error does.
	w.repeat(ctx, usual, func() {
		time.Sleep(gap)
		_, _ = file.WriteAt([]byte{0}, 0)
		_ = file.Sync()
	})
}

// repeat notes the time that work takes past the usual. It leaves no moment untimed.
func (w *StallWatch) repeat(ctx context.Context, usual time.Duration, work func()) {
	for began := Now(); ctx.Err() == nil; {
		work()
		ended := Now()
		if due := began.Add(usual); ended > due {
			w.mu.Lock()
			w.stalls = append(w.stalls, record.Span{From: due, To: ended})
			w.mu.Unlock()
		}
		began = ended
	}
}

// Watched has the stalls that have ended so far.
func (w *StallWatch) Watched() Watched {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // every kernel has it
	seen := Watched{Machine: string(boot), Cores: AllowedCores()}
	if w.product.Load() == int64(os.Getpid()) {
		seen.SharedThreads = runtime.GOMAXPROCS(0)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	seen.Stalls, seen.Used = slices.Clone(w.stalls), slices.Clone(w.used)
	return seen
}

// AllowedCores are those that this process may run on.
func AllowedCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // fails only past 1,024 cores
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}
