// Package replay measures the applier alone: it gives a replica the log that a workload would make, with no cluster, hosts or sockets.
package replay

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
	"github.com/palisade-cloud/palisade/internal/node/hugepages"
)

// Options say what to replay.
type Options struct {
	// Dir keeps each workload's snapshot and log for the next replay.
	Dir string
	// The log up to From only warms the replica up. From there it is measured, up to To.
	From, To time.Duration
	// Collecting keeps the collector at work while commands are timed.
	Collecting bool
	// Profile, unless empty, is a folder for profiles of all that is timed, and of the heap before and afterwards.
	Profile string
	// Progress is told what takes long.
	Progress io.Writer
}

type files struct{ snapshot, log string }

// Measure replays a workload. It records that first, unless Dir has a recording that this build can follow.
// It stops the collector, and so must have the process to itself.
func Measure(ctx context.Context, spec *workload.Spec, o Options) (*Figures, error) {
	if o.From < 0 || o.From >= o.To || o.To > spec.Length() {
		return nil, fmt.Errorf("the stretch from %v to %v is not within the workload's %v", o.From, o.To, spec.Length())
	}
	described, err := json.Marshal([]any{spec, o.To})
	if err != nil {
		return nil, err
	}
	sum := sha256.Sum256(described)
	name := filepath.Join(o.Dir, fmt.Sprintf("%x", sum[:8]))
	kept, heap := files{name + ".snapshot", name + ".log"}, hugepages.Use(heapBytesPerVM*spec.Tenants.VMs+int(heapBytesPerSecond*o.To.Seconds()))
	figures, err := play(kept, heap, o)
	if err == nil {
		return figures, nil
	}
	_, _ = fmt.Fprintf(o.Progress, "recording the workload, since: %v\n", err)
	if err := os.MkdirAll(o.Dir, 0o755); err != nil {
		return nil, err
	}
	if err := record(ctx, spec, o.To, kept); err != nil {
		return nil, err
	}
	return play(kept, heap, o)
}

// The heap is made resident beforehand, as a controller's is, so that no fault of a page is measured.
const heapBytesPerVM, heapBytesPerSecond = 5 << 10, 100 << 20

func play(from files, heap hugepages.Heap, o Options) (*Figures, error) {
	log, err := openTape(from.log)
	if err != nil {
		return nil, err
	}
	defer log.close()
	runtime.GC()
	heap.Populate(0, heap.Size())
	f, r := new(Figures), newReplica()
	if f.Load, err = costOf(o.Profile, "load", func() error { return restore(r, from.snapshot) }); err != nil {
		return nil, err
	}
	if err := f.apply(r, log, o); err != nil {
		return nil, err
	}
	if err := f.measureRest(r, o.Profile); err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(r)
	return f, profile(o.Profile, "heap", pprof.WriteHeapProfile)
}

func restore(r *replica.Replica, path string) error {
	snapshot, err := os.Open(path)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if err := r.Restore(epoch, bufio.NewReaderSize(snapshot, 1<<20)); err != nil {
		return err
	}
	if d := r.Diverged(); d != nil {
		return fmt.Errorf("%s: %s", path, d.Why)
	}
	return nil
}

// apply times the runs by the thread's own clock, which other programs disturb less. The collector's cost is measured apart.
func (f *Figures) apply(r *replica.Replica, log tape, o Options) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer pprof.StopCPUProfile()
	var times fit
	var total time.Duration
	var bytes, objects float64
	measuring := false
	for run, err := range log.runs() {
		if err != nil {
			return err
		}
		if !measuring && run.at > o.From {
			runtime.GC()
			if err := cmp.Or(profile(o.Profile, "warm", pprof.WriteHeapProfile), profile(o.Profile, "cpu", pprof.StartCPUProfile)); err != nil {
				return err
			}
			if measuring = true; o.Collecting {
				defer keepCollecting()()
			}
		}
		bytesBefore, objectsBefore := allocated()
		began := threadTime()
		results, err := r.Apply(epoch.Add(run.at), run.commands)
		took := threadTime() - began
		bytesAfter, objectsAfter := allocated()
		if err != nil {
			return err
		}
		for i := range results {
			if refusal := results[i].Err; refusal != nil {
				return fmt.Errorf("a command of the log was refused: %w", refusal)
			}
			f.Results = f.Results.Then(fingerprint.Of(&results[i].Result))
		}
		release(r)
		if measuring {
			times.add(run.counts, micros(took))
			f.Commands, total, bytes, objects = f.Commands+len(results), total+took, bytes+bytesAfter-bytesBefore, objects+objectsAfter-objectsBefore
		}
	}
	n := float64(max(f.Commands, 1))
	f.CommandUS, f.CommandBytes, f.CommandAllocations = micros(total)/n, bytes/n, objects/n
	f.BusyShare, f.Kinds = total.Seconds()/(o.To-o.From).Seconds(), times.solve()
	return nil
}

// keepCollecting starts each collection as the last one ends.
func keepCollecting() (stop func()) {
	var stopped atomic.Bool
	var collector sync.WaitGroup
	collector.Go(func() {
		for !stopped.Load() {
			runtime.GC()
		}
	})
	return func() {
		stopped.Store(true)
		collector.Wait()
	}
}

// release has the replica's other parts take in its editions, which they would otherwise keep for ever.
func release(r *replica.Replica) {
	r.Progress(epoch, 0, 0)
	for _, l := range r.Lanes() {
		l.Turn(epoch, new(replica.Outbox))
	}
}

// profile leaves the file open, since a profile of the CPU is written when it stops.
func profile(dir, name string, write func(io.Writer) error) error {
	if dir == "" {
		return nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	f, err := os.Create(filepath.Join(dir, name+".pprof"))
	if err != nil {
		return err
	}
	return write(f)
}
