package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// restoreClosed restores as `palisade restore` does by default, and goes on with the token that this makes.
func (f *fixture) restoreClosed() {
	secret := model.HashToken(fmt.Sprint("restorer", f.now))
	f.operator = f.must(apply.Command{Restore: &apply.Restore{Epoch: f.Ledger().Epoch() + 1, OperatorToken: secret, Revision: revision.Current}}).Token
	f.must(apply.Command{Suspend: &apply.Suspend{Spared: secret}})
	f.Live = reload(f.t, f.Live)
}

// rejoin ends the hold, and has every host acknowledge all.
func (f *fixture) rejoin() {
	f.must(apply.Command{Resume: &apply.Resume{Hosts: f.hostIDs}})
	for _, h := range f.hostIDs {
		f.join(h)
	}
	f.must(apply.Command{Rollout: &rollout.Command{Resume: true}})
	f.clear(id.Fleet, f.tenant)
}

func (f *fixture) groupsWithRulesAtHosts() (n int) {
	for range f.Ledger().Table(f.tenant).Groups() {
		n++
	}
	return n
}

func TestARestoreReopensNothingUntilTheOperatorSaysSo(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	f.change(createGroup("web", tcp(22, "0.0.0.0/0")), createVM("a", "web"))
	f.clear(f.tenant)
	former, tenant := f.operator, f.child(f.operator, "tenant", 0)
	join := f.must(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleJoinHost, Hash: model.HashToken("join"), Uses: 1, Expires: f.now + 1e6}}).Token
	for _, cidr := range []string{"192.168.1.0/24", "192.168.2.0/24"} {
		f.must(apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: prefix(cidr), Open: true}})
	}
	f.restoreClosed()

	equal(t, "what is suspended", f.Unreviewed(), model.Unreviewed{Tenants: 1, Hosts: 2, Tokens: 3, Networks: 2})
	opened := func() string {
		network, _ := f.Ledger().Network()
		return model.Joined(network.Outside.Opened)
	}
	equal(t, "the networks that hosts open", opened(), "")
	f.must(apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: prefix("192.168.2.0/23")}})
	f.refused(apply.Command{Resume: &apply.Resume{Networks: []policy.Prefix{prefix("192.168.2.0/24")}}}, model.CodeNotFound)
	f.must(apply.Command{Resume: &apply.Resume{Networks: []policy.Prefix{prefix("192.168.1.0/24")}}})
	equal(t, "those after the review", opened(), "192.168.1.0/24")
	equal(t, "a host is served", f.Admits(f.hostIDs[0], model.HashToken("host-0")), false)
	equal(t, "a token reads", f.Authenticate(model.HashToken("tenant"), f.now), nil)
	f.refused(apply.Command{Actor: former, CreateTenant: &apply.CreateTenant{Name: "x"}}, model.CodeUnauthenticated)
	f.refused(apply.Command{Actor: join, EnrolHost: &apply.EnrolHost{Name: "x", Capacity: model.Size{CPUs: 1, MemoryMiB: 1024}}}, model.CodeUnauthenticated)
	f.refused(apply.Command{RevokeToken: &apply.RevokeToken{Token: f.operator, Children: model.RevokeChildren}}, model.CodeConflict, "last operator")

	f.rejoin()
	equal(t, "a resumed host is served", f.Admits(f.hostIDs[0], model.HashToken("host-0")), true)
	equal(t, "groups with rules while the tenant is closed", f.groupsWithRulesAtHosts(), 0)
	f.must(apply.Command{Resume: &apply.Resume{Tokens: []model.TokenID{tenant}}})
	f.refused(apply.Command{Actor: tenant, Resume: &apply.Resume{Tenants: []id.Tenant{f.tenant}}}, model.CodeForbidden)
	f.refused(f.edits(change.Edit{Lift: &change.Lift{All: true}}), model.CodeForbidden, "restore")
	f.must(apply.Command{Actor: tenant, Change: &change.Change{Tenant: f.tenant, Edits: []change.Edit{removeRule("web", tcp(22, "0.0.0.0/0"))}}})

	resumed := f.must(apply.Command{Resume: &apply.Resume{Tenants: []id.Tenant{f.tenant}}})
	equal(t, "it is enforced at once", f.Enforced(f.tenant, resumed.Version), false)
	f.clear(f.tenant)
	equal(t, "groups with rules afterwards", f.groupsWithRulesAtHosts(), 1)
	equal(t, "what is left", f.Unreviewed(), model.Unreviewed{Tokens: 2})
}

func TestResumingATenantLiftsNoQuarantine(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"), change.Edit{Cut: &change.Cut{Reason: "unpaid"}})
	f.restoreClosed()
	f.restoreClosed() // from a backup that was taken during the review
	f.rejoin()
	f.must(apply.Command{Resume: &apply.Resume{Tenants: []id.Tenant{f.tenant}}})
	f.clear(f.tenant)
	tenant, _ := f.Tenant(f.tenant)
	equal(t, "the quarantines", fmt.Sprint(len(tenant.Quarantines), tenant.Quarantines[0].Reason), "1unpaid")
	equal(t, "groups with rules", f.groupsWithRulesAtHosts(), 0)

	f.restoreClosed()
	f.rejoin()
	f.change(change.Edit{Lift: &change.Lift{All: true}})
	f.clear(f.tenant)
	equal(t, "groups with rules after a lift alone", f.groupsWithRulesAtHosts(), 0)
}

// importedToken adds a token as the importer gives one whose maker an old release did not record.
func (f *fixture) importedToken(name string, tenant id.Tenant) model.TokenID {
	made := f.must(apply.Command{CreateToken: &apply.CreateToken{Name: name, Role: model.RoleTenant, Tenant: tenant, Hash: model.HashToken(name)}}).Token
	f.txn.MarkToken(f.Token(made), func(t *model.Token) { t.MakerUnknown = true })
	f.txn.Begin()
	return made
}

func TestATokenWithNoRecordedMakerDoesNotOutliveOneThatMayHaveMadeIt(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	other := f.newTenant("other")
	f.importedToken("older", f.tenant)
	leaked := f.importedToken("leaked", f.tenant)
	f.child(f.importedToken("old", f.tenant), "its-child", 0)
	kept := f.importedToken("kept", f.tenant)
	f.importedToken("neighbour", other)
	f.Live = reload(t, f.Live)
	equal(t, "listed", f.Unreviewed(), model.Unreviewed{OldTokens: 5})

	f.must(apply.Command{Resume: &apply.Resume{Tokens: []model.TokenID{kept}}})
	r := f.must(apply.Command{RevokeToken: &apply.RevokeToken{Token: leaked, Children: model.RevokeChildren}})
	var working []string
	for _, name := range []string{"operator", "older", "old", "its-child", "kept", "neighbour"} {
		if f.Authenticate(model.HashToken(name), f.now) != nil {
			working = append(working, name)
		}
	}
	equal(t, "the tokens that work", strings.Join(working, " "), "operator older kept neighbour")
	equal(t, "named in the answer", len(r.Suspended), 2)
}

func (f *fixture) shutOutTokens() string {
	var names []string
	for _, name := range []string{"honest", "leaked", "thief", "its-child", "plain"} {
		if token := f.TokenWithHash(model.HashToken(name)); token != nil && token.ShutOut {
			names = append(names, name)
		}
	}
	return strings.Join(names, " ")
}

func TestARestoreDoesNotHideWhichTokensARevocationShutsOut(t *testing.T) {
	for _, inReview := range []bool{false, true} {
		f := newFixture(t, 0, "10.0.0.0/24")
		honest, leaked := f.importedToken("honest", f.tenant), f.importedToken("leaked", f.tenant)
		thief := f.importedToken("thief", f.tenant)
		f.child(thief, "its-child", 0)
		f.child(f.operator, "plain", 0)
		if inReview {
			f.restoreClosed()
		}
		r := f.must(apply.Command{RevokeToken: &apply.RevokeToken{Token: leaked, Children: model.RevokeChildren}})
		equal(t, "named in the answer", len(r.Suspended), 2)
		f.restoreClosed()
		equal(t, "the tokens that are shut out", f.shutOutTokens(), "thief its-child")

		f.must(apply.Command{Resume: &apply.Resume{Tokens: []model.TokenID{honest, thief}}})
		equal(t, "those after the operator has named one", f.shutOutTokens(), "its-child")
		equal(t, "the makers that are unknown", fmt.Sprint(f.Token(honest).MakerUnknown, f.Token(thief).MakerUnknown), "true false")
	}
}

func TestTheUpgradeShutsOutTheTokensThatARevocationMayHaveSuspended(t *testing.T) {
	for inReview, want := range map[bool]string{false: "thief its-child plain", true: "thief its-child"} {
		f := &fixture{Live: New(), t: t}
		f.operator = f.must(apply.Command{Genesis: &apply.Genesis{Epoch: 7, Revision: revision.Release060}}).Token
		f.tenant = f.newTenant("acme")
		f.importedToken("honest", f.tenant)
		thief := f.importedToken("thief", f.tenant)
		for _, token := range []model.TokenID{thief, f.child(thief, "its-child", 0), f.child(f.operator, "plain", 0)} {
			f.txn.MarkToken(f.Token(token), func(t *model.Token) { t.Suspended = true })
			f.txn.Begin()
		}
		if inReview {
			f.must(apply.Command{Restore: &apply.Restore{Epoch: 8, Revision: revision.Release060}})
		}
		f.must(apply.Command{Revision: revision.Current})
		equal(t, "the tokens that are shut out", f.shutOutTokens(), want)
	}
}
