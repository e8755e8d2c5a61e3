package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func putList(name string, cidrs ...string) change.Edit {
	return change.Edit{PutList: &change.PutList{Name: name, Entries: policy.NetworksOf(each(cidrs, prefix)...)}}
}

func deleteList(name string) change.Edit {
	return change.Edit{DeleteList: &change.DeleteList{Name: name}}
}

// newListFixture has a VM that admits the list office, in which the scanner is.
func newListFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.join(f.FindVM(f.change(putList("Office", scanner), createGroup("web", tcp(22, "@office")), createVM("a", "web")).VMs[0]).Host)
	f.clear(f.tenant)
	return f
}

// admits asks the window that hosts are sent.
func (f *fixture) admits(cidr string) bool {
	v := f.vm("a")
	return f.Ledger().Table(f.tenant).Judge(policy.Flow{From: policy.End{Addr: prefix(cidr).Addr}, To: policy.End{Addr: v.Addr, VM: v.ID}, Proto: policy.TCP, Port: 22}) == policy.Allow
}

func TestASwapOfAListIsOneChange(t *testing.T) {
	const stays, comes = "192.0.2.8/32", "198.51.100.1/32"
	f := newListFixture(t)
	f.change(putList("office", scanner, stays))
	f.clear(f.tenant)
	f.change(putList("office", "192.0.2.8/30", comes))
	f.Live = reload(t, f.Live)
	equal(t, "who is admitted while it rolls out", fmt.Sprint(f.admits(scanner), f.admits(stays), f.admits(comes)), "false true false")
	f.clear(f.tenant)
	equal(t, "who is admitted after that", fmt.Sprint(f.admits(scanner), f.admits(stays), f.admits(comes)), "false true true")
	tenant, _ := f.Tenant(f.tenant)
	equal(t, "rules, with the default group's", tenant.Usage.Rules, 2)
	equal(t, "records of a put that changes nothing", len(f.change(putList("office", "192.0.2.8/30", comes)).Records), 0)
}

func TestAListThatARuleNamesStays(t *testing.T) {
	f := newListFixture(t)
	f.refused(f.edits(deleteList("office")), model.CodeInUse, "address list office", "web")
	f.refused(f.edits(putList("new"), addRule("web", tcp(23, "@new")), deleteList("new")), model.CodeInUse, "address list new")
	f.refused(f.edits(addRule("web", tcp(23, "@offices"))), model.CodeNotFound, "no address list")
	f.refused(f.edits(addRule("web", tcp(23, "office"))), model.CodeNotFound, "no group")
	byID := tcp(23, "0.0.0.0/0")
	byID.Rule.Peer = f.List(f.tenant, "office").ID
	f.refused(f.edits(addRule("web", byID)), model.CodeNotFound, "no group")

	f.change(deleteList("office"), putList("office", scanner))
	equal(t, "a list that one change deletes and makes again admits", f.admits(scanner), true)
	gone := f.change(removeRule("web", tcp(22, "@office")), deleteList("office")).Records[0]
	equal(t, "the peer in the trail", gone.Groups[0].Removed[0].PeerName, "@office")
}

func TestAListIsItsTenantsAlone(t *testing.T) {
	f := newListFixture(t)
	first := f.tenant
	f.tenant = f.newTenant("other")
	f.refused(f.edits(addRule("default", tcp(22, "@office"))), model.CodeNotFound, "no address list")
	f.change(putList("office", "198.51.100.0/24"))
	f.must(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant}})
	f.clear(f.tenant)
	equal(t, "the deleted tenant's window is empty", f.Ledger().Table(f.tenant).Empty(), true)
	f.tenant = first
	equal(t, "lists", len(f.AllLists()), 1)
	equal(t, "the first still admits", f.admits(scanner), true)
}

func TestATokenThatIsLimitedToGroupsNamesListsAndEditsNone(t *testing.T) {
	f := newListFixture(t)
	scope := model.Scope{Groups: []id.Group{f.group("web").ID}}
	limited := f.must(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken("limited"), Scope: scope}}).Token
	f.must(f.editsBy(limited, addRule("web", tcp(23, "@office"))))
	for _, e := range []change.Edit{putList("office", "0.0.0.0/0"), putList("new"), deleteList("office")} {
		f.refused(f.editsBy(limited, e), model.CodeForbidden, "limited to some groups")
	}
}

func TestListsAreHeldToTheirLimits(t *testing.T) {
	f := newListFixture(t)
	for i := range policy.MostLists - 1 {
		f.change(putList(fmt.Sprint("l", i), "192.0.2.0/24", "192.0.2.0/25"))
	}
	f.change(putList("apart", "192.0.3.0/24", "192.0.2.8/32"))
	f.refused(f.edits(putList("apart", "192.0.0.0/16")), model.CodeQuota, "192.0.2.7 would be in 13 address lists")
	f.change(putList("apart", "192.0.0.0/16"), putList("office"))

	f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Patch: new(apply.QuotaPatch), PatchLists: new(2), PatchListEntries: new(3)}})
	f.refused(f.edits(putList("another")), model.CodeQuota, "14 address lists")
	f.refused(f.edits(putList("office", "198.51.100.0/24")), model.CodeQuota, "24 entries")
	f.change(putList("l0", "198.51.100.0/24"))
	f.refused(f.edits(change.Edit{PutList: &change.PutList{Name: "l0", Entries: policy.Networks{1, 2, 3, 4, 8}}}), model.CodeInvalid, "entries")
}

func TestAWindowTakesOnlySoManyAdditionsToLists(t *testing.T) {
	f := newListFixture(t)
	for turn := range policy.MostListTurns {
		f.change(putList("office", fmt.Sprintf("192.0.%d.0/24", 3+turn), "198.51.100.0/24"))
	}
	f.refused(f.edits(putList("office", scanner)), model.CodeWindowFull, "address lists")
	f.change(putList("office", "198.51.100.0/25"))
	f.change(putList("office"))
	f.clear(f.tenant)
	f.change(putList("office", scanner))
}

func TestARevocationThatRestatesPendingEntriesWaitsForThem(t *testing.T) {
	f := newListFixture(t)
	granted := f.change(putList("office", "198.51.100.1/32", "198.51.100.2/32")).Version
	restated := f.change(putList("office", "198.51.100.1/32")).Version
	f.must(apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: f.tenant, Cleared: restated}}}})
	equal(t, "the grant is enforced", f.Enforced(f.tenant, granted), false)
	equal(t, "the put that lists its entry is", f.Enforced(f.tenant, restated), false)
}

func TestASwapWeighsWhatItAlters(t *testing.T) {
	f := newListFixture(t)
	f.change(putList("office", "192.0.2.0/24", "198.51.100.0/24"))
	for want, e := range map[string]change.Edit{
		"true false false":  putList("office", "192.0.2.0/24"),
		"true false true":   putList("office", "192.0.2.0/25"),
		"false true false":  putList("office", "192.0.2.0/24", "198.51.100.0/24", "203.0.113.0/24"),
		"false false false": putList("office", "192.0.2.0/24", "198.51.100.0/24"),
	} {
		got := new(f.edits(e)).Impact(f.View)
		equal(t, "revokes, grants and narrows", fmt.Sprint(got.Revokes, got.Grants, got.Narrows), want)
	}
}
