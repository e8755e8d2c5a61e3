package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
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
	backlog backlog
	greeted uint64 // the last term whose leader was known
	down    []Peer // since the last beat

	// forLeader and forOthers have acknowledgements since the last step. unshared lists the hosts heard since sharedAt.
	forLeader, forOthers report
	unshared             []int32
	sharedAt             time.Time
	untold               []untold // by slot
	// early has tallies that must wait for an edition, one in each message.
	early []*message
	// heard is hearReport's, which uses its memory again.
	heard []int32

	reports         []*hostReport
	resigned        []rollout.Resignation
	startProposedAt time.Time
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

// Effects is what a Step asks of its caller. Any of it may be lost, but Refused must follow if the log does not take Lead.
type Effects struct {
	// Propose goes to the log through whichever replica leads, and Lead only if this one does, in the step's term.
	// The caller dates them.
	Propose []apply.Command
	Lead    *apply.Command
	// ToLeader and ToOthers go to other replicas' Hear.
	ToLeader, ToOthers []byte
	// Backlog, unless nil, is for the scheduler.
	Backlog *scheduler.Backlog
	// Again is when Step must next be called, if WantStep does not come first.
	Again time.Time
}

// Step passes acknowledgements on, proposes what hosts ask for and, on the leader, plans what to log. One goroutine calls it,
// with the leader and its term as consensus has them. It takes a clock, which it reads once it has the newest edition.
func (r *Replica) Step(clock func() time.Time, leader Peer, term uint64) Effects {
	tidings, messages := r.tidings.take(), r.inbox.take()
	r.tracking.Lock()
	r.follow()
	// Waits for leases count from now, which must therefore come after all that this step knows.
	now := clock()
	r.steppedAt = now
	r.setRole(now, leader, term)
	for i := range tidings {
		r.hearTidings(&tidings[i])
	}
	r.hearEarly()
	if leader != 0 {
		r.stepper.greet(term)
	}
	for _, m := range messages {
		r.hearReport(m)
	}
	out, boots, frozen, batches := r.step(now, leader, messages), r.boots(), r.edition.state, r.takeBatches(now)
	starting, reports, resigned := r.startFirst(now, leader, &out), r.stepper.reports, r.stepper.resigned
	r.stepper.reports, r.stepper.resigned = nil, nil
	r.tracking.Unlock()
	if !starting {
		out.Propose = r.consider(now, frozen, batches, reports, resigned, boots)
	}
	for _, m := range messages {
		for _, a := range m.Answers {
			r.confirm(m.Epoch, a)
		}
	}
	return out
}

// consider returns the commands that hosts have asked for.
func (r *Replica) consider(now time.Time, frozen *store.View, batches []batch, reports []*hostReport, resigned []rollout.Resignation, boots int) []apply.Command {
	for _, b := range batches {
		r.clocks.read(b.sentAt, frozen, b.requests)
		for i := range b.requests {
			if b.requests[i].Request != nil {
				r.proposals.consider(now, frozen, &b.requests[i], boots)
			}
		}
	}
	for _, report := range reports {
		r.proposals.considerReport(now, frozen, report)
	}
	for i := range resigned {
		r.proposals.considerResignation(frozen, &resigned[i])
	}
	return r.proposals.take()
}

// follow brings the tracker up to the newest edition.
func (r *Replica) follow() {
	for e := r.edition.next.Load(); e != nil; e = e.next.Load() {
		r.takeIn(e)
	}
}

func (r *Replica) takeIn(e *edition) {
	// The tracker's times must not run backwards.
	now := e.at
	if r.steppedAt.After(now) {
		now = r.steppedAt
	}
	ledger := e.state.Ledger()
	r.edition = e
	if e.fresh {
		r.book.Store(nil) // The next counts every lease as granted at its own beginning, which must be later than any note in this one.
		r.tracker, r.hosts, r.stepper, r.zones = rollout.NewTracker(now, ledger), nil, stepper{}, zoneSizes{}
		r.tracker.Sightings = &r.sightings // they need no state, so they outlast a snapshot
	} else {
		r.tracker.Applied(now, ledger, &e.events)
	}
	last := int32(ledger.Slots() - 1)
	r.hosts, r.stepper.untold = rollout.Grown(r.hosts, last), rollout.Grown(r.stepper.untold, last)
	for _, h := range e.copies {
		r.zones.follow(r.hosts[h.Slot()], h)
		r.hosts[h.Slot()] = h
	}
}

func (r *Replica) setRole(now time.Time, leader Peer, term uint64) {
	s := &r.stepper
	r.leads.Store(leader == r.cfg.Self)
	if leader != r.cfg.Self {
		s.leading = nil
		r.book.Store(nil)
		return
	}
	if s.leading == nil || s.leading.term != term {
		s.leading = &leaderState{term: term, leases: lease.NewLeader(now, term, r.tracker), followers: followers{}}
		r.book.Store(s.leading.leases.Book())
		r.cfg.WantRenew()
	}
	s.leading.leases.Follow(now)
}

func (r *Replica) step(now time.Time, leader Peer, messages []*message) (out Effects) {
	s := &r.stepper
	toLeader := &message{from: r.cfg.Self, came: now, Epoch: r.edition.epoch, report: s.forLeader}
	toOthers := &message{Epoch: r.edition.epoch, ToAll: true}
	if s.leading != nil {
		r.hearReport(toLeader)
		messages = append(messages, toLeader)
	}
	for _, m := range messages {
		if m.Epoch == r.edition.epoch {
			r.hear(now, m, toLeader)
		}
	}
	if s.leading == nil && leader != 0 && (!toLeader.empty() || toLeader.Echo != nil) {
		out.ToLeader = wire.Marshal(toLeader)
	}
	s.forLeader = report{}
	r.hearDepartures(now)

	sharing := now.Sub(s.sharedAt) >= timing.Share
	if sharing {
		r.shareAll(now)
		r.wakeLanes() // an idle one must let go of old editions too
	}
	toOthers.report, s.forOthers = s.forOthers, report{}
	out.Again = now.Add(timing.Beat)
	if s.leading != nil {
		out.Lead, toOthers.Beat = r.lead(now, &toOthers.report)
		if toOthers.Beat != nil {
			s.appendHearsay(&toOthers.report, now)
		}
		out.Again = s.leading.beatAt.Add(timing.Beat)
	} else if sharing || !toOthers.empty() {
		toOthers.Hears = s.sharers.hears(now, r.cfg.Self)
	}
	if !toOthers.empty() || toOthers.Beat != nil || toOthers.Hears != nil {
		out.ToOthers = wire.Marshal(toOthers)
	}
	out.Backlog = r.reportBacklog(now)
	return out
}

func (r *Replica) hear(now time.Time, m, toLeader *message) {
	leading := r.stepper.leading
	if m.Hears != nil {
		r.stepper.hearShared(m)
	}
	if m.Beat != nil && r.followBeat(now, m.Beat) {
		r.tracker.HearCountdowns(now, m.Beat.Countdowns)
		r.noteLeader(now, m.Beat)
		toLeader.Echo = &heartbeatReply{m.Beat.Term, m.Beat.At, r.tracker.Version(), r.probe(now), r.departures.leaving.Load()}
		if leading == nil {
			r.appendMissed(&toLeader.report, now, m.Beat.Stuck)
		}
	}
	if leading != nil && m.Echo != nil && m.Echo.Term == leading.term {
		leading.followers.hear(m.came, m.from, m.Echo)
	}
}

// followBeat acts on a beat, unless it is older than the last.
func (r *Replica) followBeat(now time.Time, b *heartbeat) bool {
	last := &r.stepper.beat
	if b.Term < last.Term || b.Term == last.Term && b.At <= last.At {
		return false
	}
	*last, r.stepper.down = *b, nil
	was, is := r.orders.Load(), &orders{b.senders, slices.Contains(b.Leaving, r.cfg.Self)}
	if b.Live == nil {
		is.senders = was.senders
	}
	r.orders.Store(is)
	if !was.equal(is.senders) {
		r.wakeLanes()
	}
	r.stepIn(b.Stuck, uint64(b.At/int64(timing.StepIn)))
	return true
}

// orders is what lanes need of the latest beat.
type orders struct {
	senders
	// released says that the leader knows that this replica is about to stop.
	released bool
}

func (r *Replica) wakeLanes() {
	for i := range r.lanes {
		r.cfg.WantTurn(i)
	}
}

// stepIn sends to the hosts that the leader misses, if it is this replica's turn: their own sender may be at fault.
func (r *Replica) stepIn(hosts []id.Host, turn uint64) {
	live := r.orders.Load().Live
	for _, host := range hosts {
		slot, ok := r.tracker.SlotOf(host)
		if ok && len(live) > 0 && live[(r.hosts[slot].rackHash+turn)%uint64(len(live))] == r.cfg.Self {
			r.sendTo(host, func(s *rounds, slot int32) { s.enqueue(slot, false) })
		}
	}
}

// sendTo has a host's lane queue an update, from the newest head that this replica knows of.
func (r *Replica) sendTo(host id.Host, enqueue func(s *rounds, slot int32)) {
	if slot, ok := r.tracker.SlotOf(host); ok {
		token, head := r.tracker.Head(slot)
		r.postFor(r.edition, host, func(l *Lane, slot int32) {
			if k := &l.rounds.links[slot]; k.token == token {
				k.head = max(k.head, head)
			}
			enqueue(&l.rounds, slot)
		})
	}
}

func (r *Replica) lead(now time.Time, toOthers *report) (command *apply.Command, b *heartbeat) {
	leading := r.stepper.leading
	var cmd rollout.Command
	if now.Sub(leading.beatAt) >= timing.Beat {
		b = &heartbeat{Term: leading.term, At: now.UnixNano(), Version: r.tracker.Version(), Spread: r.spread(now, senders{})}
		leading.leases.Review(now, &cmd)
		if now.Sub(leading.stuckAt) >= timing.StepIn {
			b.Stuck, leading.stuckAt = leading.leases.Stuck(now, max(timing.Retry, 2*patience(r.Trip()))), now
			b.Countdowns = r.tracker.Countdowns(now)
		}
		if leading.beatAt.IsZero() {
			b.senders = r.pickSenders(r.inherited())
		} else {
			b.Leaving = leading.followers.leaving(r.cfg.Self, r.departures.leaving.Load())
			b.senders = r.pickSenders(leading.followers.live(now, r.cfg.Self, r.probe(now), r.tracker, b.Leaving))
		}
		leading.beatAt = now
		r.shareMoved(now, b.senders, toOthers)
		r.followBeat(now, b)
	}
	if r.tracker.Ledger().Serves() {
		cmd.Advances = leading.planner.Advances(now, r.tracker)
	}
	if len(cmd.Advances)+len(cmd.Fences)+len(cmd.Losses)+len(cmd.ReleaseNATs) > 0 || cmd.Panel != nil || cmd.Resume || cmd.RetireSecret != 0 {
		command = &apply.Command{Rollout: &cmd}
	}
	return command, b
}

// Refused says that the log did not take the last step's Lead.
func (r *Replica) Refused() { r.track(r.refused) }

func (r *Replica) refused() {
	if leading := r.stepper.leading; leading != nil {
		leading.planner.Refused(r.steppedAt)
		leading.leases.Refused()
	}
}
