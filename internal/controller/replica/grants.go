package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// grants takes hosts' requests to the leader in batches. The leader notes each, confirms with a read that it
// still leads, and names its version. Once this replica has that version, it answers from its own state.
type grants struct {
	asked   []request
	batches []batch // oldest first
	count   uint64  // of batches
	sentAt  time.Time
	// strangers sent what could not be opened.
	strangers []policy.Endpoint
}

type request struct {
	host          id.Host
	from          route
	token         id.Token
	head          id.Version
	*wire.Request // nil for a ping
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

// grantAsk is a batch as the leader hears of it, and grantAnswer its reply.
type grantAsk struct {
	ID       batchID `cbor:"1,keyasint"`
	Requests []asker `cbor:"2,keyasint"`
}

type asker struct {
	_       struct{} `cbor:",toarray"`
	Host    id.Host
	Session id.Session
	At      int64
}

type grantAnswer struct {
	ID      batchID    `cbor:"1,keyasint"`
	Version id.Version `cbor:"2,keyasint"`
}

// ask drops a request if too many are waiting, since hosts ask again.
func (r *Replica) ask(q request, room int) {
	if g := &r.grants; len(g.asked) < room+updatesAtOnce {
		if g.asked = append(g.asked, q); len(g.asked) == 1 {
			r.cfg.WantStep()
		}
	}
}

// next starts a batch if one is due. With no leader to ask, it drops the requests.
func (g *grants) next(now time.Time, salt uint64, leader Peer) *grantAsk {
	// Their hosts have asked again by now.
	g.batches = slices.DeleteFunc(g.batches, func(b batch) bool { return now.Sub(b.sentAt) > timing.Late })
	if len(g.asked) == 0 || now.Sub(g.sentAt) < timing.Batch {
		return nil
	}
	g.count++
	b := batch{id: batchID{Salt: salt, Count: g.count}, sentAt: now, requests: g.asked}
	if g.asked, g.sentAt = make([]request, 0, len(b.requests)), now; leader == 0 {
		return nil
	}
	g.batches = append(g.batches, b)
	ask := &grantAsk{ID: b.id}
	for _, r := range b.requests {
		if r.Request != nil {
			ask.Requests = append(ask.Requests, asker{Host: r.host, Session: r.Session, At: r.ID.At})
		}
	}
	return ask
}

func (g *grants) confirm(a grantAnswer) {
	if i := slices.IndexFunc(g.batches, func(b batch) bool { return b.id == a.ID }); i >= 0 {
		g.batches[i].version = a.Version
	}
}

func (g *grants) ready(applied id.Version) bool {
	return len(g.strangers) > 0 || slices.ContainsFunc(g.batches, func(b batch) bool { return b.version != 0 && b.version <= applied })
}

// answer sends the answers that are ready.
func (r *Replica) answer(now time.Duration, out *Outbox) {
	g := &r.grants
	for _, addr := range g.strangers {
		out.Datagrams = append(out.Datagrams, Datagram{addr, []byte{byte(wire.KindUnknown)}})
	}
	g.strangers = g.strangers[:0]
	for i := range g.batches {
		b := &g.batches[i]
		for ; b.version != 0 && b.version <= r.state.Ledger().Version() && len(b.requests) > 0 && len(out.parcels) < updatesAtOnce; b.requests = b.requests[1:] {
			r.answerRequest(now, &b.requests[0], out)
		}
	}
	g.batches = slices.DeleteFunc(g.batches, func(b batch) bool { return len(b.requests) == 0 })
}

func (r *Replica) answerRequest(now time.Duration, q *request, out *Outbox) {
	if q.Request == nil {
		out.Datagrams = append(out.Datagrams, Datagram{q.from.addr, []byte{byte(wire.KindPing)}})
		return
	}
	ledger := r.state.Ledger()
	h := ledger.Host(q.host)
	if h == nil || r.channel(h.Slot()) == nil {
		return
	}
	limit, elseInRound := r.cfg.MaxUpdate, false
	if token, head := r.tracker.Head(h.Slot()); token == q.token {
		if q.head = max(q.head, head); q.from.relay == 0 {
			limit, elseInRound = r.limitAlone(h.Slot())
		}
	}
	to := recipient{q.from.addr, *r.channel(h.Slot())}
	var relay recipient
	if q.from.relay != 0 {
		slot, ok := ledger.SlotOf(q.from.relay)
		if !ok || r.channel(slot) == nil {
			return
		}
		to.addr, relay = q.Addr, recipient{q.from.addr, *r.channel(slot)}
	}
	u := out.add(to)
	counts.answers++
	r.update(u, h.Slot(), q.token, q.head, limit, false)
	if u.Omitted && elseInRound {
		u.From, u.Omitted = u.To, false // the grant waits for the round, and the host pulls nothing
		r.rounds.enqueue(h.Slot(), false)
	}
	u.Stamp, u.Answer = stamp(now), &wire.Answer{Request: q.ID}
	if live := h.Live(); live != nil && live.ID == q.Session && live.Token == q.token {
		u.Answer.Granted = live.ID
	}
	if !slices.ContainsFunc(q.Reports, func(s vm.Status) bool { return r.state.ReportChanges(h.ID, s) }) {
		u.Answer.Reported = len(q.Reports)
	}
	if q.from.relay != 0 {
		out.through(relay, len(out.parcels)-1, r.rounds.relayWait(), nil).answers = !u.Omitted
	}
}
