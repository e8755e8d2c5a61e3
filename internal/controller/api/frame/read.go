package frame

import (
	"context"
	"net/http"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Work that takes a core, and memory that is not yet charged for, is done in turns. None waits for others while it has one.
const (
	readTurns, dearTurns = 4, 2 // of each kind
	// mostPassing bounds the plain reads that run with no turn, since each may hold 16 MiB that is not yet charged for.
	mostPassing = 16
	// A plain read is charged by the clock, up to longestPlain. Any more is likely time without a processor.
	longestPlain = 2 * time.Millisecond
	// turnPatience is under the client's AttemptTimeout, so that a busy controller is not taken for dead.
	turnPatience = 1500 * time.Millisecond
)

// Turns returns the turns that plain reads take, and those of dearer work, so that a test can tell which a request needs.
func (s *Server) Turns() (common *share.Turns, others []*share.Turns) {
	return s.Reads, []*share.Turns{s.Files, s.LookBacks, s.LongReads}
}

func (c *Caller) EndTurn() {
	if c.leave != nil {
		c.leave()
		c.leave = nil
	}
}

// InTurn does work in a turn. A GET keeps the turn until its answer is encoded and charged for.
func (c *Caller) InTurn(ctx context.Context, turns *share.Turns, work func() error) error {
	c.EndTurn()
	s := c.Server
	plain := turns == s.Reads
	if c.leave = turns.Pass(); c.leave == nil {
		c.leave = turns.Take(ctx, c.Payer, turnPatience)
	}
	if c.leave == nil {
		return Overloaded()
	}
	if c.Request.Method != http.MethodGet {
		defer c.EndTurn()
	}
	if plain {
		began := time.Now()
		defer func() { c.spend(min(time.Since(began), longestPlain)) }()
		return work()
	}
	// Dear requests are admitted before their cost is known, so they are judged again. One that has had a turn goes on.
	if !c.worked && c.Token != nil {
		if err := c.heed(s.meter.Judge(time.Now(), c.payer())); err != nil {
			return err
		}
		c.worked = true
	}
	return c.measure(work)
}

// ReadFresh is a linearizable read on nobody's behalf.
func (s *Server) ReadFresh(ctx context.Context, f func(*store.View)) error {
	ctx, cancel := context.WithTimeout(ctx, QuorumTimeout)
	defer cancel()
	return s.readBy(ctx, f)
}

func (s *Server) readBy(ctx context.Context, f func(*store.View)) error {
	if s.Backend.Read(ctx, f) == nil {
		return nil
	}
	if why := s.Backend.Consensus().Halted(); why != nil {
		return Fail(client.CodeUnavailable, "", "this controller has halted, since %s; try another", why)
	}
	return NoQuorum()
}

// Read runs f, which must be cheap, on a linearizable view, if the caller's token holds in that view.
func (s *Server) Read(ctx context.Context, f func(*store.View) error) (outcome error) {
	c := CallerOf(ctx)
	c.EndTurn()
	c.sight = nil
	read := s.ReadFresh
	if ctx.Done() == c.Request.Context().Done() { // the route has set no limit of its own
		ctx, read = s.quorumWait.next(), s.readBy
	}
	err := read(ctx, func(st *store.View) {
		if outcome = c.authenticate(st); outcome == nil {
			c.Fresh = true
			outcome = f(st)
		}
	})
	if err != nil {
		return err
	}
	return outcome
}

// ReadInTurn is read for an f that may be dear. The state only moves on, so its view is as fresh.
func (s *Server) ReadInTurn(ctx context.Context, f func(*store.View) error) error {
	return s.ReadWeighed(ctx, CallerOf(ctx).sortsLongList, f)
}

// ReadWeighed asks isLong whether f may cost many times as much as other reads, and so must not take their turns.
func (s *Server) ReadWeighed(ctx context.Context, isLong func(*store.View) bool, f func(*store.View) error) error {
	c, turns := CallerOf(ctx), s.Reads
	err := s.Read(ctx, func(st *store.View) error {
		if isLong(st) {
			turns = s.LongReads
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.InTurn(ctx, turns, func() (err error) {
		s.Backend.Peek(func(st *store.View) { err = f(st) })
		return err
	})
}

// Show answers with what f finds in a linearizable read. The tenant in the path, if any, exists.
func Show[T any](ctx context.Context, s *Server, f func(*store.View, *Caller) (T, error)) (*Reply[T], error) {
	return ShowWeighed(ctx, s, CallerOf(ctx).sortsLongList, f)
}

func ShowWeighed[T any](ctx context.Context, s *Server, isLong func(*store.View) bool, f func(*store.View, *Caller) (T, error)) (*Reply[T], error) {
	c, out := CallerOf(ctx), &Reply[T]{}
	return out, s.ReadWeighed(ctx, isLong, func(st *store.View) (err error) {
		if _, ok := st.Tenant(c.Tenant); c.Tenant != 0 && !ok {
			return Missing("tenant", c.Tenant.String())
		}
		out.Body, err = f(st, c)
		return err
	})
}

// Labour runs work on a whole policy file. That can take a core for a second.
func (s *Server) Labour(ctx context.Context, work func() error) error {
	return CallerOf(ctx).InTurn(ctx, s.Files, work)
}

// ProgressOf asks the replica how far a change has got. That holds commands up for some nanoseconds for each of the
// tenant's hosts, so only two callers ask at a time, and tenants share those turns. It is nil if the caller got none.
func (s *Server) ProgressOf(c *Caller, t id.Tenant, v id.Version) *client.Progress {
	end := s.asking.Take(c.Request.Context(), c.Payer, turnPatience)
	if end == nil {
		return nil
	}
	p := s.Backend.Progress(t, v)
	end()
	return new(s.Progress(p, c.IsOperator()))
}
