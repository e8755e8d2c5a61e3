package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/trial"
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
	defer out.seal()
	r.lock()
	defer r.unlock()
	out.reset(r.sharedSecret)
	s := &r.rounds
	now := s.clock(at)
	r.logCounts(now)
	s.now = now
	s.chase(now)
	r.answer(now, out)
	sent := 0
	for ; sent < len(s.prompt) && len(out.parcels) < updatesAtOnce; sent++ {
		r.sendAlone(now, s.prompt[sent], out)
	}
	s.prompt = slices.Delete(s.prompt, 0, sent)
	for len(out.parcels) < updatesAtOnce {
		k := s.nextRack()
		if k == nil {
			break
		}
		for hosts := range slices.Chunk(k.due, maxBundle) {
			r.sendRack(now, hosts, out)
		}
		k.due = k.due[:0]
	}
	r.lag.Store(int64(s.trip))
	if next := s.chase(now); len(out.parcels) < updatesAtOnce {
		if wait := s.begunAt + gap() - now; gap() > 0 && len(s.gathered) > 0 && (next == 0 || wait < next-now) {
			return max(wait, 1)
		}
		return next - now
	}
	return 0
}

func (r *Replica) wantSend() {
	if s := &r.rounds; len(s.prompt) > 0 || gap() > 0 && s.now-s.begunAt >= gap()/2 || s.mayBegin() || r.grants.ready(r.state.Ledger().Version()) {
		r.cfg.WantSend()
	}
}

func (r *Replica) recipient(slot int32) (to recipient, ok bool) {
	if token, _ := r.tracker.Head(slot); token == 0 || r.channel(slot) == nil {
		return to, false
	}
	l := &r.rounds.links[slot]
	return recipient{l.addr, l.channel}, l.addr != policy.Endpoint{}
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
	limit, elseInRound := r.limitAlone(slot)
	u := r.nextUpdate(now, slot, limit, false, out)
	if u != nil && u.Omitted && elseInRound {
		out.parcels = out.parcels[:len(out.parcels)-1]
		counts.deferred++
		s.enqueue(slot, false)
		return
	}
	if s.marks[slot] &^= gathered; u == nil {
		return
	}
	s.noteSent(now, slot, u, false)
	counts.alone++
	failures, seats := int(s.links[slot].failures), r.state.Ledger().Panel().Seats
	if failures > 0 && failures%2 == 0 && len(seats) > 0 {
		if witness, ok := r.state.Ledger().SlotOf(seats[(int(slot)+failures/2)%len(seats)].Host); ok && witness != slot {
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
	var shared []byte
	relayed := !trial.Direct && len(slots) >= minBundle && slices.ContainsFunc(slots, func(slot int32) (ok bool) {
		relay, ok = r.recipient(slot)
		return ok && !s.links[slot].unfit
	})
	if counts.relayed += len(slots); relayed && !trial.Unshared {
		shared = r.sharedEdits(slots)
		counts.racks++
		counts.shared += len(shared)
	}
	// Many edits take a while to arrive and to apply, and a chase would have every host pull them.
	first, allowed := len(out.parcels), min(timing.Retry*time.Duration(len(shared))/wire.MaxUpdate, timing.MaxRetry)
	for _, slot := range slots {
		if u := r.nextUpdate(now, slot, r.cfg.MaxUpdate, len(shared) > 0, out); u != nil {
			s.noteSent(now+allowed, slot, u, true)
		}
	}
	if relayed {
		out.through(relay, first, s.relayWait()+allowed/2, shared)
	}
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
