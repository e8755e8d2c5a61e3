package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// restoreClosed restores as `palisade restore` does by default, and goes on with the token that this makes.
func (f *fixture) restoreClosed() {
	secret := HashToken(fmt.Sprint("restorer", f.now))
	f.operator = f.must(Command{Restore: &Restore{Epoch: f.ledger.Epoch() + 1, OperatorToken: secret, Revision: revision.Current}}).Token
	f.must(Command{Suspend: &Suspend{Spared: secret}})
	f.State = reload(f.t, f.State)
}

// rejoin ends the hold, and has every host acknowledge all.
func (f *fixture) rejoin() {
	f.must(Command{Resume: &Resume{Hosts: f.hostIDs}})
	for _, h := range f.hostIDs {
		f.join(h)
	}
	f.must(Command{Rollout: &rollout.Command{Resume: true}})
	f.clear(id.Fleet, f.tenant)
}

func (f *fixture) groupsWithRulesAtHosts() (n int) {
	for range f.ledger.Table(f.tenant).Groups() {
		n++
	}
	return n
}

func TestARestoreReopensNothingUntilTheOperatorSaysSo(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	f.change(createGroup("web", tcp(22, "0.0.0.0/0")), createVM("a", "web"))
	f.clear(f.tenant)
	former, tenant := f.operator, f.child(f.operator, "tenant", 0)
	join := f.must(Command{CreateToken: &CreateToken{Role: RoleJoinHost, Hash: HashToken("join"), Uses: 1, Expires: f.now + 1e6}}).Token
	for _, cidr := range []string{"192.168.1.0/24", "192.168.2.0/24"} {
		f.must(Command{DecideNetwork: &DecideNetwork{Prefix: prefix(cidr), Open: true}})
	}
	f.restoreClosed()

	equal(t, "what is suspended", f.Unreviewed(), Unreviewed{Tenants: 1, Hosts: 2, Tokens: 3, Networks: 2})
	opened := func() string {
		network, _ := f.ledger.Network()
		return joined(network.Outside.Opened)
	}
	equal(t, "the networks that hosts open", opened(), "")
	f.must(Command{DecideNetwork: &DecideNetwork{Prefix: prefix("192.168.2.0/23")}})
	f.refused(Command{Resume: &Resume{Networks: []policy.Prefix{prefix("192.168.2.0/24")}}}, CodeNotFound)
	f.must(Command{Resume: &Resume{Networks: []policy.Prefix{prefix("192.168.1.0/24")}}})
	equal(t, "those after the review", opened(), "192.168.1.0/24")
	equal(t, "a host is served", f.Admits(f.hostIDs[0], HashToken("host-0")), false)
	equal(t, "a token reads", f.Authenticate(HashToken("tenant"), f.now), nil)
	f.refused(Command{Actor: former, CreateTenant: &CreateTenant{Name: "x"}}, CodeUnauthenticated)
	f.refused(Command{Actor: join, EnrolHost: &EnrolHost{Name: "x", Capacity: Size{1, 1024}}}, CodeUnauthenticated)
	f.refused(Command{RevokeToken: &RevokeToken{Token: f.operator, Children: RevokeChildren}}, CodeConflict, "last operator")

	f.rejoin()
	equal(t, "a resumed host is served", f.Admits(f.hostIDs[0], HashToken("host-0")), true)
	equal(t, "groups with rules while the tenant is closed", f.groupsWithRulesAtHosts(), 0)
	f.must(Command{Resume: &Resume{Tokens: []TokenID{tenant}}})
	f.refused(Command{Actor: tenant, Resume: &Resume{Tenants: []id.Tenant{f.tenant}}}, CodeForbidden)
	f.refused(f.edits(Edit{Lift: &Lift{All: true}}), CodeForbidden, "restore")
	f.must(Command{Actor: tenant, Change: &Change{Tenant: f.tenant, Edits: []Edit{removeRule("web", tcp(22, "0.0.0.0/0"))}}})

	resumed := f.must(Command{Resume: &Resume{Tenants: []id.Tenant{f.tenant}}})
	equal(t, "it is enforced at once", f.Enforced(f.tenant, resumed.Version), false)
	f.clear(f.tenant)
	equal(t, "groups with rules afterwards", f.groupsWithRulesAtHosts(), 1)
	equal(t, "what is left", f.Unreviewed(), Unreviewed{Tokens: 2})
}

func TestResumingATenantLiftsNoQuarantine(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"), Edit{Cut: &Cut{Reason: "unpaid"}})
	f.restoreClosed()
	f.restoreClosed() // from a backup that was taken during the review
	f.rejoin()
	f.must(Command{Resume: &Resume{Tenants: []id.Tenant{f.tenant}}})
	f.clear(f.tenant)
	tenant, _ := f.Tenant(f.tenant)
	equal(t, "the quarantines", fmt.Sprint(len(tenant.Quarantines), tenant.Quarantines[0].Reason), "1unpaid")
	equal(t, "groups with rules", f.groupsWithRulesAtHosts(), 0)

	f.restoreClosed()
	f.rejoin()
	f.change(Edit{Lift: &Lift{All: true}})
	f.clear(f.tenant)
	equal(t, "groups with rules after a lift alone", f.groupsWithRulesAtHosts(), 0)
}

// importedToken adds a token as the importer gives one whose maker an old release did not record.
func (f *fixture) importedToken(name string, tenant id.Tenant) TokenID {
	made := f.must(Command{CreateToken: &CreateToken{Name: name, Role: RoleTenant, Tenant: tenant, Hash: HashToken(name)}}).Token
	(&write{State: f.State}).markToken(f.Token(made), func(t *Token) { t.MakerUnknown = true })
	f.frozen = nil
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
	f.State = reload(t, f.State)
	equal(t, "listed", f.Unreviewed(), Unreviewed{OldTokens: 5})

	f.must(Command{Resume: &Resume{Tokens: []TokenID{kept}}})
	r := f.must(Command{RevokeToken: &RevokeToken{Token: leaked, Children: RevokeChildren}})
	var working []string
	for _, name := range []string{"operator", "older", "old", "its-child", "kept", "neighbour"} {
		if f.Authenticate(HashToken(name), f.now) != nil {
			working = append(working, name)
		}
	}
	equal(t, "the tokens that work", strings.Join(working, " "), "operator older kept neighbour")
	equal(t, "named in the answer", len(r.Suspended), 2)
}
