package admission

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// smallBacklog is gone after a few quick commits, however slow the last ones were.
const smallBacklog = 8 * maxWindow

// refuses lets a backlog stand only where it may pass. Revocations that alone are more
// than a sound log can take would gain nothing by waiting, and must not be held up.
func (s *schedule) refuses(now time.Time, r *Request) bool {
	l := s.lane(r)
	if l.all.queued == 0 || r.Patient || r.Revokes && s.recovering(now) {
		return false
	}
	token := l.token(r)
	defer token.review()
	limit := timing.Turn
	switch {
	case token.next == nil && s.load() < s.window, l.pace.age < timing.Retry:
		return false
	case s.sheds(now, r, token):
		limit = timing.Retry / 3 // so that few wait until they are overdue
	case r.Revokes && !s.hindered(now):
		limit = timing.Retry
	case s.crowded(now):
		limit = timing.Turn / 4
	case max(s.revocations.pace.age, s.grants.pace.age) <= 2*timing.Turn && s.revocations.all.queued+s.grants.all.queued < smallBacklog:
		return false // it may be a burst, or a slow leader that will hand over
	}
	full := l.overfull(token, r.price(), limit)
	if full == nil || s.underShare(now, r.Tenant, r.price()) {
		return false
	}
	full.refusedAt = now
	return true
}

// overdue returns why a request that has waited a timing.Retry or more must wait no longer, or nil.
// Only a wrong guess of its wait leads to ErrOverloaded.
func (s *schedule) overdue(now time.Time, t *Ticket) error {
	switch {
	case now.Sub(s.workedAt) > 2*timing.Turn:
		return ErrStalled
	case t.Revokes && s.recovering(now):
		return nil
	case now.Sub(t.arrived) < 3*timing.Turn && !s.sheds(now, &t.Request, t.token), s.underShare(now, t.Tenant, 0):
		return nil
	}
	return ErrOverloaded
}

// sheds reports whether a request is a revocation in a line that has lately had to refuse one.
// Its sender then learns at once whether it will be in force soon.
func (s *schedule) sheds(now time.Time, r *Request, token *class) bool {
	return r.Revokes && !r.Patient && token.refusing(now) && !s.hindered(now)
}

// hindered reports that the log is slow for a reason that refusals would not cure, such as an election or a huge change.
func (s *schedule) hindered(now time.Time) bool {
	stopped := now.Sub(s.workedAt) > timing.SlowCommit/2
	return stopped || now.Sub(s.slowAt) < 2*timing.Turn && !s.crowded(now)
}

// slow reports that even a write with little ahead of it takes long.
func (s *schedule) slow(now time.Time) bool {
	return max(s.commit, now.Sub(s.workedAt)) > timing.SlowCommit/2
}

func (s *schedule) crowded(now time.Time) bool { return now.Sub(s.crowdedAt) < timing.Turn }

// recovering reports that the backlog of an outage may remain. All of it is late, so only the rate counts.
func (s *schedule) recovering(now time.Time) bool {
	return s.down || now.Before(s.recovered) || s.paused(now)
}

// paused reports that this process has just stood still, while its clients' requests piled up in its sockets.
func (s *schedule) paused(now time.Time) bool {
	return !s.ranAt.IsZero() && now.Sub(s.ranAt) > timing.Turn
}
