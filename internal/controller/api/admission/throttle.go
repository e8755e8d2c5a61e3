package admission

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// tick is how often a Throttle that is in use reads its signal.
	tick = 4 * time.Millisecond
	// holdBack is the longest that a change is held back. A burst is through by then.
	holdBack = 1200 * time.Millisecond
	// requestCost is what the controllers spend on any change, in the unit of Cost.
	requestCost = 100
	// minShare lets a small tenant make a few changes at once.
	minShare = 4 * requestCost
	// maxTrips is the most trips for which a change that is larger than the window counts.
	maxTrips = 4
)

// Cost is the work of a change. Its unit is one edit that one host is sent and applies.
func Cost(edits, hosts int) int { return requestCost + edits*hosts }

// Throttle keeps a backlog from forming after the commit, where it would slow every
// tenant. It lets only a window of work be on its way to hosts, and shares that max-min
// fairly: a tenant that asks for less than the heaviest get is not held back.
//
// A tenant beyond its share queues. Queues that outgrow a burst's are a flood: from then
// on they are kept short by refusing changes as they arrive, until none has been refused for a while.
type Throttle struct {
	signal func() Signal

	mu     sync.Mutex
	window window
	aim    regime
	// share is the most that one tenant may have on its way, but for its last change.
	share int
	// busy counts the tenants that have work on its way. No more join them once there are seats.
	busy, seats int
	accounts    map[id.Tenant]*account
	flights     []flight
	queued      int       // the cost of all that is held back
	floodedAt   time.Time // when a change was last refused, or too much was held back
	hog         hog

	tickedAt time.Time
	timer    *time.Timer // runs while any change is held back
	timing   bool
	// divide fills these.
	demands []int
	waiting []*account
}

type account struct {
	asked, sent         meter // the cost of its changes, and their number
	flying              int
	revocations, others backlog
	queuedAt            time.Time // when its queues last ceased to be empty
	refusedAt           time.Time
}

func (a *account) queued() int { return a.revocations.cost + a.others.cost }

// flight is a change that is held back or on its way.
type flight struct {
	account     *account
	cost, trips int
	since       time.Time
	verdict     chan error // nil if it was never held back
}

// backlog is changes that are held back, oldest first.
type backlog struct {
	flights []flight
	cost    int
}

func (b *backlog) standsSince(at time.Time) bool {
	return len(b.flights) > 0 && b.flights[0].since.Before(at)
}

// NewThrottle returns a throttle that follows a signal, which must be quick to read.
func NewThrottle(signal func() Signal) *Throttle {
	t := &Throttle{signal: signal, aim: ordinary, accounts: map[id.Tenant]*account{}}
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
	verdict, err := t.arrive(who, cost, revocation)
	if verdict == nil {
		return err
	}
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
		return ctx.Err() // it is still charged, so giving up and asking again gains nothing
	}
}

func (t *Throttle) arrive(who id.Tenant, cost int, revocation bool) (<-chan error, error) {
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
	size := int(t.window.size)
	f := flight{account: a, cost: min(cost, size), trips: min(1+cost/size, maxTrips), since: now}
	a.asked.add(f.cost)
	a.sent.add(1)
	t.hog.note(now, who, a, f.cost)
	queue, ahead, limit := &a.others, a.queued(), t.share
	if revocation {
		queue, ahead, limit = &a.revocations, a.revocations.cost, 3*t.share
	}
	switch {
	case ahead == 0 && t.hasRoom(a):
		t.launch(now, f)
		return nil, nil
	case ahead > max(limit, f.cost) && t.sheds(now, a):
		t.floodedAt, a.refusedAt = now, now
		return nil, ErrOverloaded
	}
	if a.queued() == 0 {
		a.queuedAt = now
	}
	f.verdict = make(chan error, 1)
	queue.flights, queue.cost, t.queued = append(queue.flights, f), queue.cost+f.cost, t.queued+f.cost
	t.keepTime()
	return f.verdict, nil
}

// Queued returns the number of changes that are held back.
func (t *Throttle) Queued() (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range t.accounts {
		n += len(a.revocations.flights) + len(a.others.flights)
	}
	return n
}

// Swamped reports a flood in which more than a burst is asked for, and commits and hosts have been slow.
func (t *Throttle) Swamped() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.aim == swamped
}

func (t *Throttle) flooded(now time.Time) bool { return now.Sub(t.floodedAt) < standing }

// sheds reports whether the tenant's queue would stand. One that only has a few changes at once may wait.
func (t *Throttle) sheds(now time.Time, a *account) bool {
	farOver := float64(a.asked)*t.window.trip.Seconds() > float64(2*t.share)
	stands := now.Sub(a.queuedAt) > standing || now.Sub(a.refusedAt) < standing
	return t.flooded(now) && (farOver || stands || t.busy >= t.seats)
}

func (t *Throttle) hasRoom(a *account) bool {
	return a.flying < t.share && (a.flying > 0 || t.busy < t.seats)
}

func (t *Throttle) launch(now time.Time, f flight) {
	if f.account.flying == 0 {
		t.busy++
	}
	f.account.flying += f.cost
	t.window.admitted.add(f.cost)
	f.since = now
	t.flights = append(t.flights, f)
}

func (t *Throttle) answer(queue *backlog, verdict error) flight {
	f := queue.flights[0]
	queue.flights, queue.cost, t.queued = queue.flights[1:], queue.cost-f.cost, t.queued-f.cost
	f.verdict <- verdict
	return f
}

func (t *Throttle) keepTime() {
	if !t.timing {
		t.timing = true
		t.timer.Reset(tick)
	}
}

// advance follows the signal, and shares out the room that there is by now.
func (t *Throttle) advance(now time.Time) {
	signal, interval := t.signal(), now.Sub(t.tickedAt)
	t.tickedAt = now
	t.hog.others *= fading(interval)
	aim := t.lowered(now, t.aim, signal)
	if aim != t.aim && batching+signal.Delay-t.window.base > floorTrip {
		t.window.size = t.window.floor(signal, aim) // with such trips, to shrink it step by step would take seconds
	}
	t.window.adjust(interval, signal, aim, t.queued > 0)
	t.land(now)
	t.divide(now, signal, fading(interval))
	if t.queued == 0 {
		return
	}
	if t.queued > t.window.serves(holdBack) {
		t.floodedAt = now
	}
	// They are in a map's order, which is random, and so fair when there are too few seats.
	for _, a := range t.waiting {
		t.serve(now, a, &a.revocations, revocationPatience)
	}
	for _, a := range t.waiting {
		t.serve(now, a, &a.others, 2*patience)
	}
	t.keepTime()
}

// land ends the flights that the typical host should have by now.
func (t *Throttle) land(now time.Time) {
	t.flights = slices.DeleteFunc(t.flights, func(f flight) bool {
		if now.Sub(f.since) < min(time.Duration(f.trips)*t.window.trip, standing) {
			return false
		}
		if f.account.flying -= f.cost; f.account.flying == 0 {
			t.busy--
		}
		return true
	})
}

// divide sets the share and the aim from what tenants ask for, and forgets the idle ones.
func (t *Throttle) divide(now time.Time, signal Signal, fade meter) {
	var all, most meter
	t.demands, t.waiting = t.demands[:0], t.waiting[:0]
	for who, a := range t.accounts {
		a.asked, a.sent = a.asked*fade, a.sent*fade
		all, most = all+a.asked, max(most, a.asked)
		if a.queued() > 0 {
			t.waiting = append(t.waiting, a)
		}
		if demand := a.flying + a.queued(); demand > 0 {
			t.demands = append(t.demands, demand)
		} else {
			delete(t.accounts, who)
		}
	}
	switch {
	case most > all/2 && float64(most) > runawayPeaks*signal.peak():
		if t.aim != runaway {
			t.window.size = t.window.floor(signal, t.lowered(now, runaway, signal)) // to shrink it step by step would take half a second
		}
		t.aim = runaway
	case t.flooded(now) && float64(all) > ordinary.floor*signal.peak() && (t.aim == swamped || t.window.trip > floorTrip):
		t.aim = swamped // until less is asked for, since trips are short again only because of it
	case t.flooded(now):
		t.aim = flood
	default:
		t.aim = ordinary
	}
	t.share, t.seats = max(fairShare(t.demands, int(t.window.size)), minShare), int(t.window.size)/requestCost
	if t.aim == runaway || t.aim != swamped && t.lowered(now, t.aim, signal) != t.aim {
		t.seats = max(t.seats, int(t.window.floor(signal, ordinary))/requestCost)
	}
}

// serve admits what the tenant has room for, and refuses what has waited too long.
func (t *Throttle) serve(now time.Time, a *account, queue *backlog, inFlood time.Duration) {
	for len(queue.flights) > 0 && t.hasRoom(a) {
		t.launch(now, t.answer(queue, nil))
	}
	for queue.standsSince(now.Add(-holdBack)) || t.sheds(now, a) && queue.standsSince(now.Add(-inFlood)) {
		t.answer(queue, ErrOverloaded)
		t.floodedAt, a.refusedAt = now, now
	}
}

// fairShare is the most that each may have, if those that ask for less get all of
// theirs and the sum is total. If there is enough for all, anyone may have what is left.
func fairShare(demands []int, total int) int {
	slices.Sort(demands)
	for i, demand := range demands {
		if share := total / (len(demands) - i); demand > share || i == len(demands)-1 {
			return share
		}
		total -= demand
	}
	return total
}
