package agent

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// logGenerations has the log hear of the guests that the host's shutdown has ended, so that no copy from before it boots.
// It comes before the lease is given back, since a dark host reports nothing. It gives up when that lease would soon be over.
func (d *daemon) logGenerations(ctx context.Context) {
	if d.Kind != vm.Guests || d.HostStops == nil || !d.HostStops() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Fence)
	defer cancel()
	d.reconciler.passNow(ctx)
	for logged := false; !logged; {
		if pause.For(ctx, timing.Batch) != nil {
			d.Log.Warn("the host is shutting down, and no controller has logged the generations of its disks")
			return
		}
		d.do(func(time.Time) { logged = d.core.GenerationsLogged() })
	}
}

// giveBack returns once that is logged, or the lease would soon be over in any case.
func (d *daemon) giveBack() {
	var err error
	d.do(func(time.Time) { err = d.core.GiveBack() })
	if err != nil {
		d.Log.Error("cannot close the filter, so changes will wait for the lease to run out", "err", err)
		return
	}
	for end := time.Now().Add(timing.Fence); time.Now().Before(end); time.Sleep(timing.Batch) {
		var done bool
		d.do(func(time.Time) { done = d.core.Left() })
		if done {
			d.Log.Info("the host is shutting down, and has given its lease back")
			return
		}
	}
	d.Log.Warn("the host is shutting down, and no controller has taken its lease back")
}
