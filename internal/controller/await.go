package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// waiters are the clients that wait for something to be true of a tenant.
// The goroutine that applies commands tests them, so each is woken only once. Take mu inside a View.
type waiters struct {
	mu       sync.Mutex
	byTenant map[id.Tenant]*waitList
	touched  []id.Tenant // reused by check
}

type waitList struct {
	waiters []*waiter // in the order of from
	// floor is the tenant's when they were last tested.
	floor id.Version
}

type waiter struct {
	// from spares the test until the tenant's rollouts have come that far.
	// Thousands of changes may wait behind a dead host, while the tenant goes on making more.
	from id.Version
	done func(*state.State) bool
	met  chan struct{}
}

// Await returns once done holds. It tests it now, and after each run of commands that touches the tenant.
func (c *controller) Await(ctx context.Context, tenant id.Tenant, done func(*state.State) bool) error {
	return c.await(ctx, tenant, &waiter{done: done})
}

// AwaitEnforced returns once a write to the tenant is in force on every host.
func (c *controller) AwaitEnforced(ctx context.Context, tenant id.Tenant, v id.Version) error {
	return c.await(ctx, tenant, &waiter{from: v, done: func(s *state.State) bool { return s.Enforced(tenant, v) }})
}

func (c *controller) await(ctx context.Context, tenant id.Tenant, w *waiter) error {
	c.replica.View(func(s *state.State) {
		if !w.done(s) {
			w.met = make(chan struct{})
			c.waiters.add(tenant, w)
		}
	})
	if w.met == nil {
		return nil
	}
	select {
	case <-w.met:
		return nil
	case <-ctx.Done():
		c.waiters.remove(tenant, w)
		return ctx.Err()
	}
}

// upTo is how many of the waiters are from a version or before.
func upTo(list []*waiter, v id.Version) int {
	n, _ := slices.BinarySearchFunc(list, v, func(w *waiter, v id.Version) int { return cmp.Or(cmp.Compare(w.from, v), -1) })
	return n
}

func (ws *waiters) add(tenant id.Tenant, w *waiter) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.byTenant == nil {
		ws.byTenant = map[id.Tenant]*waitList{}
	}
	l := cmp.Or(ws.byTenant[tenant], new(waitList))
	l.waiters, ws.byTenant[tenant] = slices.Insert(l.waiters, upTo(l.waiters, w.from), w), l
}

func (ws *waiters) remove(tenant id.Tenant, w *waiter) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.drop(tenant, w.from, w.from, func(other *waiter) bool { return other == w })
}

// drop looks only at the waiters from the versions first to last.
func (ws *waiters) drop(tenant id.Tenant, first, last id.Version, which func(*waiter) bool) {
	l := ws.byTenant[tenant]
	if l == nil || first > last {
		return
	}
	begin, end := 0, upTo(l.waiters, last)
	if first > 0 {
		begin = upTo(l.waiters, first-1)
	}
	if l.waiters = slices.Delete(l.waiters, begin+len(slices.DeleteFunc(l.waiters[begin:end], which)), end); len(l.waiters) == 0 {
		delete(ws.byTenant, tenant)
	}
}

// release tests a change when the floor passes it, which confirms a revocation, and then once all before it
// are confirmed. Thousands of grants may stand between, and to test them after every command would slow the log.
func (ws *waiters) release(s *state.State, tenant id.Tenant) {
	met := func(w *waiter) bool {
		done := w.done(s)
		if done {
			close(w.met)
		}
		return done
	}
	l, was := ws.byTenant[tenant], ws.byTenant[tenant].floor
	l.floor = s.Ledger().Floor(tenant)
	ws.drop(tenant, was+1, l.floor, met)
	ws.drop(tenant, 0, s.Ledger().Oldest(tenant), met)
}

func (ws *waiters) check(s *state.State, results []replica.Applied) {
	if slices.ContainsFunc(results, func(r replica.Applied) bool { return r.Outcome.Resumed }) {
		ws.checkAll(s)
		return
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.touched = ws.touched[:0]
	for i := range results {
		for _, tenant := range results[i].Touched {
			if ws.byTenant[tenant] != nil {
				ws.touched = append(ws.touched, tenant)
			}
		}
	}
	slices.Sort(ws.touched)
	for _, tenant := range slices.Compact(ws.touched) {
		ws.release(s, tenant)
	}
}

func (ws *waiters) checkAll(s *state.State) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for tenant := range maps.Keys(ws.byTenant) {
		ws.release(s, tenant)
	}
}
