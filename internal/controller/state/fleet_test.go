package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (f *fixture) status(name string) Status {
	status, _ := f.Status(f.vm(name))
	return status
}

func TestAddressesWaitForHostsAndTheLongestFreeGoesFirst(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/30")
	first := f.change(createVMs("v", 4)).Addrs
	f.change(deleteVM("v-3"))
	f.refused(f.edits(createVM("new")), CodePoolDry, "1 waiting")
	f.clear(f.tenant)
	f.change(deleteVM("v-1"))
	f.clear(f.tenant)
	f.tenant = f.newTenant("other")
	equal(t, "reused", slices.Equal(f.change(createVMs("w", 2)).Addrs, []policy.Addr{first[2], first[0]}), true)

	f.must(Command{AddPool: &AddPool{Prefix: prefix("10.9.9.9/32")}})
	f.refused(f.edits(createVM("new")), CodePoolDry, "1 in pools that hosts have yet to learn")
	f.clear(id.Fleet)
	equal(t, "from the new pool", f.change(createVM("new")).Addrs[0].String(), "10.9.9.9")

	f.refused(Command{AddPool: &AddPool{Prefix: prefix("10.0.0.0/8")}}, CodeConflict, "10.0.0.0/30")
	f.refused(Command{AddPool: &AddPool{Prefix: prefix("0.0.0.0/0")}}, CodeInvalid)
	f.refused(Command{AddPool: &AddPool{Prefix: policy.Prefix{Bits: 33}}}, CodeInvalid)
}

func TestPlacementSpreadsOverOpenHostsWithRoom(t *testing.T) {
	f := newFixture(t, 4, "10.0.0.0/16")
	f.must(Command{CordonHost: &CordonHost{f.hostIDs[0], true}})
	f.lose(f.hostIDs[1])
	f.enrol(Size{64, 64 << 10}) // never joins
	f.join(f.enrol(Size{32, 64 << 10}))
	f.change(createVMs("v", 80))
	var counts []int
	for _, h := range f.Hosts("", 10).Items {
		counts = append(counts, h.VMs)
	}
	equal(t, "VMs a host", fmt.Sprint(counts), "[0 0 32 32 0 16]")
	f.refused(f.edits(Edit{CreateVM: &CreateVM{Size: Size{CPUs: 33}}}), CodeNoCapacity)
	f.refused(f.edits(Edit{CreateVM: &CreateVM{Size: Size{MemoryMiB: 60 << 10}}}), CodeNoCapacity)
	f.refused(f.edits(createVMs("w", 81)), CodeNoCapacity)
	f.refused(f.edits(Edit{CreateVM: &CreateVM{Host: f.hostIDs[0]}}), CodeConflict, "cordoned")
	big := f.change(Edit{CreateVM: &CreateVM{Size: Size{MemoryMiB: 56 << 10}}}).VMs[0]
	equal(t, "the one host with the memory", f.FindVM(big).Host, f.hostIDs[5])
}

func TestRunningMeansReportedEnforcedAndLive(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"))
	first := f.vm("a")
	f.report(first, vm.Running, "")
	equal(t, "before it is enforced", f.status("a"), StatusStarting)
	f.clear(f.tenant)
	equal(t, "enforced", f.status("a"), StatusRunning)

	rebooted := f.change(Edit{RebootVM: &VMRef{Name: "a"}})
	specs, changedAt := f.Assignments(first.Host)
	equal(t, "assignment", fmt.Sprint(rebooted.Reassigned, specs[0].Boot, changedAt), fmt.Sprint(f.hostIDs, 2, rebooted.Version))
	f.report(first, vm.Running, "")
	elsewhere := *f.vm("a")
	elsewhere.Host++
	f.report(&elsewhere, vm.Running, "")
	equal(t, "after reports of an old boot and from another host", f.status("a"), StatusStarting)

	f.report(f.vm("a"), vm.Crashed, "kernel panic")
	equal(t, "crashed", fmt.Sprint(f.Status(f.vm("a"))), fmt.Sprint(StatusCrashed, "kernel panic"))
	f.change(Edit{StartVM: &VMRef{Name: "a"}})
	f.report(f.vm("a"), vm.Running, "")
	f.lose(first.Host)
	equal(t, "with its host lost", f.status("a"), StatusUnreachable)
	f.join(first.Host)
	f.change(Edit{StopVM: &VMRef{Name: "a"}})
	equal(t, "told to stop", f.status("a"), StatusStopping)
	f.report(f.vm("a"), vm.Stopped, "")
	equal(t, "stopped", f.status("a"), StatusStopped)
}

func TestAVMThatNeverRanLeavesALostHost(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("ran"), createVM("new"), Edit{CreateVM: &CreateVM{Name: "big", Size: Size{CPUs: 8}}},
		Edit{CreateVM: &CreateVM{Name: "pinned", Host: f.hostIDs[0]}})
	f.report(f.vm("ran"), vm.Running, "")
	addr := f.vm("new").Addr
	f.join(f.enrol(Size{4, 4096}))
	f.lose(f.hostIDs[0])
	equal(t, "moved with its address", fmt.Sprint(f.vm("new").Host, f.vm("new").Addr), fmt.Sprint(f.hostIDs[1], addr))
	equal(t, "the others", fmt.Sprintf("%s %s %s", f.status("ran"), f.status("big"), f.status("pinned")), "unreachable failed failed")
	f.join(f.hostIDs[0])
	f.report(f.vm("big"), vm.Running, "")
	f.clear(f.tenant)
	equal(t, "once its host is back", f.status("big"), StatusRunning)
}

func TestDrainAndRemoveAHost(t *testing.T) {
	f := guestFixture(t)
	old := f.hostIDs[0]
	f.change(createGuest("other"), Edit{CreateVM: &CreateVM{Name: "db", Image: "Debian"}})
	f.clear(f.tenant)
	f.refused(Command{RemoveImage: &RemoveImage{"debian"}}, CodeInUse)
	f.refused(Command{DrainHost: &DrainHost{Host: old, LoseDisks: true}}, CodeNoCapacity)
	f.addGuestHost(1000)
	f.refused(Command{RemoveHost: &HostCommand{old}}, CodeInUse, "drain")

	addr := f.vm("db").Addr
	drained := f.must(Command{DrainHost: &DrainHost{Host: old, LoseDisks: true}})
	equal(t, "drained", fmt.Sprint(len(drained.VMs), drained.Affected), fmt.Sprint(2, []id.Tenant{f.tenant}))
	onNetwork, _ := f.ledger.Table(f.tenant).Lookup(addr)
	equal(t, "on the network before the old host has cleared", onNetwork, 0)
	equal(t, "the record waits", f.Awaits(id.Fleet, drained.Version), true)
	f.refused(Command{RemoveHost: &HostCommand{old}}, CodeInUse, "not yet enforced")
	f.clear(f.tenant)
	_, host := f.ledger.Table(f.tenant).Lookup(addr)
	equal(t, "its host", host, f.hostIDs[1])
	equal(t, "the record waits", f.Awaits(id.Fleet, drained.Version), false)
	f.must(Command{RemoveHost: &HostCommand{old}})
	equal(t, "admitted", f.Admits(old, HashToken("host-0")), false)
}

func TestDeleteATenant(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/30")
	token := f.tenantToken(f.tenant)
	f.change(createGroup("web", tcp(1, "web")), createVM("a", "web"))
	deleted := f.must(Command{DeleteTenant: &DeleteTenant{Tenant: f.tenant}}).Version
	equal(t, "counts", f.Counts(), Counts{Hosts: 1, Addresses: 4, AddressesFree: 3, AddressesWaiting: 1})
	equal(t, "token", f.Token(token), nil)
	equal(t, "enforced at once", f.Enforced(f.tenant, deleted), false)
	f.clear(f.tenant)
	equal(t, "free", f.Counts().AddressesFree, 4)
	equal(t, "the name's new id is the old one", f.newTenant("acme") == f.tenant, false)
}

func TestTokensAndEnrolment(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	tenant := f.tenantToken(f.tenant)
	for _, c := range []Command{
		{CreateTenant: &CreateTenant{Name: "x"}}, {AddPool: &AddPool{}}, {SetQuotas: &SetQuotas{Tenant: f.tenant}},
		{CreateToken: &CreateToken{Role: RoleOperator}}, f.edits(Edit{CreateVM: &CreateVM{Host: 1}}), f.edits(Edit{MoveVM: &MoveVM{}}),
	} {
		c.Actor = tenant
		f.refused(c, CodeForbidden)
	}
	f.refused(Command{Actor: tenant, RevokeToken: &RevokeToken{Token: f.operator}}, CodeNotFound)
	f.refused(Command{RevokeToken: &RevokeToken{Token: f.operator}}, CodeConflict, "last")
	f.must(Command{RevokeToken: &RevokeToken{Token: tenant}})
	f.refused(Command{Actor: tenant, Change: &Change{Tenant: f.tenant}}, CodeUnauthenticated)
	equal(t, "no actor", f.Apply(new(f.edits())).Err.Code, CodeUnauthenticated)

	f.refused(Command{CreateToken: &CreateToken{Role: RoleJoinHost, Uses: 1}}, CodeInvalid, "expire")
	join := f.must(Command{CreateToken: &CreateToken{Role: RoleJoinHost, Uses: 2, Expires: f.now + 100, Hash: HashToken("join")}}).Token
	enrol := func(name, key string) Command {
		return Command{Actor: join, EnrolHost: &EnrolHost{Name: name, Capacity: Size{1, 1}, Key: HashToken(key)}}
	}
	f.refused(Command{Actor: join, PutController: &Controller{}}, CodeForbidden)
	h := f.must(enrol("one", "old")).Host
	f.refused(enrol("one", "new"), CodeNameTaken)
	f.must(Command{RevokeHost: &HostCommand{h}})
	equal(t, "a revoked host is admitted", f.Admits(h, HashToken("old")), false)
	f.refused(enrol("one", "old"), CodeForbidden)
	equal(t, "enrolled anew", f.must(enrol("one", "new")).Host, h)
	equal(t, "a retry with the token used up", f.must(enrol("one", "new")).Host, h)
	equal(t, "old and new key", [2]bool{f.Admits(h, HashToken("old")), f.Admits(h, HashToken("new"))}, [2]bool{false, true})
	f.refused(enrol("two", "two"), CodeUnauthenticated, "used up")
	f.now += 100
	f.refused(enrol("one", "new"), CodeUnauthenticated, "expired")
	equal(t, "expired", f.Authenticate(HashToken("join"), f.now), nil)
}

func TestControllersAreReservedAddresses(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	c := Controller{Node: 1, Name: "c1", APIAddr: "api.example:443", HostsAddr: "192.0.2.1:2", PeerAddr: "192.0.2.1:3"}
	put := f.Apply(&Command{PutController: &c}).Version
	f.Apply(&Command{PutController: &c})
	network, _ := f.ledger.Network()
	equal(t, "reserved", fmt.Sprint(network.Controllers), "[192.0.2.1]")
	equal(t, "for hosts", fmt.Sprint(f.HostsAddrs(put-1), f.HostsAddrs(put)), fmt.Sprint([]string{c.HostsAddr}, []string{}))
	f.refused(Command{AddPool: &AddPool{Prefix: prefix("192.0.2.0/24")}}, CodeConflict, "controller")

	join := f.must(Command{CreateToken: &CreateToken{Role: RoleJoinController, Uses: 1, Expires: f.now + 100}}).Token
	c.Key = HashToken("another")
	f.refused(Command{Actor: join, PutController: &c}, CodeConflict)
	f.must(Command{RemoveController: &RemoveController{1}})
	f.must(Command{Actor: join, PutController: &c})
	equal(t, "uses left", f.Token(join).Uses, 0)
}

func TestOnlyTheFirstGenesisAppliesAndARestoreStartsAfresh(t *testing.T) {
	equal(t, "before genesis", New().Apply(&Command{AddPool: &AddPool{}}).Err.Code, CodeNotReady)
	f := newFixture(t, 1, "10.0.0.0/24")
	f.must(Command{Genesis: &Genesis{Epoch: 8, OperatorToken: HashToken("rival")}})
	equal(t, "the rival's token", f.Authenticate(HashToken("rival"), f.now), nil)

	backup := reload(t, f.State)
	lost := f.change(createVM("a")).VMs[0]
	f.State = backup
	f.must(Command{Restore: &Restore{Epoch: 9, AtLeast: 1000, OperatorToken: HashToken("restorer")}})
	f.operator = f.Authenticate(HashToken("restorer"), f.now).ID
	f.refused(f.edits(createVM("a")), CodeNoCapacity)
	f.join(f.hostIDs[0])
	f.refused(f.edits(createVM("a")), CodePoolDry, "restore")
	f.must(Command{Rollout: &rollout.Command{Resume: true}})
	made := f.change(createVM("a"))
	equal(t, "a new id at a later version", made.VMs[0] != lost && made.Version > 1000, true)
}
