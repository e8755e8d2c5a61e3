package api

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/admission"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// submit commits a command as the caller's. The state machine's refusal is returned as a *state.Error.
func (s *Server) submit(ctx context.Context, cmd *state.Command) (state.Result, error) {
	if err := cmd.Check(); err != nil {
		return state.Result{}, err
	}
	c := callerOf(ctx)
	cmd.Actor = c.token.ID
	if cmd.Settle != nil && cmd.Settle.Version != 0 {
		cmd.Settle.Tenant = c.tenant
	}
	if c.attempt != nil {
		c.attempt.label(cmd)
	}
	arrived, impact := time.Now(), cmd.Impact(c.holdings)
	paid, err := s.spareHosts(ctx, cmd)
	if err != nil {
		return state.Result{}, err
	}
	endTurn, err := s.largeTurn(ctx, cmd, impact, paid)
	if err != nil {
		return state.Result{}, err
	}
	defer endTurn()
	ticket, err := s.writes.Enter(ctx, c.weigh(cmd, impact))
	if c.queued += time.Since(arrived); errors.Is(err, admission.ErrOverloaded) {
		return state.Result{}, overloaded()
	} else if errors.Is(err, admission.ErrOutpaced) {
		return state.Result{}, fail(client.CodeUnavailable, "", "this controller is much slower than the others: try another, and repeat the write with the same Idempotency-Key")
	} else if err != nil {
		return state.Result{}, noQuorum()
	}
	// A client that hangs up does not take its command out of the log, so it keeps its place in the window.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), quorumTimeout)
	defer cancel()
	result, err := s.backend.Submit(ctx, cmd)
	s.writes.Leave(ticket, err == nil, s.backend.Lag())
	if err != nil {
		return result, noQuorum()
	}
	if c.attempt != nil {
		c.attempt.settled = result.Replayed || !cmd.LeavesKeyOpen(result.Err)
		c.setVersion(result.Version)
	}
	applied := result.Err == nil || result.Err.Code == state.CodeAlreadyApplied
	switch {
	case result.Replayed && applied && c.tenant != id.Fleet && c.namesAnyTenant() && result.Tenant != c.tenant:
		// The name has passed to another tenant, or may have: an old or a lost answer does not say whose it was.
		c.tenant = result.Tenant
		return result, c.alreadyApplied(result.Version)
	case result.Err == nil:
		return result, nil
	case result.Err.Code == state.CodeAlreadyApplied:
		return result, c.alreadyApplied(result.Version)
	}
	return result, result.Err
}

// Elsewhere is admission.Queue.Elsewhere.
func (s *Server) Elsewhere(changes []admission.Request) { s.writes.Elsewhere(changes) }

// WatchForPauses is admission.Queue.WatchForPauses.
func (s *Server) WatchForPauses(ctx context.Context) { s.writes.WatchForPauses(ctx) }

// weigh describes a command to the queue of writes.
func (c *caller) weigh(cmd *state.Command, impact state.Impact) admission.Request {
	r := admission.Request{Tenant: c.account(), Token: uint64(c.token.ID), Bytes: int(c.request.ContentLength), Patient: c.inDoubt()}
	if r.Bytes < 0 || r.Bytes > smallBody { // a whole policy file may come to one edit
		r.Bytes = len(cmd.Encode())
	}
	r.Revokes, r.Edits = impact.Revokes, impact.Edits
	if cmd.Change != nil {
		r.Hosts = c.hosts
	}
	return r
}
