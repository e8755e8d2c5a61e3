package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// followEvents opens the run's streams of events, one after another of the tenants, and returns what closes them.
func (r *run) followEvents(ctx context.Context) (end func()) {
	if r.EventReaders == 0 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var open sync.WaitGroup
	var events, changes atomic.Int64
	opening := make(chan struct{}, 32)
	for i := range r.EventReaders {
		t := i % len(r.names.access)
		tenant := r.clients[clientIndex(workload.TenantIx(t))].WithToken(r.names.access[t].Token).Tenant(client.Self)
		opening <- struct{}{}
		open.Go(func() {
			opened := sync.OnceFunc(func() { <-opening })
			defer opened()
			for e, err := range tenant.Events(ctx, client.EventQuery{}) {
				if opened(); err != nil {
					r.fail(fmt.Errorf("following events: %w", err))
				} else if !e.IsBookmark() {
					events.Add(1)
					changes.Add(int64(len(e.Changes)))
				}
			}
		})
	}
	for range cap(opening) {
		opening <- struct{}{}
	}
	return func() {
		cancel()
		open.Wait()
		r.say("%d readers took %d events, with %d changes", r.EventReaders, events.Load(), changes.Load())
	}
}
