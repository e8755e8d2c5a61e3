package controller

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/replica"
	"github.com/palisade-cloud/palisade/internal/state"
)

// waiters are the clients that wait for something to be true of a tenant.
// The goroutine that applies commands tests them, so each is woken only once. Take mu inside a View.
type waiters struct {
	mu       sync.Mutex
	byTenant map[id.Tenant][]*waiter
	touched  []id.Tenant // reused by check
}

type waiter struct {
	done func(*state.State) bool
	met  chan struct{}
}

// Await returns once done holds. It tests it now, and after each run of commands that touches the tenant.
func (c *controller) Await(ctx context.Context, tenant id.Tenant, done func(*state.State) bool) error {
	var w *waiter
	c.replica.View(func(s *state.State) {
		if !done(s) {
			w = &waiter{done, make(chan struct{})}
			c.waiters.add(tenant, w)
		}
	})
	if w == nil {
		return nil
	}
	select {
	case <-w.met:
		return nil
	case <-ctx.Done():
		c.waiters.mu.Lock()
		defer c.waiters.mu.Unlock()
		c.waiters.drop(tenant, func(other *waiter) bool { return other == w })
		return ctx.Err()
	}
}

func (ws *waiters) add(tenant id.Tenant, w *waiter) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.byTenant == nil {
		ws.byTenant = map[id.Tenant][]*waiter{}
	}
	ws.byTenant[tenant] = append(ws.byTenant[tenant], w)
}

func (ws *waiters) drop(tenant id.Tenant, which func(*waiter) bool) {
	if rest := slices.DeleteFunc(ws.byTenant[tenant], which); len(rest) > 0 {
		ws.byTenant[tenant] = rest
	} else {
		delete(ws.byTenant, tenant)
	}
}

func (ws *waiters) release(s *state.State, tenant id.Tenant) {
	ws.drop(tenant, func(w *waiter) bool {
		done := w.done(s)
		if done {
			close(w.met)
		}
		return done
	})
}

func (ws *waiters) check(r *replica.Replica, results []replica.Applied) {
	ws.touched = ws.touched[:0]
	for i := range results {
		ws.touched = append(ws.touched, results[i].Touched...)
	}
	slices.Sort(ws.touched)
	r.View(func(s *state.State) {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		for _, tenant := range slices.Compact(ws.touched) {
			ws.release(s, tenant)
		}
	})
}

func (ws *waiters) checkAll(r *replica.Replica) {
	r.View(func(s *state.State) {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		for tenant := range maps.Keys(ws.byTenant) {
			ws.release(s, tenant)
		}
	})
}
