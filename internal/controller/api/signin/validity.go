package signin

import (
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

var (
	// idTokenTypes are the words by which providers declare an ID token, in lower case. Any other declares something else, as at+jwt and Bearer do.
	idTokenTypes = []string{"jwt", "jose", "id", "id_token+jwt"}
	// holderClaims name the client to which a token was issued: in OpenID Connect, in RFC 9068, at Okta and at Microsoft.
	holderClaims = []string{"azp", "client_id", "cid", "appid"}
	// foldedClaims are those that go-oidc reads without regard to case.
	foldedClaims = []string{"iss", "sub", "aud", "exp", "iat", "nbf", "nonce"}
)

// headerOf is for a token that go-oidc has verified.
func headerOf(raw string) (header claims) {
	encoded, _, _ := strings.Cut(raw, ".")
	text, _ := base64.RawURLEncoding.DecodeString(encoded)
	_ = json.Unmarshal(text, &header) // checkKind refuses a token with none.
	return header
}

// checkKind refuses whatever else the issuer signs with the rule's client as an audience. Other applications hold such tokens.
func (c claims) checkKind(header claims, rule *model.SignInRule) error {
	if header == nil {
		return refuse("that is no ID token, which has three parts with dots between them")
	}
	if _, isEvent := c["events"].(map[string]any); isEvent {
		return refuse("that is the notice of an event, such as a logout, and no ID token")
	}
	for _, kind := range slices.Concat(header.values("typ"), c.values("typ"), c.values("token_use")) {
		if !slices.Contains(idTokenTypes, strings.TrimPrefix(strings.ToLower(kind), "application/")) {
			return refuse("that is a token of the type %.60q, and no ID token", kind)
		}
	}
	for _, name := range holderClaims {
		named := slices.ContainsFunc(rule.Claims, func(want model.Claim) bool { return want.Name == name })
		for _, holder := range c.values(name) {
			// A job that asks for a token about itself is its holder.
			if holder != rule.ClientID && holder != c["sub"] && !named {
				return refuse("the ID token was issued to the client %.200q, and not to %s; only a rule with the claim %s admits it", holder, rule.ClientID, name)
			}
		}
	}
	return nil
}

// checkValidity has the checks that go-oidc leaves to its caller.
func (c claims) checkValidity(token *oidc.IDToken, now time.Time) error {
	for name := range c {
		if slices.ContainsFunc(foldedClaims, func(known string) bool { return known != name && strings.EqualFold(known, name) }) {
			return refuse("the ID token has the claim %q, which differs from a standard one only in case", name)
		}
	}
	switch {
	case token.Subject == "" || token.IssuedAt.IsZero():
		return refuse("the ID token lacks sub or iat, which OpenID Connect requires")
	case token.IssuedAt.Sub(now) > model.IdentityLead: // It would pass for one that is newer than a restore.
		return refuse("the ID token is dated %s, which is yet to come: check the provider's clock, and the cluster's", token.IssuedAt.UTC().Format(time.RFC3339))
	case token.Expiry.Sub(token.IssuedAt) > model.LongestIdentityLife:
		return refuse("the ID token lasts for over a day; have the provider issue shorter ones")
	}
	return nil
}
