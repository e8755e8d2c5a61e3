package controller

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// leadership is the leader and its term, which are read together.
type leadership struct {
	leader consensus.NodeID
	term   uint64
}

func (c *controller) stepLoop(ctx context.Context) {
	recent := recentProposals{to: c.log.Propose}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-c.stepWanted:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		c.contact.run(c.Now())
		is := c.leadership.Load()
		if is.leader == c.Node.ID {
			c.contact.follow(c.Now(), is.term)
		}
		out := c.replica.Step(c.Now, replica.Peer(is.leader), is.term)
		inTerm := func(command []byte) error { return c.log.ProposeAsLeader(is.term, command) }
		if out.Lead != nil && c.propose(inTerm, out.Lead) != nil {
			c.replica.Refused()
		}
		recent.follow(c.Now(), *is)
		for i := range out.Propose {
			_ = c.propose(recent.propose, &out.Propose[i]) // the replica, or the agent, asks again for whatever does not reach the log
		}
		if out.ToLeader != nil {
			c.log.Send(is.leader, out.ToLeader)
		}
		if out.ToOthers != nil {
			c.broadcast(out.ToOthers)
		}
		if out.Backlog != nil {
			out.Backlog.Line, out.Backlog.Idle = c.log.ApplierLine()
			c.writes.Hear(out.Backlog)
		}
		timer.Reset(out.Again.Sub(c.Now()))
		if out.Lead != nil || out.ToLeader != nil || len(out.Propose) > 0 {
			time.Sleep(timing.Step - time.Since(began)) // under load, messages and commands then grow, and their number does not
		}
	}
}

func (c *controller) propose(to func([]byte) error, command *apply.Command) error {
	command.At = c.Present().Time
	return to(command.Encode())
}

// broadcast sends to every other replica.
func (c *controller) broadcast(payload []byte) {
	for _, m := range c.log.Status().Members {
		if m.ID != c.Node.ID {
			c.log.Send(m.ID, payload)
		}
	}
}

func (c *controller) onMessage(from consensus.NodeID, payload []byte) {
	if is := c.leadership.Load(); from == is.leader {
		c.contact.follow(c.Now(), is.term)
	}
	c.contact.hear(c.Now())
	if c.hearClock(from, payload) || c.hearDoubt(from, payload) || c.hearSample(from, payload) {
		return
	}
	if scheduler.IsMessage(payload) {
		if c.submissions.current.Load() { // until then the log may not be open to carry an answer
			c.writes.Receive(scheduler.Peer(from), payload)
		}
		return
	}
	if err := c.replica.Hear(c.Now(), replica.Peer(from), payload); err != nil {
		c.Log.Warn("cannot read another controller's message", "from", from, "err", err)
	}
}

// begin proposes a new cluster's first command, until one such has been applied.
func (c *controller) begin(ctx context.Context) {
	for genesis := c.Node.Genesis(); genesis != nil; {
		begun := false
		if c.Read(ctx, func(s *store.View) { begun = s.Ledger().Epoch() != 0 }) != nil || begun {
			return
		}
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		_, _ = c.Submit(attempt, genesis)
		cancel()
	}
}

// Consensus is the replicated log.
func (c *controller) Consensus() *consensus.Node { return c.log }
