package state

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// The operator may have removed a pool, and a host its resolver, since the backup.
func TestARestoreClosesFloatingPoolsAndResolvers(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	kept, closed, removed, resolver := prefix("10.9.0.0/24"), prefix("10.9.1.0/24"), prefix("10.9.2.0/24"), addr("10.8.0.53")
	for _, pool := range []policy.Prefix{kept, closed, removed} {
		f.must(apply.Command{AddPool: &apply.AddPool{Prefix: pool, Floating: true}})
	}
	report := apply.Command{Note: &model.HostNote{Host: f.hostIDs[0], Resolvers: []policy.Addr{resolver}}}
	f.must(report)
	f.clear(id.Fleet)
	f.restoreClosed()
	f.rejoin()
	equal(t, "what is open", model.Joined(f.told().Outside.Opened), "")
	equal(t, "the resolvers", len(f.told().Outside.Resolvers), 0)
	equal(t, "the networks to review", f.Unreviewed().Networks, 3)

	f.must(apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: closed}})
	f.refused(apply.Command{Resume: &apply.Resume{Networks: []policy.Prefix{closed}}}, model.CodeNotFound)
	f.must(apply.Command{RemovePool: &apply.RemovePool{Prefix: removed}})
	f.must(apply.Command{Resume: &apply.Resume{Networks: []policy.Prefix{kept}}})
	f.must(report)
	equal(t, "what is open after the review", model.Joined(f.told().Outside.Opened), kept.String())
	equal(t, "the networks left to review", f.Unreviewed().Networks, 0)
	equal(t, "a resolver that is named again is open", slices.Contains(f.told().Outside.Resolvers, resolver), true)
}

// withFloating has a VM web with one address, whose tenant has a spare one.
func withFloating(t *testing.T) (f *fixture, attached, spare policy.Addr) {
	f = newFixture(t, 2, "10.0.0.0/24")
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.6/31"), Floating: true}})
	f.clear(id.Fleet)
	taken := f.change(createVM("web"), createVM("db"), change.Edit{Take: &change.Take{VM: &model.VMRef{Name: "web"}}}, change.Edit{Take: &change.Take{}}).Floating
	f.clear(f.tenant)
	return f, taken[0], taken[1]
}

// restoredWithFloating has restored a backup of withFloating, and reviewed it.
func restoredWithFloating(t *testing.T) (f *fixture, attached, spare policy.Addr) {
	f, attached, spare = withFloating(t)
	f.restoreClosed()
	f.must(apply.Command{Resume: &apply.Resume{Tenants: []id.Tenant{f.tenant}, Hosts: f.hostIDs}})
	return f, attached, spare
}

func TestARestoreWithNoReviewAlsoLetsFloatingAddressesRest(t *testing.T) {
	f, a, spare := withFloating(t)
	f.must(apply.Command{Restore: &apply.Restore{Epoch: 8, Revision: revision.Current}})
	f.rejoin()
	equal(t, "web's address during the rest", f.vm("web").Floating, 0)
	f.refused(f.edits(change.Edit{Attach: &change.Attach{Addr: spare, VM: model.VMRef{Name: "db"}}}), model.CodeConflict, "resting")
	f.restFor(model.DefaultFloatingRest)
	equal(t, "web's address after it", f.vm("web").Floating, a)
}

func TestAReleaseThatABackupHasUnconfirmedRestsForItsOwnTenantToo(t *testing.T) {
	f, _, spare := withFloating(t)
	f.change(createGroup("unconfirmed", tcp(22, "0.0.0.0/0")), createVM("new", "unconfirmed"))
	f.change(change.Edit{Release: &spare})
	f.must(apply.Command{Restore: &apply.Restore{Epoch: 8, Revision: revision.Current}})
	f.rejoin()
	f.restFor(model.DefaultFloatingRest - time.Minute)
	f.refused(f.takeAs(f.tenant), model.CodePoolDry, "restore")
	f.restFor(time.Minute)
	equal(t, "what its tenant takes after the rest", f.must(f.takeAs(f.tenant)).Floating[0], spare)
}

func TestARestoreDetachesNoFloatingAddressForARestOfZero(t *testing.T) {
	f, a, _ := restoredWithFloating(t)
	f.must(apply.Command{SetNetwork: &apply.SetNetwork{FloatingRest: new(time.Duration)}})
	f.rejoin()
	equal(t, "web's address", f.vm("web").Floating, a)
}

func TestAMoveAfterARestoreDetachesNoFloatingAddressForARestOfZero(t *testing.T) {
	f, a, _ := restoredWithFloating(t)
	f.must(apply.Command{SetNetwork: &apply.SetNetwork{FloatingRest: new(time.Duration)}})
	f.moveWebToTheOtherHost()
	equal(t, "web's address", f.vm("web").Floating, a)
}

func (f *fixture) moveWebToTheOtherHost() {
	other := f.hostIDs[1-slices.Index(f.hostIDs, f.vm("web").Host)]
	f.join(other)
	f.change(moveTo("web", other))
}

func (f *fixture) restFor(d time.Duration) {
	f.wait(d)
	f.Live = reload(f.t, f.Live)
	f.must(*must(apply.Decode((&apply.Command{ReturnFloating: &struct{}{}}).Encode())))
}

func TestAFloatingAddressThatMayHaveChangedHandsRestsAfterARestore(t *testing.T) {
	f, a, spare := restoredWithFloating(t)
	f.rejoin()
	f.restFor(model.DefaultFloatingRest - time.Minute)
	equal(t, "web's address during the rest", f.vm("web").Floating, 0)
	for _, resting := range []policy.Addr{a, spare} {
		f.refused(f.edits(change.Edit{Attach: &change.Attach{Addr: resting, VM: model.VMRef{Name: "db"}}}), model.CodeConflict, "resting")
	}
	f.change(change.Edit{Release: &spare})
	f.clear(f.tenant)
	f.refused(f.takeAs(f.tenant), model.CodePoolDry, "restore")
	f.restFor(time.Minute)
	equal(t, "web's address after it", f.vm("web").Floating, a)
	equal(t, "more is to return", f.FloatingHasRested(f.now), false)
	equal(t, "what its tenant takes back", f.must(f.takeAs(f.tenant)).Floating[0], spare)
}

func TestAFloatingAddressThatItsHostHasKeptNeedsNoRest(t *testing.T) {
	f, a, _ := restoredWithFloating(t)
	h := f.vm("web").Host
	f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: f.Ledger().Host(h).Latest, Lease: time.Second, KeptFloating: true}}})
	f.rejoin()
	equal(t, "web's address", f.vm("web").Floating, a)
	f.change(change.Edit{Attach: &change.Attach{Addr: a, VM: model.VMRef{Name: "db"}}})
}

func TestAFloatingAddressThatIsDetachedDuringItsRestDoesNotReturn(t *testing.T) {
	f, a, _ := restoredWithFloating(t)
	f.rejoin()
	f.change(change.Edit{Detach: &a})
	f.restFor(model.DefaultFloatingRest)
	equal(t, "web's address", f.vm("web").Floating, 0)
}

func TestADoubtedFloatingAddressDoesNotFollowItsVMToAnotherHost(t *testing.T) {
	f, a, _ := restoredWithFloating(t)
	f.moveWebToTheOtherHost()
	equal(t, "web's address", f.vm("web").Floating, 0)
	f.rejoin()
	f.restFor(model.DefaultFloatingRest)
	equal(t, "web's address after the rest", f.vm("web").Floating, a)
}

func TestOnlyTheLossOfAFloatingAddressDatesItsHost(t *testing.T) {
	f, a, _ := restoredWithFloating(t)
	f.rejoin()
	f.restFor(model.DefaultFloatingRest)
	h := f.vm("db").Host
	before := f.HostEntry(h).DetachedAt
	f.change(change.Edit{DeleteVM: &model.VMRef{Name: "db"}})
	equal(t, "the date after a plain VM has left", f.HostEntry(h).DetachedAt, before)
	detached := f.change(change.Edit{Detach: &a}).Version
	equal(t, "the date after a detachment", f.HostEntry(f.vm("web").Host).DetachedAt, detached)
}

func TestATenantIsDeletedWhileItsFloatingAddressRests(t *testing.T) {
	f, a, _ := restoredWithFloating(t)
	f.rejoin()
	f.must(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant}})
	f.restFor(model.DefaultFloatingRest)
	equal(t, "the address's record", f.FindFloating(a), nil)
}

func TestWhatKeepsARestingAddressFromItsVMIsRecorded(t *testing.T) {
	for name, act := range map[string]func(*fixture, policy.Addr) model.Result{
		"a detachment": func(f *fixture, a policy.Addr) model.Result {
			return f.change(change.Edit{Detach: &a}, change.Edit{Detach: &a})
		},
		"a deletion": func(f *fixture, _ policy.Addr) model.Result {
			return f.change(change.Edit{DeleteVM: &model.VMRef{Name: "web"}})
		},
		"another address": func(f *fixture, _ policy.Addr) model.Result {
			f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("198.51.100.6/31"), Floating: true}})
			f.clear(id.Fleet)
			f.wait(model.DefaultFloatingRest)
			f.change(change.Edit{Take: &change.Take{VM: &model.VMRef{Name: "web"}}})
			return f.must(apply.Command{ReturnFloating: &struct{}{}})
		},
	} {
		f, a, _ := restoredWithFloating(t)
		f.rejoin()
		recorded := slices.ContainsFunc(act(f, a).Records, func(r model.Record) bool { return r.Tenant == f.tenant && slices.Equal(r.Forsaken, []policy.Addr{a}) })
		equal(t, name+" is recorded", recorded, true)
		equal(t, "the records of a detachment with no effect", len(f.change(change.Edit{Detach: &a}).Records), 0)
	}
}

func TestAReviewLeavesThePastOfFloatingPoolsAlone(t *testing.T) {
	f, pool := newFixture(t, 1, "10.0.0.0/24"), prefix("10.9.0.0/24")
	added := f.must(apply.Command{AddPool: &apply.AddPool{Prefix: pool, Floating: true}}).Version
	f.clear(id.Fleet)
	f.restoreClosed()
	f.rejoin()
	resumed := f.must(apply.Command{Resume: &apply.Resume{Networks: []policy.Prefix{pool}}}).Version
	for v, open := range map[id.Version]bool{added: true, resumed - 1: false, resumed: true} {
		if then := f.txn.Settings().Network.At(v).Public; len(then) != 1 || then[0].Open != open {
			t.Errorf("the pools at version %d are %+v", v, then)
		}
	}
}

func TestTheDateOfAHostsFloatingAddressesOutlastsARestoreOnlyIfItKeptThem(t *testing.T) {
	for _, kept := range []bool{true, false} {
		f, a, _ := withFloating(t)
		h, attached := f.vm("web").Host, f.FindFloating(a).Attached
		f.must(apply.Command{Restore: &apply.Restore{Epoch: 8, Revision: revision.Current}})
		f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: f.Ledger().Host(h).Latest, Lease: time.Second, KeptFloating: kept}}})
		f.rejoin()
		equal(t, "the hold goes on", f.Ledger().Restoring(), false)
		equal(t, "the date is the backup's", f.HostEntry(h).FloatingAt == attached, kept)
	}
}
