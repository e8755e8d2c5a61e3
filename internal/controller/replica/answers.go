package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// answers is what a lane owes to hosts that have asked.
type answers struct {
	confirmed []confirmed
	// unopened are the senders of what could not be opened.
	unopened []policy.Endpoint
}

// confirmed is requests that the leader has noted. Their answers wait for the version that it named.
type confirmed struct {
	requests []request
	version  id.Version
	came     time.Duration
}

func (g *answers) ready(applied id.Version) bool {
	return slices.ContainsFunc(g.confirmed, func(c confirmed) bool { return c.version <= applied })
}

// answer sends some of the answers that are ready.
func (l *Lane) answer(now time.Duration, out *Outbox) {
	g := &l.answers
	for _, addr := range g.unopened {
		out.datagrams = append(out.datagrams, Datagram{addr, []byte{byte(wire.KindUnknown)}})
	}
	g.unopened = g.unopened[:0]
	l.tellRevoked(out)
	for i := range g.confirmed {
		c := &g.confirmed[i]
		for ; c.version <= l.edition.version && len(c.requests) > 0 && len(out.parcels) < updatesAtOnce; c.requests = c.requests[1:] {
			l.answerRequest(now, &c.requests[0], out)
		}
	}
	// The hosts of a late batch have asked again by now.
	g.confirmed = slices.DeleteFunc(g.confirmed, func(c confirmed) bool { return len(c.requests) == 0 || now-c.came > timing.Late })
}

func (l *Lane) answerRequest(now time.Duration, q *request, out *Outbox) {
	if q.Request == nil {
		out.datagrams = append(out.datagrams, Datagram{q.from.addr, []byte{byte(wire.KindPing)}})
		return
	}
	l.replica.grantDelay.add(l.rounds.began.Add(now), now-q.came)
	slot, own := l.slots.Of(q.host)
	if !own {
		return
	}
	k := &l.rounds.links[slot]
	if k.channel == (wire.Channel{}) || q.start.At != 0 && l.replica.lacks(l.edition, q.host, q.start, q.head) {
		return
	}
	limit, elseInRound, choked := l.cfg.MaxUpdate, false, false
	if k.token == q.token {
		q.head = max(q.head, k.head)
		// Only its own rounds are sure to reach the version that the grant needs.
		if q.from.relay == 0 && l.rounds.sendsTo(slot) {
			limit, elseInRound = l.limitAlone(slot)
		}
		if q.Small || q.Deaf {
			k.choke(now, q.Deaf)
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
	// Every witness relays the same request, so all their answers come down the host's link together.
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
	u.Stamp, u.Answer = stamp(now), &wire.Answer{Request: q.ID, Joining: q.joining, Overdue: q.overdue, Term: q.term}
	if live := k.host.Live(); live != nil && live.ID == q.Renews() && live.Token == q.token && !q.doubted {
		l.grant(u.Answer, live.ID)
		u.Answer.FleetEnforced = l.edition.state.EnforcedUpTo(id.Fleet)
		u.Answer.AddressesAt = l.edition.state.RecordsAddresses(q.host, q.Request)
	}
	if k.host.Session(q.Returns, q.token) == nil {
		u.Answer.Returned = q.Returns
	}
	if q.from.relay != 0 {
		// Witnesses vouch for a host while it pulls, but not for one that is on its way to a fence: they would add a lease to the wait.
		holdsBarrier := l.replica.orders.Load().prompt && l.rounds.owes(slot)
		out.through(relay, len(out.parcels)-1, l.rounds.relayWait(), nil).answers = !u.Omitted || !q.Behind || holdsBarrier
	}
}

func (l *Lane) grant(a *wire.Answer, session id.Session) {
	if a.Granted = session; l.cfg.Present == nil {
		return
	}
	if now := l.cfg.Present(); now.Guessed {
		a.Time = wire.NoTime
	} else {
		a.Time = policy.Time(now.Time)
	}
}
