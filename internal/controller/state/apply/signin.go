package apply

import (
	"fmt"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// SignIn trades an ID token for a token. Its actor is a sign-in rule, against which the submitter has verified the ID token.
type SignIn struct {
	// Identity is as in model.SpentIdentity.
	Identity [32]byte `cbor:"1,keyasint"`
	// Age and Left say how long ago it was issued, and how long it lasts yet.
	Age  time.Duration `cbor:"2,keyasint"`
	Left time.Duration `cbor:"3,keyasint"`
	// Name is for people, and may change hands. Subject is the provider's own id.
	Name    string   `cbor:"4,keyasint"`
	Subject string   `cbor:"5,keyasint"`
	Hash    [32]byte `cbor:"6,keyasint"` // of the new token
}

const (
	// spentMargin covers the way from the check of an ID token to the log.
	spentMargin = 10 * time.Minute
	// forgottenAtOnce is more than a sign-in adds, so those that have ended do not pile up.
	forgottenAtOnce = 16
)

// Redeemed returns the token that an earlier attempt has made, or a refusal if the ID token is spent, or neither.
func (c *SignIn) Redeemed(s *store.View, rule *model.Token, now model.Time) (*model.Token, *model.Error) {
	spent := s.SpentIdentity(c.Identity)
	if t := s.TokenWithHash(c.Hash); spent != nil && t != nil && t.ID == spent.For && t.Maker == rule.ID {
		return t, nil
	}
	switch forgotten := s.IdentitiesForgotten(); {
	case s.CheckClock() != nil:
		return nil, s.CheckClock()
	case spent != nil:
		return nil, model.Refuse(model.CodeUnauthenticated, "", "the ID token has been used, and each signs in only once; get another from the provider")
	case forgotten != 0 && now.Add(-c.Age) <= forgotten.Add(model.IdentityLead):
		return nil, model.Refuse(model.CodeUnauthenticated, "", "the ID token may be older than a restore of the cluster, which has forgotten whether it was used; get another from the provider after %s",
			s.Calendar().Date(forgotten.Add(model.IdentityLead+time.Second)))
	}
	return nil, nil
}

func (w *write) signIn(c *SignIn) *model.Error {
	rule := w.actor
	if t, err := c.Redeemed(w.View, rule, w.at); err != nil {
		return err
	} else if t != nil {
		w.result.Token = t.ID
		return nil
	}
	if err := w.checkRoomForToken(rule.Tenant, c.Hash); err != nil {
		return err
	}
	t := w.mintToken(model.Token{Name: c.Name, Role: rule.Role, Tenant: rule.Tenant, Hash: c.Hash, Expires: rule.Caps(w.at.Add(rule.SignIn.Life)), Maker: rule.ID, Parent: rule.ID, Scope: rule.Scope})
	w.ForgetSpentIdentities(w.at, forgottenAtOnce)
	// The date by which it was checked may be ahead, and be mended later. So it is remembered for its whole life, whatever seemed to be left.
	w.StoreSpentIdentity(&model.SpentIdentity{Sum: c.Identity, Until: w.at.Add(c.Age + c.Left + model.IdentityLead + spentMargin), For: t.ID})
	w.record(t.Tenant, fmt.Sprintf("sign in with %s, as the subject %q of %s", t, c.Subject, rule.SignIn.Issuer))
	return nil
}

// checkSignInRule is for a new token, which need not be one. Only an operator may have controllers call an address.
func (w *write) checkSignInRule(c *CreateToken, name string) *model.Error {
	switch {
	case c.SignIn == nil:
	case w.actor.Role != model.RoleOperator:
		return model.Refuse(model.CodeForbidden, "sign_in", "only an operator can add a sign-in rule")
	case c.Role.Joins():
		return model.Refuse(model.CodeInvalid, "role", "a sign-in rule gives tokens of operators or of tenants, and no join tokens")
	case w.SignInRule(name) != nil:
		return model.Refuse(model.CodeNameTaken, "name", "there is a sign-in rule called %s already", w.SignInRule(name).Name)
	}
	return nil
}

// forgetIdentities follows a restore, after which the time may not be known until the clock has started again.
func (w *write) forgetIdentities(restoring bool) {
	w.Settings().IdentitiesForgotten, w.Settings().ForgetsIdentities = w.at, restoring
}
