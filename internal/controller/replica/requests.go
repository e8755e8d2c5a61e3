package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Step has each batch of requests too. It proposes what they ask to have logged, and keeps them until the leader
// has named a version. Once a host's lane has that version, it answers from its own edition.

type request struct {
	host  id.Host
	lane  int
	came  time.Time
	from  route
	token id.Token
	head  id.Version
	// Both are nil for a ping. Nobody changes them.
	*wire.Request
	ack *wire.Ack
	// joining says that its join was proposed.
	joining bool
}

type batch struct {
	id       batchID
	epoch    id.Epoch
	sentAt   time.Time
	requests []request
}

// takeBatches returns those that the renewer has sent since the last step.
func (r *Replica) takeBatches(now time.Time) []batch {
	stale := func(b batch) bool { return b.epoch != r.edition.epoch || now.Sub(b.sentAt) > worthless }
	fresh := slices.DeleteFunc(r.batches.take(), stale)
	r.unread = append(slices.DeleteFunc(r.unread, stale), fresh...)
	return fresh
}

// confirm hands a batch that the leader has answered back to the lanes. Its requests must have been considered.
func (r *Replica) confirm(epoch id.Epoch, a readReply) {
	i := slices.IndexFunc(r.unread, func(b batch) bool { return b.id == a.ID && b.epoch == epoch })
	if i < 0 {
		return
	}
	r.byLane(epoch, r.unread[i].requests, func(l *Lane, _ time.Duration, requests []request) {
		l.answers.confirmed = append(l.answers.confirmed, confirmed{requests, a})
	})
	r.unread = slices.Delete(r.unread, i, i+1)
}

// byLane has each lane do something with copies of its own requests.
func (r *Replica) byLane(epoch id.Epoch, requests []request, do func(l *Lane, now time.Duration, requests []request)) {
	shares := make([][]request, len(r.lanes))
	for _, q := range requests {
		shares[q.lane] = append(shares[q.lane], q)
	}
	for i, l := range r.lanes {
		if len(shares[i]) > 0 {
			l.post(epoch, func(now time.Time) { do(l, l.rounds.clock(now), shares[i]) })
		}
	}
}
