package agent

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Tally keeps the bytes that the host's VMs have passed, and when they ran, until the controllers have booked that.
type Tally interface {
	Collect(vm.Collect) (vm.Batch, error)
	// Keep returns when its context ends.
	Keep(context.Context)
	Observe([]vm.Run)
	// Settled reports whether it has nothing left to hand over.
	Settled() bool
}

func (d *daemon) keepTally() {
	if d.Tally == nil {
		return
	}
	d.transfers.Go(func() { d.Tally.Keep(d.transfers.ctx) })
	d.reconciler.observe = func(want *vm.Assignment, listed []vm.Status) {
		d.mu.Lock()
		leased := d.core.Leased(d.Now())
		d.mu.Unlock()
		d.drained.Store(want != nil && want.Drained)
		d.Tally.Observe(reconcile.Runs(want, listed, leased))
	}
}

func (d *daemon) collect(c vm.Collect) (answer vm.Answer, err error) {
	if d.Tally != nil {
		answer.Batch, err = d.Tally.Collect(c)
	}
	return answer, err
}

// settleTime bounds a drained host's wait. The last guest to leave may keep its port for reconcile.Linger.
const settleTime = 2 * reconcile.Linger

// untilSettled returns a context that ends after ctx. A host that has been drained may never come back, so it first has its last bytes booked.
func (d *daemon) untilSettled(ctx context.Context) (context.Context, context.CancelFunc) {
	later, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		defer time.AfterFunc(settleTime, stop).Stop()
		d.logGenerations(later)
		for d.drained.Load() && !d.Tally.Settled() && later.Err() == nil {
			_ = pause.For(later, timing.Retry)
		}
	})
	return later, stop
}
