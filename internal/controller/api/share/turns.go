package share

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/slim"
)

// Turns lets a few requests work at once, and half of those be one tenant's. A request passes three
// queues, each in order of arrival: its token's, its tenant's and the common one. So it waits behind
// only a few of each other token's, or tenant's, however many they send.
type Turns struct {
	all     chan struct{}
	waiting atomic.Int64
	passes  atomic.Int64 // that are free
	endPass func()
	// spareLines are empty. Their clocks keep old readings, since only differences count.
	spareLines sync.Pool

	mu      sync.Mutex
	tenants map[id.Tenant]*line
	tokens  map[Holder]*line

	mostTenants, mostTokens int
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
	t := &Turns{all: make(chan struct{}, n), tenants: map[id.Tenant]*line{}, tokens: map[Holder]*line{}}
	t.spareLines.New = func() any { return &line{slots: make(chan struct{}, n/2)} }
	return t
}

// LetPass allows n requests besides to work with no turn. A turn that is handed to a waiter stands unused until that one
// runs, so with turns alone a busy process would serve only a few requests for each round of its run queue.
func (t *Turns) LetPass(n int) {
	t.passes.Store(int64(n))
	t.endPass = func() { t.passes.Add(1) }
}

// Pass is Take without a wait. It returns nil if as many are passing as may.
func (t *Turns) Pass() (end func()) {
	if t.passes.Add(-1) < 0 {
		t.passes.Add(1)
		return nil
	}
	return t.endPass
}

// Take waits for a turn, and returns the function that ends it. It returns nil if ctx ends first, or if it stands
// behind its own tenant's requests while those have turns for longer than patience. Other tenants' never cost it its turn.
func (t *Turns) Take(ctx context.Context, who Holder, patience time.Duration) (end func()) {
	if p := t.take(ctx, who, patience); p != nil {
		return p.end
	}
	return nil
}

func (t *Turns) take(ctx context.Context, who Holder, patience time.Duration) *place {
	t.mu.Lock()
	p := &place{turns: t, who: who, token: join(t, t.tokens, who), tenant: join(t, t.tenants, who.Tenant)}
	t.mu.Unlock()
	if !p.passFree() && !p.wait(ctx, patience) {
		p.quit()
		return nil
	}
	t.clock(p.tenant, 1)
	return p
}

func (p *place) end() {
	p.turns.clock(p.tenant, -1)
	p.quit()
}

// A place is one request's in the three queues.
type place struct {
	turns         *Turns
	who           Holder
	token, tenant *line
	passed        int
	// behindOthers is how long it stood in the common queue.
	behindOthers time.Duration
}

func (p *place) queues() []chan struct{} {
	return []chan struct{}{p.token.slots, p.tenant.slots, p.turns.all}
}

// passFree reports whether all the queues had room. They mostly do, and the request then needs no timer.
func (p *place) passFree() bool {
	for _, q := range p.queues() {
		select {
		case q <- struct{}{}:
			p.passed++
		default:
			return false
		}
	}
	return true
}

func (p *place) wait(ctx context.Context, patience time.Duration) (hasTurn bool) {
	t, queues := p.turns, p.queues()
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	came, overdue := t.clock(p.tenant, 0), time.NewTimer(patience)
	defer overdue.Stop()
	for p.passed < len(queues) {
		if queues[p.passed] == t.all {
			overdue.Stop()
			began := time.Now()
			defer func() { p.behindOthers = time.Since(began) }()
		}
		select {
		case queues[p.passed] <- struct{}{}:
			p.passed++
		case <-overdue.C:
			left := patience - (t.clock(p.tenant, 0) - came)
			if left <= patience/10 {
				return false
			}
			overdue.Reset(left)
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (p *place) quit() {
	for _, q := range p.queues()[:p.passed] {
		<-q
	}
	t := p.turns
	t.mu.Lock()
	defer t.mu.Unlock()
	leave(t, t.tokens, p.who)
	leave(t, t.tenants, p.who.Tenant)
	t.tenants, t.tokens = slim.Map(t.tenants, &t.mostTenants), slim.Map(t.tokens, &t.mostTokens)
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

func join[K comparable](t *Turns, lines map[K]*line, key K) *line {
	l := lines[key]
	if l == nil {
		l = t.spareLines.Get().(*line)
		lines[key] = l
	}
	l.users++
	return l
}

func leave[K comparable](t *Turns, lines map[K]*line, key K) {
	l := lines[key]
	l.users--
	if l.users == 0 {
		delete(lines, key)
		t.spareLines.Put(l)
	}
}
