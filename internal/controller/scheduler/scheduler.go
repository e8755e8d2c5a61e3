// Package scheduler decides when each of the clients' writes goes to the log, and which are refused. docs/design/admission.md has the design.
//
// Writes wait in one queue, which is fair between tenants and then between their tokens, and in which revocations go first.
// A write starts once it has three resources: a place in the log's window, credit at its hosts and, if it is huge, the cluster's one slot.
//
// It does no I/O, has no clock of its own and starts no goroutine. It is not safe for concurrent use.
package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/slim"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// urgentPerOrdinary is the lanes' shares while both are full. The slot is shared in the same way.
const urgentPerOrdinary = 2

// TickInterval is how often Tick is called.
const TickInterval = timing.Beat

// Peer names a controller. Zero is none.
type Peer uint64

// Config sets up a Scheduler.
type Config struct {
	// Salt is random, and new at each start.
	Salt uint64
	// Processors is how many this controller has.
	Processors int
	// Outpaced reports whether this controller is slow by a fault that others do not have. It must not block.
	Outpaced func() bool
}

// Scheduler is one controller's. After any other call that takes the time, Step says what has followed from it.
type Scheduler struct {
	cfg              Config
	urgent, ordinary lane
	passed           int // the price of urgent writes that have passed others, less those others' share
	usage            usage
	recovery         recovery

	window window
	credit credit
	slot   slot

	// aheadOfLeader are writes that this replica has applied, while the leader is behind and has not.
	aheadOfLeader []*Ticket

	checks  checks
	tickets uint64
	waiting int
	decided []*Ticket

	stats     Stats
	countedAt time.Time
}

// New returns a scheduler with nothing in it.
func New(cfg Config) *Scheduler {
	return &Scheduler{
		cfg:      cfg,
		urgent:   lane{nodes: map[nodeName]*node{}},
		ordinary: lane{nodes: map[nodeName]*node{}},
		usage:    usage{tenants: map[id.Tenant]use{}},
		recovery: recovery{down: true},
		window:   newWindow(cfg.Processors),
		credit:   credit{accounts: map[id.Tenant]*account{}, rooms: map[id.Tenant]int{}, fleet: fleet{usual: timing.Batch}},
		slot:     slot{lastClaim: cfg.Salt, outpaced: cfg.Outpaced},
	}
}

// Effects is what a Step asks of its caller. Its slices are valid until the next call of the Scheduler.
type Effects struct {
	// Decided have stopped waiting. The caller must Finish each that has Started.
	Decided []*Ticket
	// Send goes to other schedulers' Receive, or to this one's. Any of it may be lost.
	Send []Envelope
	// Again is when Step must next be called, or zero.
	Again time.Time
}

// Submit queues a request, unless it is refused at once. Then there is no ticket.
func (s *Scheduler) Submit(now time.Time, r Request) (*Ticket, Outcome) {
	s.wake(now)
	refused := s.refuses(now, &r)
	s.usage.add(r.Tenant, use{asked: r.price()})
	switch {
	case refused && s.betterElsewhere(now):
		return nil, Outpaced
	case refused:
		s.stats.Refused++
		return nil, Overloaded
	}
	s.tickets++
	l := s.lane(&r)
	t := &Ticket{Request: r, number: s.tickets, flow: l.join(&r), arrived: now}
	s.count(t, 1)
	t.slotsBefore = t.flow.slotsLasted
	if r.InDoubt {
		t.element = t.flow.line.PushFront(t)
	} else {
		t.element = t.flow.line.PushBack(t)
	}
	l.queue(now, t.flow, t.price())
	t.flow.review()
	s.checks.add(now, t)
	return t, Waiting
}

// Withdraw takes back a request that still waits.
func (s *Scheduler) Withdraw(now time.Time, t *Ticket) {
	s.countWaits(now)
	s.drop(now, t, Withdrawn)
}

// Finish reports that a request was applied here, at a version, or else timed out.
func (s *Scheduler) Finish(now time.Time, t *Ticket, applied bool, version id.Version) {
	s.wake(now)
	s.credit.unreserve(&t.Request)
	s.slot.finish(now, t.claim)
	t.version, t.applied = version, now
	if applied && version > s.credit.leader(now) {
		s.aheadOfLeader = append(s.aheadOfLeader, t)
	} else {
		s.vacate(now, t, applied)
	}
}

// Applied takes the tenants' changes that this replica has applied, in order, whichever controllers took them.
func (s *Scheduler) Applied(changes []Change) {
	for i := range changes {
		c := &changes[i]
		s.credit.charge(c)
		if c.Elsewhere {
			s.usage.tick(c.At)
			s.usage.elsewhere += logCost(c.Edits, c.Bytes)
			s.usage.add(c.Tenant, use{elsewhere: price(c.Edits, c.Bytes, c.Hosts)})
		}
	}
}

// Hear takes what hosts and the leader have acknowledged, which returns credit.
func (s *Scheduler) Hear(now time.Time, b *Backlog) {
	s.wake(now)
	if b.WritesOff {
		s.recovery.lose(now, timing.Turn)
	}
	s.window.line, s.window.idle, s.window.lag = b.Line, b.Idle, b.Lag
	s.credit.hear(now, b)
	s.unpark(now, &s.credit.parked)
}

// SetLeader says who leads, or that nobody does.
func (s *Scheduler) SetLeader(leader Peer) {
	s.recovery.electing = s.recovery.electing || leader != s.slot.leader
	s.slot.leader = leader
}

// SetRunQueue reports how long some input has just waited for a processor.
// Accepted writes must leave enough processors to refuse the rest, or that input would pile up unseen.
func (s *Scheduler) SetRunQueue(waited time.Duration) { s.window.runQueue = waited }

// SetStarved reports whether other processes keep this one from its cores.
func (s *Scheduler) SetStarved(starved bool) { s.window.starved, s.recovery.starved = starved, starved }

// Tick says that this process runs. If it is ever called, a longer gap than TickInterval counts as a pause.
func (s *Scheduler) Tick(now time.Time) {
	s.wake(now)
	s.recovery.ranAt = now
	s.unpark(now, &s.credit.parked) // allowances have grown
}

// Waiting returns the number of requests that wait for their turn.
func (s *Scheduler) Waiting() int { return s.waiting }

// Queueing reports whether any of them waits for the log.
func (s *Scheduler) Queueing() bool { return s.queued() > 0 }

// Backlog reports whether writes that a fault held back may still be coming.
func (s *Scheduler) Backlog(now time.Time) bool {
	return now.Before(s.recovery.until) || s.recovery.active(now) && s.waiting+s.load() > 0
}

// SetGrantDelay reports how long hosts' requests for leases have lately taken.
func (s *Scheduler) SetGrantDelay(now time.Time, d time.Duration) {
	if s.window.slowGrants = d > timing.Renew; s.window.slowGrants {
		s.window.crowdedAt = now
	}
}

// Idle reports that no request waits, or holds a place or credit.
func (s *Scheduler) Idle() bool {
	return len(s.urgent.nodes)+len(s.ordinary.nodes) == 0 && s.queued() == 0 && s.load() == 0 && s.window.large == 0 && s.credit.owed == 0
}

// Step starts what may start, and refuses what may wait no longer.
func (s *Scheduler) Step(now time.Time) Effects {
	s.wake(now)
	s.catchLeaderUp(now)
	s.slot.step(now)
	s.checkWaits(now)
	for s.unpark(now, &s.slot.woken); s.startNext(now); {
		s.unpark(now, &s.slot.woken)
	}
	if s.waiting == 0 {
		s.usage.demand.calm(now)
		s.checks = checks{} // its arrays may be far longer than their capacities say
	}
	s.recovery.noteLine(now, s.urgent.pace.age+s.ordinary.pace.age > timing.Beat)
	out := Effects{Decided: s.decided, Send: s.slot.outbox, Again: earlier(s.slot.again, s.checks.next())}
	s.decided, s.slot.outbox = slim.Slice(s.decided[:0]), nil
	return out
}

// earlier takes zero for never.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// wake keeps time in which the log had nothing to do, or this process stood still, from counting against anyone.
func (s *Scheduler) wake(now time.Time) {
	s.countWaits(now)
	s.recovery.notePause(now)
	if s.queued()+s.load() == 0 {
		s.window.workedAt = now
	}
}

func (s *Scheduler) lane(r *Request) *lane {
	if r.urgent() {
		return &s.urgent
	}
	return &s.ordinary
}

func (s *Scheduler) load() int { return s.urgent.all.load + s.ordinary.all.load }

func (s *Scheduler) queued() int { return s.urgent.all.queued + s.ordinary.all.queued }

func (s *Scheduler) full() bool { return s.load()-s.window.large >= s.window.whole }

// count adds a request to those that wait, or takes it away.
func (s *Scheduler) count(t *Ticket, n int) {
	s.waiting += n
	if t.flow.parked {
		s.lane(&t.Request).parked += n
	}
}

// fits keeps large requests to their part of the window.
func (s *Scheduler) fits(tenant *node) bool {
	return !tenant.next.large() || s.window.large < min(s.window.whole, restWindow)
}

// mayStart also keeps a tenant to its part.
func (s *Scheduler) mayStart(tenant *node) bool {
	return s.fits(tenant) && (tenant.load < ownWindow || tenant.load < s.window.own(s.usage.tenants[id.Tenant(tenant.name)])+s.load()/8)
}

// startNext starts the request whose turn it is, or parks its flow if it lacks credit or the slot. It reports whether there was one.
func (s *Scheduler) startNext(now time.Time) bool {
	if s.queued() == 0 || s.full() || s.credit.fleet.drowning(now, s.credit.owed) {
		return false
	}
	urgent, ordinary := s.urgent.next(s.mayStart), s.ordinary.next(s.mayStart)
	if s.window.slowGrants && s.ordinary.all.load >= ownWindow {
		ordinary = nil // a grant is of use only once its host has every change before it
	}
	if urgent == nil && ordinary != nil && len(s.ordinary.all.turns) > ownWindow/requestCost {
		urgent = s.urgent.next(s.fits) // many wait to fill the window anyway, so a tenant's part would only cost revocations their turns
	}
	t, passed := cmp.Or(urgent, ordinary), 0
	switch {
	case t == nil:
		return false
	case urgent == nil || ordinary == nil:
	case s.passed >= urgentPerOrdinary*ordinary.price():
		t, passed = ordinary, s.passed-urgentPerOrdinary*ordinary.price()
	default:
		passed = s.passed + t.price()
	}
	l := s.lane(&t.Request)
	if !s.acquire(now, t) {
		l.setParked(now, t.flow, true)
		return true
	}
	s.passed = passed
	t.started, t.ahead, t.ownAhead = now, s.load(), t.flow.parent.parent.load
	t.idleBefore = s.window.idle
	l.charge(t)
	s.usage.add(t.Tenant, use{served: t.price()})
	s.carry(t, t.logCost())
	s.dequeue(now, t, Started)
	s.decided = append(s.decided, t)
	return true
}

// acquire takes a request's credit and slot, or neither. Then the one that it lacks will wake its flow.
func (s *Scheduler) acquire(now time.Time, t *Ticket) bool {
	if !s.hasCredit(now, &t.Request) {
		s.slot.giveUp(now, &t.Request) // other tenants must not wait for this one's hosts
		s.credit.parked = append(s.credit.parked, t.flow)
		t.flow.heldSince = cmp.Or(t.flow.heldSince, now)
		return false
	}
	if !s.slot.take(now, t) {
		return false
	}
	s.credit.reserve(now, &t.Request)
	return true
}

// hasCredit lets the small writes of a backlog pass, since they stand for all the allowance that its tenants could not use.
func (s *Scheduler) hasCredit(now time.Time, r *Request) bool {
	if s.recovery.active(now) && r.Impact.Ops <= allowanceBurst && !s.credit.swamps(r) {
		return true
	}
	return s.credit.covers(now, r, s.window.expected())
}

// unpark has some flows try again, and empties their list.
func (s *Scheduler) unpark(now time.Time, flows *[]*node) {
	for _, flow := range *flows {
		if first := flow.line.Front(); first != nil {
			s.lane(&first.Value.(*Ticket).Request).setParked(now, flow, false)
		}
	}
	clear(*flows)
	*flows = slim.Slice(*flows)[:0]
}

// carry adds a request's cost to what is in flight, or takes it away.
func (s *Scheduler) carry(t *Ticket, cost int) {
	t.flow.carry(cost)
	if t.large() {
		s.window.large += cost
	}
}

// dequeue takes a request out of its line.
func (s *Scheduler) dequeue(now time.Time, t *Ticket, outcome Outcome) {
	flow := t.flow
	flow.line.Remove(t.element)
	t.element, t.Outcome = nil, outcome
	s.count(t, -1)
	switch outcome {
	case Started:
		s.stats.Started++
	case Overloaded:
		s.stats.Refused++
	default:
	}
	s.lane(&t.Request).queue(now, flow, -t.price())
	if flow.line.Len() == 0 {
		flow.parked, flow.heldSince = false, time.Time{}
	}
	flow.review()
}

// drop ends a request that never started.
func (s *Scheduler) drop(now time.Time, t *Ticket, outcome Outcome) {
	s.dequeue(now, t, outcome)
	if t.flow.line.Len() == 0 {
		s.slot.giveUp(now, &t.Request)
	}
	s.lane(&t.Request).leave(t.flow)
}

// vacate ends a request's time in the log's window.
func (s *Scheduler) vacate(now time.Time, t *Ticket, applied bool) {
	w := &s.window
	stood := now.Sub(w.workedAt)
	trip := w.measure(now, t)
	trip.load, trip.own = max(s.load(), t.ahead), max(t.flow.parent.parent.load, t.ownAhead)
	trip.elsewhere, trip.backlog = part(s.usage.elsewhere, trip.took), s.recovery.active(now)
	w.adapt(now, trip)
	s.recovery.finish(now, applied, stood)
	if applied && stood > 0 {
		// These clocks nearly stand while the log does, so an election is not taken for overload.
		gap := min(stood, timing.SlowCommit/2)
		w.workedAt = now
		s.usage.tick(now)
		s.urgent.tick(gap, s.load())
		s.ordinary.tick(gap, s.load())
	}
	s.carry(t, -t.logCost())
	s.lane(&t.Request).leave(t.flow)
}

// catchLeaderUp frees the places of the writes that the leader has applied. It confirms every change, so its pace is the log's.
func (s *Scheduler) catchLeaderUp(now time.Time) {
	leader := s.credit.leader(now)
	if len(s.aheadOfLeader) == 0 || s.aheadOfLeader[0].version > leader {
		return
	}
	s.aheadOfLeader = slices.DeleteFunc(s.aheadOfLeader, func(t *Ticket) bool {
		if t.version <= leader {
			s.vacate(now, t, true)
		}
		return t.version <= leader
	})
}
