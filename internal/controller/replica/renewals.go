package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// renewals takes hosts' requests to the leader in batches. The leader notes each, confirms with a read that it
// still leads, and names its version. Once this replica has that version, it answers from its own state.
type renewals struct {
	asked   []request
	batches []batch // oldest first
	count   uint64  // of batches
	sentAt  time.Time
	// unopened are the senders of what could not be opened.
	unopened []policy.Endpoint
}

type request struct {
	host          id.Host
	from          route
	token         id.Token
	head          id.Version
	start         wire.Start
	*wire.Request // nil for a ping
	// reported says that the state showed all of its reports, and joining that its join was proposed.
	reported, joining bool
}

type batch struct {
	id       batchID
	sentAt   time.Time
	requests []request
	version  id.Version // zero until the leader has answered
}

// batchID never repeats, so an answer to an earlier start's batch means nothing.
type batchID struct {
	_           struct{} `cbor:",toarray"`
	Salt, Count uint64
}

// renewalBatch is a batch as the leader hears of it, and renewalReply its reply.
type renewalBatch struct {
	ID       batchID         `cbor:"1,keyasint"`
	Requests []lease.Renewal `cbor:"2,keyasint"`
}

type renewalReply struct {
	ID      batchID    `cbor:"1,keyasint"`
	Version id.Version `cbor:"2,keyasint"`
}

// ask drops a request if too many are waiting, since hosts ask again.
func (r *Replica) ask(q request, room int) {
	if g := &r.renewals; len(g.asked) < room+updatesAtOnce {
		if g.asked = append(g.asked, q); len(g.asked) == 1 {
			r.cfg.WantStep()
		}
	}
}

// next starts a batch if one is due. With no leader to ask, it drops the requests.
func (g *renewals) next(now time.Time, salt uint64, leader Peer) (*renewalBatch, []request) {
	// Their hosts have asked again by now.
	g.batches = slices.DeleteFunc(g.batches, func(b batch) bool { return now.Sub(b.sentAt) > timing.Late })
	if len(g.asked) == 0 || now.Sub(g.sentAt) < timing.Batch {
		return nil, nil
	}
	g.count++
	b := batch{id: batchID{Salt: salt, Count: g.count}, sentAt: now, requests: g.asked}
	if g.asked, g.sentAt = make([]request, 0, len(b.requests)), now; leader == 0 {
		return nil, nil
	}
	g.batches = append(g.batches, b)
	ask := &renewalBatch{ID: b.id}
	for _, r := range b.requests {
		if r.Request != nil {
			ask.Requests = append(ask.Requests, lease.Renewal{Host: r.host, Session: r.Session, Asked: r.ID.At, Unanswered: r.Unanswered})
		}
	}
	return ask, b.requests
}

func (g *renewals) confirm(a renewalReply) {
	if i := slices.IndexFunc(g.batches, func(b batch) bool { return b.id == a.ID }); i >= 0 {
		g.batches[i].version = a.Version
	}
}

func (g *renewals) ready(applied id.Version) bool {
	return len(g.unopened) > 0 || slices.ContainsFunc(g.batches, func(b batch) bool { return b.version != 0 && b.version <= applied })
}

// answer sends some of the answers that are ready.
func (r *Replica) answer(now time.Duration, out *Outbox) {
	g := &r.renewals
	for _, addr := range g.unopened {
		out.datagrams = append(out.datagrams, Datagram{addr, []byte{byte(wire.KindUnknown)}})
	}
	g.unopened = g.unopened[:0]
	r.tellRevoked(out)
	for i := range g.batches {
		b := &g.batches[i]
		for ; b.version != 0 && b.version <= r.tracker.Version() && len(b.requests) > 0 && len(out.parcels) < updatesAtOnce; b.requests = b.requests[1:] {
			r.answerRequest(now, &b.requests[0], out)
		}
	}
	g.batches = slices.DeleteFunc(g.batches, func(b batch) bool { return len(b.requests) == 0 })
}

func (r *Replica) answerRequest(now time.Duration, q *request, out *Outbox) {
	if q.Request == nil {
		out.datagrams = append(out.datagrams, Datagram{q.from.addr, []byte{byte(wire.KindPing)}})
		return
	}
	channel, slot := r.channel(q.host)
	if channel == nil || q.start.At != 0 && r.lacks(q.host, q.start, q.head, r.tracker.Version()) {
		return
	}
	limit, elseInRound := r.cfg.MaxUpdate, false
	if token, head := r.tracker.Head(slot); token == q.token {
		if q.head = max(q.head, head); q.from.relay == 0 {
			limit, elseInRound = r.limitAlone(slot)
		}
	}
	to, relay, ok := r.wayBack(q.from, q.Addr, *channel)
	if !ok {
		return
	}
	u := out.add(to)
	r.update(u, slot, q.token, q.head, limit, false)
	partial := r.partialLimit()
	if q.Small && q.from.relay == 0 {
		omitBeyondAPacket(u)
		partial = min(partial, onePacket)
	} else if u.Omitted && elseInRound {
		u.From, u.Omitted = u.To, false // the grant waits for the round, and the host pulls nothing
		r.rounds.wake([]int32{slot}, false)
	}
	r.fillOmitted(u, slot, partial)
	u.Stamp, u.Answer = stamp(now), &wire.Answer{Request: q.ID, Joining: q.joining, Overdue: r.overdue(now, slot)}
	if live := r.profiles.hosts[slot].Live(); live != nil && live.ID == q.Session && live.Token == q.token {
		u.Answer.Granted = live.ID
	}
	if r.profiles.hosts[slot].Session(q.Returns, q.token) == nil {
		u.Answer.Returned = q.Returns
	}
	if q.reported {
		u.Answer.Reported = len(q.Reports) + len(q.Disks)
	}
	if q.from.relay != 0 {
		// Witnesses vouch for a host while it pulls, but not for one that is on its way to a fence: they would add a lease to the wait.
		holdsBarrier := r.stepper.beat.Prompt && r.tracker.Owes(slot) != id.Forever
		out.through(relay, len(out.parcels)-1, r.rounds.relayWait(), nil).answers = !u.Omitted || !q.Behind || holdsBarrier
	}
}
