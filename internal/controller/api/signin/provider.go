package signin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/oauth2"
	"golang.org/x/time/rate"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// Anybody can ask to sign in, so what a controller asks of a provider is bounded in each way.
const (
	callTimeout = 5 * time.Second
	maxAnswer   = 1 << 20
	// keptFor is how long a provider's description and keys are used, and so how long a key that it has withdrawn may still work.
	keptFor = 5 * time.Minute
	// freshFor leaves time for a refresh to fail, and be tried again, while the last description still serves.
	freshFor = keptFor / 2
	// failureKeptFor spares a provider that is down, and those who wait for it.
	failureKeptFor = 2 * time.Second
	// tradesAtOnce is for codes, and is shared fairly between callers' addresses.
	tradesAtOnce = 8
)

// provider is one issuer, as one set of authorities vouches for it.
type provider struct {
	issuer string
	http   *http.Client
	trades *share.Turns

	mu      sync.Mutex
	known   *oidc.Provider
	failure error
	// stale is when to ask again, and ends when known must no longer be used.
	stale, ends time.Time
}

type providerKey struct{ issuer, ca string }

type providers struct {
	*lru.Cache[providerKey, *provider]
}

func newProviders() providers {
	kept, _ := lru.New[providerKey, *provider](1024) // Only a size of zero fails.
	return providers{kept}
}

func (all providers) of(rule *model.SignInRule) *provider {
	key := providerKey{rule.Issuer, rule.IssuerCA}
	if p, found := all.Get(key); found {
		return p
	}
	p := newProvider(rule)
	all.Add(key, p)
	return p
}

func newProvider(rule *model.SignInRule) *provider {
	secure := new(tls.Config)
	if rule.IssuerCA != "" {
		secure.RootCAs = x509.NewCertPool()
		secure.RootCAs.AppendCertsFromPEM([]byte(rule.IssuerCA))
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: secure, IdleConnTimeout: time.Minute}
	return &provider{issuer: rule.Issuer, trades: share.NewTurns(tradesAtOnce), http: &http.Client{Timeout: callTimeout, Transport: bounded{transport, rate.NewLimiter(1, 10)}}}
}

// bounded paces reads, since each token with a bad signature makes go-oidc fetch the keys again. Good tokens do not wait for that.
type bounded struct {
	http.RoundTripper
	reads *rate.Limiter
}

func (b bounded) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme != "https" {
		return nil, errors.New("only https is allowed")
	}
	if r.Method == http.MethodGet {
		if err := b.reads.Wait(r.Context()); err != nil {
			return nil, err
		}
	}
	answer, err := b.RoundTripper.RoundTrip(r)
	if err == nil {
		answer.Body = http.MaxBytesReader(nil, answer.Body, maxAnswer)
	}
	return answer, err
}

// describe does not go by a caller's context, since others wait for its result too.
func (p *provider) describe() (*oidc.Provider, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().After(p.stale) {
		var known *oidc.Provider
		known, p.failure = oidc.NewProvider(oidc.ClientContext(context.Background(), p.http), p.issuer)
		if now := time.Now(); p.failure == nil {
			p.known, p.stale, p.ends = known, now.Add(freshFor), now.Add(keptFor)
		} else {
			p.stale = now.Add(failureKeptFor)
		}
	}
	if p.failure != nil && time.Now().After(p.ends) {
		return nil, p.failure
	}
	return p.known, nil
}

// unreached leaves the cause to the log, since the caller is a stranger.
func (s routes) unreached(rule *model.Token, cause error) error {
	if s.logBudget.Allow() {
		s.Opts.Log.Warn("a sign-in rule's provider does not answer", "rule", rule.Name, "issuer", rule.SignIn.Issuer, "err", fmt.Sprintf("%.300v", cause))
	}
	return frame.Fail(client.CodeUnavailable, "", "the controller gets no answer from %s: try again, or ask the operator to look in its log", rule.SignIn.Issuer)
}

func oauthConfig(known *oidc.Provider, rule *model.SignInRule) *oauth2.Config {
	config := &oauth2.Config{ClientID: rule.ClientID, ClientSecret: rule.ClientSecret, Endpoint: known.Endpoint()}
	config.Scopes = append([]string{oidc.ScopeOpenID, "email", "profile"}, rule.Scopes...)
	var offers struct {
		Methods []string `json:"token_endpoint_auth_methods_supported"`
	}
	_ = known.Claims(&offers) // A provider that lists none takes the header.
	onlyInBody := slices.Contains(offers.Methods, "client_secret_post") && !slices.Contains(offers.Methods, "client_secret_basic")
	// Left to itself, the library sends a refused code a second time.
	if config.Endpoint.AuthStyle = oauth2.AuthStyleInHeader; rule.ClientSecret == "" || onlyInBody {
		config.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	return config
}

// tradeCode returns the ID token for what a browser has brought back from the provider.
func (s routes) tradeCode(ctx context.Context, known *oidc.Provider, rule *model.Token, proof *client.SignInProof) (string, error) {
	p := s.providers.of(rule.SignIn)
	end := p.trades.Take(ctx, frame.CallerOf(ctx).Payer, callTimeout)
	if end == nil {
		return "", frame.Overloaded()
	}
	defer end()
	config := oauthConfig(known, rule.SignIn)
	config.RedirectURL = proof.RedirectURI
	tokens, err := config.Exchange(oidc.ClientContext(ctx, p.http), proof.Code, oauth2.VerifierOption(proof.CodeVerifier))
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusal.ErrorCode != "" && refusal.Response.StatusCode < http.StatusInternalServerError {
		return "", refuse("the provider has refused the code (%.60s: %.200s); sign in again", refusal.ErrorCode, refusal.ErrorDescription)
	} else if err != nil {
		return "", s.unreached(rule, err)
	}
	if raw, _ := tokens.Extra("id_token").(string); raw != "" {
		return raw, nil
	}
	return "", refuse("the provider has given no ID token; the operator must let the client use OpenID Connect")
}
