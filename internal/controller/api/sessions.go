package api

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// newSecret is the input of a route that is told the hash of a secret which its caller has made.
type newSecret struct{ Body client.SecretHash }

func (in *newSecret) hash() ([32]byte, error) {
	hash, err := parseSHA256("secret_sha256", in.Body.SecretSHA256)
	if err == nil && hash == [32]byte{} {
		return hash, fail(client.CodeInvalid, "secret_sha256", "give the hash of a long random secret, and not zeros")
	}
	return hash, err
}

// mayMakeSecrets refuses a session, which could otherwise trade its secret for one that outlasts its 12 hours and its sign-out.
func (c *caller) mayMakeSecrets() error {
	if !c.isLocal() && c.hash != c.token.Hash {
		return fail(client.CodeForbidden, "", "a session makes no token and no sign-in link: use the token's own secret")
	}
	return nil
}

func (s *Server) sessionRoutes() {
	step := func(ctx context.Context, step state.SessionStep) (*struct{}, error) {
		_, err := s.submit(ctx, &state.Command{SessionStep: &step})
		return nil, err
	}
	route(s, op("create-sign-in-link", "POST /v1/sign-in-links", members, "Let a secret begin one session of the caller's token, within two minutes"),
		func(ctx context.Context, in *newSecret) (*struct{}, error) {
			if err := callerOf(ctx).mayMakeSecrets(); err != nil {
				return nil, err
			}
			link, err := in.hash()
			if err != nil {
				return nil, err
			}
			return step(ctx, state.SessionStep{Link: link})
		})
	route(s, op("sign-in", "POST /v1/session", signingIn, "Trade a sign-in link's secret, sent as the token, for one that acts as the link's maker for 12 hours"),
		func(ctx context.Context, in *newSecret) (*struct{}, error) {
			hash, err := in.hash()
			if err != nil {
				return nil, err
			}
			return step(ctx, state.SessionStep{Link: callerOf(ctx).hash, Hash: hash})
		})
	route(s, op("sign-out", "DELETE /v1/session", members, "End the caller's session"),
		func(ctx context.Context, _ *struct{}) (*struct{}, error) {
			return step(ctx, state.SessionStep{Hash: callerOf(ctx).hash})
		})
}
