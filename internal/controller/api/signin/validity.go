package signin

import (
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// checkValidity has the checks that go-oidc leaves to its caller.
func (c claims) checkValidity(token *oidc.IDToken, clientID string, now time.Time) error {
	holder, _ := c["azp"].(string)
	_, isEvent := c["events"].(map[string]any)
	switch {
	case token.Subject == "" || token.IssuedAt.IsZero():
		return refuse("the ID token lacks sub or iat, which OpenID Connect requires")
	case len(token.Audience) > 1 && holder != "" && holder != clientID: // With one audience, azp may name the job that has asked for it.
		return refuse("the ID token was issued to the client %.200q, and not to %s", holder, clientID)
	case isEvent:
		return refuse("that is the notice of an event, such as a logout, and no ID token")
	case token.IssuedAt.Sub(now) > model.IdentityLead: // It would pass for one that is newer than a restore.
		return refuse("the ID token is dated %s, which is yet to come: check the provider's clock, and the cluster's", token.IssuedAt.UTC().Format(time.RFC3339))
	case token.Expiry.Sub(token.IssuedAt) > model.LongestIdentityLife:
		return refuse("the ID token lasts for over a day; have the provider issue shorter ones")
	}
	return nil
}
