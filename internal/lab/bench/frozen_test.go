package bench_test

import (
	"bytes"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/bench"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// cue runs a function once a run's phases begin.
type cue func()

func (c cue) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("running for")) {
		c()
	}
	return len(line), nil
}

// The bench is not told that one worker is stopped for longer than a lease.
func TestAWorkersStallIsMeasuredAndLeavesTheRunInconclusive(t *testing.T) {
	inParallel(t)
	const stall = 6 * time.Second
	spec := load(t, "laptop.json")
	spec.Faults = nil
	if err := (workload.Override{Hosts: 10, Seconds: 12}).Apply(spec); err != nil {
		t.Fatal(err)
	}
	spec.ProbesPerS, spec.Phases[0].ChangesPerS = 500, 20
	o := options(t)
	o.Workers = 2
	worker := startApart(t, spec, &o)[1]
	o.Progress = io.MultiWriter(o.Progress, cue(func() {
		time.AfterFunc(time.Second, func() {
			_ = worker.Signal(syscall.SIGSTOP)
			time.Sleep(stall)
			_ = worker.Signal(syscall.SIGCONT)
		})
	}))

	report, rec, err := bench.Run(t.Context(), spec, o)
	if err != nil {
		t.Fatal(err)
	}
	report.WriteSummary(t.Output())
	if len(rec.Lapses) == 0 || report.LongestStallS < stall.Seconds()-1 || !report.Check.Held() || report.Passed {
		t.Errorf("%d leases lost, a stall of %v s, broken %v, passed %v", len(rec.Lapses), report.LongestStallS, report.Check.Broken, report.Passed)
	}
}
