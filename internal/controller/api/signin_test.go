package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/signin/signintest"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// withProvider has the rule "ci", for acme's job.
func withProvider(t *testing.T) (c *apitest.Cluster, acme *apitest.Tenant, p *signintest.Provider, rule *client.Token) {
	c, acme = withVM(t)
	p = signintest.Start(t)
	spec := client.TokenSpec{Name: "ci", Role: client.RoleTenant, Tenant: acme.ID, Allow: []client.Task{client.TaskPower}, SignIn: p.Rule("sub", "repo:acme/*")}
	return c, acme, p, must(c.Operator.CreateToken(t.Context(), spec))
}

func TestAJobTradesItsIDTokenForATokenWithItsRulesRights(t *testing.T) {
	c, acme, p, rule := withProvider(t)
	ctx, stranger := t.Context(), c.Operator.WithToken("")
	token := must(stranger.Login(ctx, "CI", p.IDToken("palisade", signintest.Job)+"\n"))
	if left := time.Until(*token.Expires); token.Name != signintest.Job || token.Tenant != acme.ID || token.Parent != rule.ID || left > time.Hour+time.Second || left < 50*time.Minute {
		t.Errorf("the token is %+v", token)
	}
	job := stranger.WithToken(token.Secret)
	must(job.Tenant(client.Self).Change(ctx, []client.Edit{{StopVM: "a"}}))
	refusal(t, errOf(job.Tenant(client.Self).DeleteVM(ctx, "a")), client.CodeForbidden, "some tasks")
	trail := string(must(json.Marshal(must(client.All(acme.Audit(ctx, client.AuditQuery{}))))))
	for _, want := range []string{`"actor_name":"` + signintest.Job, fmt.Sprintf(`as the subject \"%s\" of %s`, signintest.Job, p.URL), "sub=repo:acme/*"} {
		if !strings.Contains(trail, want) {
			t.Errorf("the trail lacks %s: %s", want, trail)
		}
	}
	if metrics := send(t, c, c.Access.Token, "GET /metrics", "").body; !strings.Contains(metrics, `palisade_sign_ins_total{outcome="admitted"} 1`) {
		t.Error("the sign-in is not counted")
	}
	must(c.Operator.Revoke(ctx, rule.ID, client.RevokeOptions{}))
	refusal(t, errOf(job.WhoAmI(ctx)), client.CodeUnauthorized)
	refusal(t, errOf(stranger.Login(ctx, "ci", p.IDToken("palisade", signintest.Job))), client.CodeNotFound, "no sign-in rule")
}

func TestExpiredForeignAndReplayedIDTokensSignNobodyIn(t *testing.T) {
	c, acme, p, _ := withProvider(t)
	ctx, stranger, foreign := t.Context(), c.Operator.WithToken(""), signintest.Start(t)
	must(c.Operator.CreateToken(ctx, client.TokenSpec{Name: "root", Role: client.RoleOperator, SignIn: p.Rule("sub", "*")}))
	must(c.Operator.CreateToken(ctx, client.TokenSpec{Name: "mail", Role: client.RoleOperator, SignIn: p.Rule("email", "alice@*")}))
	used := p.IDToken("palisade", signintest.Job)
	first := must(stranger.Login(ctx, "ci", used))
	must(c.Operator.Revoke(ctx, first.ID, client.RevokeOptions{}))
	tokens := len(must(client.All(acme.Client.Tenant(client.Self).Tokens(ctx)))) + len(must(client.All(c.Operator.Tokens(ctx))))

	part := func(token string, i int) string { return strings.Split(token, ".")[i] }
	bobs := p.IDToken("palisade", "bob")
	for name, try := range map[string]struct{ rule, token, want string }{
		"expired":              {"root", p.IDToken("palisade", "lapsed"), "expired at"},
		"lasting":              {"root", p.IDToken("palisade", "lasting"), "over a day"},
		"held by another":      {"root", p.IDToken("palisade", "delegated"), `the client "wiki"`},
		"an access token":      {"root", p.IDToken("palisade", "accessing"), `the type "access"`},
		"replayed":             {"ci", used, "has been used"},
		"under another rule":   {"root", used, "has been used"},
		"encoded another way":  {"ci", used[:len(used)-1] + string(used[len(used)-1]+1), "has been used"},
		"of another provider":  {"ci", foreign.IDToken("palisade", signintest.Job), "signature"},
		"for another client":   {"ci", p.IDToken("another", signintest.Job), "audience"},
		"with another's claim": {"ci", part(bobs, 0) + "." + part(p.IDToken("palisade", signintest.Job), 1) + "." + part(bobs, 2), "signature"},
		"unsigned":             {"ci", "eyJhbGciOiJub25lIn0." + part(p.IDToken("palisade", signintest.Job), 1) + ".", "algorithm"},
		"no token":             {"ci", "pal_X", "malformed"},
	} {
		t.Run(name, func(t *testing.T) {
			refusal(t, errOf(stranger.Login(ctx, try.rule, try.token)), client.CodeUnauthorized, try.want)
		})
	}
	refusal(t, errOf(stranger.Login(ctx, "ci", bobs)), client.CodeForbidden, `"sub" is "bob"`)
	refusal(t, errOf(stranger.Login(ctx, "mail", p.IDToken("palisade", "unverified"))), client.CodeForbidden, "verified")
	refusal(t, errOf(stranger.Login(ctx, "mail", p.IDToken("palisade", signintest.Job))), client.CodeForbidden, `no claim "email"`)
	if after := len(must(client.All(acme.Client.Tenant(client.Self).Tokens(ctx)))) + len(must(client.All(c.Operator.Tokens(ctx)))); after != tokens {
		t.Errorf("refusals have made %d tokens", after-tokens)
	}
}

// Whoever finds a used ID token in a job's log must not spend the tenant's share of the log with it.
func TestAReplayedIDTokenCostsTheLogNothing(t *testing.T) {
	c, _, p, _ := withProvider(t)
	ctx, stranger, used := t.Context(), c.Operator.WithToken(""), p.IDToken("palisade", signintest.Job)
	must(stranger.Login(ctx, "ci", used))
	const replays = 100
	before := must(c.Operator.Status(ctx)).Version
	for range replays {
		refusal(t, errOf(stranger.Login(ctx, "ci", used)), client.CodeUnauthorized, "has been used")
	}
	if entries := must(c.Operator.Status(ctx)).Version - before; entries >= replays {
		t.Errorf("%d replays have made %d entries", replays, entries)
	}
}

func TestAPersonsCodeServesOnlyTheAttemptThatAskedForIt(t *testing.T) {
	c, _, p, _ := withProvider(t)
	ctx, stranger := t.Context(), c.Operator.WithToken("")
	rule := p.Rule("groups", "ops")
	rule.ClientID, rule.ClientSecret, rule.TokenTTLSeconds = "confidential", signintest.ClientSecret, 600
	must(c.Operator.CreateToken(ctx, client.TokenSpec{Name: "ops", Role: client.RoleOperator, SignIn: rule}))
	begin := func() *client.BrowserLogin { return must(stranger.BeginLogin(ctx, "ops", signintest.Callback)) }

	alices, thiefs := begin(), begin()
	answer := p.Visit(alices.URL, "alice").Query()
	if _, err := thiefs.Finish(ctx, answer); err != client.ErrOtherLogin { //nolint:errorlint // It is not wrapped.
		t.Errorf("another attempt's answer: %v", err)
	}
	token := must(alices.Finish(ctx, answer))
	if again := must(alices.Finish(ctx, answer)); token.Name != "alice@example.com" || token.Role != client.RoleOperator || again.ID != token.ID {
		t.Errorf("the token is %+v, and after a lost answer %+v", token, again)
	}
	answer.Set("state", must(url.Parse(thiefs.URL)).Query().Get("state"))
	refusal(t, errOf(thiefs.Finish(ctx, answer)), client.CodeUnauthorized, "invalid_grant")

	// The provider is happy with this code, but has vouched for another secret.
	swapped := begin()
	page := must(url.Parse(swapped.URL))
	query := page.Query()
	query.Set("nonce", "another")
	page.RawQuery = query.Encode()
	refusal(t, errOf(swapped.Finish(ctx, p.Visit(page.String(), "alice").Query())), client.CodeUnauthorized, "another attempt")
	bobs := begin()
	refusal(t, errOf(bobs.Finish(ctx, p.Visit(bobs.URL, "bob").Query())), client.CodeForbidden, `"groups" is "dev"`)

	alice := stranger.WithToken(token.Secret)
	if made := must(alice.CreateToken(ctx, client.TokenSpec{Name: "mine", Role: client.RoleOperator, SignIn: rule})); !made.Expires.Equal(*token.Expires) {
		t.Errorf("a token that ends at %v has made a rule that lasts until %v", token.Expires, made.Expires)
	}
	shown := fmt.Sprint(send(t, c, token.Secret, "GET /v1/sign-in-rules", "").body, send(t, c, token.Secret, "GET /v1/audit", "").body)
	if !strings.Contains(shown, "confidential") || strings.Contains(shown, "s3cret") {
		t.Errorf("the rules and the trail are %s", shown)
	}
	cutOff := must(stranger.WithRetryFor(time.Nanosecond).BeginLogin(ctx, "ops", signintest.Callback))
	answer = p.Visit(cutOff.URL, "alice").Query()
	p.Close()
	refusal(t, errOf(cutOff.Finish(ctx, answer)), client.CodeUnavailable, "no answer from "+p.URL)
	must(alice.Status(ctx))
}

func TestWhoeverSeesASignInsNonceLearnsNothingOfItsToken(t *testing.T) {
	c, _, p, _ := withProvider(t)
	ctx := t.Context()
	must(c.Operator.CreateToken(ctx, client.TokenSpec{Name: "ops", Role: client.RoleOperator, SignIn: p.Rule("groups", "ops")}))
	login := must(c.Operator.WithToken("").BeginLogin(ctx, "ops", signintest.Callback))
	token := must(login.Finish(ctx, p.Visit(login.URL, "alice").Query()))
	nonce := must(url.Parse(login.URL)).Query().Get("nonce")
	answer := fmt.Sprint(send(t, c, "", "POST /v1/login/ops", fmt.Sprintf(`{"secret_sha256": %q, "id_token": "none"}`, nonce)).body)
	if strings.Contains(answer, string(token.ID)) || !strings.Contains(answer, "malformed") {
		t.Errorf("the nonce has got the answer %s", answer)
	}
}

func TestOnlyAnOperatorAddsASignInRuleAndItHasNoSecret(t *testing.T) {
	c, acme, p, _ := withProvider(t)
	ctx := t.Context()
	refusal(t, errOf(acme.Client.CreateToken(ctx, client.TokenSpec{Name: "own", Role: client.RoleTenant, SignIn: p.Rule("sub", "*")})), client.CodeForbidden, "only an operator")
	for want, spoil := range map[string]func(*client.TokenSpec){
		"at least one claim":    func(s *client.TokenSpec) { s.SignIn.Claims = nil },
		"a name and a value":    func(s *client.TokenSpec) { s.SignIn.Claims["groups"] = " " },
		"https://host":          func(s *client.TokenSpec) { s.SignIn.Issuer = strings.Replace(p.URL, "https", "http", 1) },
		"before /.well-known":   func(s *client.TokenSpec) { s.SignIn.Issuer += "/.well-known/openid-configuration" },
		"calls itself":          func(s *client.TokenSpec) { s.SignIn.Issuer += "/" },
		"unknown authority":     func(s *client.TokenSpec) { s.SignIn.IssuerCA = "" },
		"certificates in PEM":   func(s *client.TokenSpec) { s.SignIn.IssuerCA = "ca.pem" },
		"provider's client":     func(s *client.TokenSpec) { s.SignIn.ClientID = "" },
		"from a minute to a da": func(s *client.TokenSpec) { s.SignIn.TokenTTLSeconds = 90_000 },
		"no join tokens":        func(s *client.TokenSpec) { s.Role = client.RoleHostJoin },
		"needs a name":          func(s *client.TokenSpec) { s.Name = "" },
	} {
		spec := client.TokenSpec{Name: "ops", Role: client.RoleOperator, SignIn: p.Rule("groups", "ops")}
		spoil(&spec)
		refusal(t, errOf(c.Operator.CreateToken(ctx, spec)), client.CodeInvalid, want)
	}
	refusal(t, errOf(c.Operator.CreateToken(ctx, client.TokenSpec{Name: "CI", Role: client.RoleOperator, SignIn: p.Rule("sub", "x")})), client.CodeNameTaken)

	secret := client.NewSecret()
	must(c.Operator.CreateToken(ctx, client.TokenSpec{Name: "ops", Role: client.RoleOperator, SignIn: p.Rule("sub", "x"), SecretSHA256: fmt.Sprintf("%x", model.HashToken(secret))}))
	if got := send(t, c, secret, "GET /v1/whoami", ""); got.status != http.StatusUnauthorized {
		t.Errorf("a rule's secret gets %d", got.status)
	}
	refusal(t, errOf(c.Operator.Revoke(ctx, must(c.Operator.WhoAmI(ctx)).ID, client.RevokeOptions{KeepChildren: true})), client.CodeConflict, "last operator token")
	if rules := must(client.All(c.Operator.SignInRules(ctx))); !slices.EqualFunc(rules, []string{"ci", "ops"}, func(r client.Token, name string) bool { return r.Name == name }) {
		t.Errorf("the rules are %+v", rules)
	}
}

func TestARetryThatAddsASignInRuleGetsThatRule(t *testing.T) {
	c, _, p, _ := withProvider(t)
	spec := string(must(json.Marshal(client.TokenSpec{Name: "ops", Role: client.RoleOperator, SignIn: p.Rule("groups", "ops")})))
	add := func() answer {
		return send(t, c, c.Access.Token, "POST /v1/tokens", spec, "Idempotency-Key", "add-ops")
	}
	if first, again := add(), add(); first.status >= 300 || again.status != first.status || again.body != first.body {
		t.Errorf("the answer is %d %s, and then %d %s", first.status, first.body, again.status, again.body)
	}
}
