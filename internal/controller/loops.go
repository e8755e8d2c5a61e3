package controller

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// Each loop rests between rounds, so that under load its rounds grow and their number does not.
const (
	stepRest = 2 * time.Millisecond
	readRest = 20 * time.Millisecond
	// readTimeout is past the time after which every agent in a read has gone elsewhere.
	readTimeout = 3 * time.Second
)

// Errors of Propose are ignored here: the replica, or the agent, asks again for whatever does not reach the log.
func (c *controller) stepLoop(ctx context.Context) {
	tick := time.NewTicker(replica.StepEvery)
	defer tick.Stop()
	for {
		select {
		case <-c.stepWanted:
		case <-tick.C:
		case <-ctx.Done():
			return
		}
		leader := c.log.Leader()
		out := c.replica.Step(c.Now, leader == c.Node.ID)
		if out.Lead != nil {
			_ = c.log.ProposeAsLeader(out.Lead)
		}
		for _, command := range out.Propose {
			_ = c.log.Propose(command)
		}
		if out.ToLeader != nil && leader != 0 {
			c.log.Send(leader, tagged(acksMessage, out.ToLeader))
		}
		if out.ToAll != nil {
			c.broadcast(tagged(acksMessage, out.ToAll))
		}
		if out.Missed != nil {
			c.broadcast(tagged(missedMessage, out.Missed))
			_ = c.replica.HearMissed(c.Now(), out.Missed) // it can read its own list
		}
		c.summon(ctx)
		time.Sleep(stepRest)
	}
}

func (c *controller) readLoop(ctx context.Context) {
	for {
		select {
		case <-c.readWanted:
		case <-ctx.Done():
			return
		}
		if read := c.replica.BeginRead(); read != nil {
			readCtx, cancel := context.WithTimeout(ctx, readTimeout)
			if c.log.Read(readCtx) == nil {
				c.replica.EndRead(read)
			}
			cancel()
			time.Sleep(readRest)
		}
	}
}

// begin proposes a new cluster's first command, until one such has been applied.
func (c *controller) begin(ctx context.Context) {
	for genesis := c.Node.Genesis(); genesis != nil; {
		begun := false
		if c.Read(ctx, func(s *state.State) { begun = s.Ledger().Epoch() != 0 }) != nil || begun {
			return
		}
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		_, _ = c.Submit(attempt, genesis)
		cancel()
	}
}

// Consensus is the replicated log.
func (c *controller) Consensus() *consensus.Node { return c.log }
