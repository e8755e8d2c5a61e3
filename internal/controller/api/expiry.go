package api

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// makeRefusalFinal comes before a 401 is sent, and returns what to send. If the token has only run out of time, it logs that
// first, since otherwise a clock that is set back would make the token work again.
func (c *caller) makeRefusalFinal(err error) error {
	s := c.server
	if client.CodeOf(err) != client.CodeUnauthorized {
		return err
	}
	var token *state.Token
	s.backend.Peek(func(st *state.State) { token = st.TokenWithHash(c.hash) })
	switch {
	case token == nil:
		return err
	case token.Expired(s.now()):
		if !s.backend.SurelyExpired(token) {
			return clocksDiffer(token)
		}
	case token.Hash != c.hash: // A link or a session has ended, and not its token.
		return err
	case token.Suspended:
		return fail(client.CodeUnauthorized, "", "the token is suspended, since it may have been revoked: the operator can resume it with `palisade review resume`")
	case token.Expires == 0, token.Role.Joins() && token.Uses == 0:
		return err
	}
	// A busy client shows its token many times at once, and one command serves them all.
	shared, failed, _ := s.expiries.Do(token.ID.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), quorumTimeout)
		defer cancel()
		return s.backend.Submit(ctx, &state.Command{ConfirmExpiry: token.ID})
	})
	if failed != nil {
		return noQuorum()
	}
	if shared.(state.Result).Err != nil {
		return clocksDiffer(token)
	}
	return err
}

func clocksDiffer(t *state.Token) error {
	return fail(client.CodeUnavailable, "", "the token expires at %s, and the controllers' clocks differ on whether that has passed: try again", t.Expires.Time().Format(time.RFC3339))
}

// outlived reports whether a token has ended for good, or that link or session of it whose secret was shown.
func (s *Server) outlived(t *state.Token, hash [32]byte) bool {
	return s.backend.Outlived(t) || s.backend.Outlived(t.LifeOf(hash))
}
