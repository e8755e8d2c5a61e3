package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

// Clients' proposals and reads reach the core through one goroutine. Go hands a contended lock to its waiters in turn,
// and each of those first waits for a processor, so with thousands of callers the log's own messages would wait behind them all.

// request is a command, or else a batch of reads.
type request struct {
	command []byte
	reads   *readers
}

// readers are the calls of Read that share a ticket. That is zero until the core has heard of them, and is under Node.mu.
type readers struct {
	ticket core.Ticket
	done   chan struct{}
}

func (n *Node) passRequests() {
	for requests := range n.requests.batches(n.ctx) {
		n.post(func(time.Time) {
			for _, r := range requests {
				if r.reads == nil {
					_ = n.core.Propose(r.command) // the proposer retries
					continue
				}
				r.reads.ticket = n.core.Read()
				n.readers = append(n.readers, *r.reads)
			}
		})
	}
}

// Propose passes a command, which must not change afterwards, to the leader. It does not wait, and the command
// may be lost even if it returns nil.
func (n *Node) Propose(command []byte) error {
	switch stopped := cmp.Or(n.Err(), n.Halted()); {
	case stopped != nil:
		return stopped
	case len(command) > core.MaxCommand:
		return ErrTooLarge
	case n.Leader() == 0:
		return ErrNoLeader
	}
	traceEntry("proposed", 0, 1)
	n.requests.push(request{command: command})
	return nil
}

// ProposeAsLeader is Propose for a command that must be logged in a term that this replica leads, or not at all.
func (n *Node) ProposeAsLeader(term uint64, command []byte) error {
	var refused error
	stopped := n.do(func(time.Time) { refused = n.core.ProposeAsLeader(term, command) })
	return cmp.Or(stopped, refused)
}

// Read returns once the machine shows everything that was committed before the call.
func (n *Node) Read(ctx context.Context) error {
	r := n.gathering.Load()
	for r == nil {
		if r = (&readers{done: make(chan struct{})}); n.gathering.CompareAndSwap(nil, r) {
			n.requests.push(request{reads: r})
		} else {
			r = n.gathering.Load()
		}
	}
	return n.await(ctx, r.done, nil)
}

// LeaderRead is Read with a proof of leadership. It returns the term in which this replica led, from before the
// call until a quorum confirmed the read, or else ErrNotLeader as soon as it does not lead.
// It first gives that term to proved, unless nil, without waiting for the machine.
func (n *Node) LeaderRead(ctx context.Context, proved func(term uint64)) (term uint64, err error) {
	var deposed chan struct{}
	confirmed, done := make(chan struct{}), make(chan struct{})
	n.post(func(time.Time) {
		var ticket core.Ticket
		if ticket, term, err = n.core.LeaderRead(); err == nil {
			deposed, n.provers, n.readers = n.deposed, append(n.provers, readers{ticket, confirmed}), append(n.readers, readers{ticket, done})
		}
	})
	if err == nil {
		err = n.awaitAsLeader(ctx, term, confirmed, deposed)
	}
	if err != nil {
		return term, err
	}
	if proved != nil {
		proved(term)
	}
	return term, n.awaitAsLeader(ctx, term, done, deposed)
}

func (n *Node) awaitAsLeader(ctx context.Context, term uint64, done, deposed <-chan struct{}) error {
	err := n.await(ctx, done, deposed)
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil && !n.core.Leads(term) {
		return ErrNotLeader
	}
	return err
}

func (n *Node) await(ctx context.Context, done, deposed <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-deposed:
		return ErrNotLeader
	case <-n.sound.Done():
		return n.Halted()
	case <-ctx.Done():
		return ctx.Err()
	case <-n.ctx.Done():
		return n.Err()
	}
}

func (n *Node) completeReads(ticket core.Ticket) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.readers = wakeUpTo(n.readers, ticket)
}

// wakeUpTo wakes the readers up to a ticket, and returns the rest.
func wakeUpTo(waiting []readers, ticket core.Ticket) []readers {
	return slices.DeleteFunc(waiting, func(r readers) bool {
		if r.ticket <= ticket {
			close(r.done)
		}
		return r.ticket <= ticket
	})
}
