package frame

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// makeRefusalFinal comes before a 401 is sent, and returns what to send. If the token has only run out of time, it logs that
// first, so that it never works again, at a controller that is a moment behind or after a power cut.
func (c *Caller) makeRefusalFinal(err error) error {
	s := c.Server
	if client.CodeOf(err) != client.CodeUnauthorized {
		return err
	}
	var token *model.Token
	s.Backend.Peek(func(st *store.View) { token = st.TokenWithHash(c.Hash) })
	switch {
	case token == nil, c.VMsTenant() != 0 && c.VMsTenant() != token.Tenant:
		return err
	case token.Expired(s.Now()):
	case token.Suspended:
		return Fail(client.CodeTokenSuspended, "", "the token %s is suspended, since it may have been revoked: only the operator can revoke it, or resume it with `palisade review resume`", token.ID)
	case token.Hash != c.Hash: // A link or a session has ended, and not its token.
		return err
	case token.Expires == 0, token.Role.Joins() && token.Uses == 0:
		return err
	}
	// A busy client shows its token many times at once, and one command serves them all.
	shared, failed, _ := s.expiries.Do(token.ID.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), QuorumTimeout)
		defer cancel()
		return s.Backend.Submit(ctx, &apply.Command{ConfirmExpiry: token.ID})
	})
	if failed != nil {
		return NoQuorum()
	}
	if shared.(model.Result).Err != nil {
		return Fail(client.CodeUnavailable, "", "the token is just expiring: try again")
	}
	return err
}

// TokenOf finds the token that the caller's secret leads to, if it works. While the time is not known, nothing that expires does.
func (c *Caller) TokenOf(st *store.View, orLink bool) (*model.Token, *client.Error) {
	now := c.Server.Backend.Present()
	if now.Guessed {
		if t := st.TokenWithHash(c.Hash); t != nil && (t.Expires != 0 || t.Hash != c.Hash) {
			return nil, Fail(client.CodeUnavailable, "", "%s", model.NoTime)
		}
	}
	token := st.Authenticate(c.Hash, now.Time)
	if token == nil && orLink {
		token = st.AuthenticateLink(c.Hash, now.Time)
	}
	if own := c.VMsTenant(); own != 0 && (token == nil || token.Tenant != own) {
		return nil, Fail(client.CodeUnauthorized, "", "the token is unknown, revoked or expired, or is not one of this VM's own tenant")
	}
	if token == nil {
		return nil, unknownToken()
	}
	return token, nil
}
