package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// answers is what a lane owes to hosts that have asked.
type answers struct {
	confirmed []confirmed
	// latest has, by slot, the newest request that has been answered directly, and through a witness.
	latest [][2]wire.RequestID
	// unopened are the senders of what could not be opened.
	unopened []policy.Endpoint
}

// confirmed is requests whose answers wait for the version that the leader named.
type confirmed struct {
	requests []request
	readReply
}

func (g *answers) ready(applied id.Version) bool {
	return slices.ContainsFunc(g.confirmed, func(c confirmed) bool { return c.Version <= applied })
}

// supersedes notes a request as answered, unless a later one has been that came the same way.
func (g *answers) supersedes(slot int32, q *request) bool {
	g.latest = rollout.Grown(g.latest, slot)
	last := &g.latest[slot][min(q.from.relay, 1)]
	if last.Salt == q.ID.Salt && last.At > q.ID.At {
		return false
	}
	*last = q.ID
	return true
}

// answer sends some of the answers that are ready, the newest first.
func (l *Lane) answer(now time.Duration, out *Outbox) {
	g := &l.answers
	for _, addr := range g.unopened {
		out.datagrams = append(out.datagrams, Datagram{addr, []byte{byte(wire.KindUnknown)}})
	}
	g.unopened = g.unopened[:0]
	l.tellRevoked(out)
	at := l.rounds.began.Add(now)
	for i := range slices.Backward(g.confirmed) {
		c := &g.confirmed[i]
		for ; c.Version <= l.edition.version && len(c.requests) > 0 && len(out.parcels) < updatesAtOnce; c.requests = c.requests[1:] {
			l.answerRequest(now, &c.requests[0], c.Term, out)
		}
	}
	g.confirmed = slices.DeleteFunc(g.confirmed, func(c confirmed) bool {
		if len(c.requests) > 0 && at.Sub(c.requests[0].came) > worthless {
			l.replica.grantDelay.add(at, worthless)
			return true
		}
		return len(c.requests) == 0
	})
}

func (l *Lane) answerRequest(now time.Duration, q *request, term uint64, out *Outbox) {
	if q.Request == nil {
		out.datagrams = append(out.datagrams, Datagram{q.from.addr, []byte{byte(wire.KindPing)}})
		return
	}
	l.replica.grantDelay.add(l.rounds.began.Add(now), l.rounds.began.Add(now).Sub(q.came))
	slot, own := l.slots.Of(q.host)
	if !own || !l.answers.supersedes(slot, q) {
		return
	}
	k := &l.rounds.links[slot]
	if k.channel == (wire.Channel{}) || q.ack.Start.At != 0 && l.replica.lacks(l.edition, q.host, q.ack.Start, q.head) {
		return
	}
	answer := l.answerTo(q, k.host, term)
	if answer.Live != 0 && l.rounds.mayCarry(slot, q) {
		answer.InRound, k.answer = true, answer
		l.rounds.gather(slot)
		return
	}
	limit, elseInRound, choked := l.cfg.MaxUpdate, false, false
	if k.token == q.token {
		q.head = max(q.head, k.head)
		// Only its own rounds are sure to reach the version that the grant needs. A host that has been served so far can wait for another's.
		if q.from.relay == 0 && (l.rounds.sendsTo(slot) || q.ack.Leased && q.Unanswered == 0 && !q.Behind && !q.Small) {
			limit, elseInRound = l.limitAlone(slot)
		}
		if q.Small || q.Deaf {
			k.choke(now)
		}
		choked = l.rounds.choked(slot)
	}
	to, relay, ok := l.wayBack(q.from, q.Addr, k.channel)
	if !ok {
		return
	}
	u := out.add(to)
	l.update(u, slot, q.token, q.head, limit, false)
	partial := l.partialLimit()
	// A host that is not cut off has asked directly too, so both answers come down its link together.
	if choked || q.from.relay == 0 && q.Small || q.from.relay != 0 && !q.CutOff {
		omitBeyondAPacket(u)
		partial = min(partial, onePacket)
		if k.slowAt != 0 && q.from.relay != 0 && !q.CutOff {
			partial = 0
		}
	} else if u.Omitted && elseInRound {
		u.From, u.Omitted = u.To, false // the grant waits for the round, and the host pulls nothing
		l.rounds.wake([]int32{slot}, false)
	}
	l.fillOmitted(u, slot, partial)
	if q.Unanswered > 0 {
		l.rounds.notePushed(now, slot, len(u.Edits))
	}
	u.Stamp, u.Answer = stamp(now), answer
	if q.from.relay != 0 {
		out.through(relay, len(out.parcels)-1, l.rounds.relayWait(), nil)
	}
}

func (l *Lane) answerTo(q *request, h *hostCopy, term uint64) *wire.Answer {
	a := &wire.Answer{Request: q.ID, Joining: q.joining, Term: term}
	if live := h.Live(); live != nil && live.ID == q.Renews() && live.Token == q.token {
		a.Live = live.ID
		a.FleetEnforced = l.edition.state.EnforcedUpTo(id.Fleet)
		a.AddressesAt = l.edition.state.RecordsAddresses(q.host, q.Request)
	}
	if h.Session(q.Returns, q.token) == nil {
		a.Returned = q.Returns
	}
	return a
}

// mayCarry reports whether the answer to a renewal can wait for the host's next round, which saves a datagram each way.
// That round must be about to come, and all must be well with the host. A host that has to ask again is answered alone.
func (s *rounds) mayCarry(slot int32, q *request) bool {
	k := &s.links[slot]
	routine := q.from == route{addr: k.addr} && q.Unanswered == 0 && q.Returns == 0 && !q.Small && !q.Behind && !q.Dark && !q.CutOff && q.ack.Leased
	well := k.token == q.token && k.failures == 0 && k.slowAt == 0 && k.omittedFrom == 0 && !k.heavy
	soon := s.trip < timing.Retry/2 && len(k.rack.due)+len(s.wholes) > 0
	return routine && well && soon && s.sendsTo(slot)
}
