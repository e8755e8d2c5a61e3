package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A replica tells the leader at once what a barrier may wait for, and tells every replica all that it has heard in each timing.Share.

// report is acknowledgements that one replica passes to another. All that it says stays true, however late or often it comes.
type report struct {
	// Acks is written by wire.AppendAck.
	Acks    []byte          `cbor:"2,keyasint,omitempty"`
	Tallies rollout.Tallies `cbor:"7,keyasint,omitempty"`
}

func (p *report) add(host id.Host, a *wire.Ack) { p.Acks = wire.AppendAck(p.Acks, host, a) }

func (p *report) empty() bool { return len(p.Acks)+len(p.Tallies) == 0 }

// untold is what the other replicas have yet to be told of a host.
type untold uint8

const (
	unshared untold = 1 << iota // it is in stepper.unshared
	unsaid                      // its newest word on its lease came here
)

func (s *stepper) noteUnshared(slot int32) {
	if s.untold[slot]&unshared == 0 {
		s.untold[slot] |= unshared
		s.unshared = append(s.unshared, slot)
	}
}

// share has this step tell the other replicas all that is known of a host.
func (r *Replica) share(slot int32) {
	s := &r.stepper
	if s.untold[slot]&unsaid == 0 && r.tracker.Tally(&s.forOthers.Tallies, slot) {
		return
	}
	a, host := r.tracker.Ack(slot), r.hosts[slot].ID
	if s.untold[slot]&unsaid != 0 { // an old word would pass for fresh evidence
		s.untold[slot] &^= unsaid
		a.Word = r.sightings.Word(host)
	}
	s.forOthers.add(host, &a)
}

// shareAll also makes up for any report that the leader has missed.
func (r *Replica) shareAll(now time.Time) {
	s := &r.stepper
	for _, slot := range s.unshared {
		r.share(slot)
		s.untold[slot] &^= unshared
	}
	s.sharedAt, s.unshared = now, s.unshared[:0]
}

// shareMoved tells every replica, this one too, the heads of the hosts that are about to get another sender. That one has heard them
// only at the last share, and its first round would repeat all that has changed since, just when a replica is short of time.
func (r *Replica) shareMoved(now time.Time, next senders, to *report) {
	was := r.orders.Load().senders
	if next.Live == nil || was.equal(next) {
		return
	}
	var moved []int32
	for slot := range int32(len(r.hosts)) {
		h := r.hosts[slot]
		if h != nil && was.of(h.rackHash, h.Zone) != next.of(h.rackHash, h.Zone) && r.tracker.HeardSince(slot, now.Add(-timing.Share)) && r.tracker.Tally(&to.Tallies, slot) {
			moved = append(moved, slot)
		}
	}
	r.tellLanes(moved)
}

// appendMissed repeats what the leader has missed of the hosts that it calls stuck. To step in would not tell it, since only news is passed on.
// The leader takes each for a sign of life, so a host that has fallen silent is left out.
func (r *Replica) appendMissed(to *report, now time.Time, stuck []id.Host) {
	for _, host := range stuck {
		slot, ok := r.tracker.SlotOf(host)
		if ok && r.tracker.HeardSince(slot, now.Add(-timing.Share)) && r.tracker.Owes(slot) > r.tracker.VersionAt(now.Add(-timing.Retry)) {
			to.add(host, new(r.tracker.Ack(slot)))
		}
	}
}

// hearReport takes the acknowledgements in a message.
func (r *Replica) hearReport(m *message) {
	s := &r.stepper
	if m.Epoch != r.edition.epoch {
		return
	}
	// The leader's lanes need not hear every round of the other replicas. What all are told is enough for them to step in.
	s.heard = s.heard[:0]
	heard := func(slot int32) {
		if m.ToAll {
			s.heard = append(s.heard, slot)
		}
	}
	for i := range m.Tallies {
		if !r.tracker.HearTally(m.came, &m.Tallies[i], heard) {
			s.early = append(s.early, &message{came: m.came, Epoch: m.Epoch, ToAll: m.ToAll, report: report{Tallies: m.Tallies[i : i+1]}})
		}
	}
	// Peers have proved who they are, so only another release could send a list that cannot be read.
	_ = wire.EachAck(m.Acks, func(host id.Host, a *wire.Ack) {
		r.sightings.Hear(m.came, host, a.Word)
		slot, ok := r.tracker.SlotOf(host)
		if !ok {
			return
		}
		r.tracker.Hear(m.came, slot, a)
		if a.Vouches != nil && s.leading != nil {
			s.leading.leases.Hear(m.came, host, max(a.Vouches.Head, a.Vouches.RevokedAt), a.Vouches)
		}
		if a.Request != nil && a.Request.Dark {
			r.tracker.HearDark(m.came, slot, a.Request)
		}
		heard(slot)
	})
	if len(s.heard) > 0 {
		r.tellLanes(s.heard)
	}
}

// tellLanes passes on the heads of some hosts.
func (r *Replica) tellLanes(slots []int32) {
	counts, heads := make([]int, len(r.lanes)), make([][]knownHead, len(r.lanes))
	for _, slot := range slots {
		counts[r.hosts[slot].lane]++
	}
	for _, slot := range slots {
		lane := r.hosts[slot].lane
		token, head := r.tracker.Head(slot)
		heads[lane] = append(slices.Grow(heads[lane], counts[lane]-len(heads[lane])), knownHead{r.tracker.HostOf(slot), token, head})
	}
	for i, l := range r.lanes {
		if len(heads[i]) > 0 {
			l.post(r.edition.epoch, func(now time.Time) { l.hearHeads(now, heads[i]) })
		}
	}
}

// hearEarly tries again the tallies that spoke of joins which this replica had yet to apply.
func (r *Replica) hearEarly() {
	s := &r.stepper
	s.early = slices.DeleteFunc(s.early, func(m *message) bool {
		due := m.Tallies[0].Joined <= r.edition.version
		if due {
			r.hearReport(m)
		}
		return due || r.steppedAt.Sub(m.came) > timing.Share
	})
}

// knownHead is how far a host has told another replica that it has got.
type knownHead struct {
	host  id.Host
	token id.Token
	head  id.Version
}

func (l *Lane) hearHeads(now time.Time, heads []knownHead) {
	clock := l.rounds.clock(now)
	for _, h := range heads {
		if slot, ok := l.slots.Of(h.host); ok {
			l.rounds.acknowledged(clock, slot, &wire.Ack{Token: h.token, Head: h.head}, route{})
		}
	}
}
