package signin

import (
	"cmp"
	"crypto/x509"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

const maxAuthorities = 32 << 10

// Compile checks a new rule, and that its provider answers. Only an operator may have a controller call an address.
func Compile(c *frame.Caller, spec *client.SignInRule) (*model.SignInRule, error) {
	if !c.IsOperator() || c.IsLocal() {
		return nil, frame.Fail(client.CodeForbidden, "sign_in", "only an operator can add a sign-in rule")
	}
	rule, err := parseRule(spec)
	if err != nil {
		return nil, err
	}
	_, err = newProvider(rule).describe()
	if other, ok := errors.AsType[*oidc.IssuerMismatchError](err); ok {
		return nil, invalid("issuer", "the provider calls itself %.200q, so give exactly that as the issuer", other.Discovered)
	} else if err != nil {
		return nil, invalid("issuer", "the controller finds no OpenID Connect provider at %s: %.300v", rule.Issuer, err)
	}
	return rule, nil
}

func invalid(field, format string, args ...any) error {
	return frame.Fail(client.CodeInvalid, "sign_in."+field, format, args...)
}

func parseRule(spec *client.SignInRule) (*model.SignInRule, error) {
	var unclean *model.Error
	clean := func(field, text string) string {
		text, err := model.CleanText("sign_in."+field, text, model.MaxTextLength)
		unclean = cmp.Or(unclean, err)
		return text
	}
	rule := &model.SignInRule{
		Issuer: clean("issuer", spec.Issuer), IssuerCA: spec.IssuerCA, ClientID: clean("client_id", spec.ClientID), ClientSecret: clean("client_secret", spec.ClientSecret),
		Life: cmp.Or(time.Duration(min(max(spec.TokenTTLSeconds, -1), 1<<30))*time.Second, model.DefaultSignInLife),
	}
	if len(spec.Claims) > model.MaxClaims || len(spec.Scopes) > model.MaxClaims {
		return nil, invalid("claims", "a rule can have %d claims, and as many scopes", model.MaxClaims)
	}
	for _, name := range slices.Sorted(maps.Keys(spec.Claims)) {
		rule.Claims = append(rule.Claims, model.Claim{Name: clean("claims", name), Pattern: clean("claims", spec.Claims[name])})
	}
	for _, scope := range spec.Scopes {
		rule.Scopes = append(rule.Scopes, strings.Fields(clean("scopes", scope))...)
	}
	switch issuer, err := url.Parse(rule.Issuer); {
	case unclean != nil:
		return nil, unclean
	case err != nil || issuer.Scheme != "https" || issuer.Host == "" || issuer.User != nil || issuer.RawQuery != "" || issuer.Fragment != "":
		return nil, invalid("issuer", "the issuer must be an address of the form https://host or https://host/path")
	case strings.Contains(issuer.Path, "/.well-known/"):
		return nil, invalid("issuer", "give the issuer itself, which is the part before /.well-known")
	case rule.ClientID == "":
		return nil, invalid("client_id", "give the id of the provider's client, which is the audience of its ID tokens")
	case rule.Claims == nil:
		return nil, invalid("claims", "name at least one claim, such as groups=ops, or else everybody with an account at the provider could sign in")
	case slices.ContainsFunc(rule.Claims, func(c model.Claim) bool { return c.Name == "" || c.Pattern == "" }):
		return nil, invalid("claims", "each claim needs a name and a value, as in groups=ops")
	case rule.Life < model.ShortestSignInLife || rule.Life > model.LongestSignInLife:
		return nil, invalid("token_ttl_seconds", "the tokens that a rule gives last from a minute to a day")
	case strings.Contains(rule.IssuerCA, "PRIVATE KEY"):
		return nil, invalid("issuer_ca", "that holds a private key; give only the certificates of the issuer's authorities")
	case rule.IssuerCA != "" && (len(rule.IssuerCA) > maxAuthorities || !x509.NewCertPool().AppendCertsFromPEM([]byte(rule.IssuerCA))):
		return nil, invalid("issuer_ca", "the issuer's authorities must be certificates in PEM, of %d KiB at most", maxAuthorities>>10)
	}
	return rule, nil
}
