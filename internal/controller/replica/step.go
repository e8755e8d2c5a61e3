package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// stepper is what Step keeps between calls.
type stepper struct {
	leading *leaderState // nil unless leading
	// beat is the latest that this replica has followed.
	beat    heartbeat
	reach   reach
	sharers sharers

	// forLeader and forOthers have acknowledgements since the last step. unshared lists the hosts heard since sharedAt.
	forLeader, forOthers []byte
	unshared             []int32
	sharedAt             time.Time
}

// leaderState is one term of leadership.
type leaderState struct {
	term      uint64
	leases    *lease.Leader
	planner   rollout.Planner
	followers followers
	shared    []*message // by followers, lately, and not passed on
	// beatAt is zero until the first beat, which only asks who is there.
	beatAt, stuckAt time.Time
}

// heard takes an acknowledgement that came to this replica. awaited says that a barrier may have been waiting for it.
func (r *Replica) heard(now time.Time, host id.Host, slot int32, a *wire.Ack, awaited bool) {
	s := &r.stepper
	// An old answer may be a copy, which the network has kept since before a cut.
	if a.Stamp != 0 && age(a.Stamp, r.rounds.clock(now)) < max(timing.Retry, 2*r.rounds.patience()) {
		s.reach.answered = now
	}
	// The leader has heard its own hosts already, but for what they say as witnesses.
	if awaited && s.leading == nil || a.Vouches != nil {
		passed := *a
		passed.Stamp, passed.Request = 0, nil
		s.forLeader = wire.AppendAck(s.forLeader, host, &passed)
	}
	if q := a.Request; q != nil && r.tracker.HearDark(now, slot, q) {
		passed := r.tracker.Ack(slot)
		passed.Request = &wire.Request{ID: q.ID, Session: q.Session, Dark: true}
		s.forOthers = wire.AppendAck(s.forOthers, host, &passed)
	}
	var newer, changed bool
	if a.Request != nil {
		newer, changed = r.sightings.Hear(now, host, a.SaysOfLease())
	}
	if newer {
		r.rounds.marks[slot] |= unsaid
	}
	switch token, _ := r.tracker.Head(slot); {
	case token != a.Token:
	case changed:
		r.share(slot) // at once, so that no replica logs a report from this request and still calls its VM unknown
	case awaited && !r.rounds.sendsTo(slot):
		r.share(slot) // until the host's own sender hears this, it holds back the host's next update, and perhaps a round
	case r.rounds.marks[slot]&unshared == 0:
		r.rounds.marks[slot] |= unshared
		s.unshared = append(s.unshared, slot)
	}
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
}

// Read is the batches of requests that the leader has noted.
type Read struct {
	term    uint64
	epoch   id.Epoch
	batches map[Peer][]batchID
}

// Step passes acknowledgements and requests on and, on the leader, plans what to log. One goroutine calls it,
// with the leader and its term as consensus has them. It takes a clock, not a time, because it may have to wait for the state.
func (r *Replica) Step(clock func() time.Time, leader Peer, term uint64) Effects {
	messages := r.inbox.take()
	// Only a leader needs both locks, and not for this part, which is most of its work.
	r.soft.Lock()
	r.hearAcks(messages...)
	r.soft.Unlock()

	unlock := r.soft.Unlock
	if leader == r.cfg.Self {
		r.lock()
		unlock = r.unlock
	} else {
		r.soft.Lock()
	}
	// Waits for leases count from now, which must therefore come after all that this step knows.
	now := clock()
	ask, requests := r.renewals.next(now, r.cfg.Salt, leader)
	out, boots := r.step(now, leader, term, ask, messages), r.rounds.boots()
	starting, resigned := r.startFirst(now, leader, &out), r.revoked.takeResigned()
	if unlock(); starting {
		return out
	}

	// No answer to the batch can come before this returns.
	if len(requests)+len(resigned) > 0 {
		r.mu.RLockAhead()
		defer r.mu.RUnlock()
	}
	for i := range requests {
		if requests[i].Request != nil {
			r.proposals.consider(now, r.state, &requests[i], boots)
		}
	}
	for i := range resigned {
		r.proposals.considerResignation(r.state, &resigned[i])
	}
	out.Propose = r.proposals.take()
	return out
}

func (r *Replica) step(now time.Time, leader Peer, term uint64, ask *renewalBatch, messages []*message) (out Effects) {
	s := &r.stepper
	if leader != r.cfg.Self {
		s.leading = nil
	} else if s.leading == nil || s.leading.term != term {
		r.gauges.leader.Store(0)
		s.leading = &leaderState{term: term, leases: lease.NewLeader(now, r.tracker), followers: followers{}}
	}

	toLeader := &message{from: r.cfg.Self, came: now, Epoch: r.epoch, Acks: s.forLeader, Ask: ask}
	toOthers := &message{Epoch: r.epoch}
	if s.leading != nil {
		r.hearAcks(toLeader)
		messages = append(messages, toLeader)
	}
	for _, m := range messages {
		if m.Epoch == r.epoch {
			r.hear(now, m, toLeader, &out)
		}
	}
	if s.leading == nil && leader != 0 && (len(toLeader.Acks) > 0 || toLeader.Ask != nil || toLeader.Echo != nil) {
		out.ToLeader = wire.Marshal(toLeader)
	}
	s.forLeader = s.forLeader[:0]

	// This also makes up for any that the leader missed.
	sharing := now.Sub(s.sharedAt) >= timing.Share
	if sharing {
		for _, slot := range s.unshared {
			r.share(slot)
			r.rounds.marks[slot] &^= unshared
		}
		s.sharedAt, s.unshared = now, s.unshared[:0]
	}
	toOthers.Acks, s.forOthers = s.forOthers, s.forOthers[:0]
	if out.Again = now.Add(timing.Beat); s.leading != nil {
		if out.Lead, toOthers.Beat = r.lead(now); toOthers.Beat != nil {
			toOthers.Acks = s.appendHearsay(toOthers.Acks, now)
		}
		out.Again = s.leading.beatAt.Add(timing.Beat)
	} else if sharing || len(toOthers.Acks) > 0 {
		toOthers.Hears = s.sharers.hears(now, r.cfg.Self)
	}
	if len(toOthers.Acks) > 0 || toOthers.Beat != nil || toOthers.Hears != nil {
		out.ToOthers = wire.Marshal(toOthers)
	}
	if next := r.renewals.sentAt.Add(timing.Batch); len(r.renewals.asked) > 0 && next.Before(out.Again) {
		out.Again = next
	}
	r.wantSend()
	return out
}

func (r *Replica) hearAcks(messages ...*message) {
	for _, m := range messages {
		// Peers have proved who they are, so only another release could send a list that cannot be read.
		_ = wire.EachAck(m.Acks, func(host id.Host, a *wire.Ack) {
			if m.Epoch == r.epoch {
				r.sightings.Hear(m.came, host, a.Word)
			}
			if slot, ok := r.tracker.SlotOf(host); ok && m.Epoch == r.epoch {
				if r.tracker.Hear(m.came, slot, a); a.Vouches != nil && r.stepper.leading != nil {
					r.stepper.leading.leases.Hear(m.came, host, max(a.Head, a.Vouches.RevokedAt), a.Vouches)
				}
				if a.Request != nil && a.Request.Dark {
					r.tracker.HearDark(m.came, slot, a.Request)
				}
				if r.rounds.sendsTo(slot) {
					r.rounds.acknowledged(r.rounds.clock(m.came), slot, a, false)
				}
			}
		})
	}
}

func (r *Replica) hear(now time.Time, m, toLeader *message, out *Effects) {
	leading := r.stepper.leading
	for _, a := range m.Answers {
		r.renewals.confirm(a)
	}
	if m.Hears != nil {
		r.stepper.hearShared(m)
	}
	if m.Beat != nil && r.followBeat(now, m.Beat) {
		r.tracker.HearCountdowns(now, m.Beat.Countdowns)
		r.gauges.leader.Store(int64(r.tracker.Age(now, m.Beat.Version+1)))
		toLeader.Echo = &heartbeatReply{m.Beat.Term, m.Beat.At, r.tracker.Version(), r.probe(now)}
		if leading == nil {
			toLeader.Acks = r.appendMissed(toLeader.Acks, now, m.Beat.Stuck)
		}
	}
	if leading == nil {
		return
	}
	if m.Echo != nil && m.Echo.Term == leading.term {
		leading.followers.hear(m.from, m.Echo)
	}
	if m.Ask != nil {
		for _, q := range m.Ask.Requests {
			leading.leases.Note(now, q)
		}
		if out.Read == nil {
			out.Read = &Read{leading.term, m.Epoch, map[Peer][]batchID{}}
		}
		out.Read.batches[m.from] = append(out.Read.batches[m.from], m.Ask.ID)
	}
}

// followBeat acts on a beat, unless it is older than the last.
func (r *Replica) followBeat(now time.Time, b *heartbeat) bool {
	last := &r.stepper.beat
	if b.Term < last.Term || b.Term == last.Term && b.At <= last.At {
		return false
	}
	if *last = *b; b.Live != nil {
		r.rounds.setLive(b.Live)
	}
	r.gauges.hosts.Store(int64(r.rounds.hostLag(now)))
	r.findSwampers(now)
	r.rounds.stepIn(b.Stuck, uint64(b.At/int64(timing.StepIn)))
	return true
}

// appendMissed repeats what the leader has missed of the hosts that it calls stuck. To step in would not tell it, since only news is passed on.
// The leader takes each for a sign of life, so a host that has fallen silent is left out.
func (r *Replica) appendMissed(acks []byte, now time.Time, stuck []id.Host) []byte {
	for _, host := range stuck {
		slot, ok := r.tracker.SlotOf(host)
		if ok && r.tracker.HeardSince(slot, now.Add(-timing.Share)) && r.tracker.Owes(slot) > r.tracker.VersionAt(now.Add(-timing.Retry)) {
			a := r.tracker.Ack(slot)
			acks = wire.AppendAck(acks, host, &a)
		}
	}
	return acks
}

// share has the next step tell the other replicas all that is known of a host.
func (r *Replica) share(slot int32) {
	a, host := r.tracker.Ack(slot), r.profiles.hosts[slot].ID
	if r.rounds.marks[slot]&unsaid != 0 { // an old word would pass for fresh evidence
		r.rounds.marks[slot] &^= unsaid
		a.Word = r.sightings.Word(host)
	}
	r.stepper.forOthers = wire.AppendAck(r.stepper.forOthers, host, &a)
}

func (r *Replica) lead(now time.Time) (command *state.Command, b *heartbeat) {
	leading := r.stepper.leading
	var cmd rollout.Command
	if now.Sub(leading.beatAt) >= timing.Beat {
		b = &heartbeat{Term: leading.term, At: now.UnixNano(), Version: r.tracker.Version()}
		leading.leases.Review(now, &cmd)
		b.Prompt = leading.leases.Prompt(now)
		if now.Sub(leading.stuckAt) >= timing.StepIn {
			b.Stuck, leading.stuckAt = leading.leases.Stuck(now, max(timing.Retry, 2*r.rounds.patience())), now
			b.Countdowns = r.tracker.Countdowns(now)
		}
		if !leading.beatAt.IsZero() {
			b.Live = leading.followers.live(now, r.cfg.Self, r.probe(now), r.tracker)
		}
		leading.beatAt = now
		r.followBeat(now, b)
	}
	if r.state.Ledger().Serves() {
		cmd.Advances = leading.planner.Advances(now, r.tracker)
	}
	if len(cmd.Advances)+len(cmd.Fences)+len(cmd.Losses) > 0 || cmd.Panel != nil || cmd.Resume || cmd.RetireSecret != 0 {
		command = &state.Command{Rollout: &cmd}
	}
	return command, b
}

// Confirm returns the answers, for each replica's Hear, to the batches of a read that this one confirmed as leader of a term.
func (r *Replica) Confirm(read *Read, term uint64) map[Peer][]byte {
	r.mu.RLockAhead()
	defer r.mu.RUnlock()
	ledger, payloads := r.state.Ledger(), map[Peer][]byte{}
	if term != read.term || r.epoch != read.epoch {
		return nil
	}
	for peer, batches := range read.batches {
		m := message{Epoch: read.epoch}
		for _, batch := range batches {
			m.Answers = append(m.Answers, renewalReply{batch, ledger.Version()})
		}
		payloads[peer] = wire.Marshal(&m)
	}
	return payloads
}
