package agent

import (
	"context"
	"sync/atomic"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// callFetch allows one request for a replica's calls at a time, and one more in line. The replica repeats its datagram
// until it is asked, so with a request for each, a slow replica would be buried under handshakes.
type callFetch struct {
	turn   chan struct{}
	queued atomic.Bool
}

// Called fetches a replica's calls and answers each. If that fails, its client's request times out.
func (d *daemon) Called(replica policy.Endpoint) {
	if d.transfers.ctx.Err() != nil {
		return
	}
	found, _ := d.callFetches.LoadOrStore(replica, &callFetch{turn: make(chan struct{}, 1)})
	fetch := found.(*callFetch)
	if fetch.queued.Swap(true) {
		return
	}
	post := func(path string, in, out any) error {
		ctx, cancel := context.WithTimeout(d.transfers.ctx, timing.MassFence)
		defer cancel()
		return d.post(ctx, replica, path, in, out)
	}
	d.transfers.Go(func() {
		fetch.turn <- struct{}{}
		defer func() { <-fetch.turn }()
		fetch.queued.Store(false)
		vms, err := d.openDriver()
		if err != nil {
			return
		}
		var calls []wire.Call
		_ = post(wire.CallsPath, nil, &calls)
		for _, call := range calls {
			d.transfers.Go(func() {
				ctx, cancel := context.WithTimeout(d.transfers.ctx, vm.CallTimeout)
				defer cancel()
				answer, err := d.answerCall(ctx, vms, call.Call)
				result := &wire.Result{ID: call.ID, Answer: answer}
				if err != nil {
					result.Error = err.Error()
				}
				_ = post(wire.ResultPath, result, nil)
			})
		}
	})
}
