package resolver

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// A query waits for less than the 5 s that glibc does, and only briefly once the host knows of an outage.
const namePatience, outagePatience = 4 * time.Second, 500 * time.Millisecond

// resolve asks a controller for what the book does not know, and waits for the update that the answer rests on.
func (s *Server) resolve(ctx context.Context, a names.Asker, name names.Name, most int) (found names.Result) {
	var asked id.Version
	var updated <-chan struct{}
	s.withBook(func() {
		asked = s.book.Head()
		found, updated = s.book.Resolve(a.Tenant, name, most, asked), s.updated
	})
	unknown := func() bool { return found.Outcome == names.Unknown }
	open := func() bool { return unknown() || found.Outcome == names.Early }
	if !open() || !s.waits.Take(a) {
		return found
	}
	defer s.waits.Give(a)
	defer s.awaitSaved()
	patience := namePatience
	if s.silent() {
		patience = outagePatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	stillUnknown := func() bool {
		s.withBook(func() { found, updated = s.book.Resolve(a.Tenant, name, most, asked), s.updated })
		return unknown()
	}
	for open() && ctx.Err() == nil {
		if found.Outcome == names.Early {
			select {
			case <-updated:
			case <-ctx.Done():
			}
		} else if s.learn(ctx, a.Tenant, name, stillUnknown) != nil {
			cancel()
		}
		stillUnknown()
	}
	return found
}

var errTooManyQuestions = errors.New("the tenant has had its share of the controllers")

// learn puts a question, if it is still wanted once those ahead of it have been answered.
func (s *Server) learn(ctx context.Context, t id.Tenant, name names.Name, wanted func() bool) error {
	turn := s.turnOf(t)
	if err := turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer turn.Release(1)
	if !wanted() {
		return nil
	}
	var ticket names.Ticket
	var may bool
	s.withBook(func() { ticket, may = s.book.BeginAsking(time.Since(s.born), t) })
	if !may {
		return errTooManyQuestions
	}
	answer, err := s.ask(ctx, names.Question{Tenant: t, Name: name})
	if err == nil {
		s.withBook(func() { s.book.Learn(ticket, name, answer) })
	}
	return err
}

// keepKnown asks again for each name in use as soon as it is in doubt, since the controllers may be gone by its next use.
func (s *Server) keepKnown(ctx context.Context) {
	const retry = time.Second
	for ctx.Err() == nil {
		var doubted map[id.Tenant]names.Name
		s.withBook(func() { doubted = s.book.Doubted(time.Since(s.born)) })
		learnt := false
		for t, name := range doubted {
			learnt = s.learn(ctx, t, name, func() bool { return true }) == nil || learnt
		}
		switch {
		case learnt:
		case len(doubted) > 0:
			_ = pause.For(ctx, retry) // The loop ends with ctx.
		default:
			select {
			case <-s.doubts:
			case <-time.After(retry): // A tenant may be waiting for its share.
			case <-ctx.Done():
			}
		}
	}
}
