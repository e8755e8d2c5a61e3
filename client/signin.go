package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// SignInRule makes a Token a rule. That has no secret: whoever an OpenID Connect provider vouches for can get a short-lived
// token with its rights, by its name. An operator adds one with CreateToken, and RevokeToken ends it with all that it has given.
type SignInRule struct {
	Issuer          string            `json:"issuer" doc:"Exactly as its ID tokens have it."`
	IssuerCA        string            `json:"issuer_ca,omitempty" doc:"PEM of the authorities that vouch for the issuer's HTTPS. Absent means those of each controller's system."`
	ClientID        string            `json:"client_id" doc:"The audience that ID tokens must have."`
	ClientSecret    string            `json:"client_secret,omitempty" doc:"If the provider wants one for codes. It is never shown again."`
	Claims          map[string]string `json:"claims,omitempty" required:"true" doc:"At least one, and all must match. A list matches if any of its elements does, and * stands for any text."`
	Scopes          []string          `json:"scopes,omitempty" doc:"Browsers ask for these beside openid, email and profile."`
	TokenTTLSeconds int               `json:"token_ttl_seconds,omitempty" doc:"How long each token lasts that it gives, from a minute to a day. Absent means an hour."`
}

// SignInStart says where a browser signs in.
type SignInStart struct {
	URL string `json:"url" doc:"Add redirect_uri, state, a code_challenge by S256, and as the nonce the SHA-256 of the text of your secret_sha256, both in lower-case hex."`
}

// SignInProof has an ID token, or else the three fields of a code.
type SignInProof struct {
	SecretHash
	IDToken      string `json:"id_token,omitempty" doc:"Each works once."`
	Code         string `json:"code,omitempty"`
	CodeVerifier string `json:"code_verifier,omitempty"`
	RedirectURI  string `json:"redirect_uri,omitempty"`
}

// SignInNonce is the nonce of the attempt that has a secret's hash. The provider and the browser see it, so it must not show that hash, which finds the token.
func SignInNonce(secretSHA256 string) string { return hashSecret(secretSHA256) }

// providerTime covers a controller's calls to a provider.
const providerTime = 15 * time.Second

// SignInRules lists those of all tenants. Operators only.
func (c *Client) SignInRules(ctx context.Context) iter.Seq2[Token, error] {
	return list[Token](ctx, c, "/v1/sign-in-rules", nil)
}

// Login trades an ID token, such as a CI job's, for a token under a rule. The client needs no token of its own.
func (c *Client) Login(ctx context.Context, rule, idToken string) (*Token, error) {
	return c.login(ctx, rule, NewSecret(), SignInProof{IDToken: idToken})
}

// login is retried as a read is. The secret names the attempt, so it needs no idempotency key.
func (c *Client) login(ctx context.Context, rule, secret string, proof SignInProof) (*Token, error) {
	proof.SecretSHA256 = hashSecret(secret)
	token, err := fetch[Token](ctx, c, call{method: http.MethodPost, path: "/v1/login" + segment(rule), in: proof, slow: providerTime, onlyReads: true})
	if err != nil {
		return nil, err
	}
	token.Secret = secret
	return token, nil
}

// BrowserLogin is a person's attempt to sign in.
type BrowserLogin struct {
	// URL is the provider's page.
	URL string

	c                                          *Client
	rule, redirectURI, secret, state, verifier string
}

// BeginLogin takes the address to which the provider is to send the browser back.
func (c *Client) BeginLogin(ctx context.Context, rule, redirectURI string) (*BrowserLogin, error) {
	start, err := fetch[SignInStart](ctx, c, call{method: http.MethodGet, path: "/v1/login" + segment(rule), slow: providerTime})
	if err != nil {
		return nil, err
	}
	l := &BrowserLogin{c: c, rule: rule, redirectURI: redirectURI, secret: NewSecret(), state: rand.Text(), verifier: rand.Text() + rand.Text()}
	challenge := sha256.Sum256([]byte(l.verifier))
	l.URL = start.URL + "&" + url.Values{
		"redirect_uri": {redirectURI}, "state": {l.state}, "nonce": {SignInNonce(hashSecret(l.secret))},
		"code_challenge": {base64.RawURLEncoding.EncodeToString(challenge[:])}, "code_challenge_method": {"S256"},
	}.Encode()
	return l, nil
}

// ErrOtherLogin leaves a BrowserLogin as it was.
var ErrOtherLogin = errors.New("that is not the provider's answer to this attempt to sign in")

// Finish takes the query with which the browser has come back.
func (l *BrowserLogin) Finish(ctx context.Context, answer url.Values) (*Token, error) {
	switch {
	case answer.Get("state") != l.state:
		return nil, ErrOtherLogin
	case answer.Get("code") == "":
		return nil, fmt.Errorf("the provider has not signed you in: %.200s", cmp.Or(answer.Get("error_description"), answer.Get("error"), "it gives no reason"))
	}
	return l.c.login(ctx, l.rule, l.secret, SignInProof{Code: answer.Get("code"), CodeVerifier: l.verifier, RedirectURI: l.redirectURI})
}
