package core

import (
	"slices"
	"time"
)

// Ticket numbers a batch of reads. A batch that completes, completes all earlier ones: it began after them.
type Ticket uint64

// reads keeps one batch in flight. confirmed ≤ wanted ≤ sent+1.
type reads struct {
	wanted, sent, confirmed Ticket
	retryAt                 uint64 // tick
	pacer                   pacer
	behind                  []confirmedRead
}

// confirmedRead completes once the results up to index count.
type confirmedRead struct {
	ticket Ticket
	index  uint64
}

// Read starts a linearizable read. It completes with the first Settled whose Reads is at least the ticket, and is
// retried until then.
func (c *Core) Read() Ticket {
	c.reads.wanted = c.reads.sent + 1
	return c.reads.wanted
}

// Gathering reports whether a batch has yet to be sent, so that Read would only return its ticket again.
func (c *Core) Gathering(ticket Ticket) bool { return ticket > c.reads.sent }

// LeaderRead is Read for a leader, and returns its term. If the replica still Leads in that term when the read
// is Confirmed, a quorum confirmed after this call that it led: no replica leads twice in one term.
func (c *Core) LeaderRead() (_ Ticket, term uint64, _ error) {
	if !c.leads() {
		return 0, 0, ErrNotLeader
	}
	return c.Read(), c.term, nil
}

// Leads reports whether this replica leads, in the given term.
func (c *Core) Leads(term uint64) bool { return c.leads() && c.term == term }

// ReadRequest asks the leader how far the log has committed. Term is the sender's, after its reads began.
type ReadRequest struct {
	_      struct{} `cbor:",toarray"`
	Ticket Ticket
	Term   uint64
}

// ReadIndex is the answer. Boot keeps a late answer to an earlier run from being taken for this one's.
type ReadIndex struct {
	_      struct{} `cbor:",toarray"`
	Boot   Boot
	Ticket Ticket
	Index  uint64
}

func (c *Core) advanceReads(now time.Time) {
	c.answerReads()
	if c.sendRead(now) {
		c.answerReads()
	}
	c.beginRound(now)
	c.releaseReads()
}

func (c *Core) sendRead(now time.Time) (sent bool) {
	r := &c.reads
	inFlight := r.sent > r.confirmed && c.ticks < r.retryAt
	if r.wanted <= r.confirmed || inFlight || c.leader == 0 || !c.leads() && !c.mayGo(&r.pacer, now, readsPerPace) {
		return false
	}
	r.sent++
	// Revocations wait for reads, so a lost one may cost only a tick. A late answer to an earlier try still counts.
	r.retryAt = c.ticks + 1
	c.request(Message{Read: &ReadRequest{Ticket: r.sent, Term: c.term}})
	return true
}

func (c *Core) confirmRead(answer ReadIndex) {
	if r := &c.reads; answer.Boot == c.boot && answer.Ticket > r.confirmed {
		r.confirmed, c.out.Confirmed = answer.Ticket, answer.Ticket
		r.behind = append(r.behind, confirmedRead{answer.Ticket, answer.Index})
	}
}

func (c *Core) releaseReads() {
	r := &c.reads
	for i, read := range slices.Backward(r.behind) {
		if read.index <= c.checks.settled.Index {
			c.checks.settled.Reads = read.ticket
			r.behind = r.behind[i+1:]
			return
		}
	}
}
