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
}

// NewTurns returns n turns, at least two.
func NewTurns(n int) *Turns {
	return &Turns{all: make(chan struct{}, n), tenants: map[id.Tenant]*line{}, tokens: map[Holder]*line{}}
}

// Take waits for a turn, and returns the function that ends it. It returns nil if ctx ends first, or if
// its own tenant's requests hold it up for longer than patience. Other tenants' never cost it its turn.
func (t *Turns) Take(ctx context.Context, who Holder, patience time.Duration) (end func()) {
	behindOwn, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	limits := [...]context.Context{behindOwn, behindOwn, ctx}
	t.mu.Lock()
	queues := [...]chan struct{}{join(t.tokens, who, cap(t.all)/2), join(t.tenants, who.Tenant, cap(t.all)/2), t.all}
	t.mu.Unlock()
	passed := 0
	end = func() {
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
	for ; passed < len(queues); passed++ {
		select {
		case queues[passed] <- struct{}{}:
		case <-limits[passed].Done():
			end()
			return nil
		}
	}
	return end
}

// Waiting is how many requests wait for a turn.
func (t *Turns) Waiting() int { return int(t.waiting.Load()) }

func join[K comparable](lines map[K]*line, key K, slots int) chan struct{} {
	if lines[key] == nil {
		lines[key] = &line{slots: make(chan struct{}, slots)}
	}
	lines[key].users++
	return lines[key].slots
}

func leave[K comparable](lines map[K]*line, key K) {
	if lines[key].users--; lines[key].users == 0 {
		delete(lines, key)
	}
}
