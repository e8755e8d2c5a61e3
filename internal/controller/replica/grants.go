package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// granter is the leader's side of Renew. It answers each batch twice: with the grants as soon as a quorum has confirmed
// that it leads, and with a version for the hosts' updates once its state has caught up with the log.
type granter struct {
	// opening is the last book whose first read has been asked for. held are the batches that wait for it to open.
	opening *lease.Book
	held    []*message
}

// grantReply has a verdict for each renewal of a batch. The rest is as in wire.Grant.
type grantReply struct {
	ID       batchID        `cbor:"1,keyasint"`
	Version  id.Version     `cbor:"2,keyasint"`
	Term     uint64         `cbor:"3,keyasint"`
	Time     policy.Time    `cbor:"4,keyasint,omitempty"`
	Verdicts []wire.Verdict `cbor:"5,keyasint,omitempty"`
}

// readReply has the version of a linearizable read that began after a batch's grants were noted.
type readReply struct {
	ID      batchID    `cbor:"1,keyasint"`
	Version id.Version `cbor:"2,keyasint"`
	Term    uint64     `cbor:"1100,keyasint"`
}

// Read is the batches of requests that the leader has noted.
type Read struct {
	// Opens says that the term's grants wait for this read, so it must not be given up however long it takes.
	Opens bool

	book    *lease.Book
	began   time.Time
	epoch   id.Epoch
	batches map[Peer][]grantReply
}

// grant notes the batches among some messages. They must have come before this call, since Step may replace the book.
func (r *Replica) grant(now time.Time, term uint64, messages []*message) *Read {
	g, book := &r.renewer.granter, r.book.Load()
	g.held = slices.DeleteFunc(append(g.held, messages...), func(m *message) bool { return m.Ask == nil || now.Sub(m.came) > worthless })
	if book == nil || book.Term() != term {
		return nil
	}
	read := &Read{book: book, began: now, epoch: r.renewer.epoch, batches: map[Peer][]grantReply{}}
	if g.opening != book {
		g.opening, read.Opens = book, true
		return read
	}
	newest := func() *rollout.Ledger { return r.latest().state.Ledger() }
	g.held = slices.DeleteFunc(g.held, func(m *message) bool {
		ledger, verdicts := book.Grant(m.came, newest, m.Ask.Requests)
		if ledger != nil && ledger.Epoch() == m.Epoch {
			read.batches[m.from] = append(read.batches[m.from], grantReply{m.Ask.ID, ledger.Version(), term, r.timeOfDay(), verdicts})
		}
		return ledger != nil
	})
	if len(read.batches) == 0 {
		return nil
	}
	return read
}

func (r *Replica) timeOfDay() policy.Time {
	if r.cfg.Present == nil {
		return 0
	}
	now := r.cfg.Present()
	if now.Guessed {
		return wire.NoTime
	}
	return policy.Time(now.Time)
}

// Grants returns those of a read, for each replica's Hear, once a quorum has confirmed that this one leads in a term.
func (r *Replica) Grants(read *Read, term uint64) map[Peer][]byte {
	if term != read.book.Term() {
		return nil
	}
	payloads := map[Peer][]byte{}
	for peer, replies := range read.batches {
		payloads[peer] = wire.Marshal(&message{Epoch: read.epoch, Grants: replies})
	}
	return payloads
}

// Confirm is Grants for the second replies, once the read has completed too.
func (r *Replica) Confirm(read *Read, term uint64) map[Peer][]byte {
	if term != read.book.Term() {
		return nil
	}
	e, payloads := r.latest(), map[Peer][]byte{}
	if read.book.CaughtUp(read.began, e.version); read.Opens {
		r.cfg.WantRenew()
	}
	for peer, replies := range read.batches {
		m := message{Epoch: read.epoch}
		for _, reply := range replies {
			m.Answers = append(m.Answers, readReply{reply.ID, e.version, term})
		}
		payloads[peer] = wire.Marshal(&m)
	}
	return payloads
}
