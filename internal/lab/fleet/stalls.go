package fleet

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// A StallWatch notes when a machine keeps a process waiting, for a core or for its disk. It times work of its own.
type StallWatch struct {
	mu     sync.Mutex
	stalls []record.Span
}

// WatchStalls times a short sleep over and over, until ctx ends.
func WatchStalls(ctx context.Context) *StallWatch {
	const nap, usual = 5 * time.Millisecond, 8 * time.Millisecond
	w := &StallWatch{}
	go w.repeat(ctx, usual, func() {
		time.Sleep(nap)
		runtime.Gosched() // A goroutine that a timer wakes goes ahead of all that are waiting to run.
	})
	return w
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

// Stalls lists those that have ended so far.
func (w *StallWatch) Stalls() []record.Span {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.stalls)
}
