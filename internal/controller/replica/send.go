package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const (
	// updatesAtOnce bounds how long one Turn holds up acknowledgements and prompt changes.
	updatesAtOnce = 128
	// minBundle is the fewest hosts of a rack that a relay is worth its hop for, and maxBundle the most that one serves.
	minBundle, maxBundle = 4, 64
)

// send is the second half of a Turn.
func (l *Lane) send(at time.Time, out *Outbox) time.Duration {
	s := &l.rounds
	now := s.clock(at)
	s.chase(now)
	// Answers, prompt updates and rounds each have their share, so that none can starve the next.
	l.answer(now, out)
	if s.mayBegin() && now >= s.restedAt {
		s.begin()
	}
	s.release()
	sent := 0
	for full := len(out.parcels) + updatesAtOnce; sent < len(s.prompt) && len(out.parcels) < full; sent++ {
		l.sendAlone(now, s.prompt[sent], out)
	}
	s.prompt = slices.Delete(s.prompt, 0, sent)
	for full := len(out.parcels) + updatesAtOnce; len(out.parcels) < full; {
		rack := s.nextRack(now)
		if rack == nil {
			break
		}
		for hosts := range slices.Chunk(rack.due, maxBundle) {
			l.sendRack(now, hosts, out)
		}
		rack.due = rack.due[:0]
	}
	next := s.chase(now)
	s.release()
	switch {
	case len(s.prompt) > 0 || l.answers.ready(l.edition.version):
		return 0
	case !s.mayBegin() && !s.maySend():
		return next - now
	case now >= s.restedAt:
		return 0
	}
	return timing.Step // a few racks then share a system call
}

func (l *Lane) recipient(slot int32) (to recipient, ok bool) {
	k := &l.rounds.links[slot]
	to = recipient{k.addr, k.channel}
	return to, k.token != 0 && to.valid()
}

func (to *recipient) valid() bool {
	return to.channel != wire.Channel{} && to.addr != policy.Endpoint{}
}

// witness returns one that may be any lane's, to relay an update.
func (l *Lane) witness(host id.Host) (to recipient, ok bool) {
	h := l.edition.hosts.Get(host)
	if h == nil || len(h.Sessions) == 0 {
		return to, false
	}
	to = recipient{h.Sessions[len(h.Sessions)-1].Witness, l.channelTo(h)}
	return to, to.valid()
}

// nextUpdate adds one from the last head that the host acknowledged, so it repairs the loss of any before.
// It leaves out wide tenants if their edits are shared. It is nil if there is no one to send to.
func (l *Lane) nextUpdate(now time.Duration, slot int32, limit int, shared bool, out *Outbox) *wire.Update {
	s := &l.rounds
	to, ok := l.recipient(slot)
	if !ok {
		s.links[slot].again = false
		s.settle(slot)
		return nil
	}
	k, u := &s.links[slot], out.add(to)
	l.update(u, slot, k.token, k.head, limit, shared)
	u.Stamp, u.Called, u.Answer = stamp(now), k.called, k.answer
	return u
}

// sendAlone goes direct, but for every other chase: a host that has lost only the controllers stays current through a witness.
func (l *Lane) sendAlone(now time.Duration, slot int32, out *Outbox) {
	s := &l.rounds
	s.marks[slot] &^= prompt
	k := &s.links[slot]
	if s.spares(now, slot) {
		k.again = k.again || s.sendsTo(slot)
		return
	}
	limit, elseInRound := l.limitAlone(slot)
	asking, repeats := k.absorbing(now), elseInRound && s.mayRepeat(now, slot)
	choked := s.choked(slot)
	switch {
	case choked:
		limit, asking = min(limit, onePacket), false
	case asking:
		limit = -1
	case repeats:
		limit = s.heavy
	case s.onlyAsks(k):
		limit = min(limit, s.heavy)
	}
	switch u := l.nextUpdate(now, slot, limit, false, out); {
	case u == nil:
		s.marks[slot] &^= gathered
		return
	case asking:
		u.From, u.Omitted, k.called = u.To, false, false
		l.overtake(u, slot)
	case u.Omitted && elseInRound && !s.sendsTo(slot): // another's host is being probed, and need only answer
		u.From, u.Omitted = u.To, false
		l.overtake(u, slot)
		return
	case u.Omitted && k.omittedFrom == 0 && s.onlyAsks(k): // it is only asked, as if a large update had been lost
		u.From, u.Omitted = u.To, false
		s.noteSent(now-timing.Step, slot, u, 0)
		k.heavy = true
		l.overtake(u, slot)
	case u.Omitted && k.omittedFrom == 0 && !choked: // a round can carry more, so neither a lost datagram nor a slow host need cost a pull
		out.retract()
		s.gather(slot)
		return
	default:
		s.marks[slot] &^= gathered
		s.noteSent(now, slot, u, 0)
		if repeats {
			s.noteRepeat(now, len(u.Edits)+len(u.Directory))
		}
		l.fillOmitted(u, slot, l.partialLimit())
	}
	if k.failures == 0 || k.failures%2 != 0 {
		return
	}
	if seats := l.edition.state.Ledger().Panel().Seats; len(seats) > 0 {
		seat := seats[(int(slot)+int(k.failures)/2)%len(seats)]
		if relay, ok := l.witness(seat.Host); ok && seat.Host != k.host.ID {
			out.through(relay, len(out.parcels)-1, s.relayWait(), nil)
		}
	}
}

// While a wide tenant floods, every host lacks more than a packet, and rounds are slow. A small tenant's change then waits for none
// only if its hosts are sent that tenant's edits one by one. A lane spends repeatRate bytes a second on that, and saves for savedRepeats.
const (
	repeatRate   = 8 << 20
	savedRepeats = timing.Retry
)

// mayRepeat reports whether a host may be sent more than a packet of what its round will bring. One that is being chased may be slow, and is spared that.
func (s *rounds) mayRepeat(now time.Duration, slot int32) bool {
	return s.sendsTo(slot) && s.links[slot].failures == 0 && now >= s.repeatsPaidAt
}

func (s *rounds) noteRepeat(now time.Duration, bytes int) {
	s.repeatsPaidAt = max(s.repeatsPaidAt, now-savedRepeats) + time.Duration(bytes)*time.Second/repeatRate
}

func (s *rounds) relayWait() time.Duration { return max(s.patience()/2, timing.Step) }

// sendRack sends a round's updates to some hosts of one rack, through one of them if they are enough.
// A silent relay costs one chase, which goes direct.
func (l *Lane) sendRack(now time.Duration, slots []int32, out *Outbox) {
	s := &l.rounds
	slots = slices.DeleteFunc(slots, func(slot int32) bool {
		due := s.marks[slot]&gathered != 0 // or it has been sent to alone since
		s.marks[slot] &^= gathered
		return !due
	})
	l.prefetchLinks(slots, true)
	var relay recipient
	if quickest, ok := l.quickest(slots); ok && len(slots) >= minBundle {
		relay, _ = l.recipient(quickest)
		l.prefetchLogs(slots)
		near := l.splitFar(slots)
		for _, part := range [...][]int32{slots[:near], slots[near:]} {
			if len(part) > 0 {
				l.sendThrough(now, relay, part, out)
			}
		}
		s.links[quickest].rack.relay = quickest
		s.links[quickest].rack.noteBundle(now)
		for _, slot := range slots {
			s.links[slot].relayed = true
		}
		return
	}
	for i, slot := range slots {
		switch u := l.nextUpdate(now, slot, l.cfg.MaxUpdate, false, out); {
		case u == nil:
		case u.Omitted && len(l.sharedEdits(slots[i:i+1])) > wire.MaxUpdate: // a pull costs no more bytes, and is paced
			s.noteSent(now, slot, u, 0)
			l.fillOmitted(u, slot, l.partialLimit())
		case u.Omitted: // as its own relay, it can be sent pieces
			out.retract()
			relay, _ = l.recipient(slot)
			l.sendThrough(now, relay, slots[i:i+1], out)
		default:
			s.noteSent(now, slot, u, 0)
			s.takeOff(&s.links[slot], len(u.Edits)+len(u.Directory))
		}
	}
}

// quickest picks a relay. The whole rack waits for that host twice, so it must not be one that is even a little slow.
func (l *Lane) quickest(slots []int32) (best int32, found bool) {
	links := l.rounds.links
	for _, slot := range slots {
		if _, ok := l.recipient(slot); ok && !links[slot].unfit && (!found || links[slot].direct < links[best].direct) {
			best, found = slot, true
		}
	}
	return best, found
}

func (l *Lane) sendThrough(now time.Duration, relay recipient, slots []int32, out *Outbox) {
	s, shared := &l.rounds, l.sharedEdits(slots)
	// Many edits take a while to arrive and to apply, and a chase would have every host pull them.
	first, allowed := len(out.parcels), min(timing.Retry*time.Duration(len(shared))/wire.MaxUpdate, timing.MaxRetry)
	for _, slot := range slots {
		if u := l.nextUpdate(now, slot, l.cfg.MaxUpdate, len(shared) > 0, out); u != nil {
			l.fillOmitted(u, slot, l.partialLimit())
			s.noteSent(now+allowed, slot, u, len(shared))
			s.takeOff(&s.links[slot], len(u.Edits)+len(u.Directory)+len(shared)/len(slots))
		}
	}
	heavy := slices.ContainsFunc(slots, func(slot int32) bool { return s.links[slot].heavy })
	out.through(relay, first, s.relayWait()+allowed/2, shared).repeatable = !heavy
}

// Call tells a host that this replica has calls for it. The datagram may be lost.
func (r *Replica) Call(host id.Host) {
	r.postFor(r.newest.Load(), host, func(l *Lane, slot int32) {
		l.rounds.links[slot].called = true
		l.rounds.enqueuePrompt(slot)
	})
}
