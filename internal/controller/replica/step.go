package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

const (
	// StepEvery is the longest that a caller may leave between calls of Step.
	StepEvery = 25 * time.Millisecond
	// shareEvery is how often every replica hears the latest acknowledgements.
	// That makes up for any that the leader missed, and readies the next leader.
	shareEvery = 200 * time.Millisecond
	// proposalLost is how long a proposal may take before it is made again.
	proposalLost = 250 * time.Millisecond
)

// stepper is what Step keeps between calls.
type stepper struct {
	coordinator *rollout.Coordinator // nil unless leading
	// proposedAt is when the leader's command that is still on its way was made.
	// With one at a time, commands grow with the load and their number does not.
	proposedAt time.Time
	sharedAt   time.Time
	spare      mail
	turns      []turn

	messengers []id.Host // the newest last
	rounds     int       // of summonses
	// peers are when each other replica last passed on its hosts' acknowledgements.
	peers map[Peer]time.Time
	// unreadSince is when this replica, as the leader, made the first list of missed hosts that no prompt read has followed.
	unreadSince time.Time

	// reports are the newest of each VM that the state does not show yet. The first sent of them have been proposed.
	reports    []state.VMReport
	sent       int
	reportedAt time.Time
}

// Effects is what a Step asks of its caller. Any of it may be lost.
type Effects struct {
	// Propose goes to the log through whichever replica leads, and Lead only if this one does.
	Propose [][]byte
	Lead    []byte
	// ToLeader and ToAll go to other replicas' Hear.
	ToLeader, ToAll []byte
	// Missed goes to the HearMissed of every replica, this one included.
	Missed []byte
}

// Step passes acknowledgements on and, on the leader, plans what to log. One goroutine calls it.
// It takes a clock, not a time, because it may have to wait for the state.
func (r *Replica) Step(clock func() time.Time, leading bool) Effects {
	r.mu.RLockAhead()
	defer r.mu.RUnlock()
	r.soft.Lock()
	defer r.soft.Unlock()
	s := &r.stepper

	r.inbox.mu.Lock()
	in := r.inbox.mail
	r.inbox.mail, r.inbox.posted = s.spare, false
	r.inbox.mu.Unlock()
	s.spare = mail{acks: in.acks[:0], relayed: in.relayed[:0], reaches: in.reaches[:0], peers: in.peers[:0]}
	// The wait for a fenced lease starts at now, which must therefore come after all that this step knows.
	now := clock()

	for _, acks := range [][]rollout.Ack{in.acks, in.relayed} {
		for i := range acks {
			r.tracker.Hear(now, &acks[i])
		}
	}
	r.tracker.HearReaches(in.reaches)
	r.tracker.Tick(now)
	s.noteMessengers(&in)
	s.notePeers(now, in.peers)

	var out Effects
	for _, j := range s.joinsDue(now, r.state.Ledger(), in.joins) {
		out.Propose = append(out.Propose, encode(now, state.Command{Rollout: &rollout.Command{Join: j}}))
	}
	if reports := r.reportsDue(now, in.reports); len(reports) > 0 {
		out.Propose = append(out.Propose, encode(now, state.Command{Reports: reports}))
	}
	if now.Sub(s.sharedAt) >= shareEvery {
		s.sharedAt, out.ToAll = now, encodeAcks(r.tracker.Gather(r.links.unshared()))
	}
	if !leading {
		s.coordinator, s.proposedAt, out.ToLeader = nil, time.Time{}, encodeAcks(r.tracker.Gather(in.acks))
		return out
	}
	if s.coordinator == nil {
		s.coordinator, s.unreadSince = rollout.NewCoordinator(r.tracker), time.Time{}
	}
	if out.Missed = encodeMissed(s.coordinator.Missed(now)); !s.unreadSince.IsZero() {
		s.coordinator.Unread(now, s.unreadSince)
	} else if out.Missed != nil {
		s.unreadSince = now
	}
	if now.Sub(s.proposedAt) >= proposalLost {
		if plan := s.coordinator.Plan(now); plan != nil {
			s.proposedAt, out.Lead = now, encode(now, state.Command{Rollout: plan})
		}
	}
	return out
}

func encode(now time.Time, c state.Command) []byte {
	c.At = state.TimeOf(now)
	return c.Encode()
}
