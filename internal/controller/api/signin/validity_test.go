package signin

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func wantRefusal(t *testing.T, name string, err error, refusal string) {
	t.Helper()
	if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
		t.Errorf("%s: got %v, want %q", name, err, refusal)
	}
}

func TestNotAllThatTheIssuerSignsForTheClientIsItsIDToken(t *testing.T) {
	const plain = `{"typ": "JWT"}`
	for name, c := range map[string]struct {
		header         string
		said           claims
		named, refusal string
	}{
		"plain":                             {plain, nil, "sub", ""},
		"with no type":                      {`{}`, nil, "sub", ""},
		"with a media type":                 {`{"typ": "application/jwt"}`, nil, "sub", ""},
		"Keycloak's":                        {plain, claims{"typ": "ID", "azp": "own"}, "sub", ""},
		"Cognito's":                         {plain, claims{"token_use": "id"}, "sub", ""},
		"a job's, which names the job":      {plain, claims{"sub": "job", "azp": "job"}, "sub", ""},
		"held by one that the rule names":   {plain, claims{"azp": "other"}, "azp", ""},
		"held by another":                   {plain, claims{"sub": "s", "azp": "other"}, "sub", `the client "other"`},
		"Keycloak's access token":           {plain, claims{"typ": "Bearer", "azp": "own"}, "sub", `"Bearer"`},
		"Cognito's access token":            {plain, claims{"token_use": "access"}, "sub", `"access"`},
		"an access token of RFC 9068":       {`{"typ": "at+jwt"}`, claims{"client_id": "own"}, "sub", `"at+jwt"`},
		"an access token that has no type":  {plain, claims{"client_id": "wiki"}, "azp", `the client "wiki"`},
		"Okta's access token":               {`{}`, claims{"cid": "wiki"}, "sub", `the client "wiki"`},
		"the notice of a logout":            {plain, claims{"events": map[string]any{"http://schemas.openid.net/event/backchannel-logout": nil}}, "sub", "event"},
		"in a form whose header is unclear": {``, nil, "sub", "three parts"},
	} {
		rule := &model.SignInRule{ClientID: "own", Claims: []model.Claim{{Name: c.named, Pattern: "*"}}}
		wantRefusal(t, name, c.said.checkKind(headerOf(base64.RawURLEncoding.EncodeToString([]byte(c.header))+".."), rule), c.refusal)
	}
}

func TestAnIDTokensTimesMustBePlausibleAndUnambiguous(t *testing.T) {
	now := time.Unix(1e9, 0)
	for name, c := range map[string]struct {
		said         claims
		issued, ends time.Duration
		refusal      string
	}{
		"plain":                            {claims{"aud": "own"}, 0, time.Hour, ""},
		"from a clock that is a bit ahead": {nil, time.Minute, time.Hour, ""},
		"from the future":                  {nil, time.Hour, 2 * time.Hour, "clock"},
		"for a whole day":                  {nil, 0, 24 * time.Hour, ""},
		"in the last hour of a week":       {nil, -167 * time.Hour, time.Hour, "over a day"},
		"with a second audience":           {claims{"aud": "wiki", "AUD": "own"}, 0, time.Hour, `"AUD"`},
		"with a second end":                {claims{"exp": 1, "Exp": 2e9}, 0, time.Hour, `"Exp"`},
	} {
		token := &oidc.IDToken{Subject: "s", IssuedAt: now.Add(c.issued), Expiry: now.Add(c.ends)}
		wantRefusal(t, name, c.said.checkValidity(token, now), c.refusal)
	}
}
