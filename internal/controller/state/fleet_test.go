package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (f *fixture) status(name string) model.Status {
	status, _ := f.Status(f.vm(name))
	return status
}

func TestAddressesWaitForHostsAndTheLongestFreeGoesFirst(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/30")
	first := f.change(createVMs("v", 4)).Addrs
	f.change(deleteVM("v-3"))
	f.refused(f.edits(createVM("new")), model.CodePoolDry, "1 waiting")
	f.clear(f.tenant)
	f.change(deleteVM("v-1"))
	f.clear(f.tenant)
	f.tenant = f.newTenant("other")
	equal(t, "reused", slices.Equal(f.change(createVMs("w", 2)).Addrs, []policy.Addr{first[2], first[0]}), true)

	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("10.9.9.9/32")}})
	f.refused(f.edits(createVM("new")), model.CodePoolDry, "1 in pools that hosts have yet to learn")
	f.clear(id.Fleet)
	equal(t, "from the new pool", f.change(createVM("new")).Addrs[0].String(), "10.9.9.9")

	f.refused(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("10.0.0.0/8")}}, model.CodeConflict, "10.0.0.0/30")
	f.refused(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("0.0.0.0/0")}}, model.CodeInvalid)
	f.refused(apply.Command{AddPool: &apply.AddPool{Prefix: policy.Prefix{Bits: 33}}}, model.CodeInvalid)
}

func TestPlacementSpreadsOverOpenHostsWithRoom(t *testing.T) {
	f := newFixture(t, 4, "10.0.0.0/16")
	f.must(apply.Command{CordonHost: &apply.CordonHost{Host: f.hostIDs[0], Cordoned: true}})
	f.lose(f.hostIDs[1])
	f.enrol(model.Size{CPUs: 64, MemoryMiB: 64 << 10}) // never joins
	f.join(f.enrol(model.Size{CPUs: 32, MemoryMiB: 64 << 10}))
	f.change(createVMs("v", 80))
	var counts []int
	for _, h := range f.Hosts("", 10).Items {
		counts = append(counts, h.VMs)
	}
	equal(t, "VMs a host", fmt.Sprint(counts), "[0 0 32 32 0 16]")
	f.refused(f.edits(change.Edit{CreateVM: &change.CreateVM{Size: model.Size{CPUs: 33}}}), model.CodeNoCapacity)
	f.refused(f.edits(change.Edit{CreateVM: &change.CreateVM{Size: model.Size{MemoryMiB: 60 << 10}}}), model.CodeNoCapacity)
	f.refused(f.edits(createVMs("w", 81)), model.CodeNoCapacity)
	f.refused(f.edits(change.Edit{CreateVM: &change.CreateVM{Host: f.hostIDs[0]}}), model.CodeConflict, "cordoned")
	big := f.change(change.Edit{CreateVM: &change.CreateVM{Size: model.Size{MemoryMiB: 56 << 10}}}).VMs[0]
	equal(t, "the one host with the memory", f.FindVM(big).Host, f.hostIDs[5])
}

func TestRunningMeansReportedEnforcedAndLive(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"))
	first := f.vm("a")
	f.report(first, vm.Running, "")
	equal(t, "before it is enforced", f.status("a"), model.StatusStarting)
	f.clear(f.tenant)
	equal(t, "enforced", f.status("a"), model.StatusRunning)

	rebooted := f.change(change.Edit{RebootVM: &model.VMRef{Name: "a"}})
	specs, changedAt := f.Assignments(first.Host)
	equal(t, "assignment", fmt.Sprint(rebooted.Reassigned, specs[0].Boot, changedAt), fmt.Sprint(f.hostIDs, 2, rebooted.Version))
	f.report(first, vm.Running, "")
	elsewhere := *f.vm("a")
	elsewhere.Host++
	f.report(&elsewhere, vm.Running, "")
	equal(t, "after reports of an old boot and from another host", f.status("a"), model.StatusStarting)

	f.report(f.vm("a"), vm.Crashed, "kernel panic")
	equal(t, "crashed", fmt.Sprint(f.Status(f.vm("a"))), fmt.Sprint(model.StatusCrashed, "kernel panic"))
	f.change(change.Edit{StartVM: &model.VMRef{Name: "a"}})
	f.report(f.vm("a"), vm.Running, "")
	f.lose(first.Host)
	equal(t, "with its host lost", f.status("a"), model.StatusUnreachable)
	f.join(first.Host)
	f.change(change.Edit{StopVM: &model.VMRef{Name: "a"}})
	equal(t, "told to stop", f.status("a"), model.StatusStopping)
	f.report(f.vm("a"), vm.Stopped, "")
	equal(t, "stopped", f.status("a"), model.StatusStopped)
}

func TestAVMThatNeverRanLeavesALostHost(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("ran"), createVM("new"), change.Edit{CreateVM: &change.CreateVM{Name: "big", Size: model.Size{CPUs: 8}}},
		change.Edit{CreateVM: &change.CreateVM{Name: "pinned", Host: f.hostIDs[0]}})
	f.report(f.vm("ran"), vm.Running, "")
	addr := f.vm("new").Addr
	f.join(f.enrol(model.Size{CPUs: 4, MemoryMiB: 4096}))
	f.lose(f.hostIDs[0])
	equal(t, "moved with its address", fmt.Sprint(f.vm("new").Host, f.vm("new").Addr), fmt.Sprint(f.hostIDs[1], addr))
	equal(t, "the others", fmt.Sprintf("%s %s %s", f.status("ran"), f.status("big"), f.status("pinned")), "unreachable failed failed")
	f.join(f.hostIDs[0])
	f.report(f.vm("big"), vm.Running, "")
	f.clear(f.tenant)
	equal(t, "once its host is back", f.status("big"), model.StatusRunning)
}

func TestDrainAndRemoveAHost(t *testing.T) {
	f := guestFixture(t)
	old := f.hostIDs[0]
	f.change(createGuest("other"), change.Edit{CreateVM: &change.CreateVM{Name: "db", Image: "Debian"}})
	f.clear(f.tenant)
	f.refused(apply.Command{RemoveImage: &apply.RemoveImage{Name: "debian"}}, model.CodeInUse)
	f.refused(apply.Command{DrainHost: &apply.DrainHost{Host: old, LoseDisks: true}}, model.CodeNoCapacity)
	f.addGuestHost(1000)
	f.refused(apply.Command{RemoveHost: &apply.HostCommand{Host: old}}, model.CodeInUse, "drain")

	addr := f.vm("db").Addr
	drained := f.must(apply.Command{DrainHost: &apply.DrainHost{Host: old, LoseDisks: true}})
	equal(t, "drained", fmt.Sprint(len(drained.VMs), drained.Affected), fmt.Sprint(2, []id.Tenant{f.tenant}))
	onNetwork, _ := f.Ledger().Table(f.tenant).Lookup(addr)
	equal(t, "on the network before the old host has cleared", onNetwork, 0)
	equal(t, "the record waits", f.Awaits(id.Fleet, drained.Version), true)
	f.refused(apply.Command{RemoveHost: &apply.HostCommand{Host: old}}, model.CodeInUse, "not yet enforced")
	f.clear(f.tenant)
	_, host := f.Ledger().Table(f.tenant).Lookup(addr)
	equal(t, "its host", host, f.hostIDs[1])
	equal(t, "the record waits", f.Awaits(id.Fleet, drained.Version), false)
	f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: old}})
	equal(t, "admitted", f.Admits(old, model.HashToken("host-0")), false)
}

func TestDeleteATenant(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/30")
	token := f.tenantToken(f.tenant)
	f.change(createGroup("web", tcp(1, "web")), createVM("a", "web"))
	deleted := f.must(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant}}).Version
	equal(t, "counts", f.Counts(), model.Counts{Hosts: 1, Addresses: 4, AddressesFree: 3, AddressesWaiting: 1})
	equal(t, "token", f.Token(token), nil)
	equal(t, "enforced at once", f.Enforced(f.tenant, deleted), false)
	f.clear(f.tenant)
	equal(t, "free", f.Counts().AddressesFree, 4)
	equal(t, "the name's new id is the old one", f.newTenant("acme") == f.tenant, false)
}

func TestTokensAndEnrolment(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	tenant := f.tenantToken(f.tenant)
	for _, c := range []apply.Command{
		{CreateTenant: &apply.CreateTenant{Name: "x"}}, {AddPool: &apply.AddPool{}}, {SetQuotas: &apply.SetQuotas{Tenant: f.tenant}},
		{CreateToken: &apply.CreateToken{Role: model.RoleOperator}}, f.edits(change.Edit{CreateVM: &change.CreateVM{Host: 1}}), f.edits(change.Edit{MoveVM: &change.MoveVM{}}),
	} {
		c.Actor = tenant
		f.refused(c, model.CodeForbidden)
	}
	f.refused(apply.Command{Actor: tenant, RevokeToken: &apply.RevokeToken{Token: f.operator}}, model.CodeNotFound)
	f.refused(apply.Command{RevokeToken: &apply.RevokeToken{Token: f.operator}}, model.CodeConflict, "last")
	f.must(apply.Command{RevokeToken: &apply.RevokeToken{Token: tenant}})
	f.refused(apply.Command{Actor: tenant, Change: &change.Change{Tenant: f.tenant}}, model.CodeUnauthenticated)
	equal(t, "no actor", f.Apply(new(f.edits())).Err.Code, model.CodeUnauthenticated)

	f.refused(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleJoinHost, Uses: 1}}, model.CodeInvalid, "expire")
	join := f.must(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleJoinHost, Uses: 2, Expires: f.now + 100, Hash: model.HashToken("join")}}).Token
	enrol := func(name, key string) apply.Command {
		return apply.Command{Actor: join, EnrolHost: &apply.EnrolHost{Name: name, Capacity: model.Size{CPUs: 1, MemoryMiB: 1}, Key: model.HashToken(key)}}
	}
	f.refused(apply.Command{Actor: join, PutController: &model.Controller{}}, model.CodeForbidden)
	h := f.must(enrol("one", "old")).Host
	f.refused(enrol("one", "new"), model.CodeNameTaken)
	f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: h}})
	equal(t, "a revoked host is admitted", f.Admits(h, model.HashToken("old")), false)
	f.refused(enrol("one", "old"), model.CodeForbidden)
	equal(t, "enrolled anew", f.must(enrol("one", "new")).Host, h)
	equal(t, "a retry with the token used up", f.must(enrol("one", "new")).Host, h)
	equal(t, "old and new key", [2]bool{f.Admits(h, model.HashToken("old")), f.Admits(h, model.HashToken("new"))}, [2]bool{false, true})
	f.refused(enrol("two", "two"), model.CodeUnauthenticated, "used up")
	f.now += 100
	f.refused(enrol("one", "new"), model.CodeUnauthenticated, "expired")
	equal(t, "expired", f.Authenticate(model.HashToken("join"), f.now), nil)
}

func TestControllersAreReservedAddresses(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	c := model.Controller{Node: 1, Name: "c1", APIAddr: "api.example:443", HostsAddr: "192.0.2.1:2", PeerAddr: "192.0.2.1:3"}
	put := f.Apply(&apply.Command{PutController: &c}).Version
	f.Apply(&apply.Command{PutController: &c})
	network, _ := f.Ledger().Network()
	equal(t, "reserved", fmt.Sprint(network.Controllers), "[192.0.2.1]")
	equal(t, "for hosts", fmt.Sprint(f.HostsAddrs(put-1), f.HostsAddrs(put)), fmt.Sprint([]string{c.HostsAddr}, []string{}))
	f.refused(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("192.0.2.0/24")}}, model.CodeConflict, "controller")

	join := f.must(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleJoinController, Uses: 1, Expires: f.now + 100}}).Token
	c.Key = model.HashToken("another")
	f.refused(apply.Command{Actor: join, PutController: &c}, model.CodeConflict)
	f.must(apply.Command{RemoveController: &apply.RemoveController{Node: 1}})
	f.must(apply.Command{Actor: join, PutController: &c})
	equal(t, "uses left", f.Token(join).Uses, 0)
}

func TestOnlyTheFirstGenesisAppliesAndARestoreStartsAfresh(t *testing.T) {
	equal(t, "before genesis", New().Apply(&apply.Command{AddPool: &apply.AddPool{}}).Err.Code, model.CodeNotReady)
	f := newFixture(t, 1, "10.0.0.0/24")
	f.must(apply.Command{Genesis: &apply.Genesis{Epoch: 8, OperatorToken: model.HashToken("rival")}})
	equal(t, "the rival's token", f.Authenticate(model.HashToken("rival"), f.now), nil)

	backup := reload(t, f.Live)
	lost := f.change(createVM("a")).VMs[0]
	f.Live = backup
	f.must(apply.Command{Restore: &apply.Restore{Epoch: 9, AtLeast: 1000, OperatorToken: model.HashToken("restorer")}})
	f.operator = f.Authenticate(model.HashToken("restorer"), f.now).ID
	f.refused(f.edits(createVM("a")), model.CodeNoCapacity)
	f.join(f.hostIDs[0])
	f.refused(f.edits(createVM("a")), model.CodePoolDry, "restore")
	f.must(apply.Command{Rollout: &rollout.Command{Resume: true}})
	made := f.change(createVM("a"))
	equal(t, "a new id at a later version", made.VMs[0] != lost && made.Version > 1000, true)
}
