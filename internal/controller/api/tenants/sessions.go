package tenants

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
)

// newSecret is the input of a route that is told the hash of a secret which its caller has made.
type newSecret struct{ Body client.SecretHash }

func (in *newSecret) hash() ([32]byte, error) {
	hash, err := view.ParseSHA256("secret_sha256", in.Body.SecretSHA256)
	if err == nil && hash == [32]byte{} {
		return hash, frame.Fail(client.CodeInvalid, "secret_sha256", "give the hash of a long random secret, and not zeros")
	}
	return hash, err
}

// mayMakeSecrets refuses a session, which could otherwise trade its secret for one that outlasts its 12 hours and its sign-out.
func mayMakeSecrets(c *frame.Caller) error {
	if !c.IsLocal() && c.Hash != c.Token.Hash {
		return frame.Fail(client.CodeForbidden, "", "a session makes no token and no sign-in link: use the token's own secret")
	}
	return nil
}

func (s routes) sessionRoutes() {
	step := func(ctx context.Context, step apply.SessionStep) (*struct{}, error) {
		_, err := s.Submit(ctx, &apply.Command{SessionStep: &step})
		return nil, err
	}
	frame.Route(s.Server, frame.Op("create-sign-in-link", "POST /v1/sign-in-links", frame.Members, "Let a secret begin one session of the caller's token, within two minutes"),
		func(ctx context.Context, in *newSecret) (*struct{}, error) {
			if err := mayMakeSecrets(frame.CallerOf(ctx)); err != nil {
				return nil, err
			}
			link, err := in.hash()
			if err != nil {
				return nil, err
			}
			return step(ctx, apply.SessionStep{Link: link})
		})
	frame.Route(s.Server, frame.Op("sign-in", "POST /v1/session", frame.SigningIn, "Trade a sign-in link's secret, sent as the token, for one that acts as the link's maker for 12 hours"),
		func(ctx context.Context, in *newSecret) (*struct{}, error) {
			hash, err := in.hash()
			if err != nil {
				return nil, err
			}
			return step(ctx, apply.SessionStep{Link: frame.CallerOf(ctx).Hash, Hash: hash})
		})
	frame.Route(s.Server, frame.Op("sign-out", "DELETE /v1/session", frame.Members, "End the caller's session"),
		func(ctx context.Context, _ *struct{}) (*struct{}, error) {
			return step(ctx, apply.SessionStep{Hash: frame.CallerOf(ctx).Hash})
		})
}
