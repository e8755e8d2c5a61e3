// Package signin has the API's routes that trade an identity from OpenID Connect for a short-lived token.
package signin

import (
	"context"
	"errors"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

type routes struct {
	*frame.Server
	providers providers
	outcomes  *prometheus.CounterVec
	logBudget *rate.Limiter
}

// The outcomes of a sign-in.
const admitted, refused, failed = "admitted", "refused", "failed"

// InRule is the input that the routes of one rule share.
type InRule struct {
	Rule string `path:"rule" doc:"The name of a sign-in rule."`
}

// Register adds the package's routes to a server.
func Register(server *frame.Server) {
	s := routes{Server: server, providers: newProviders(), logBudget: rate.NewLimiter(1, 10)}
	s.outcomes = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "palisade_sign_ins_total", Help: "Sign-ins by OpenID Connect at this controller. One has failed if the provider or the cluster could not answer.",
	}, []string{"outcome"})
	for _, outcome := range []string{admitted, refused, failed} {
		s.outcomes.WithLabelValues(outcome)
	}
	s.Opts.Registry.MustRegister(s.outcomes)
	frame.Route(server, frame.Op("list-sign-in-rules", "GET /v1/sign-in-rules", frame.Operators, "List the tokens that are sign-in rules, of all tenants"), s.list)
	frame.Route(server, frame.Op("begin-login", "GET /v1/login/{rule}", frame.Public, "Say where a browser signs in under a rule"), s.begin)
	frame.Route(server, frame.Op("login", "POST /v1/login/{rule}", frame.Public, "Trade an ID token, or a code for one, for a short-lived token"), s.login)
}

func (s routes) list(ctx context.Context, in *frame.Paged) (*frame.Reply[client.Page[client.Token]], error) {
	return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.Token], error) {
		return frame.Page(c, st, st.SignInRules(in.Last, in.Limit), func(t *model.Token) client.Token { return view.Token(st, t) }), nil
	})
}

// find also shows that the cluster can answer, before a code is spent.
func (s routes) find(ctx context.Context, name string) (rule *model.Token, known *oidc.Provider, err error) {
	var begun bool
	if err := s.ReadFresh(ctx, func(st *store.View) { rule, begun = st.SignInRule(name), st.Ledger().Epoch() != 0 }); err != nil {
		return nil, nil, err
	}
	switch now, own := s.Backend.Present(), frame.CallerOf(ctx).VMsTenant(); {
	case !begun:
		return nil, nil, frame.Starting()
	case now.Guessed:
		return nil, nil, frame.Fail(client.CodeUnavailable, "", "%s", model.NoTime)
	case rule == nil || rule.Expired(now.Time) || own != 0 && own != rule.Tenant:
		return nil, nil, frame.Fail(client.CodeNotFound, "rule", "there is no sign-in rule %.70q: ask the operator for the name of yours", name)
	case rule.Suspended:
		return nil, nil, refuse("the sign-in rule is suspended, since it may have been removed: the operator can resume it with `palisade review resume`")
	}
	if known, err = s.providers.of(rule.SignIn).describe(); err != nil {
		return nil, nil, s.unreached(rule, err)
	}
	return rule, known, nil
}

func (s routes) begin(ctx context.Context, in *InRule) (*frame.Reply[client.SignInStart], error) {
	rule, known, err := s.find(ctx, in.Rule)
	if client.CodeOf(err) == client.CodeUnavailable {
		s.outcomes.WithLabelValues(failed).Inc()
	}
	if err != nil {
		return nil, err
	}
	config := oauthConfig(known, rule.SignIn)
	if !strings.HasPrefix(config.Endpoint.AuthURL, "https://") {
		return nil, frame.Fail(client.CodeConflict, "rule", "the provider of %s has no page at which to sign in: get an ID token from it, and show that (--id-token on the command line)", rule.Name)
	}
	return &frame.Reply[client.SignInStart]{Body: client.SignInStart{URL: config.AuthCodeURL("")}}, nil
}

func (s routes) login(ctx context.Context, in *struct {
	InRule
	Body client.SignInProof
}) (*frame.Reply[client.Token], error) {
	token, err := s.trade(ctx, in.Rule, &in.Body)
	if refusal, ok := errors.AsType[*model.Error](err); ok {
		err = frame.FromState(refusal)
	}
	switch code := client.CodeOf(err); {
	case err == nil:
		s.outcomes.WithLabelValues(admitted).Inc()
		return &frame.Reply[client.Token]{Body: *token}, nil
	case code == client.CodeUnavailable || code == client.CodeOverloaded:
		s.outcomes.WithLabelValues(failed).Inc()
	default:
		s.outcomes.WithLabelValues(refused).Inc()
	}
	return nil, err
}

func (s routes) trade(ctx context.Context, name string, proof *client.SignInProof) (*client.Token, error) {
	hash, err := view.ParseSHA256("secret_sha256", proof.SecretSHA256)
	raw, nonce := strings.TrimSpace(proof.IDToken), ""
	switch {
	case err != nil:
		return nil, err
	case (raw == "") == (proof.Code == ""):
		return nil, frame.Fail(client.CodeInvalid, "id_token", "give an ID token or a code, and not both")
	}
	rule, known, err := s.find(ctx, name)
	if err != nil {
		return nil, err
	}
	if made := s.made(rule, hash); made != nil { // The answer to an earlier attempt was lost, and that has spent the code.
		return made, nil
	}
	if proof.Code != "" {
		if raw, err = s.tradeCode(ctx, known, rule, proof); err != nil {
			return nil, err
		}
		nonce = client.SignInNonce(proof.SecretSHA256)
	}
	signIn, err := s.verify(ctx, known, rule, raw, nonce)
	if err != nil {
		return nil, err
	}
	signIn.Hash = hash
	// From here on the rule's tenant pays, which a spent ID token must not bring about.
	var spent *model.Error
	if s.Backend.Peek(func(st *store.View) { _, spent = signIn.Redeemed(st, rule, s.Now()) }); spent != nil {
		return nil, spent
	}
	if err := frame.CallerOf(ctx).ActAs(rule); err != nil {
		return nil, err
	}
	if _, err := s.Submit(ctx, &apply.Command{SignIn: signIn}); err != nil {
		return nil, err
	}
	if made := s.made(rule, hash); made != nil {
		return made, nil
	}
	return nil, refuse("the new token has been revoked already")
}

// made returns the token that a rule has given for a secret, or nil.
func (s routes) made(rule *model.Token, hash [32]byte) (made *client.Token) {
	s.Backend.Peek(func(st *store.View) {
		if t := st.Authenticate(hash, s.Now()); t != nil && t.Hash == hash && t.Maker == rule.ID {
			made = new(view.Token(st, t))
		}
	})
	return made
}
