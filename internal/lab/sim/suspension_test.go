package sim

import (
	"io"
	"testing"
	"time"
)

func TestSuspensionsKeepThePromises(t *testing.T) {
	t.Parallel()
	runKind(t, runSuspensions, 24, 0)
}

func runSuspensions(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	w.voters, w.fleet, w.suspends = pick(w.schedule, 1, 3), 2+w.rng.IntN(6), true
	return w.play(func() {
		w.every(func() time.Duration { return w.between(time.Second, 3*time.Second) }, func() bool {
			t := pick(w.schedule, w.tenants...)
			if vms := w.vmsOf(t.id); len(vms) > 0 && !w.healing {
				w.quarantine(t, vms[0])
			}
			return !w.healing
		})
		w.storm()
	})
}
