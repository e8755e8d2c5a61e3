package admission

import (
	"cmp"
	"container/list"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// journal/fair-queue.md explains these costs.
const (
	requestCost  = 512
	editCost     = requestCost / 8
	bytesPerUnit = 8
	// A change costs as much again for each hostsPerUnit that must apply it. Past widest, a fleet has more controllers and relays too.
	hostsPerUnit, widest = 600, 4000

	// maxWindow is the most cost that may be in flight. The window bounds the wait of the controllers' own
	// commands and reads, which do not queue here.
	maxWindow = 512 * requestCost
	// ownWindow is what one tenant may have in flight in a lane, besides a part of what all others have.
	ownWindow = 16 * requestCost
	// slowWindow is the least that slow commits or hosts leave.
	slowWindow = 2 * ownWindow
	// leastWindow is what a lack of processors leaves.
	leastWindow = 4 * requestCost

	// revocationsPerGrant is their lanes' shares while both are full.
	revocationsPerGrant = 2
)

// Request is a write that wants to go to the log.
type Request struct {
	Tenant id.Tenant
	Token  uint64
	// Edits and Bytes are what it adds to the log, and Hosts is how many must apply each edit.
	Edits, Bytes, Hosts int
	Revokes             bool
	// Patient has waited for an earlier attempt. It is not refused on arrival, and goes first among its token's.
	Patient bool
}

func (r *Request) logCost() int { return requestCost + r.Edits*editCost + r.Bytes/bytesPerUnit }

// hostCost is capped so that one change cannot close the window for as long as hosts take over it.
func (r *Request) hostCost() int {
	return min((requestCost+r.Edits*editCost)*min(r.Hosts, widest)/hostsPerUnit, maxWindow/4)
}

// landingCost counts while hosts, or the leader, lag. The leader has work for a change of however few hosts.
func (r *Request) landingCost() int { return max(r.hostCost(), requestCost/2) }

func (r *Request) price() int { return min(r.logCost(), maxWindow) + r.hostCost() }

// large requests have a window of their own. One of them can fill a window, and all others would wait for its commit.
func (r *Request) large() bool { return r.price() > ownWindow }

// Ticket is a request that waits or is in flight. Its cost to the log counts until it is applied, and that to hosts
// for their usual lag. Both count from its start, or a whole window could start before hosts counted at all.
type Ticket struct {
	Request
	number           uint64
	token            *class
	landsOn          *class        // which bears its cost to hosts
	element          *list.Element // nil unless it waits
	arrived, started time.Time
	unhindered       bool          // little was in flight when it started
	turn             chan struct{} // closed when it starts, if it had to wait
}

// schedule makes a Queue's decisions. It is given the time, and starts nothing by itself.
type schedule struct {
	revocations, grants lane // with the grants go all other writes that take no access away
	passed              int  // the price of revocations that have passed waiting grants, less those grants' share

	usage   usage
	window  int
	large   int // the part of the load that large requests make
	tickets uint64
	landing []*Ticket // by start
	lag     time.Duration
	commit  time.Duration // what disks and distance explain; any more is spent behind other writes

	waiting  int
	workedAt time.Time // when the log last finished anything
	// slowAt is when the log was last slow but for no queue, crowdedAt when processors were last short, and narrowedAt when the window last shrank.
	slowAt, crowdedAt, narrowedAt time.Time
	// down says that no write has been applied since the start or a pause, or since one timed out in a log that stood still.
	down bool
	// recovered is when the backlog of the last outage should be gone.
	recovered time.Time
	// ranAt is when this process was last seen to run, if that is watched.
	ranAt time.Time
}

func (s *schedule) lane(r *Request) *lane {
	if r.Revokes {
		return &s.revocations
	}
	return &s.grants
}

func (s *schedule) load() int { return s.revocations.all.load + s.grants.all.load }

// arrive queues a request, or returns nil if it would wait too long for its turn.
func (s *schedule) arrive(now time.Time, r Request) *Ticket {
	if s.refuses(now, &r) {
		return nil
	}
	if s.waiting+s.load() == 0 {
		s.workedAt = now
	}
	s.tickets++
	s.waiting++
	t := &Ticket{Request: r, number: s.tickets, token: s.lane(&r).token(&r), arrived: now}
	if tenant := t.token.parent; tenant.queued == 0 {
		tenant.since = now
	}
	if t.element = t.token.line.PushBack(t); r.Patient {
		t.token.line.MoveToFront(t.element)
	}
	s.lane(&r).count(now, t, 1)
	t.token.review()
	return t
}

// mayStart keeps a tenant to a part of what is in flight. One whose line has stood for a while gets
// less, or a few that ask without end would let each other fill the window, and keep hosts behind.
func (s *schedule) mayStart(now time.Time, tenant *class) bool {
	if tenant.next.large() && s.large >= s.window {
		return false
	}
	others := s.load() - s.revocations.load(tenant.name) - s.grants.load(tenant.name) + s.rivalsLoad(id.Tenant(tenant.name))
	if now.Sub(tenant.since) > timing.SlowCommit+s.commit {
		return tenant.load < ownWindow+others/16
	}
	return tenant.load < ownWindow+others/2
}

// start returns the next request that may go to the log, if any.
func (s *schedule) start(now time.Time) *Ticket {
	if s.waiting == 0 || s.load()-s.large >= s.window {
		return nil
	}
	mayStart := func(tenant *class) bool { return s.mayStart(now, tenant) }
	t, grant := s.revocations.next(mayStart), s.grants.next(mayStart)
	switch {
	case t == nil && grant == nil:
		return nil
	case t == nil || grant == nil:
		t, s.passed = cmp.Or(t, grant), 0
	case s.passed >= revocationsPerGrant*grant.price():
		t, s.passed = grant, s.passed-revocationsPerGrant*grant.price()
	default:
		s.passed += t.price()
	}
	t.started, t.unhindered = now, s.load() < slowWindow
	s.lane(&t.Request).charge(t)
	s.usage.served.add(&t.Request)
	s.carry(t, t.token, t.logCost())
	if s.lag > 0 {
		// A wide tenant's backlog would pass only two changes at a time, and outlast all others.
		if t.landsOn = t.token; s.recovering(now) {
			t.landsOn = &s.lane(&t.Request).all
		}
		s.carry(t, t.landsOn, t.landingCost())
		s.landing = append(s.landing, t)
	}
	s.withdraw(now, t)
	return t
}

// carry adds some of a request's cost to what is in flight, or takes it away.
func (s *schedule) carry(t *Ticket, on *class, cost int) {
	if on.carry(cost); t.large() {
		s.large += cost
	}
}

// withdraw takes a request out of its line.
func (s *schedule) withdraw(now time.Time, t *Ticket) {
	t.token.line.Remove(t.element)
	t.element = nil
	s.waiting--
	s.lane(&t.Request).count(now, t, -1)
	t.token.review()
}

// finish ends a request's time in the log. Unless it was applied, it must have timed out.
func (s *schedule) finish(now time.Time, t *Ticket, applied bool, lag, scheduled time.Duration) {
	narrower := min(s.window, s.load()) - t.logCost()/2
	took := now.Sub(t.started)
	if (t.unhindered || t.logCost() > slowWindow) && took > timing.SlowCommit/2 {
		s.slowAt = now
	}
	if t.unhindered || took < s.commit {
		s.commit = took
	}
	switch {
	case scheduled > timing.Crowded && !s.recovering(now):
		s.window, s.narrowedAt, s.crowdedAt = max(narrower, leastWindow), now, now
	case max(took, lag) > timing.SlowCommit, took > s.commit+timing.Retry/2:
		s.window, s.narrowedAt = max(narrower, min(s.window, slowWindow)), now
	case s.recovering(now), scheduled < timing.Crowded/2 && now.Sub(s.narrowedAt) >= timing.Turn:
		s.window = min(s.window+t.logCost(), maxWindow)
	case scheduled < timing.Crowded/2:
		// Signs of overload come several commits late, and a window that doubled with each would swing between its ends.
		s.window = min(s.window+t.logCost()/4, maxWindow)
	}
	if applied {
		if s.work(now); s.down {
			s.recovered = now.Add(timing.Recovery)
		}
	}
	s.down = !applied && (s.down || now.Sub(s.workedAt) > timing.Turn)
	s.lag = min(lag, timing.Turn/2)
	s.carry(t, t.token, -t.logCost())
	t.token.review()
}

// land ends the hosts' part of requests, and returns when to call it again, or zero.
func (s *schedule) land(now time.Time) time.Time {
	for len(s.landing) > 0 {
		t := s.landing[0]
		lands := t.started.Add(s.lag)
		if now.Before(lands) {
			return lands
		}
		s.landing[0], s.landing = nil, s.landing[1:]
		s.carry(t, t.landsOn, -t.landingCost())
		t.landsOn.review()
	}
	return time.Time{}
}

// work advances the pace. Its clock nearly stands while the log does, so an election is not taken for overload.
func (s *schedule) work(at time.Time) {
	gap := min(at.Sub(s.workedAt), timing.SlowCommit/2+s.lag)
	if gap <= 0 {
		return
	}
	s.workedAt = at
	s.usage.tick(at, gap)
	s.revocations.tick(gap, s.load())
	s.grants.tick(gap, s.load())
}
