package share

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/slim"
)

// Turns lets a few requests work at once. Those that wait are served in rounds, by tenant and then by token, so a request waits
// behind one of each other's at most, however many they send. Work cannot be interrupted, so the last free turn is for a tenant that has none.
type Turns struct {
	waiting, inRound atomic.Int64 // requests, and their tenants
	// gap is the usual time.Duration between one waiter's turn and the next's.
	gap     atomic.Int64
	passes  atomic.Int64 // that are free
	endPass func()
	// spareLines are empty. Their clocks keep old readings, since only differences count.
	spareLines, spareWaiters sync.Pool

	mu      sync.Mutex
	free    int
	tenants map[id.Tenant]*line // that have a turn, or wait for one
	round   list.List           // of the lines that wait

	// movedAt is when a waiter last got a turn, or the first began to wait.
	movedAt     time.Time
	mostTenants int
}

// A line is one tenant's.
type line struct {
	tenant id.Tenant
	place  *list.Element // in the round, or nil
	// tokens has the queues of those that wait, the next first.
	tokens []*queue
	end    func()

	// Its clock runs while any of its requests has a turn.
	working  int
	worked   time.Duration // as of workedAt
	workedAt time.Time
}

// A queue is one token's waiters, oldest first.
type queue struct {
	token   uint64
	waiters list.List
}

type waiter struct {
	granted chan struct{}
	overdue *time.Timer
	queue   *queue
	place   *list.Element // nil once it has its turn
}

const longestGap, gapsAveraged = 5 * time.Millisecond, 256

// NewTurns returns n turns, at least two.
func NewTurns(n int) *Turns {
	t := &Turns{free: n, tenants: map[id.Tenant]*line{}}
	t.spareLines.New = func() any {
		l := new(line)
		l.end = func() { t.end(l) }
		return l
	}
	t.spareWaiters.New = func() any { return &waiter{granted: make(chan struct{}, 1), overdue: time.NewTimer(time.Hour)} }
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
	end, _ = t.take(ctx, who, patience)
	return end
}

// take also returns for how long it waited while its tenant had no turn.
func (t *Turns) take(ctx context.Context, who Holder, patience time.Duration) (end func(), behindOthers time.Duration) {
	began := time.Now()
	t.mu.Lock()
	l := t.tenants[who.Tenant]
	if l == nil {
		l = t.spareLines.Get().(*line)
		l.tenant, t.tenants[who.Tenant] = who.Tenant, l
	}
	if t.hasTurnFor(l) { // so nobody waits who could have had it
		t.free--
		l.clock(began, 1)
		t.mu.Unlock()
		return l.end, 0
	}
	if t.round.Len() == 0 {
		t.movedAt = began
	}
	w, came := t.enqueue(l, who.Token), l.clock(began, 0)
	t.mu.Unlock()
	defer t.spareWaiters.Put(w)
	defer w.overdue.Stop()
	for behindOwn := time.Duration(0); ; {
		w.overdue.Reset(patience - behindOwn)
		select {
		case <-w.granted:
		case <-w.overdue.C:
		case <-ctx.Done():
		}
		now := time.Now()
		t.mu.Lock()
		behindOwn = l.clock(now, 0) - came
		hasTurn, givesUp := w.place == nil, ctx.Err() != nil || patience-behindOwn <= patience/10
		if !hasTurn && givesUp {
			t.dequeue(l, w)
			t.forgetIfIdle(l)
		}
		t.mu.Unlock()
		if hasTurn {
			select {
			case <-w.granted: // It came as the wait ended, and the next to use w must not find it.
			default:
			}
			return l.end, max(now.Sub(began)-behindOwn, 0)
		}
		if givesUp {
			return nil, 0
		}
	}
}

func (t *Turns) hasTurnFor(l *line) bool { return t.free > 1 || t.free == 1 && l.working == 0 }

func (t *Turns) enqueue(l *line, token uint64) *waiter {
	w := t.spareWaiters.Get().(*waiter)
	w.queue = l.queueOf(token)
	w.place = w.queue.waiters.PushBack(w)
	if l.place == nil {
		l.place = t.round.PushBack(l)
		t.inRound.Add(1)
	}
	t.waiting.Add(1)
	return w
}

func (l *line) queueOf(token uint64) *queue {
	for _, q := range l.tokens {
		if q.token == token {
			return q
		}
	}
	l.tokens = append(l.tokens, &queue{token: token})
	return l.tokens[len(l.tokens)-1]
}

func (t *Turns) dequeue(l *line, w *waiter) {
	q := w.queue
	if q.waiters.Remove(w.place); q.waiters.Len() == 0 {
		l.tokens = slices.DeleteFunc(l.tokens, func(other *queue) bool { return other == q })
	}
	if len(l.tokens) == 0 {
		t.round.Remove(l.place)
		l.place = nil
		t.inRound.Add(-1)
	}
	w.queue, w.place = nil, nil
	t.waiting.Add(-1)
}

func (t *Turns) end(l *line) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free++
	l.clock(now, -1)
	t.forgetIfIdle(l)
	for at := t.round.Front(); at != nil && t.free > 0; {
		if next := at.Value.(*line); t.hasTurnFor(next) {
			t.grant(next, now)
			at = t.round.Front()
		} else {
			at = at.Next()
		}
	}
}

// grant gives a turn to a line's next waiter, and sends its token and its tenant to the back.
func (t *Turns) grant(l *line, now time.Time) {
	q := l.tokens[0]
	l.tokens = append(slices.Delete(l.tokens, 0, 1), q)
	t.round.MoveToBack(l.place)
	w := q.waiters.Front().Value.(*waiter)
	t.dequeue(l, w)
	t.free--
	l.clock(now, 1)
	w.granted <- struct{}{}
	// A long pause, as of the whole process, says little of the next gap.
	gap := time.Duration(t.gap.Load())
	t.gap.Store(int64(gap + (min(max(now.Sub(t.movedAt), 0), longestGap)-gap)/gapsAveraged))
	t.movedAt = now
}

func (t *Turns) forgetIfIdle(l *line) {
	if l.working == 0 && l.place == nil {
		delete(t.tenants, l.tenant)
		t.tenants = slim.Map(t.tenants, &t.mostTenants)
		t.spareLines.Put(l)
	}
}

// clock reads a tenant's clock, and adds to the number of its requests that have a turn.
func (l *line) clock(now time.Time, more int) time.Duration {
	if passed := now.Sub(l.workedAt); passed > 0 {
		if l.workedAt = now; l.working > 0 {
			l.worked += passed
		}
	}
	l.working += more
	return l.worked
}

// Delays is about how long it will take until all that wait now have had a turn, and until each of their tenants has had one, if turns are brief.
// Both are zero while a request could pass, since a queue then stands for want of a processor, and refusals would only take more of those.
func (t *Turns) Delays() (all, round time.Duration) {
	if t.passes.Load() > 0 {
		return 0, 0
	}
	gap := t.gap.Load()
	return time.Duration(t.waiting.Load() * gap), time.Duration(t.inRound.Load() * gap)
}

// Waiting is how many requests wait for a turn.
func (t *Turns) Waiting() int { return int(t.waiting.Load()) }
