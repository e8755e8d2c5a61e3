package state

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func (f *fixture) child(parent TokenID, name string, expires Time) TokenID {
	return f.must(Command{Actor: parent, CreateToken: &CreateToken{Name: name, Role: RoleTenant, Tenant: f.tenant, Hash: HashToken(name), Expires: expires, Parent: parent}}).Token
}

func TestAnExpiredTokenGoesWithItsDescendants(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	ended, valid := f.child(f.operator, "ended", f.now+100), f.child(f.operator, "valid", f.now+100)
	f.child(f.child(ended, "child", f.now+100), "grandchild", f.now+100)
	f.State = reload(t, f.State)
	f.must(Command{Expired: []TokenID{ended, f.operator, ended}})
	equal(t, "left", len(f.tokensOwnedBy(f.tenant)) == 1 && f.Token(valid) != nil && f.Token(f.operator) != nil, true)
}

func TestTheTrailNamesEveryRevokedToken(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	leaked := f.child(f.operator, "leaked", 0)
	for i := range 12 {
		f.child(leaked, fmt.Sprint("child-", i), 0)
	}
	r := f.must(Command{RevokeToken: &RevokeToken{Token: leaked, Children: RevokeChildren}})
	equal(t, "children named", strings.Count(r.Records[0].What, "child-"), 12)
}

func TestAChildCannotTakeItsMakersPlace(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	leaked := f.child(f.operator, "leaked", 0)
	child := f.child(leaked, "child", 0)
	r := f.must(Command{Actor: child, RevokeToken: &RevokeToken{Token: leaked, Children: KeepChildren}})
	equal(t, "the trail says so", strings.Contains(r.Records[0].What, "keep the tokens"), true)
	f.State = reload(t, f.State)
	f.refused(Command{Actor: child, CreateToken: &CreateToken{Role: RoleTenant, Tenant: f.tenant, Hash: HashToken("leaked"), Parent: child}}, CodeConflict, "revoked")
}

func TestATokensLifeCountsFromItsPlaceInTheLog(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	create := func(actor TokenID, name string, life time.Duration) *Token {
		byAFastClock := f.now + Time((48 * time.Hour).Milliseconds())
		return f.Token(f.must(Command{Actor: actor, CreateToken: &CreateToken{Role: RoleTenant, Tenant: f.tenant, Hash: HashToken(name), Expires: byAFastClock, Life: life}}).Token)
	}
	lent := create(f.operator, "lent", time.Minute)
	equal(t, "its life", lent.Expires-lent.Created, 60_000)
	equal(t, "its child's end", create(lent.ID, "child", time.Hour).Expires, lent.Expires)
}

func TestATokenGetsTheLifeThatWasAskedForOrIsRefused(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	shift := f.must(Command{CreateToken: &CreateToken{Role: RoleOperator, Hash: HashToken("shift"), Life: 8 * time.Hour}}).Token
	create := func(name string, independent bool) Command {
		return Command{Actor: shift, CreateToken: &CreateToken{
			Name: name, Role: RoleTenant, Tenant: f.tenant, Hash: HashToken(name), Parent: shift, Life: 720 * time.Hour, ExactLife: true, Independent: independent,
		}}
	}
	f.refused(create("cut", false), CodeForbidden, "expires at", "independent")
	customer := f.Token(f.must(create("customer", true)).Token)
	equal(t, "its life", customer.Expires-customer.Created, Time((720 * time.Hour).Milliseconds()))

	byTenant, forOperator := create("x", true), create("y", true)
	byTenant.Actor, forOperator.CreateToken.Role, forOperator.CreateToken.Tenant = customer.ID, RoleOperator, 0
	f.refused(byTenant, CodeForbidden, "only an operator")
	f.refused(forOperator, CodeForbidden, "only for a tenant")

	expired := reload(t, f.State)
	expired.Apply(&Command{Expired: []TokenID{shift}})
	equal(t, "it outlasts its maker", expired.Token(shift) == nil && expired.Token(customer.ID) != nil, true)
	r := f.must(Command{RevokeToken: &RevokeToken{Token: shift, Children: RevokeChildren}})
	equal(t, "it stays, and is named", f.Token(customer.ID) != nil && len(r.Revoked) == 1 && r.Independent[0].ID == customer.ID, true)
}

func (f *fixture) briefOperator(parent TokenID, name string) TokenID {
	return f.must(Command{Actor: parent, CreateToken: &CreateToken{Role: RoleOperator, Hash: HashToken(name), Parent: parent, Life: time.Hour}}).Token
}

func (f *fixture) independent(parent TokenID) TokenID {
	return f.must(Command{Actor: parent, CreateToken: &CreateToken{
		Role: RoleTenant, Tenant: f.tenant, Hash: HashToken("independent"), Parent: parent, Life: 720 * time.Hour, ExactLife: true, Independent: true,
	}}).Token
}

func TestARevocationNamesAnIndependentTokenThatWasMadeThroughOthersSinceGone(t *testing.T) {
	for name, end := range map[string]func(first, second TokenID) Command{
		"revoked": func(first, _ TokenID) Command {
			return Command{RevokeToken: &RevokeToken{Token: first, Children: RevokeChildren}}
		},
		"replaced": func(_, second TokenID) Command {
			return Command{RevokeToken: &RevokeToken{Token: second, Children: KeepChildren}}
		},
		"expired": func(first, second TokenID) Command { return Command{Expired: []TokenID{second, first}} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, "10.0.0.0/24")
			leaked := f.briefOperator(f.operator, "leaked")
			first := f.briefOperator(leaked, "first")
			second := f.briefOperator(first, "second")
			hidden := f.independent(second)
			f.must(end(first, second))
			r := f.must(Command{RevokeToken: &RevokeToken{Token: leaked, Children: RevokeChildren}})
			equal(t, "it stays, and is named", f.Token(hidden) != nil && len(r.Independent) == 1 && r.Independent[0].ID == hidden, true)
		})
	}
}

func TestTheReplacementOfAnIndependentTokenIsIndependent(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	shift := f.briefOperator(f.operator, "shift")
	customer := f.independent(shift)
	next := f.child(customer, "next", f.Token(customer).Expires)
	f.must(Command{Actor: next, RevokeToken: &RevokeToken{Token: customer, Children: KeepChildren}})

	expired := reload(t, f.State)
	expired.Apply(&Command{Expired: []TokenID{shift}})
	equal(t, "it outlasts the operator's token", expired.Token(shift) == nil && expired.Token(next) != nil, true)
	r := f.must(Command{RevokeToken: &RevokeToken{Token: shift, Children: RevokeChildren}})
	equal(t, "it stays, and is named", f.Token(next) != nil && len(r.Independent) == 1, true)
}

func TestOnlyTheLogsTimeConfirmsAnExpiry(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	token := f.child(f.operator, "brief", f.now+100)
	equal(t, "early", f.run(Command{ConfirmExpiry: token}).Err.Code, CodeConflict)
	f.now += 100
	f.must(Command{ConfirmExpiry: token})
	equal(t, "the token", f.Token(token), nil)
}

func BenchmarkOneExpiryAmongManyTokens(b *testing.B) {
	f := newFixture(b, 1, "10.0.0.0/24")
	mint := func(i int) {
		f.storeToken(&Token{ID: TokenID(i + 1), Role: RoleTenant, Tenant: f.tenant, Hash: HashToken(fmt.Sprint(i)), Expires: 1, Parent: f.operator})
	}
	for i := range 100_000 {
		mint(i)
	}
	for b.Loop() {
		f.Apply(&Command{Expired: []TokenID{1}})
		mint(0)
	}
}

func TestOnlyRootMakesATokenWithNoToken(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	create := Command{RootToken: &RootToken{Name: "root", Hash: HashToken("root"), Controller: "ctl-1"}}
	f.refused(create, CodeForbidden)
	f.operator = 0 // so that the fixture names no actor
	first := f.must(create)
	equal(t, "its role", f.Token(first.Token).Role, RoleOperator)
	equal(t, "the trail names the machine", strings.Contains(first.Records[0].What, "root on controller ctl-1"), true)
	equal(t, "a retry's token", f.must(create).Token, first.Token)
	create.RootToken.Hash = HashToken("operator")
	equal(t, "another token's secret", f.run(create).Err.Code, CodeConflict)
}
