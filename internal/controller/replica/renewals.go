package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// renewals takes hosts' requests to the leader in batches. The leader notes each, confirms with a read that it
// still leads, and names its version. Once the host's lane has that version, it answers from its own edition.
type renewals struct {
	asked   []request
	batches []batch // oldest first
	count   uint64  // of batches
	sentAt  time.Time
}

type request struct {
	host          id.Host
	lane          int           // that heard it
	came          time.Duration // on that lane's clock
	from          route
	token         id.Token
	head          id.Version
	start         wire.Start
	*wire.Request // nil for a ping
	// joining says that its join was proposed.
	joining bool
	// These are for its answer.
	overdue id.Version
	term    uint64
	doubted bool
}

type batch struct {
	id       batchID
	sentAt   time.Time
	requests []request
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
	Term    uint64     `cbor:"1100,keyasint"`
	// Doubted are the hosts that have a request in the batch which the leader has not noted. They get no grant, and ask again.
	Doubted []id.Host `cbor:"3,keyasint,omitempty"`
}

// ask drops a request if too many are waiting, since hosts ask again. Pings may fill only half of the room.
func (g *renewals) ask(q request, hosts int) {
	room := hosts + updatesAtOnce
	if q.Request != nil {
		room += hosts
	}
	if len(g.asked) < room {
		g.asked = append(g.asked, q)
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
	g.asked, g.sentAt = make([]request, 0, len(b.requests)), now
	if leader == 0 {
		return nil, nil
	}
	g.batches = append(g.batches, b)
	ask := &renewalBatch{ID: b.id}
	for _, r := range b.requests {
		if r.Request != nil {
			ask.Requests = append(ask.Requests, lease.Renewal{Host: r.host, Session: r.Renews(), Asked: r.ID.At, Unanswered: r.Unanswered, RoundTrip: r.RoundTrip, Term: r.Term})
		}
	}
	return ask, b.requests
}

// confirm hands a batch that the leader has answered back to the lanes.
func (r *Replica) confirm(now time.Time, a renewalReply) {
	g := &r.renewals
	i := slices.IndexFunc(g.batches, func(b batch) bool { return b.id == a.ID })
	if i < 0 {
		return
	}
	byLane := make([][]request, len(r.lanes))
	slices.Sort(a.Doubted)
	for _, q := range g.batches[i].requests {
		_, q.doubted = slices.BinarySearch(a.Doubted, q.host)
		q.term = a.Term
		if slot, ok := r.tracker.SlotOf(q.host); ok {
			q.overdue = r.overdue(now, slot)
		}
		byLane[q.lane] = append(byLane[q.lane], q)
	}
	g.batches = slices.Delete(g.batches, i, i+1)
	for i, l := range r.lanes {
		if len(byLane[i]) > 0 {
			l.post(r.edition.epoch, func(now time.Time) {
				l.answers.confirmed = append(l.answers.confirmed, confirmed{byLane[i], a.Version, l.rounds.clock(now)})
			})
		}
	}
}
