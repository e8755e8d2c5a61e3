package signin

import (
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
)

func TestNotAllThatTheIssuerSignsForTheClientIsItsIDToken(t *testing.T) {
	now := time.Unix(1e9, 0)
	for name, c := range map[string]struct {
		audience     string
		said         claims
		issued, ends time.Duration
		refusal      string
	}{
		"plain":                            {"own", nil, 0, time.Hour, ""},
		"for several, with no holder":      {"own other", nil, 0, time.Hour, ""},
		"for several, held by the client":  {"own other", claims{"azp": "own"}, 0, time.Hour, ""},
		"a job's, which names the job":     {"own", claims{"azp": "job"}, 0, time.Hour, ""},
		"for several, held by another":     {"own other", claims{"azp": "other"}, 0, time.Hour, `the client "other"`},
		"the notice of a logout":           {"own", claims{"events": map[string]any{"http://schemas.openid.net/event/backchannel-logout": nil}}, 0, time.Hour, "event"},
		"from a clock that is a bit ahead": {"own", nil, time.Minute, time.Hour, ""},
		"from the future":                  {"own", nil, time.Hour, 2 * time.Hour, "clock"},
		"for a whole day":                  {"own", nil, 0, 24 * time.Hour, ""},
		"in the last hour of a week":       {"own", nil, -167 * time.Hour, time.Hour, "over a day"},
	} {
		token := &oidc.IDToken{Subject: "s", Audience: strings.Fields(c.audience), IssuedAt: now.Add(c.issued), Expiry: now.Add(c.ends)}
		if err := c.said.checkValidity(token, "own", now); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		}
	}
}
