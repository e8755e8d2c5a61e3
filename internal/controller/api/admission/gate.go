// Package admission decides which requests a controller works on, and which it turns away.
package admission

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// ErrOverloaded is the answer to a request that is turned away.
var ErrOverloaded = errors.New("overloaded")

const (
	// stall is a gap between completions that shows an election, not overload.
	stall = 150 * time.Millisecond
	// standing is how long a queue may last, with work completing, before it counts as overload.
	// A burst, or the backlog of an election, drains sooner.
	standing = time.Second
	// In overload, a request that has queued for longer than this is refused.
	patience           = 50 * time.Millisecond
	revocationPatience = 500 * time.Millisecond
	// smoothing is how many completions the latency is averaged over.
	smoothing = 32
)

// Limit is how much work may be in progress: as little as sustains Rate a second
// at the present latency, within Min and Max. Work in progress is a queue in the
// log, and every tenant's confirmation passes through that queue several times,
// so it must be short; but a slow disk or link must not be taken for overload.
type Limit struct{ Min, Max, Rate int }

func (l Limit) at(latency time.Duration) int {
	return min(max(int(latency.Seconds()*float64(l.Rate)), l.Min), l.Max)
}

// Gate bounds the work in progress. Requests beyond the bound queue by tenant,
// and tenants take turns by deficit round robin, so each gets an equal share of
// the work whatever it sends. A request is refused only if a queue has been
// standing and the request itself has waited long, which spares any tenant that
// asks for less than its share.
//
// The caller bounds how many requests can be queued: see Budget.
type Gate struct {
	all, each Limit

	mu                  sync.Mutex
	latency             time.Duration // of recent work, smoothed
	capacity, perTenant int           // all and each, at that latency
	busy                int           // below capacity whenever anything starts
	queued              int
	tenants             map[id.Tenant]*tenant // those with work queued or in progress
	turns               list.List             // of *tenant: those with a queue and room of their own
	// calm is when the queues were last empty or the work last stalled; lastLeft, when work last completed.
	calm, lastLeft time.Time
	// steady is latency, but only of work that was done, and began after the last stall that held any up.
	steady    time.Duration
	stalledAt time.Time
	hurriedAt time.Time
}

type tenant struct {
	id                  id.Tenant
	busy                int
	credit              int // earned by one a turn, and spent on a request's cost
	revocations, others list.List
	turn                *list.Element
}

func (t *tenant) waits() bool { return t.revocations.Len()+t.others.Len() > 0 }

type waiter struct {
	cost    int
	since   time.Time
	verdict chan error
}

// Ticket stands for work that a gate has admitted.
type Ticket struct {
	tenant *tenant
	cost   int
	began  time.Time
}

// NewGate returns a gate with one limit for all work, and one for each tenant's.
func NewGate(all, each Limit) *Gate {
	return &Gate{all: all, each: each, capacity: all.Min, perTenant: each.Min, tenants: map[id.Tenant]*tenant{}}
}

// Enter waits for the request's turn. Unless it fails, the caller must Leave.
func (g *Gate) Enter(ctx context.Context, who id.Tenant, cost int, revocation bool) (Ticket, error) {
	t, err := g.await(ctx, who, cost, revocation)
	return Ticket{t, cost, time.Now()}, err
}

func (g *Gate) await(ctx context.Context, who id.Tenant, cost int, revocation bool) (*tenant, error) {
	g.mu.Lock()
	t := g.tenants[who]
	if t == nil {
		t = &tenant{id: who}
		g.tenants[who] = t
	}
	if g.busy < g.capacity && t.busy < g.perTenant && !t.waits() {
		g.busy += cost
		t.busy += cost
		g.mu.Unlock()
		return t, nil
	}
	w := &waiter{cost: cost, since: time.Now(), verdict: make(chan error, 1)}
	if g.queued++; g.queued == 1 {
		g.calm = w.since
	}
	queue := &t.others
	if revocation {
		queue = &t.revocations
	}
	place := queue.PushBack(w)
	g.review(t)
	g.mu.Unlock()

	select {
	case err := <-w.verdict:
		return t, err
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case err := <-w.verdict:
		return t, err
	default:
		queue.Remove(place)
		g.queued--
		g.review(t)
		return t, ctx.Err()
	}
}

// Leave ends work that Enter admitted. Work that was not done, because it timed out, is no
// sign of overload: a controller that has lost its quorum must say that, so that clients leave it.
func (g *Gate) Leave(ticket Ticket, done bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	g.latency += (now.Sub(ticket.began) - g.latency) / smoothing
	g.capacity, g.perTenant = g.all.at(g.latency), g.each.at(g.latency)
	g.busy -= ticket.cost
	ticket.tenant.busy -= ticket.cost
	g.review(ticket.tenant)
	if now.Sub(g.lastLeft) > stall {
		if g.calm = now; now.Sub(ticket.began) > stall {
			g.stalledAt = now
		}
	}
	if done {
		g.lastLeft = now
	}
	if done && !ticket.began.Before(g.stalledAt) {
		g.steady += (now.Sub(ticket.began) - g.steady) / smoothing
	}
	g.dispatch(now, now.Sub(g.calm) > standing || done && now.Sub(g.hurriedAt) < standing)
}

// Hurry tells the gate of overload that it may not see for itself: commits that are slow for want of CPU
// look like elections. For a while, it refuses as if its queue had been standing.
func (g *Gate) Hurry() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hurriedAt = time.Now()
}

// Latency is how long recent work has taken, once admitted. An election or a lost quorum does not count.
func (g *Gate) Latency() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.steady
}

// Queued returns the number of requests that wait for their turn.
func (g *Gate) Queued() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.queued
}

func (g *Gate) dispatch(now time.Time, overloaded bool) {
	for g.busy < g.capacity && g.turns.Len() > 0 {
		t := g.turns.Front().Value.(*tenant)
		g.turns.MoveToBack(t.turn)
		if overloaded {
			g.shed(&t.others, now.Add(-patience))
			g.shed(&t.revocations, now.Add(-revocationPatience))
		}
		queue := &t.revocations
		if queue.Len() == 0 {
			queue = &t.others
		}
		if first := queue.Front(); first != nil {
			t.credit++
			if w := first.Value.(*waiter); w.cost <= t.credit {
				t.credit -= w.cost
				g.busy += w.cost
				t.busy += w.cost
				g.answer(queue, nil)
			}
		}
		g.review(t)
	}
}

func (g *Gate) shed(queue *list.List, before time.Time) {
	for queue.Len() > 0 && queue.Front().Value.(*waiter).since.Before(before) {
		g.answer(queue, ErrOverloaded)
	}
}

func (g *Gate) answer(queue *list.List, verdict error) {
	queue.Remove(queue.Front()).(*waiter).verdict <- verdict
	g.queued--
}

// review puts a tenant into or out of the round, and forgets an idle one.
func (g *Gate) review(t *tenant) {
	waits := t.waits()
	switch due := waits && t.busy < g.perTenant; {
	case due && t.turn == nil:
		t.turn = g.turns.PushBack(t)
	case !due && t.turn != nil:
		g.turns.Remove(t.turn)
		t.turn = nil
	}
	if !waits && t.busy == 0 {
		delete(g.tenants, t.id)
	}
}
