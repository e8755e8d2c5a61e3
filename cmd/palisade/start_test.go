package main

import (
	"testing"

	"github.com/prometheus/procfs"
)

// The other tests restart controllers in real time, so a start must be cheap under the race detector too.
func TestAControllerTouchesLittleMemoryAsItStarts(t *testing.T) {
	r := newRig(t, 1, 2)
	process, err := procfs.NewProc(r.Controllers[0].PID())
	r.ok(err)
	stat, err := process.Stat()
	r.ok(err)
	if stat.MinFlt > 500_000 {
		t.Errorf("it has had %d page faults", stat.MinFlt)
	}
}
