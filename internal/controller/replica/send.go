package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Datagram is one to or from a host.
type Datagram struct {
	Addr policy.Endpoint
	Data []byte
}

// Outbox is datagrams to send. Its memory is used again.
type Outbox struct {
	Datagrams []Datagram
	bytes     []byte
	updates   int
}

func (o *Outbox) seal(to policy.Endpoint, c *wire.Channel, m wire.Body) {
	start := len(o.bytes)
	o.bytes = c.Seal(o.bytes, m)
	o.Datagrams = append(o.Datagrams, Datagram{to, o.bytes[start:]})
}

const (
	// updatesAtOnce bounds how long one Send holds up commands and acknowledgements.
	updatesAtOnce = 128
	// minBundle is the fewest hosts of a rack that a relay is worth its hop for, and maxBundle the most that one serves.
	minBundle, maxBundle = 4, 64
	// sealingRoom is more than a bundle adds to its parcels.
	sealingRoom = 128
)

// Send fills the outbox with some of what is due, in place of what it had. One goroutine calls it again
// at WantSend, or after the time returned unless that is negative.
func (r *Replica) Send(at time.Time, out *Outbox) time.Duration {
	*out = Outbox{Datagrams: out.Datagrams[:0], bytes: out.bytes[:0]}
	r.lock()
	defer r.unlock()
	s := &r.rounds
	now := s.clock(at)
	s.chase(now)
	r.answer(now, out)
	sent := 0
	for ; sent < len(s.prompt) && out.updates < updatesAtOnce; sent++ {
		r.sendAlone(now, s.prompt[sent], out)
	}
	s.prompt = slices.Delete(s.prompt, 0, sent)
	for out.updates < updatesAtOnce {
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
	if next := s.chase(now); out.updates < updatesAtOnce {
		return next - now
	}
	return 0
}

func (r *Replica) wantSend() {
	if s := &r.rounds; len(s.prompt) > 0 || s.mayBegin() || r.grants.ready(r.state.Ledger().Version()) {
		r.cfg.WantSend()
	}
}

// recipient is where and how to send to a host.
type recipient struct {
	addr    policy.Endpoint
	channel *wire.Channel
}

func (r *Replica) recipient(slot int32) (to recipient, ok bool) {
	if token, _ := r.tracker.Head(slot); token == 0 {
		return to, false
	}
	to = recipient{r.rounds.links[slot].addr, r.channel(slot)}
	return to, to.channel != nil && to.addr != policy.Endpoint{}
}

// nextUpdate runs from the last head that the host acknowledged, so it repairs the loss of any before. It is nil if there is no one to send to.
func (r *Replica) nextUpdate(now time.Duration, slot int32, inRound bool, out *Outbox) (recipient, *wire.Update) {
	s := &r.rounds
	to, ok := r.recipient(slot)
	if !ok {
		s.links[slot].again = false
		s.settle(slot)
		return to, nil
	}
	token, head := r.tracker.Head(slot)
	u := r.update(slot, token, head)
	u.Stamp, u.Called = stamp(now), s.links[slot].called
	s.noteSent(now, slot, u, inRound)
	out.updates++
	return to, u
}

// sendAlone goes direct, but for every other chase: a host that has lost only the controllers stays current through a witness.
func (r *Replica) sendAlone(now time.Duration, slot int32, out *Outbox) {
	s := &r.rounds
	s.marks[slot] &^= prompt | gathered
	to, u := r.nextUpdate(now, slot, false, out)
	if u == nil {
		return
	}
	failures, seats := int(s.links[slot].failures), r.state.Ledger().Panel().Seats
	if failures > 0 && failures%2 == 0 && len(seats) > 0 {
		if witness, ok := r.state.Ledger().SlotOf(seats[(int(slot)+failures/2)%len(seats)].Host); ok && witness != slot {
			if relay, ok := r.recipient(witness); ok {
				out.seal(relay.addr, relay.channel, r.bundleOf(to.addr, to.channel, u))
				return
			}
		}
	}
	out.seal(to.addr, to.channel, u)
}

func (r *Replica) seal(c *wire.Channel, u *wire.Update) []byte {
	r.scratch.sealed = c.Seal(r.scratch.sealed[:0], u)
	return r.scratch.sealed
}

func (r *Replica) newBundle() *wire.Bundle {
	b := &r.scratch.bundle
	*b = wire.Bundle{Wait: max(r.rounds.patience()/2, timing.Step), Parcels: b.Parcels[:0]}
	return b
}

func (r *Replica) bundleOf(to policy.Endpoint, c *wire.Channel, u *wire.Update) *wire.Bundle {
	b := r.newBundle()
	b.Parcels = wire.AppendParcel(b.Parcels, to, r.seal(c, u))
	return b
}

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
	relayed := len(slots) >= minBundle && slices.ContainsFunc(slots, func(slot int32) (ok bool) {
		relay, ok = r.recipient(slot)
		return ok && !s.links[slot].unfit
	})
	b := r.newBundle()
	for _, slot := range slots {
		to, u := r.nextUpdate(now, slot, true, out)
		switch {
		case u == nil:
		case !relayed:
			out.seal(to.addr, to.channel, u)
		default:
			sealed := r.seal(to.channel, u)
			if len(b.Parcels)+len(sealed) > wire.MaxDatagram-sealingRoom {
				out.seal(relay.addr, relay.channel, b)
				b = r.newBundle()
			}
			b.Parcels = wire.AppendParcel(b.Parcels, to.addr, sealed)
		}
	}
	if len(b.Parcels) > 0 {
		out.seal(relay.addr, relay.channel, b)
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
