package admission

import (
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
	// ownWindow is how much more one tenant may have in flight than all others together. Slow commits leave at least this window.
	ownWindow = 32 * requestCost
	// leastWindow is what a lack of processors leaves.
	leastWindow = 4 * requestCost
)

// Request is a write that wants to go to the log.
type Request struct {
	Tenant id.Tenant
	Token  uint64
	// Edits and Bytes are what it adds to the log, and Hosts is how many must apply each edit.
	Edits, Bytes, Hosts int
	Revokes             bool
}

func (r *Request) logCost() int { return requestCost + r.Edits*editCost + r.Bytes/bytesPerUnit }

// hostCost is capped so that one change cannot close the window for as long as hosts take over it.
func (r *Request) hostCost() int {
	return min((requestCost+r.Edits*editCost)*min(r.Hosts, widest)/hostsPerUnit, maxWindow/4)
}

// landingCost counts while hosts, or the leader, lag. The leader has work for a change of however few hosts.
func (r *Request) landingCost() int { return max(r.hostCost(), requestCost/2) }

func (r *Request) price() int { return min(r.logCost(), maxWindow) + r.hostCost() }

func (r *Request) kind() kind {
	if r.Revokes {
		return revocation
	}
	return grant
}

// Ticket is a request that waits or is in flight. Its cost to the log counts until it is applied, and that to hosts
// for their usual lag. Both count from its start, or a whole window could start before hosts counted at all.
type Ticket struct {
	Request
	number           uint64
	token            *class
	element          *list.Element // nil unless it waits
	arrived, started time.Time
	turn             chan struct{} // closed when it starts, if it had to wait
}

// schedule makes a Queue's decisions. It is given the time, and starts nothing by itself.
type schedule struct {
	all     class
	window  int
	tickets uint64
	landing []*Ticket // by start
	lag     time.Duration

	waiting  int
	pace     pace
	workedAt time.Time // when the log last finished anything
	// down says that no write has been applied since the start, or since one timed out in a log that stood still.
	down bool
	// recovered is when the backlog of the last outage should be gone.
	recovered time.Time
}

// arrive queues a request, or returns nil if it would wait too long for its turn.
func (s *schedule) arrive(now time.Time, r Request) *Ticket {
	token := s.all.child(uint64(r.Tenant)).child(r.Token)
	defer token.review()
	if s.refuses(now, token, &r) {
		return nil
	}
	if s.waiting+s.all.load == 0 {
		s.workedAt = now
	}
	s.tickets++
	t := &Ticket{Request: r, number: s.tickets, token: token, arrived: now}
	t.element = token.lines[r.kind()].PushBack(t)
	s.count(t, 1)
	return t
}

// A revocation pays afterwards, so it is refused only if earlier ones of its own token wait, or revocations alone fill the log.
func (s *schedule) refuses(now time.Time, token *class, r *Request) bool {
	if token.next == nil && s.all.load < s.window || r.Revokes && s.recovering(now) {
		return false
	}
	return s.pace.tooSlow(token, revocation, requestCost) || !r.Revokes && s.pace.tooSlow(token, grant, r.price())
}

func (s *schedule) count(t *Ticket, sign int) {
	s.waiting += sign
	for c := t.token; c != nil; c = c.parent {
		c.queued[t.kind()] += sign * t.price()
	}
	if s.waiting == 0 {
		s.pace = pace{}
	}
}

func (s *schedule) recovering(now time.Time) bool { return s.down || now.Before(s.recovered) }

// start returns the next request that may go to the log, if any.
func (s *schedule) start(now time.Time) *Ticket {
	turns := s.all.turns
	if len(turns) == 0 || s.all.load >= s.window {
		return nil
	}
	tenant := turns[0]
	if others := s.all.load - tenant.load; tenant.load >= others+ownWindow { // true of one tenant at most
		switch {
		case len(turns) == 1:
			return nil
		case len(turns) > 2 && turns.Less(2, 1):
			tenant = turns[2]
		default:
			tenant = turns[1]
		}
	}
	t := tenant.next
	t.started = now
	s.pace.served += t.price()
	s.pace.share += max(tenant.due-s.all.clock, 0)
	if t.token.passed++; !t.Revokes || t.token.queued[grant] == 0 {
		t.token.passed = 0
	}
	for c := t.token; c.parent != nil; c = c.parent {
		c.parent.clock = max(c.parent.clock, c.due)
		c.used = max(c.used+t.price(), c.parent.clock)
	}
	t.carry(t.logCost())
	if s.lag > 0 {
		t.carry(t.landingCost())
		s.landing = append(s.landing, t)
	}
	s.withdraw(t)
	return t
}

// withdraw takes a request out of its line.
func (s *schedule) withdraw(t *Ticket) {
	t.token.lines[t.kind()].Remove(t.element)
	t.element = nil
	s.count(t, -1)
	t.token.review()
}

// overdue returns why a request must wait no longer, or nil. Only a wrong guess of its wait leads to ErrOverloaded.
func (s *schedule) overdue(now time.Time, t *Ticket) error {
	switch {
	case now.Sub(s.workedAt) > 2*timing.Turn:
		return ErrStalled
	case now.Sub(t.arrived) < 3*timing.Turn, t.Revokes && s.recovering(now):
		return nil
	}
	return ErrOverloaded
}

// finish ends a request's time in the log. Unless it was applied, it must have timed out.
func (s *schedule) finish(now time.Time, t *Ticket, applied bool, lag, scheduled time.Duration) {
	narrower := min(s.window, s.all.load) - t.logCost()/2
	switch {
	case scheduled > timing.Crowded:
		s.window, s.pace.crowded = max(narrower, leastWindow), s.waiting > 0
	case max(now.Sub(t.started), lag) > timing.SlowCommit:
		s.window = max(narrower, min(s.window, ownWindow))
	case scheduled < timing.Crowded/2:
		s.window = min(s.window+t.logCost(), maxWindow)
	}
	if applied {
		if s.work(now); s.down {
			s.recovered = now.Add(timing.Recovery)
		}
	}
	s.down = !applied && (s.down || now.Sub(s.workedAt) > timing.Turn)
	s.lag = min(lag, timing.Turn/2)
	t.carry(-t.logCost())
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
		t.carry(-t.landingCost())
		t.token.review()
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
	if s.waiting > 0 {
		s.pace.tick(gap, s.all.load)
	}
}

func (t *Ticket) carry(load int) {
	for c := t.token; c != nil; c = c.parent {
		c.load += load
	}
}
