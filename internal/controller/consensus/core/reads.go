package core

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

// Ticket numbers a batch of reads. A batch that completes, completes all earlier ones: it began after them.
type Ticket uint64

// reads keeps one batch in flight. confirmed ≤ wanted ≤ sent+1.
type reads struct {
	wanted, sent, confirmed Ticket
	retryAt                 uint64 // tick
	behind                  []confirmedRead
}

// confirmedRead completes once the machine has been handed index.
type confirmedRead struct {
	ticket Ticket
	index  uint64
}

// Read starts a linearizable read. It completes with the first Task whose Reads is at least the ticket, and is
// retried until then.
func (c *Core) Read() Ticket {
	c.reads.wanted = c.reads.sent + 1
	return c.reads.wanted
}

// LeaderRead is Read for a leader, and returns its term. If the replica still Leads in that term when the read
// completes, a quorum confirmed after this call that it led: no replica leads twice in one term.
func (c *Core) LeaderRead() (_ Ticket, term uint64, _ error) {
	if !c.leads() {
		return 0, 0, ErrNotLeader
	}
	return c.Read(), c.term, nil
}

// Leads reports whether this replica leads, in the given term.
func (c *Core) Leads(term uint64) bool { return c.leads() && c.term == term }

func (c *Core) sendRead() {
	r := &c.reads
	inFlight := r.sent > r.confirmed && c.ticks < r.retryAt
	if r.wanted <= r.confirmed || inFlight || c.leader == 0 {
		return
	}
	r.sent++
	// Revocations wait for reads, so a lost one may cost only a tick. A late answer to an earlier try still counts.
	r.retryAt = c.ticks + 1
	// The boot keeps a late answer to an earlier run from being taken for this one's.
	c.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(c.boot)), uint64(r.sent)))
}

func (c *Core) confirmRead(answer raft.ReadState) {
	r := &c.reads
	if len(answer.RequestCtx) != 16 || Boot(binary.BigEndian.Uint64(answer.RequestCtx)) != c.boot {
		return
	}
	if ticket := Ticket(binary.BigEndian.Uint64(answer.RequestCtx[8:])); ticket > r.confirmed {
		r.confirmed = ticket
		r.behind = append(r.behind, confirmedRead{ticket, answer.Index})
	}
}

func (c *Core) releaseReads() {
	r := &c.reads
	for i, read := range slices.Backward(r.behind) {
		if read.index <= c.handed {
			c.out.Tasks = append(c.out.Tasks, Task{Reads: read.ticket})
			r.behind = r.behind[i+1:]
			return
		}
	}
}
