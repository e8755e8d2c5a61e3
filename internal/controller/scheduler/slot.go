package scheduler

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// mark begins this package's messages. No CBOR does, so they are none of the replicas'.
const mark = 0xfe

const (
	repeat = timing.Retry / 2
	// silence ends a claim at the leader, and the wait of a controller for the leader.
	silence = 6 * repeat
	// longestSlot keeps a change that is slow for reasons of its own from holding up the line.
	longestSlot = timing.Turn
	// usualSlot is that of a controller whose own time says nothing of the others'.
	usualSlot = timing.SlowCommit
)

// slot is the resource that lets huge changes into the log one at a time, whichever controllers take them, with a gap after each.
// A command cannot be interrupted, so a revocation may find one such ahead of it, but never a row of them.
//
// The leader keeps the line, in memory. Only time rests on it, so a controller that gets no answer goes ahead.
type slot struct {
	leader    Peer
	outpaced  func() bool
	claims    []*claim // one at most for each claimant
	lastClaim uint64
	keeper    keeper

	woken  []*node // flows that should try again
	outbox []Envelope
	again  time.Time // when step next has work, or zero
}

// claimant is what the order of the line depends on.
type claimant struct {
	Tenant  id.Tenant `cbor:"1,keyasint"`
	Revokes bool      `cbor:"2,keyasint,omitempty"`
}

type stage uint8

const (
	waiting stage = iota
	holding
	done
)

// message is a claim, which its controller repeats, or the leader's answer. Any may be lost, late or repeated.
type message struct {
	Claim    uint64   `cbor:"1,keyasint"`
	Stage    stage    `cbor:"2,keyasint,omitempty"`
	Claimant claimant `cbor:"3,keyasint"`
	Answer   bool     `cbor:"4,keyasint,omitempty"`
}

type claim struct {
	message
	toldAt, answeredAt time.Time
	began, ends        time.Time // once it is held
	used               bool      // a request has started in it
	parked             []*node
}

// Envelope is a message for a controller's scheduler.
type Envelope struct {
	To      Peer
	Payload []byte
}

// IsMessage reports whether another controller's message is for Receive.
func IsMessage(payload []byte) bool { return len(payload) > 0 && payload[0] == mark }

// Receive takes the Payload of an Envelope.
func (s *Scheduler) Receive(now time.Time, from Peer, payload []byte) {
	var m message
	if IsMessage(payload) && wire.Unmarshal(payload[1:], &m) == nil {
		s.slot.receive(now, from, m)
	}
}

func (s *slot) receive(now time.Time, from Peer, m message) {
	if !m.Answer {
		for _, p := range s.keeper.hear(now, from, m) {
			p.Answer = true
			s.send(p.from, p.message)
		}
		return
	}
	if c := s.find(m.Claimant); c != nil && c.Claim == m.Claim {
		c.answeredAt = now
		if m.Stage == holding && c.Stage == waiting {
			s.hold(now, c)
		}
	}
}

func (s *slot) find(who claimant) *claim {
	if i := slices.IndexFunc(s.claims, func(c *claim) bool { return c.Claimant == who }); i >= 0 {
		return s.claims[i]
	}
	return nil
}

func claimantOf(r *Request) claimant { return claimant{r.Tenant, r.Class == Revocation} }

// skipsSlot is true of a huge revocation that has waited until its deadline.
func skipsSlot(now time.Time, t *Ticket) bool {
	return neverRefused(&t.Request) && !now.Before(t.Deadline)
}

// take reports whether a request may start as far as the slot goes. If not, its flow will be woken.
func (s *slot) take(now time.Time, t *Ticket) bool {
	if !t.needsSlot() {
		return true
	}
	c := s.find(claimantOf(&t.Request))
	if c == nil {
		s.lastClaim++
		c = &claim{message: message{Claim: s.lastClaim, Claimant: claimantOf(&t.Request)}, answeredAt: now}
		s.claims = append(s.claims, c)
		s.pursue(now, c)
	}
	switch {
	case c.Stage == holding && !c.used:
		c.used, t.claim = true, c
	case skipsSlot(now, t):
		s.giveUp(now, &t.Request)
	default:
		if !slices.Contains(c.parked, t.flow) {
			c.parked = append(c.parked, t.flow)
		}
		return false
	}
	return true
}

// giveUp ends a claim that a request will not use after all.
func (s *slot) giveUp(now time.Time, r *Request) {
	if !r.needsSlot() {
		return
	}
	if c := s.find(claimantOf(r)); c != nil && !c.used {
		s.release(now, c)
	}
}

// finish begins the gap after a change. It is as long again, so replicas that take twice as long over the change keep up.
func (s *slot) finish(now time.Time, c *claim) {
	if c != nil && c.Stage == holding {
		c.ends = earlier(c.ends, now.Add(now.Sub(c.began)))
		s.again = earlier(s.again, c.ends)
	}
}

func (s *slot) step(now time.Time) {
	if s.again.IsZero() || now.Before(s.again) {
		return
	}
	s.again = time.Time{}
	for _, c := range slices.Clone(s.claims) {
		s.pursue(now, c)
	}
}

// pursue does what is due for a claim.
func (s *slot) pursue(now time.Time, c *claim) {
	switch {
	case c.Stage == waiting && (s.leader == 0 || now.Sub(c.answeredAt) >= silence):
		s.hold(now, c)
	case c.Stage == holding && !now.Before(c.ends):
		s.release(now, c)
		return
	case c.Stage == holding:
		s.again = earlier(s.again, c.ends)
	}
	if now.Sub(c.toldAt) >= repeat {
		c.toldAt = now
		s.send(s.leader, c.message)
	}
	s.again = earlier(s.again, c.toldAt.Add(repeat))
}

func (s *slot) hold(now time.Time, c *claim) {
	c.Stage, c.began, c.ends = holding, now, now.Add(longestSlot)
	if s.outpaced() {
		c.ends = now.Add(usualSlot)
	}
	s.again = earlier(s.again, c.ends)
	s.woken, c.parked = append(s.woken, c.parked...), nil
}

func (s *slot) release(now time.Time, c *claim) {
	if c.used {
		for _, flow := range c.parked {
			flow.slotsLasted += now.Sub(c.began)
		}
	}
	c.Stage = done
	s.send(s.leader, c.message)
	s.woken = append(s.woken, c.parked...)
	s.claims = slices.DeleteFunc(s.claims, func(other *claim) bool { return other == c })
}

func (s *slot) send(to Peer, m message) {
	if to != 0 {
		s.outbox = append(s.outbox, Envelope{to, append([]byte{mark}, wire.Marshal(m)...)})
	}
}
