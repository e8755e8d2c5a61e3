// Package signintest runs a real OpenID Connect provider for tests: npm's oidc-provider.
package signintest

import (
	"cmp"
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/oauth2"

	"github.com/palisade-cloud/palisade/client"
)

//go:embed provider.mjs
var script string

// What provider.mjs knows, beside the accounts alice, bob and unverified, and the clients palisade, another and confidential.
const (
	Job          = "repo:acme/infra:ref:refs/heads/main"
	ClientSecret = "s3cret/+"
	Callback     = "http://127.0.0.1/callback"
)

// Provider is its own front, whose URL is the issuer.
type Provider struct {
	*httptest.Server
	CA string
	t  testing.TB
}

// Start skips the test unless $PALISADE_TEST_OIDC names the folder in which npm has installed the provider. Clients redirect to the given addresses, or else to Callback on any port.
func Start(t testing.TB, redirects ...string) *Provider {
	installed := os.Getenv("PALISADE_TEST_OIDC")
	if installed == "" {
		t.Skip("this needs npm's oidc-provider, in the folder that PALISADE_TEST_OIDC names: see .ci/run")
	}
	p := &Provider{t: t, Server: httptest.NewUnstartedServer(nil)}
	t.Cleanup(p.Close)
	settings, _ := json.Marshal(map[string]any{"issuer": "https://" + p.Listener.Addr().String(), "redirectURIs": append([]string{}, redirects...)})
	node := exec.CommandContext(t.Context(), "node", "--input-type=module", "--eval", script, string(settings))
	var log strings.Builder
	node.Dir, node.Stderr = installed, &log
	_, unfed := node.StdinPipe() // It ends with that, should the test be killed.
	out, unread := node.StdoutPipe()
	p.must(cmp.Or(unfed, unread, node.Start()))
	var port int
	if _, err := fmt.Fscan(out, &port); err != nil {
		t.Fatal(err, node.Wait(), log.String())
	}
	t.Cleanup(func() { _ = node.Wait() })
	p.Config.Handler = &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", port)})
		r.SetXForwarded()
	}}
	p.StartTLS()
	p.CA = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: p.Certificate().Raw}))
	return p
}

func (p *Provider) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

// Rule admits those of the client palisade who have a claim.
func (p *Provider) Rule(claim, value string) *client.SignInRule {
	return &client.SignInRule{Issuer: p.URL, IssuerCA: p.CA, ClientID: "palisade", Claims: map[string]string{claim: value}, Scopes: []string{"groups"}}
}

// Visit signs in at a page as a browser would, and returns the address to which the provider sends that back.
func (p *Provider) Visit(page, account string) *url.URL {
	p.t.Helper()
	browser := *p.Client()
	browser.Jar, _ = cookiejar.New(nil)
	browser.CheckRedirect = func(next *http.Request, _ []*http.Request) error {
		if !strings.HasPrefix(next.URL.String(), p.URL+"/") {
			return http.ErrUseLastResponse
		}
		if strings.HasPrefix(next.URL.Path, "/interaction/") {
			next.URL.RawQuery = url.Values{"account": {account}}.Encode()
		}
		return nil
	}
	request, err := http.NewRequestWithContext(p.t.Context(), http.MethodGet, page, nil)
	p.must(err)
	answer, err := browser.Do(request)
	p.must(err)
	defer answer.Body.Close()
	back, err := answer.Location()
	if err != nil {
		said, _ := httputil.DumpResponse(answer, true)
		p.t.Fatalf("the provider says %s", said)
	}
	return back
}

// IDToken returns a new one, which lasts for five minutes. That of the account lapsed has expired, and that of lasting has over a day.
// That of delegated names another client as its holder, and that of accessing calls itself an access token.
func (p *Provider) IDToken(clientID, account string) string {
	p.t.Helper()
	config := oauth2.Config{ClientID: clientID, RedirectURL: Callback, Scopes: []string{"openid", "email", "groups"}}
	config.Endpoint = oauth2.Endpoint{AuthURL: p.URL + "/auth", TokenURL: p.URL + "/token", AuthStyle: oauth2.AuthStyleInParams}
	verifier := oauth2.GenerateVerifier()
	back := p.Visit(config.AuthCodeURL("state", oauth2.S256ChallengeOption(verifier), oauth2.SetAuthURLParam("nonce", rand.Text())), account)
	tokens, err := config.Exchange(context.WithValue(p.t.Context(), oauth2.HTTPClient, p.Client()), back.Query().Get("code"), oauth2.VerifierOption(verifier))
	p.must(err)
	return tokens.Extra("id_token").(string)
}
