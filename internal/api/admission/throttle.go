package admission

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/id"
)

const (
	// tick is how often a Throttle that is in use looks at the hosts.
	tick = 4 * time.Millisecond
	// holdBack is the longest that a change is held back. A burst is through by then.
	holdBack = 1200 * time.Millisecond
	// requestCost is what the controllers spend on any change, in the unit of Cost.
	requestCost = 100
)

// Cost is the work of a change. Its unit is one edit that one host is sent and applies.
func Cost(edits, hosts int) int { return requestCost + edits*hosts }

// Throttle keeps a backlog from forming after the commit, where it would slow every
// tenant. It lets only a window of work be on its way to hosts, and shares that max-min
// fairly: a tenant that asks for less than the heaviest get is never held back.
//
// A tenant beyond its share queues. If that goes on for longer than a burst would,
// its changes are refused as they arrive, until it has asked for no more than its share for a while.
type Throttle struct {
	lag func() time.Duration

	mu       sync.Mutex
	window   window
	share    int // the most that one tenant may have on its way, but for its last change
	accounts map[id.Tenant]*account
	flying   []flight // oldest first
	queued   int      // the cost of all that is held back
	tally    tally    // since tickedAt
	tickedAt time.Time
	timer    *time.Timer // runs while any change is held back
	timing   bool
	demands  []int // reused
}

type account struct {
	flying              int
	revocations, others backlog
	refusedAt           time.Time
}

func (a *account) queued() int { return a.revocations.cost + a.others.cost }

func (a *account) refusing(now time.Time) bool { return now.Sub(a.refusedAt) < standing }

type flight struct {
	account *account
	cost    int
	since   time.Time
}

// backlog is changes that are held back, oldest first.
type backlog struct {
	waiters []*waiter
	cost    int
}

func (b *backlog) pop(verdict error) (cost int) {
	w := b.waiters[0]
	b.waiters[0], b.waiters, b.cost = nil, b.waiters[1:], b.cost-w.cost
	w.verdict <- verdict
	return w.cost
}

func (b *backlog) standsSince(at time.Time) bool {
	return len(b.waiters) > 0 && b.waiters[0].since.Before(at)
}

// NewThrottle returns a throttle that asks lag how long the typical host takes over an update.
func NewThrottle(lag func() time.Duration) *Throttle {
	t := &Throttle{lag: lag, window: window{size: minWindow}, accounts: map[id.Tenant]*account{}}
	t.timer = time.AfterFunc(math.MaxInt64, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.timing = false
		t.advance(time.Now())
	})
	return t
}

// Pass returns when a change may go to the log, or with ErrOverloaded.
func (t *Throttle) Pass(ctx context.Context, who id.Tenant, cost int, revocation bool) error {
	w, err := t.arrive(who, cost, revocation)
	if w == nil {
		return err
	}
	select {
	case err := <-w.verdict:
		return err
	case <-ctx.Done():
		return ctx.Err() // it keeps its place, so giving up and asking again gains nothing
	}
}

func (t *Throttle) arrive(who id.Tenant, cost int, revocation bool) (*waiter, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if now.Sub(t.tickedAt) >= tick {
		t.advance(now)
	}
	a := t.accounts[who]
	if a == nil {
		a = &account{}
		t.accounts[who] = a
	}
	queue, ahead := &a.others, a.queued()
	if revocation {
		queue, ahead = &a.revocations, a.revocations.cost
	}
	switch {
	case ahead == 0 && a.flying < t.share:
		t.admit(now, a, cost)
		return nil, nil
	case ahead >= t.share && a.refusing(now):
		a.refusedAt = now
		t.tally.refused += cost
		return nil, ErrOverloaded
	}
	w := &waiter{cost: cost, since: now, verdict: make(chan error, 1)}
	queue.waiters, queue.cost = append(queue.waiters, w), queue.cost+cost
	t.queued += cost
	t.keepTime()
	return w, nil
}

func (t *Throttle) admit(now time.Time, a *account, cost int) {
	a.flying, t.tally.admitted = a.flying+cost, t.tally.admitted+cost
	t.flying = append(t.flying, flight{a, cost, now})
}

func (t *Throttle) keepTime() {
	if !t.timing {
		t.timing = true
		t.timer.Reset(tick)
	}
}

// advance lands the work that hosts should have by now, and shares out the room.
func (t *Throttle) advance(now time.Time) {
	t.window.adjust(now.Sub(t.tickedAt), t.lag(), t.tally, t.queued)
	t.tickedAt, t.tally = now, tally{}
	for len(t.flying) > 0 && now.Sub(t.flying[0].since) >= t.window.trip {
		t.flying[0].account.flying -= t.flying[0].cost
		t.flying = t.flying[1:]
	}

	t.demands = t.demands[:0]
	for who, a := range t.accounts {
		if demand := a.flying + a.queued(); demand > 0 {
			t.demands = append(t.demands, demand)
		} else if !a.refusing(now) {
			delete(t.accounts, who)
		}
	}
	t.share = fairShare(t.demands, int(t.window.size))
	if t.queued > 0 {
		for _, a := range t.accounts {
			t.serve(now, a)
		}
	}
	if t.queued > 0 {
		t.keepTime()
	}
}

// serve admits what the tenant has room for, and refuses what cannot be admitted soon.
func (t *Throttle) serve(now time.Time, a *account) {
	t.queued -= a.queued()
	queues := [...]*backlog{&a.revocations, &a.others}
	for _, queue := range queues {
		for len(queue.waiters) > 0 && a.flying < t.share {
			t.admit(now, a, queue.pop(nil))
		}
	}
	if late := now.Add(-holdBack); a.revocations.standsSince(late) || a.others.standsSince(late) {
		a.refusedAt = now
		for _, queue := range queues {
			for queue.standsSince(late) || len(queue.waiters) > 1 && queue.cost > 2*t.share {
				t.tally.refused += queue.pop(ErrOverloaded)
			}
		}
	}
	t.queued += a.queued()
}

// fairShare is the most that each may have, if those that ask for less get all of
// theirs and the sum is total. If there is enough for all, anyone may have what is left.
func fairShare(demands []int, total int) int {
	slices.Sort(demands)
	for i, demand := range demands {
		if share := total / (len(demands) - i); demand > share || i == len(demands)-1 {
			return max(share, 1)
		}
		total -= demand
	}
	return total
}
