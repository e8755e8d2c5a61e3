package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/trial"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// stepper is what Step keeps between calls.
type stepper struct {
	office *office // nil unless leading
	// beat is the latest that this replica has followed.
	beat  beat
	reach reach

	// forLeader has the acknowledgements since the last step. unshared lists the hosts heard since sharedAt.
	forLeader  []byte
	unshared   []sharer
	isUnshared []bool
	sharedAt   time.Time
}

// office is one term of leadership.
type office struct {
	term      uint64
	leases    *lease.Leader
	planner   rollout.Planner
	followers followers
	// beatAt is zero until the first beat, which only asks who is there.
	beatAt, stuckAt time.Time
}

// heard takes an acknowledgement that came to this replica. latest says that it is of the host's latest session.
func (s *stepper) heard(now time.Time, host id.Host, slot int32, a *wire.Ack, latest, pressing bool) {
	if a.Stamp != 0 {
		s.reach.answered = now
	}
	// The leader has heard its own hosts already, but for what they say as witnesses.
	if pressing && s.office == nil || a.Vouches != nil {
		passed := *a
		passed.Stamp, passed.Request = 0, nil
		s.forLeader = wire.AppendAck(s.forLeader, host, &passed)
	}
	if s.isUnshared = rollout.Grown(s.isUnshared, slot); latest && !s.isUnshared[slot] {
		s.isUnshared[slot], s.unshared = true, append(s.unshared, sharer{host, slot})
	}
}

type sharer struct {
	host id.Host
	slot int32
}

// Effects is what a Step asks of its caller. Any of it may be lost.
type Effects struct {
	// Propose goes to the log through whichever replica leads, and Lead only if this one does.
	// The caller dates them.
	Propose []state.Command
	Lead    *state.Command
	// ToLeader and ToOthers go to other replicas' Hear.
	ToLeader, ToOthers []byte
	// Read, unless nil, is given to Confirm after a read that began later, and that this replica confirmed as leader.
	Read *Read
	// Again is when Step must next be called, if WantStep does not come first.
	Again time.Time
	// Confirmed are tenants that may have changes confirmed ahead of the log.
	Confirmed []id.Tenant
}

// Read is the batches of requests that the leader has noted.
type Read struct {
	term    uint64
	epoch   id.Epoch
	batches map[Peer][]batchID
}

// Step passes acknowledgements and requests on and, on the leader, plans what to log. One goroutine calls it,
// with the leader and its term as consensus has them. It takes a clock, not a time, because it may have to wait for the state.
func (r *Replica) Step(clock func() time.Time, leader Peer, term uint64) (out Effects) {
	r.lock()
	defer r.unlock()
	s, ledger := &r.stepper, r.state.Ledger()
	messages := r.inbox.take()
	// Waits for leases count from now, which must therefore come after all that this step knows.
	now := clock()
	if leader != r.cfg.Self {
		s.office = nil
	} else if s.office == nil || s.office.term != term {
		s.office = &office{term: term, leases: lease.NewLeader(now, r.tracker), followers: followers{}}
	}

	toLeader := &message{from: r.cfg.Self, Epoch: ledger.Epoch(), Acks: s.forLeader, Ask: r.grants.next(now, r.cfg.Salt, leader)}
	toOthers := &message{Epoch: ledger.Epoch()}
	if s.office != nil {
		messages = append(messages, toLeader)
	}
	for _, m := range messages {
		if m.Epoch == ledger.Epoch() {
			r.hear(now, m, toLeader, &out)
		}
	}
	if s.office == nil && leader != 0 && (len(toLeader.Acks) > 0 || toLeader.Ask != nil || toLeader.Echo != nil) {
		out.ToLeader = wire.Marshal(toLeader)
	}
	s.forLeader = s.forLeader[:0]

	out.Propose = r.proposals.take()
	if now.Sub(s.sharedAt) >= timing.Share {
		s.sharedAt, toOthers.Acks = now, r.share()
	}
	if out.Again = now.Add(timing.Beat); s.office != nil {
		out.Lead, toOthers.Beat = r.lead(now)
		out.Again = s.office.beatAt.Add(timing.Beat)
		if out.Lead != nil && (trial.Soft || trial.Early) {
			toOthers.Early = out.Lead.Rollout.Advances
			if trial.Early {
				out.Lead.Rollout.SentFrom = ledger.Version() + 1
			}
			r.hearEarly(toOthers.Early, &out)
		}
	}
	if len(toOthers.Early) > 0 || len(toOthers.Acks) > 0 || toOthers.Beat != nil {
		out.ToOthers = wire.Marshal(toOthers)
	}
	if next := r.grants.sentAt.Add(timing.Batch); len(r.grants.asked) > 0 && next.Before(out.Again) {
		out.Again = next
	}
	r.wantSend()
	return out
}

func (r *Replica) hear(now time.Time, m, toLeader *message, out *Effects) {
	ledger, office := r.state.Ledger(), r.stepper.office
	// Peers have proved who they are, so only another release could send a list that cannot be read.
	_ = wire.EachAck(m.Acks, func(host id.Host, a *wire.Ack) {
		if slot, ok := ledger.SlotOf(host); ok {
			if r.tracker.Hear(now, slot, a); a.Vouches != nil && office != nil {
				office.leases.Hear(now, host, a.Head, a.Vouches)
			}
		}
	})
	r.hearEarly(m.Early, out)
	for _, a := range m.Answers {
		r.grants.confirm(a)
	}
	if m.Beat != nil && r.follow(m.Beat) {
		r.tracker.HearCountdowns(now, m.Beat.Countdowns)
		toLeader.Echo = &echo{m.Beat.Term, m.Beat.At, ledger.Version(), r.probe(now)}
	}
	if office == nil {
		return
	}
	if m.Echo != nil && m.Echo.Term == office.term {
		office.followers.hear(m.from, m.Echo)
	}
	if m.Ask != nil {
		for _, q := range m.Ask.Requests {
			office.leases.Note(now, q.Host, q.Session, q.At)
		}
		if out.Read == nil {
			out.Read = &Read{office.term, m.Epoch, map[Peer][]batchID{}}
		}
		out.Read.batches[m.from] = append(out.Read.batches[m.from], m.Ask.ID)
	}
}

// hearEarly acts on advances that are still being logged.
func (r *Replica) hearEarly(list []rollout.Advance, out *Effects) {
	ledger := r.state.Ledger()
	for _, a := range list {
		if trial.Soft {
			ledger.Ahead.Store(a.Tenant, a)
			out.Confirmed = append(out.Confirmed, a.Tenant)
		}
		if t := r.feed.tenants[a.Tenant]; trial.Early && t != nil {
			t.floor = max(t.floor, ledger.NextFloor(a, func(hosts []int32) { r.rounds.wake(hosts, false) }))
			r.feed.touched[t.index] = ledger.Version() + 1
		}
	}
}

// follow acts on a beat, unless it is older than the last.
func (r *Replica) follow(b *beat) bool {
	last := &r.stepper.beat
	if b.Term < last.Term || b.Term == last.Term && b.At <= last.At {
		return false
	}
	if *last = *b; b.Live != nil {
		r.rounds.setLive(b.Live)
	}
	r.rounds.stepIn(b.Stuck, uint64(b.At/int64(timing.Retry/2)))
	return true
}

// share lists what this replica has heard from hosts since it last did. That makes up for any that the leader missed.
func (r *Replica) share() (acks []byte) {
	s := &r.stepper
	for _, h := range s.unshared {
		a := r.tracker.Ack(h.slot)
		acks, s.isUnshared[h.slot] = wire.AppendAck(acks, h.host, &a), false
	}
	s.unshared = s.unshared[:0]
	return acks
}

func (r *Replica) lead(now time.Time) (command *state.Command, b *beat) {
	office := r.stepper.office
	var cmd rollout.Command
	if now.Sub(office.beatAt) >= timing.Beat {
		b = &beat{Term: office.term, At: now.UnixNano()}
		office.leases.Review(now, &cmd)
		if now.Sub(office.stuckAt) >= timing.Retry/2 {
			b.Stuck, office.stuckAt = office.leases.Stuck(now, max(timing.Retry, 2*r.rounds.patience())), now
			b.Countdowns = r.tracker.Countdowns(now)
		}
		if !office.beatAt.IsZero() {
			b.Live = office.followers.live(now, r.cfg.Self, r.probe(now), r.tracker)
		}
		office.beatAt = now
		r.follow(b)
	}
	if r.state.Ledger().Serves() {
		cmd.Advances = office.planner.Advances(now, r.tracker)
	}
	if len(cmd.Advances)+len(cmd.Fences)+len(cmd.Losses) > 0 || cmd.Panel != nil || cmd.Resume || cmd.Upgrade {
		command = &state.Command{Rollout: &cmd}
	}
	return command, b
}

// Confirm returns the answers, for each replica's Hear, to the batches of a read that this one confirmed as leader of a term.
func (r *Replica) Confirm(read *Read, term uint64) map[Peer][]byte {
	r.mu.RLockAhead()
	defer r.mu.RUnlock()
	ledger, payloads := r.state.Ledger(), map[Peer][]byte{}
	if term != read.term || ledger.Epoch() != read.epoch {
		return nil
	}
	for peer, batches := range read.batches {
		m := message{Epoch: read.epoch}
		for _, batch := range batches {
			m.Answers = append(m.Answers, grantAnswer{batch, ledger.Version()})
		}
		payloads[peer] = wire.Marshal(&m)
	}
	return payloads
}
