package model

import "time"

// SignInRule says whom an OpenID Connect provider must vouch for. A token that has one has no secret that works.
// Those who match get a token that descends from it, with its rights, so whatever ends or suspends a token does the same to a rule.
type SignInRule struct {
	Issuer string `cbor:"1,keyasint"`
	// IssuerCA is PEM. If it is empty, the controller's own system says whom to trust.
	IssuerCA     string `cbor:"2,keyasint,omitempty"`
	ClientID     string `cbor:"3,keyasint"`
	ClientSecret string `cbor:"4,keyasint,omitempty"`
	// Claims must all match. There is at least one, since anybody can have an account at a public provider.
	Claims []Claim `cbor:"5,keyasint"`
	// Scopes are asked for in a browser, beside the standard ones.
	Scopes []string `cbor:"6,keyasint,omitempty"`
	// Life is that of each token that it gives.
	Life time.Duration `cbor:"7,keyasint"`
}

// Claim is a condition on an ID token. A * in its Pattern stands for any text.
type Claim struct {
	Name    string `cbor:"1,keyasint"`
	Pattern string `cbor:"2,keyasint"`
}

func (c Claim) String() string { return c.Name + "=" + c.Pattern }

// The bounds of signing in.
const (
	DefaultSignInLife, ShortestSignInLife, LongestSignInLife = time.Hour, time.Minute, 24 * time.Hour
	// LongestIdentityLife bounds how long an ID token must be remembered.
	LongestIdentityLife = 24 * time.Hour
	// IdentityLead is how far a provider's clock may lead the cluster's. go-oidc allows as much for nbf.
	IdentityLead = 5 * time.Minute
	MaxClaims    = 16
)

// AddValues gives the trail all but the secret. The rule may be nil.
func (r *SignInRule) AddValues(out Values) {
	if r != nil {
		out.Text("issuer", r.Issuer)
		out.Flag("issuer_ca", r.IssuerCA != "")
		out.Text("client_id", r.ClientID)
		out.Flag("client_secret", r.ClientSecret != "")
		out.Text("claims", Joined(r.Claims))
		out.Text("scopes", Joined(r.Scopes))
		out.Number("token_ttl_seconds", int(r.Life/time.Second))
	}
}

// SpentIdentity is an ID token that has been traded, and that may not have expired yet.
type SpentIdentity struct {
	// Sum is that of its claims. Its signature and its encoding can be altered without the provider's key.
	Sum   [32]byte `cbor:"1,keyasint"`
	Until Time     `cbor:"2,keyasint"`
	// For is the token that it has got, which may be gone.
	For TokenID `cbor:"3,keyasint"`
}
