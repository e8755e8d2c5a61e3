package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/slim"
)

// waiters are the clients that wait for something to be true of a tenant. One goroutine tests them on the newest frozen
// state, so each is woken only once. The applier only leaves it news, and takes no lock.
type waiters struct {
	state  func() *store.View
	unread atomic.Pointer[news]
	wake   signal
	// enlisting counts the callers that are waiting, or about to. With none, the applier need wake nobody.
	enlisting atomic.Int64

	mu          sync.Mutex
	byTenant    map[id.Tenant]*waitList
	mostTenants int
}

// news is what some commands have touched. It is left once their state has been published.
type news struct {
	touched  []id.Tenant
	everyone bool
	earlier  *news
}

func newWaiters(newest func() *store.View) *waiters {
	return &waiters{state: newest, wake: newSignal()}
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
	done func(*store.View) bool
	met  chan struct{}
	// advanced, unless nil, brings an advance that may confirm the change from.
	advanced <-chan rollout.Advance
}

// Await returns once done holds. It tests it now, and after each run of commands that touches the tenant.
func (c *controller) Await(ctx context.Context, tenant id.Tenant, done func(*store.View) bool) error {
	return c.watching.await(ctx, tenant, &waiter{done: done})
}

// AwaitEnforced returns once a write to the tenant is in force on every host.
func (c *controller) AwaitEnforced(ctx context.Context, tenant id.Tenant, v id.Version) error {
	w := &waiter{from: v, done: func(s *store.View) bool {
		enforced := s.Enforced(tenant, v)
		if !enforced && s.Ledger().Floor(tenant) >= v {
			frame.NoteFloor(ctx)
		}
		return enforced
	}}
	if frame.ReadsNoMore(ctx) {
		var remove func()
		w.advanced, remove = c.advancing.add(rollout.Mark{Tenant: tenant, Version: v})
		defer remove()
	}
	return c.enforcing.await(ctx, tenant, w)
}

func (ws *waiters) await(ctx context.Context, tenant id.Tenant, w *waiter) error {
	ws.enlisting.Add(1)
	defer ws.enlisting.Add(-1)
	if tested := ws.state(); w.done(tested) || !ws.enlist(tenant, w, tested) {
		return nil
	}
	for {
		select {
		case <-w.met:
			return nil
		case a := <-w.advanced:
			if ws.state().Confirms(a, w.from) {
				ws.remove(tenant, w)
				return nil
			}
		case <-ctx.Done():
			ws.remove(tenant, w)
			return ctx.Err()
		}
	}
}

// enlist adds a waiter that a state has left waiting, unless a later one meets it. The news of that one may have been read already.
func (ws *waiters) enlist(tenant id.Tenant, w *waiter, tested *store.View) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if newest := ws.state(); newest != tested && w.done(newest) {
		return false
	}
	w.met = make(chan struct{})
	ws.add(tenant, w)
	return true
}

// upTo is how many of the waiters are from a version or before.
func upTo(list []*waiter, v id.Version) int {
	n, _ := slices.BinarySearchFunc(list, v, func(w *waiter, v id.Version) int { return cmp.Or(cmp.Compare(w.from, v), -1) })
	return n
}

func (ws *waiters) add(tenant id.Tenant, w *waiter) {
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
	l.waiters = slim.Slice(slices.Delete(l.waiters, begin+len(slices.DeleteFunc(l.waiters[begin:end], which)), end))
	if len(l.waiters) == 0 {
		delete(ws.byTenant, tenant)
		ws.byTenant = slim.Map(ws.byTenant, &ws.mostTenants)
	}
}

// release tests a change when the floor passes it, which confirms a revocation, and then once all before it
// are confirmed. Thousands of grants may stand between, and to test them after every command would delay every answer.
func (ws *waiters) release(s *store.View, tenant id.Tenant) {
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

func newsOf(results []replica.Applied) news {
	n := news{touched: make([]id.Tenant, 0, len(results))}
	for i := range results {
		n.touched, n.everyone = append(n.touched, results[i].Touched...), n.everyone || results[i].Outcome.Resumed
	}
	return n
}

func (c *controller) tellWaiters(n news) {
	for _, ws := range [...]*waiters{c.watching, c.enforcing} { // the scheduler runs first what was woken last
		if ws.enlisting.Load() > 0 {
			ws.tell(n)
		}
	}
}

func (ws *waiters) tell(n news) {
	for {
		n.earlier = ws.unread.Load()
		if ws.unread.CompareAndSwap(n.earlier, &n) {
			break
		}
	}
	ws.wake.raise()
}

func (ws *waiters) run(ctx context.Context) {
	for {
		select {
		case <-ws.wake:
			ws.check()
		case <-ctx.Done():
			return
		}
	}
}

// check tests the waiters of the tenants in the unread news.
func (ws *waiters) check() {
	unread := ws.unread.Swap(nil)
	ws.mu.Lock()
	defer ws.mu.Unlock()
	var touched []id.Tenant
	for n := unread; n != nil; n = n.earlier {
		if n.everyone {
			touched = slices.AppendSeq(touched, maps.Keys(ws.byTenant))
		}
		for _, tenant := range n.touched {
			if ws.byTenant[tenant] != nil {
				touched = append(touched, tenant)
			}
		}
	}
	slices.Sort(touched)
	s := ws.state()
	for _, tenant := range slices.Compact(touched) {
		ws.release(s, tenant)
	}
}
