package frame

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/admission"
	"github.com/palisade-cloud/palisade/internal/controller/api/meter"
	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Submit commits a command as the caller's. The state machine's refusal is returned as a *model.Error.
func (s *Server) Submit(ctx context.Context, cmd *apply.Command) (model.Result, error) {
	if err := cmd.Check(); err != nil {
		return model.Result{}, err
	}
	c := CallerOf(ctx)
	cmd.Actor = c.Token.ID
	if cmd.Settle != nil && cmd.Settle.Version != 0 {
		cmd.Settle.Tenant = c.Tenant
	}
	if c.Attempt != nil {
		c.Attempt.label(cmd)
	}
	ticket, err := s.awaitTurn(ctx, cmd)
	if err != nil {
		return model.Result{}, err
	}
	// A client that hangs up does not take its command out of the log, so it keeps its place in the window.
	result, err := s.Backend.Submit(s.quorumWait.next(), cmd)
	s.Writes.Leave(ticket, err == nil, result.Version)
	if err != nil {
		return result, NoQuorum()
	}
	c.wrote = result.Version
	if c.Attempt != nil {
		c.Attempt.Settled = result.Replayed || !cmd.LeavesKeyOpen(result.Err)
		c.setVersion(result.Version)
	}
	applied := result.Err == nil || result.Err.Code == model.CodeAlreadyApplied
	switch {
	case result.Replayed && applied && c.Tenant != id.Fleet && c.namesAnyTenant() && result.Tenant != c.Tenant:
		// The name has passed to another tenant, or may have: an old or a lost answer does not say whose it was.
		c.Tenant = result.Tenant
		return result, c.AlreadyApplied(result.Version)
	case result.Err == nil:
		return result, nil
	case result.Err.Code == model.CodeAlreadyApplied:
		return result, c.AlreadyApplied(result.Version)
	}
	return result, result.Err
}

// longestWait is how long a write may wait for its turn, unless its tenant is under its fair share.
const longestWait = 3 * timing.Turn

// awaitTurn returns once the scheduler lets a command go to the log.
func (s *Server) awaitTurn(ctx context.Context, cmd *apply.Command) (*scheduler.Ticket, error) {
	c, arrived := CallerOf(ctx), time.Now()
	r := scheduler.Request{
		Tenant: c.account(), Token: uint64(c.Token.ID), Deadline: arrived.Add(longestWait), Bytes: int(c.Request.ContentLength), InDoubt: c.inDoubt(),
	}
	if r.Bytes < 0 || r.Bytes > smallBody { // a whole policy file may come to one edit
		r.Bytes = len(cmd.Encode())
	}
	var err error
	if r.Impact, err = c.weigh(cmd); err != nil {
		return nil, err
	}
	r.Class = scheduler.ClassOf(r.Impact)
	c.intake.rank(r.Class != scheduler.Ordinary)
	if !c.paid && r.Class != scheduler.Ordinary {
		c.kind = meter.Revocation
	}
	if err := c.pay(meter.Request + writeTime + time.Duration(r.Bytes)*bodyByte); err != nil {
		return nil, err
	}
	s.meter.NoteWrite(arrived, c.Payer.Tenant)
	ticket, err := s.Writes.Enter(ctx, r)
	c.Queued += time.Since(arrived)
	if err != nil {
		return nil, c.gotNoTurn(err)
	}
	return ticket, nil
}

// weigh finds a command's impact. That reads the objects which its edits name, so for a change of several it is charged for, and is not done for a payer who is over budget.
func (c *Caller) weigh(cmd *apply.Command) (impact change.Impact, err error) {
	work := func() error {
		c.Server.Backend.Peek(func(st *store.View) { impact = cmd.Impact(st) })
		return nil
	}
	if cmd.Change == nil || len(cmd.Change.Edits) < 2 {
		err = work()
		return impact, err
	}
	if !c.paid {
		defer func(kind meter.Kind) { c.kind = kind }(c.kind)
		if cmd.Change.Outline().Revokes {
			c.kind = meter.Revocation
		}
		if err := c.heed(c.Server.meter.Screen(time.Now(), c.payer(), c.Unread)); err != nil {
			return impact, err
		}
	}
	err = c.measure(work)
	return impact, err
}

// gotNoTurn words one of package admission's errors.
func (c *Caller) gotNoTurn(err error) error {
	if held, _ := errors.AsType[admission.Held](err); held.For > 0 {
		c.header.Set(client.HoldHeader, strconv.FormatInt(held.For.Milliseconds()+1, 10))
		if held.All {
			c.header.Set(client.HoldAllHeader, "true")
		}
	}
	switch {
	case errors.Is(err, admission.ErrOverloaded):
		return Overloaded()
	case errors.Is(err, admission.ErrOutpaced):
		return Fail(client.CodeUnavailable, "", "this controller is much slower than the others: try another, and repeat the write with the same Idempotency-Key")
	}
	return NoQuorum()
}
