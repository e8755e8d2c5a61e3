package replay

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
)

// Figures is what a replay has measured.
type Figures struct {
	// These are of the measured commands, with their decoding and publishing.
	Commands           int        `json:"commands"`
	CommandUS          float64    `json:"command_us"`
	CommandBytes       float64    `json:"command_bytes"`
	CommandAllocations float64    `json:"command_allocations"`
	BusyShare          float64    `json:"busy_share"`
	Kinds              []KindCost `json:"kinds"`

	// These are of the replica after the last command.
	HeapMB      float64 `json:"heap_mb"`
	Objects     float64 `json:"objects"`
	Collection  Cost    `json:"collection"`
	Fingerprint Cost    `json:"fingerprint"`
	Snapshot    Cost    `json:"snapshot"`
	SnapshotMB  float64 `json:"snapshot_mb"`
	// Load is of the first snapshot.
	Load Cost `json:"load"`

	// Results covers every command's result, and Contents the tenants, groups and VMs at the end. Neither depends on how those are stored.
	Results  fingerprint.Sum `json:"results,string"`
	Contents fingerprint.Sum `json:"contents,string"`
}

// Cost is that of one piece of work, on all threads.
type Cost struct {
	CPUSeconds float64 `json:"cpu_s"`
	Seconds    float64 `json:"s"`
}

func (c Cost) String() string { return fmt.Sprintf("%.2f s of CPU in %.2f s", c.CPUSeconds, c.Seconds) }

// costOf also profiles the work, if it is given a folder.
func costOf(dir, name string, work func() error) (Cost, error) {
	if err := profile(dir, name, pprof.StartCPUProfile); err != nil {
		return Cost{}, err
	}
	defer pprof.StopCPUProfile()
	began, cpu := time.Now(), clockTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	err := work()
	return Cost{(clockTime(unix.CLOCK_PROCESS_CPUTIME_ID) - cpu).Seconds(), time.Since(began).Seconds()}, err
}

func threadTime() time.Duration { return clockTime(unix.CLOCK_THREAD_CPUTIME_ID) }

func clockTime(clock int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(clock, &t) // Linux has both clocks
	return time.Duration(t.Nano())
}

func micros(d time.Duration) float64 { return float64(d) / float64(time.Microsecond) }

func readPair(first, second string) (float64, float64) {
	samples := []metrics.Sample{{Name: first}, {Name: second}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64())
}

func allocated() (bytes, objects float64) {
	return readPair("/gc/heap/allocs:bytes", "/gc/heap/allocs:objects")
}

type byteCount int

func (c *byteCount) Write(b []byte) (int, error) {
	*c += byteCount(len(b))
	return len(b), nil
}

// measureRest measures what a controller does beside applying.
func (f *Figures) measureRest(r *replica.Replica, profiles string) error {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	var errs [3]error
	f.Collection, errs[0] = costOf(profiles, "collection", func() error { runtime.GC(); return nil })
	f.HeapMB, f.Objects = readPair("/gc/heap/live:bytes", "/gc/heap/objects:objects")
	f.HeapMB /= 1e6
	f.Fingerprint, errs[1] = costOf(profiles, "fingerprint", func() error { r.State().Fingerprint(); return nil })
	var size byteCount
	f.Snapshot, errs[2] = costOf(profiles, "snapshot", func() error { return r.Snapshot()(&size) })
	f.SnapshotMB, f.Contents = float64(size)/1e6, contents(r.State())
	return errors.Join(errs[:]...)
}

func contents(s *store.View) (sum fingerprint.Sum) {
	const all = 1 << 30
	for _, t := range s.Tenants("", all).Items {
		groups := s.Groups(t.ID, "", all).Items
		sum = sum.Then(fingerprint.Of(t)).Then(fingerprint.Of(t.Usage)).Then(fingerprint.Of(groups)).Then(fingerprint.Of(s.VMs(t.ID, "", all, nil).Items))
		for _, g := range groups {
			sum = sum.Then(fingerprint.Sum(len(s.Members(t.ID, g.ID, "", all).Items)))
		}
	}
	return sum
}

// WriteSummary writes the figures for people.
func (f *Figures) WriteSummary(w io.Writer) {
	line := func(name, format string, args ...any) {
		_, _ = fmt.Fprintf(w, "%-18s "+format+"\n", append([]any{name}, args...)...)
	}
	line("a command", "%.1f µs, %.1f KB in %.0f allocations; %d kept the applier %.0f%% busy",
		f.CommandUS, f.CommandBytes/1e3, f.CommandAllocations, f.Commands, 100*f.BusyShare)
	for _, k := range f.Kinds {
		line("  "+k.Kind, "%.1f µs each, of %d", k.US, k.Count)
	}
	line("heap", "%.0f MB in %.2f million objects", f.HeapMB, f.Objects/1e6)
	line("a collection", "%v", f.Collection)
	line("a fingerprint", "%v", f.Fingerprint)
	line("a snapshot", "%v; %.0f MB", f.Snapshot, f.SnapshotMB)
	line("a load", "%v", f.Load)
	line("results, contents", "%016x, %016x", uint64(f.Results), uint64(f.Contents))
}
