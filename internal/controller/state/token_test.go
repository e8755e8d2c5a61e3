package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func (f *fixture) child(parent model.TokenID, name string, expires model.Time) model.TokenID {
	return f.must(apply.Command{Actor: parent, CreateToken: &apply.CreateToken{Name: name, Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken(name), Expires: expires, Parent: parent}}).Token
}

func TestAnExpiredTokenGoesWithItsDescendants(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	ended, valid := f.child(f.operator, "ended", f.now+100), f.child(f.operator, "valid", f.now+100)
	f.child(f.child(ended, "child", f.now+100), "grandchild", f.now+100)
	f.Live = reload(t, f.Live)
	f.must(apply.Command{Expired: []model.TokenID{ended, f.operator, ended}})
	equal(t, "left", len(f.TokensOwnedBy(f.tenant)) == 1 && f.Token(valid) != nil && f.Token(f.operator) != nil, true)
}

func TestTheTrailNamesEveryRevokedToken(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	leaked := f.child(f.operator, "leaked", 0)
	for i := range 12 {
		f.child(leaked, fmt.Sprint("child-", i), 0)
	}
	r := f.must(apply.Command{RevokeToken: &apply.RevokeToken{Token: leaked, Children: model.RevokeChildren}})
	equal(t, "children named", strings.Count(r.Records[0].What, "child-"), 12)
}

func TestAChildCannotTakeItsMakersPlace(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	leaked := f.child(f.operator, "leaked", 0)
	child := f.child(leaked, "child", 0)
	r := f.must(apply.Command{Actor: child, RevokeToken: &apply.RevokeToken{Token: leaked, Children: model.KeepChildren}})
	equal(t, "the trail says so", strings.Contains(r.Records[0].What, "keep the tokens"), true)
	f.Live = reload(t, f.Live)
	f.refused(apply.Command{Actor: child, CreateToken: &apply.CreateToken{Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken("leaked"), Parent: child}}, model.CodeConflict, "revoked")
}

func TestATokensLifeCountsFromItsPlaceInTheLog(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	create := func(actor model.TokenID, name string, life time.Duration) *model.Token {
		byAFastClock := f.now + model.Time((48 * time.Hour).Milliseconds())
		return f.Token(f.must(apply.Command{Actor: actor, CreateToken: &apply.CreateToken{Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken(name), Expires: byAFastClock, Life: life}}).Token)
	}
	lent := create(f.operator, "lent", time.Minute)
	equal(t, "its life", lent.Expires-lent.Created, 60_000)
	equal(t, "its child's end", create(lent.ID, "child", time.Hour).Expires, lent.Expires)
}

func TestATokenGetsTheLifeThatWasAskedForOrIsRefused(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	shift := f.must(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleOperator, Hash: model.HashToken("shift"), Life: 8 * time.Hour}}).Token
	create := func(name string, independent bool) apply.Command {
		return apply.Command{Actor: shift, CreateToken: &apply.CreateToken{
			Name: name, Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken(name), Parent: shift, Life: 720 * time.Hour, ExactLife: true, Independent: independent,
		}}
	}
	f.refused(create("cut", false), model.CodeForbidden, "expires at", "independent")
	customer := f.Token(f.must(create("customer", true)).Token)
	equal(t, "its life", customer.Expires-customer.Created, model.Time((720 * time.Hour).Milliseconds()))

	byTenant, forOperator := create("x", true), create("y", true)
	byTenant.Actor, forOperator.CreateToken.Role, forOperator.CreateToken.Tenant = customer.ID, model.RoleOperator, 0
	f.refused(byTenant, model.CodeForbidden, "only an operator")
	f.refused(forOperator, model.CodeForbidden, "only for a tenant")

	expired := reload(t, f.Live)
	expired.Apply(&apply.Command{Expired: []model.TokenID{shift}})
	equal(t, "it outlasts its maker", expired.Token(shift) == nil && expired.Token(customer.ID) != nil, true)
	r := f.must(apply.Command{RevokeToken: &apply.RevokeToken{Token: shift, Children: model.RevokeChildren}})
	equal(t, "it stays, and is named", f.Token(customer.ID) != nil && len(r.Revoked) == 1 && r.Independent[0].ID == customer.ID, true)
}

func (f *fixture) briefOperator(parent model.TokenID, name string) model.TokenID {
	return f.must(apply.Command{Actor: parent, CreateToken: &apply.CreateToken{Role: model.RoleOperator, Hash: model.HashToken(name), Parent: parent, Life: time.Hour}}).Token
}

func (f *fixture) independent(parent model.TokenID) model.TokenID {
	return f.must(apply.Command{Actor: parent, CreateToken: &apply.CreateToken{
		Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken("independent"), Parent: parent, Life: 720 * time.Hour, ExactLife: true, Independent: true,
	}}).Token
}

func TestARevocationNamesAnIndependentTokenThatWasMadeThroughOthersSinceGone(t *testing.T) {
	for name, end := range map[string]func(first, second model.TokenID) apply.Command{
		"revoked": func(first, _ model.TokenID) apply.Command {
			return apply.Command{RevokeToken: &apply.RevokeToken{Token: first, Children: model.RevokeChildren}}
		},
		"replaced": func(_, second model.TokenID) apply.Command {
			return apply.Command{RevokeToken: &apply.RevokeToken{Token: second, Children: model.KeepChildren}}
		},
		"expired": func(first, second model.TokenID) apply.Command {
			return apply.Command{Expired: []model.TokenID{second, first}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, "10.0.0.0/24")
			leaked := f.briefOperator(f.operator, "leaked")
			first := f.briefOperator(leaked, "first")
			second := f.briefOperator(first, "second")
			hidden := f.independent(second)
			f.must(end(first, second))
			r := f.must(apply.Command{RevokeToken: &apply.RevokeToken{Token: leaked, Children: model.RevokeChildren}})
			equal(t, "it stays, and is named", f.Token(hidden) != nil && len(r.Independent) == 1 && r.Independent[0].ID == hidden, true)
		})
	}
}

func TestTheReplacementOfAnIndependentTokenIsIndependent(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	shift := f.briefOperator(f.operator, "shift")
	customer := f.independent(shift)
	next := f.child(customer, "next", f.Token(customer).Expires)
	f.must(apply.Command{Actor: next, RevokeToken: &apply.RevokeToken{Token: customer, Children: model.KeepChildren}})

	expired := reload(t, f.Live)
	expired.Apply(&apply.Command{Expired: []model.TokenID{shift}})
	equal(t, "it outlasts the operator's token", expired.Token(shift) == nil && expired.Token(next) != nil, true)
	r := f.must(apply.Command{RevokeToken: &apply.RevokeToken{Token: shift, Children: model.RevokeChildren}})
	equal(t, "it stays, and is named", f.Token(next) != nil && len(r.Independent) == 1, true)
}

func TestOnlyTheLogsTimeConfirmsAnExpiry(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	token := f.child(f.operator, "brief", f.now+100)
	equal(t, "early", f.run(apply.Command{ConfirmExpiry: token}).Err.Code, model.CodeConflict)
	f.now += 100
	f.must(apply.Command{ConfirmExpiry: token})
	equal(t, "the token", f.Token(token), nil)
}

func BenchmarkOneExpiryAmongManyTokens(b *testing.B) {
	f := newFixture(b, 1, "10.0.0.0/24")
	mint := func(i int) {
		f.txn.StoreToken(&model.Token{ID: model.TokenID(i + 1), Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken(fmt.Sprint(i)), Expires: 1, Parent: f.operator})
	}
	for i := range 100_000 {
		mint(i)
	}
	for b.Loop() {
		f.Apply(&apply.Command{Expired: []model.TokenID{1}})
		mint(0)
	}
}

func TestOnlyRootMakesATokenWithNoToken(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	create := apply.Command{RootToken: &apply.RootToken{Name: "root", Hash: model.HashToken("root"), Controller: "ctl-1"}}
	f.refused(create, model.CodeForbidden)
	f.operator = 0 // so that the fixture names no actor
	first := f.must(create)
	equal(t, "its role", f.Token(first.Token).Role, model.RoleOperator)
	equal(t, "the trail names the machine", strings.Contains(first.Records[0].What, "root on controller ctl-1"), true)
	equal(t, "a retry's token", f.must(create).Token, first.Token)
	create.RootToken.Hash = model.HashToken("operator")
	equal(t, "another token's secret", f.run(create).Err.Code, model.CodeConflict)
}
