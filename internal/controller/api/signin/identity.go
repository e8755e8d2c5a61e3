package signin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func refuse(format string, args ...any) error {
	return frame.Fail(client.CodeUnauthorized, "", format, args...)
}

// verify returns all of a command but its Hash, if an ID token satisfies a rule. A nonce that is not empty must be the token's.
func (s routes) verify(ctx context.Context, known *oidc.Provider, rule *model.Token, raw, nonce string) (*apply.SignIn, error) {
	now := s.Date()
	token, err := known.Verifier(&oidc.Config{ClientID: rule.SignIn.ClientID, Now: func() time.Time { return now }}).Verify(ctx, raw)
	if expired, ok := errors.AsType[*oidc.TokenExpiredError](err); ok {
		return nil, refuse("the ID token expired at %s; get another from the provider", expired.Expiry.UTC().Format(time.RFC3339))
	}
	switch {
	case err != nil && strings.Contains(err.Error(), "fetching keys"): // go-oidc keeps only the text of that error
		return nil, s.unreached(rule, err)
	case err != nil:
		return nil, refuse("that is no ID token that %s has issued for the client %s (%.200s)", rule.SignIn.Issuer, rule.SignIn.ClientID, strings.TrimPrefix(err.Error(), "oidc: "))
	case nonce != "" && token.Nonce != nonce:
		return nil, refuse("the code comes from another attempt to sign in; sign in again")
	}
	var payload json.RawMessage
	var said claims
	_ = token.Claims(&payload) // Verify has decoded it.
	decoder := json.NewDecoder(bytes.NewReader(payload))
	decoder.UseNumber()
	if err := cmp.Or(decoder.Decode(&said), said.checkKind(headerOf(raw), rule.SignIn), said.checkValidity(token, now), said.satisfy(rule)); err != nil {
		return nil, err
	}
	return &apply.SignIn{
		Identity: sha256.Sum256(payload), Age: now.Sub(token.IssuedAt), Left: token.Expiry.Sub(now),
		Name: said.name(), Subject: model.Shorten(token.Subject, model.MaxTextLength),
	}, nil
}

// claims are those of an ID token.
type claims map[string]any

// find takes a name that is no claim's own into objects. Their names may have dots too, and the longest counts.
func (c claims) find(name string) any {
	if value, found := c[name]; found {
		return value
	}
	for dot := strings.LastIndex(name, "."); dot >= 0; dot = strings.LastIndex(name[:dot], ".") {
		if object, isObject := c[name[:dot]].(map[string]any); isObject {
			return claims(object).find(name[dot+1:])
		}
	}
	return nil
}

// values gives each element of a list.
func (c claims) values(name string) (texts []string) {
	value := c.find(name)
	list, isList := value.([]any)
	if !isList {
		list = []any{value}
	}
	for _, one := range list {
		switch one.(type) {
		case string, json.Number, bool:
			texts = append(texts, fmt.Sprint(one))
		}
	}
	return texts
}

// hasVerifiedEmail is false if the provider does not say, since at many anybody can claim any address.
func (c claims) hasVerifiedEmail() bool {
	return slices.Equal(c.values("email_verified"), []string{"true"})
}

// satisfy repeats only what the caller has shown, and not whom the rule would admit.
func (c claims) satisfy(rule *model.Token) error {
	for _, want := range rule.SignIn.Claims {
		var problem string
		switch have := c.values(want.Name); {
		case have == nil:
			problem = fmt.Sprintf("it has no claim %q; the operator may have to ask for it with a scope, or have the provider put it in ID tokens", want.Name)
		case !slices.ContainsFunc(have, func(text string) bool { return matches(want.Pattern, text) }):
			problem = fmt.Sprintf("its claim %q is %.200q", want.Name, strings.Join(have, ", "))
		case want.Name == "email" && !c.hasVerifiedEmail():
			problem = "the provider does not say that it has verified the email address"
		default:
			continue
		}
		return frame.Fail(client.CodeForbidden, "", "the sign-in rule %s does not admit this identity: %s", rule.Name, problem)
	}
	return nil
}

// matches lets each * stand for any text. Letter case counts.
func matches(pattern, text string) bool {
	parts := strings.Split(pattern, "*")
	if len(parts) == 1 {
		return text == pattern
	}
	text, ok := strings.CutPrefix(text, parts[0])
	for _, part := range parts[1 : len(parts)-1] {
		if ok {
			_, text, ok = strings.Cut(text, part)
		}
	}
	return ok && strings.HasSuffix(text, parts[len(parts)-1])
}

// name is what the trail calls the token. Users can often choose their other names, so only a verified address comes before the subject.
func (c claims) name() string {
	names := c.values("sub")
	if c.hasVerifiedEmail() {
		names = append(c.values("email"), names...)
	}
	for _, name := range names {
		// A name that is cut short could pass for another's, so it says so.
		if len(name) > model.MaxNameLength {
			name = model.Shorten(name, model.MaxNameLength-3) + "..."
		}
		if name, err := model.CleanText("", name, model.MaxNameLength); err == nil && name != "" {
			return name
		}
	}
	return ""
}
