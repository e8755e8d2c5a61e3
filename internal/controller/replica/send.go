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
	// updatesAtOnce bounds how long one Send holds up commands and acknowledgements.
	updatesAtOnce = 128
	// minBundle is the fewest hosts of a rack that a relay is worth its hop for, and maxBundle the most that one serves.
	minBundle, maxBundle = 4, 64
)

// Send fills the outbox with some of what is due, in place of what it had. One goroutine calls it again
// at WantSend, or after the time returned unless that is negative.
func (r *Replica) Send(at time.Time, out *Outbox) time.Duration {
	r.soft.Lock()
	defer r.soft.Unlock()
	out.reset(r.sharedSecret, r.cfg.MaxUpdate)
	s := &r.rounds
	now := s.clock(at)
	s.chase(now)
	// Answers, prompt updates and rounds each have their share, so that none can starve the next.
	r.answer(now, out)
	sent := 0
	for full := len(out.parcels) + updatesAtOnce; sent < len(s.prompt) && len(out.parcels) < full; sent++ {
		r.sendAlone(now, s.prompt[sent], out)
	}
	s.prompt = slices.Delete(s.prompt, 0, sent)
	for full := len(out.parcels) + updatesAtOnce; len(out.parcels) < full && s.maySend(); {
		k := s.nextRack()
		for hosts := range slices.Chunk(k.due, maxBundle) {
			r.sendRack(now, hosts, out)
		}
		k.due = k.due[:0]
	}
	r.gauges.trip.Store(int64(s.trip))
	if next := s.chase(now); !r.hasDue() {
		return next - now
	}
	return 0
}

func (r *Replica) hasDue() bool {
	return len(r.rounds.prompt)+len(r.revoked.toTell) > 0 || r.rounds.maySend() || r.renewals.ready(r.tracker.Version())
}

func (r *Replica) wantSend() {
	if r.hasDue() {
		r.cfg.WantSend()
	}
}

func (r *Replica) recipient(slot int32) (to recipient, ok bool) {
	l := &r.rounds.links[slot]
	token, _ := r.tracker.Head(slot)
	return recipient{l.addr, l.channel}, token != 0 && l.channel != wire.Channel{} && l.addr != policy.Endpoint{}
}

// nextUpdate adds one from the last head that the host acknowledged, so it repairs the loss of any before.
// It leaves out wide tenants if their edits are shared. It is nil if there is no one to send to.
func (r *Replica) nextUpdate(now time.Duration, slot int32, limit int, shared bool, out *Outbox) *wire.Update {
	s := &r.rounds
	to, ok := r.recipient(slot)
	if !ok {
		s.links[slot].again = false
		s.settle(slot)
		return nil
	}
	token, head := r.tracker.Head(slot)
	u := out.add(to)
	r.update(u, slot, token, head, limit, shared)
	u.Stamp, u.Called = stamp(now), s.links[slot].called
	return u
}

// sendAlone goes direct, but for every other chase: a host that has lost only the controllers stays current through a witness.
func (r *Replica) sendAlone(now time.Duration, slot int32, out *Outbox) {
	s := &r.rounds
	s.marks[slot] &^= prompt
	l := &s.links[slot]
	limit, elseInRound := r.limitAlone(slot)
	asking := l.absorbing(now)
	if asking {
		limit = -1
	}
	switch u := r.nextUpdate(now, slot, limit, false, out); {
	case u == nil:
		s.marks[slot] &^= gathered
		return
	case asking:
		u.From, u.Omitted, l.called = u.To, false, false
		r.overtake(u, slot)
	case u.Omitted && elseInRound && !s.sendsTo(slot): // another's host is being probed, and need only answer
		u.From, u.Omitted = u.To, false
		r.overtake(u, slot)
		return
	case u.Omitted && l.omittedFrom == 0: // a round can carry more, so neither a lost datagram nor a slow host need cost a pull
		out.retract()
		s.gather(slot)
		return
	default:
		s.marks[slot] &^= gathered
		s.noteSent(now, slot, u, 0)
		r.fillOmitted(u, slot, r.partialLimit())
	}
	failures, seats := int(s.links[slot].failures), r.profiles.panel.Seats
	if failures > 0 && failures%2 == 0 && len(seats) > 0 {
		if witness, ok := r.tracker.SlotOf(seats[(int(slot)+failures/2)%len(seats)].Host); ok && witness != slot {
			if relay, ok := r.recipient(witness); ok {
				out.through(relay, len(out.parcels)-1, s.relayWait(), nil)
			}
		}
	}
}

func (s *rounds) relayWait() time.Duration { return max(s.patience()/2, timing.Step) }

// sendRack sends a round's updates to some hosts of one rack, through one of them if they are enough.
// A silent relay costs one chase, which goes direct.
func (r *Replica) sendRack(now time.Duration, slots []int32, out *Outbox) {
	s := &r.rounds
	slots = slices.DeleteFunc(slots, func(slot int32) bool {
		due := s.marks[slot]&gathered != 0 // or it has been sent to alone since
		s.marks[slot] &^= gathered
		return !due
	})
	var relay recipient
	if len(slots) >= minBundle && slices.ContainsFunc(slots, func(slot int32) (ok bool) {
		relay, ok = r.recipient(slot)
		return ok && !s.links[slot].unfit
	}) {
		r.prefetch(slots)
		r.sendThrough(now, relay, slots, out)
		return
	}
	for i, slot := range slots {
		switch u := r.nextUpdate(now, slot, r.cfg.MaxUpdate, false, out); {
		case u == nil:
		case u.Omitted: // as its own relay, it can be sent pieces
			out.retract()
			relay, _ = r.recipient(slot)
			r.sendThrough(now, relay, slots[i:i+1], out)
		default:
			s.noteSent(now, slot, u, 0)
			s.takeOff(&s.links[slot], len(u.Edits)+len(u.Directory))
		}
	}
}

func (r *Replica) sendThrough(now time.Duration, relay recipient, slots []int32, out *Outbox) {
	s, shared := &r.rounds, r.sharedEdits(slots)
	// Many edits take a while to arrive and to apply, and a chase would have every host pull them.
	first, allowed := len(out.parcels), min(timing.Retry*time.Duration(len(shared))/wire.MaxUpdate, timing.MaxRetry)
	for _, slot := range slots {
		if u := r.nextUpdate(now, slot, r.cfg.MaxUpdate, len(shared) > 0, out); u != nil {
			r.fillOmitted(u, slot, r.partialLimit())
			s.noteSent(now+allowed, slot, u, len(shared))
			s.takeOff(&s.links[slot], len(u.Edits)+len(u.Directory)+len(shared)/len(slots))
		}
	}
	out.through(relay, first, s.relayWait()+allowed/2, shared)
}

// prefetch reads what some hosts' updates will. Each loop follows one more pointer, and its cache misses overlap.
func (r *Replica) prefetch(slots []int32) {
	var sum id.Version
	for _, slot := range slots {
		if tenants := r.rounds.links[slot].tenants; len(tenants) > 0 {
			sum += id.Version(tenants[0] + tenants[len(tenants)-1])
		}
	}
	for _, slot := range slots {
		for _, i := range r.rounds.links[slot].tenants {
			sum += r.feed.touched[i]
		}
	}
	r.scratch.prefetched = sum
}

// Call tells a host that this replica has calls for it. The datagram may be lost.
func (r *Replica) Call(host id.Host) {
	r.track(func() {
		if h := r.state.Ledger().Host(host); h != nil {
			r.rounds.links[h.Slot()].called = true
			r.rounds.enqueuePrompt(h.Slot())
		}
	})
	r.cfg.WantSend()
}
