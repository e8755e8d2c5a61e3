package share

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Turns lets a few requests work at once, and half of those be one tenant's. A request passes three
// queues, each in order of arrival: its token's, its tenant's and the common one. So it waits behind
// only a few of each other token's, or tenant's, however many they send.
type Turns struct {
	all     chan struct{}
	waiting atomic.Int64

	mu      sync.Mutex
	tenants map[id.Tenant]*line
	tokens  map[Holder]*line
}

type line struct {
	slots chan struct{}
	users int

	// A tenant's line has a clock, which runs while any of its requests has a turn.
	working  int
	worked   time.Duration // as of workedAt
	workedAt time.Time
}

// NewTurns returns n turns, at least two.
func NewTurns(n int) *Turns {
	return &Turns{all: make(chan struct{}, n), tenants: map[id.Tenant]*line{}, tokens: map[Holder]*line{}}
}

// Take waits for a turn, and returns the function that ends it. It returns nil if ctx ends first, or if it stands
// behind its own tenant's requests while those have turns for longer than patience. Other tenants' never cost it its turn.
func (t *Turns) Take(ctx context.Context, who Holder, patience time.Duration) (end func()) {
	t.mu.Lock()
	token, tenant := join(t.tokens, who, cap(t.all)/2), join(t.tenants, who.Tenant, cap(t.all)/2)
	t.mu.Unlock()
	queues, passed := [...]chan struct{}{token.slots, tenant.slots, t.all}, 0
	quit := func() {
		for _, q := range queues[:passed] {
			<-q
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		leave(t.tokens, who)
		leave(t.tenants, who.Tenant)
	}
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	came, overdue := t.clock(tenant, 0), time.NewTimer(patience)
	defer overdue.Stop()
	for passed < len(queues) {
		if queues[passed] == t.all {
			overdue.Stop()
		}
		select {
		case queues[passed] <- struct{}{}:
			passed++
			continue
		case <-overdue.C:
			if left := patience - (t.clock(tenant, 0) - came); left > patience/10 {
				overdue.Reset(left)
				continue
			}
		case <-ctx.Done():
		}
		quit()
		return nil
	}
	t.clock(tenant, 1)
	return func() {
		t.clock(tenant, -1)
		quit()
	}
}

// clock reads a tenant's clock, and adds to the number of its requests that have a turn.
func (t *Turns) clock(tenant *line, more int) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if tenant.working > 0 {
		tenant.worked += now.Sub(tenant.workedAt)
	}
	tenant.working, tenant.workedAt = tenant.working+more, now
	return tenant.worked
}

// Waiting is how many requests wait for a turn.
func (t *Turns) Waiting() int { return int(t.waiting.Load()) }

func join[K comparable](lines map[K]*line, key K, slots int) *line {
	if lines[key] == nil {
		lines[key] = &line{slots: make(chan struct{}, slots)}
	}
	lines[key].users++
	return lines[key]
}

func leave[K comparable](lines map[K]*line, key K) {
	if lines[key].users--; lines[key].users == 0 {
		delete(lines, key)
	}
}
