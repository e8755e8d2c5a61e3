package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

func TestAnIDTokenSignsInOnceThroughLoadsAndRestores(t *testing.T) {
	s, own := New(), model.HashToken("own")
	s.Apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: own, Revision: revision.Current}})
	operator, now, secrets := s.Authenticate(own, 0).ID, model.Time(0).Add(time.Hour), 0
	run := func(c apply.Command) model.Result {
		c.At = now
		check, result := watchTrail(t, s, &c), s.Apply(&c)
		check(result.Records)
		s = reload(t, s)
		return result
	}
	spec := &model.SignInRule{Issuer: "https://id.example", ClientID: "c", Claims: []model.Claim{{Name: "sub", Pattern: "*"}}, Life: time.Hour}
	rule := run(apply.Command{Actor: operator, CreateToken: &apply.CreateToken{Name: "ops", Role: model.RoleOperator, Parent: operator, SignIn: spec}}).Token
	signIn := func(identity string, age time.Duration) apply.Command {
		secrets++
		return apply.Command{Actor: rule, SignIn: &apply.SignIn{Identity: model.HashToken(identity), Age: age, Left: time.Minute, Name: "alice", Hash: model.HashToken(fmt.Sprint(secrets))}}
	}
	works := func(c apply.Command) bool { return run(c).Err == nil }

	first := signIn("first", 0)
	token := run(first).Token
	equal(t, "the token's end", s.Token(token).Expires, now.Add(time.Hour))
	equal(t, "the token of a retry", run(first).Token, token)
	equal(t, "a replay works", works(signIn("first", 0)), false)
	run(apply.Command{Actor: token, RevokeToken: &apply.RevokeToken{Token: token}})
	equal(t, "a retry works after a logout", works(first), false)

	asOperator := signIn("second", 0)
	asOperator.Actor = operator
	equal(t, "another token signs somebody in", works(asOperator), false)
	equal(t, "the rule acts as an operator", works(apply.Command{Actor: rule, CreateTenant: &apply.CreateTenant{Name: "acme"}}), false)

	now = now.Add(2 * time.Minute)
	equal(t, "another ID token works", works(signIn("second", time.Minute)), true)
	equal(t, "a replay works that was checked just before its end", works(signIn("first", 0)), false)
	now = now.Add(time.Hour)
	run(signIn("third", 0))
	equal(t, "ID tokens that are remembered", len(s.AllSpentIdentities()), 1)

	equal(t, "one works that a date which is ahead makes old", works(signIn("misdated", 30*time.Minute)), true)
	now = now.Add(29 * time.Minute)
	run(signIn("another", 0))
	equal(t, "it works again by the mended date", works(signIn("misdated", 29*time.Minute)), false)

	run(apply.Command{Restore: &apply.Restore{Epoch: 2}})
	now = now.Add(time.Minute)
	// Its provider's clock may be five minutes ahead, so it may have been traded just before the restore.
	equal(t, "one that is dated a little after a restore works", works(signIn("ahead", -4*time.Minute)), false)
	now = now.Add(4*time.Minute + 2*time.Second)
	equal(t, "a new ID token works after a restore", works(signIn("fourth", time.Second)), true)
	equal(t, "one from before it works", works(signIn("fifth", 6*time.Minute)), false)
}
