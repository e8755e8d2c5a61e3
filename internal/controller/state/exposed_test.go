package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func (f *fixture) expose(h id.Host, addrs ...policy.Addr) id.Version {
	return f.must(apply.Command{Note: &model.HostNote{Host: h, Exposed: new(append([]policy.Addr{}, addrs...))}}).Version
}

func TestAHostThatChangesItsNATAddressLeavesNeitherOpen(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/30")
	h := f.hostAt("192.0.2.1")
	join := func(nat string) id.Version {
		f.clear(id.Fleet)
		was := f.Ledger().Host(h)
		return f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: was.Latest, Tunnel: was.Tunnel, NAT: addr(nat)}}}).Version
	}
	join("192.0.2.1")
	equal(t, "a new address waits for every host", join("192.0.2.77") > f.EnforcedUpTo(id.Fleet), true)
	join("192.0.2.78")
	f.Live = reload(t, f.Live)
	equal(t, "the old one is closed", new(f.told().Outside).Closes(addr("192.0.2.77")), true)
	f.expose(h)
	equal(t, "and once the host reports that it has none", new(f.told().Outside).Closes(addr("192.0.2.77")), false)
}

func TestAnAddressIsClosedWhileAnyHostReportsIt(t *testing.T) {
	f, a := newFixture(t, 3, "10.0.0.0/24"), prefix("198.51.100.7/32")
	expect := func(when string, closed bool, exposed int) {
		t.Helper()
		f.Live = reload(t, f.Live)
		equal(t, "it is closed "+when, new(f.told().Outside).Closes(a.Addr), closed)
		equal(t, "the hosts that status names "+when, len(f.ExposedHosts()), exposed)
	}
	reported := f.expose(f.hostIDs[0], a.Addr)
	expect("once it is reported", true, 1)
	f.clear(id.Fleet)
	expect("once that is enforced", true, 0)
	f.must(apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: prefix("198.51.100.0/24"), Open: true}})
	expect("in an opened network", true, 0)
	f.must(apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: a, Open: true}})
	expect("though the operator has opened it", false, 1)
	f.must(apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: a, Forget: true}})

	f.expose(f.hostIDs[1], a.Addr)
	f.expose(f.hostIDs[2], a.Addr)
	f.expose(f.hostIDs[0])
	f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: f.hostIDs[1]}})
	expect("while one host has it", true, 0)
	f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: f.hostIDs[2]}})
	expect("while a host that is off has it", true, 0)
	f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: f.hostIDs[1]}})
	expect("when none has", false, 0)
	equal(t, "the past's lists", fmt.Sprint(len(f.txn.Settings().Network.At(reported-1).Reported), len(f.txn.Settings().Network.At(reported).Reported)), "0 1")
}

func TestAddressesInARowTakeTheRoomOfOne(t *testing.T) {
	const each = wire.MaxExposed / 2
	f, next := newFixture(t, store.MaxReported/each+1, "10.0.0.0/24"), prefix("198.19.0.0/32").Addr
	for _, h := range f.hostIDs {
		addrs := make([]policy.Addr, each)
		for i := range addrs {
			addrs[i], next = next, next-1
		}
		f.expose(h, addrs...)
	}
	f.clear(id.Fleet)
	equal(t, "the hosts that status names", len(f.ExposedHosts()), 0)
	equal(t, "the last address is closed", new(f.Outside()).Closes(next+1), true)
	equal(t, "the others that are closed", f.ClosedForWantOfRoom(), 0)
}

func TestNoPoolOrOpeningUncoversAMachineInAClosedNetwork(t *testing.T) {
	network := prefix("10.80.0.0/24")
	a := network.Addr + 1
	for name, place := range map[string]func(*fixture){
		"a further address": func(f *fixture) {
			f.must(apply.Command{Note: &model.HostNote{Host: f.hostIDs[0], Exposed: &[]policy.Addr{}, Sheltered: []policy.Addr{a}}})
		},
		"a host that is yet to join": func(f *fixture) {
			f.must(apply.Command{EnrolHost: &apply.EnrolHost{Name: "host-new", Capacity: model.Size{CPUs: 1, MemoryMiB: 1024}, Tunnel: policy.Endpoint{Addr: a, Port: 4789}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, "10.0.0.0/24")
			place(f)
			equal(t, "it needs no barrier", f.Settled(id.Fleet), true)
			f.Live = reload(t, f.Live)
			f.refused(apply.Command{AddPool: &apply.AddPool{Prefix: network, Floating: true}}, model.CodeConflict, "10.80.0.1", "host-")
			f.must(apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: network, Open: true}})
			equal(t, "VMs reach it", f.AsHostsSeeIt().Bars(a, policy.TCP, 22) == policy.Allow, false)
			equal(t, "its neighbour", f.AsHostsSeeIt().Bars(a+1, policy.TCP, 22), policy.Allow)
		})
	}
}

func TestNoVMGetsAnAddressThatAHostHasGained(t *testing.T) {
	f, first := newFixture(t, 1, "10.0.0.0/24"), prefix("10.0.0.0/32").Addr
	f.must(apply.Command{Note: &model.HostNote{Host: f.hostIDs[0], Exposed: &[]policy.Addr{}, Sheltered: []policy.Addr{first}}})
	f.Live = reload(t, f.Live)
	f.change(createVM("web"))
	equal(t, "its address", f.vm("web").Addr, first+1)
}

func TestNoControllerJoinsBoundInsideAPool(t *testing.T) {
	c := &model.Controller{Node: 7, Name: "c", APIAddr: "192.0.2.4:1", HostsAddr: "192.0.2.4:2", PeerAddr: "192.0.2.4:3", Bound: []policy.Addr{10 << 24}}
	newFixture(t, 1, "10.0.0.0/24").refused(apply.Command{PutController: c}, model.CodeConflict, "10.0.0.0/24")
}

func TestAClosureCoversTheFloatingPoolsWithinIt(t *testing.T) {
	pool := prefix("10.30.0.0/28")
	for _, network := range []policy.Prefix{pool, prefix("10.30.0.0/24")} {
		f := newFixture(t, 1, "10.0.0.0/24")
		step := func(c apply.Command, closed bool) {
			t.Helper()
			f.must(c)
			equal(t, "the pool is closed", new(f.told().Outside).Closes(pool.Addr), closed)
		}
		closure := apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: network}}
		step(closure, true)
		step(apply.Command{AddPool: &apply.AddPool{Prefix: pool, Floating: true}}, false)
		step(closure, true)
		step(apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: pool, Open: true}}, false)
	}
}

func TestNoPoolOrVMGetsAnAddressOfAHostsLaterPage(t *testing.T) {
	f, beyond := newFixture(t, 1, "10.0.0.0/24"), apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.0/28"), Floating: true}}
	var addrs []policy.Addr
	for i := range policy.Addr(wire.MaxExposed) {
		addrs = append(addrs, prefix("10.96.0.0/24").Addr+i)
	}
	pool, open := prefix("10.97.0.0/24"), prefix("198.51.100.7/32").Addr
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: pool}})
	whole := fingerprint.Of(append(slices.Clone(addrs), pool.Addr, open))
	first := &model.HostNote{Host: f.hostIDs[0], Exposed: &[]policy.Addr{}, Sheltered: addrs, Page: wire.AddressPage{Next: pool.Addr, Whole: whole}}
	last := &model.HostNote{Host: f.hostIDs[0], Exposed: &[]policy.Addr{open}, Sheltered: []policy.Addr{pool.Addr}, Page: wire.AddressPage{First: pool.Addr, Whole: whole}}
	f.must(apply.Command{Note: first})
	f.Live = reload(t, f.Live)
	f.refused(beyond, model.CodeConflict, "yet to report", "host-")
	f.must(apply.Command{Note: last})
	equal(t, "a page that comes again is logged", f.NoteChanges(first) || f.NoteChanges(last), false)
	f.must(apply.Command{Note: first})
	equal(t, "no VM gets its address in the pool", f.MachinesInPools()[pool.Addr] != "", true)
	equal(t, "its open address is closed", new(f.Outside()).Closes(open), true)
	f.must(beyond)
	last.Exposed, last.Page.Whole = &[]policy.Addr{}, fingerprint.Of(append(slices.Clone(addrs), pool.Addr))
	f.must(apply.Command{Note: last})
	equal(t, "it is closed once it is lost", new(f.Outside()).Closes(open), false)
}

// scatter gives a host one address too many, with a stranger's between any two.
func scatter(t *testing.T) (f *fixture, addrs []policy.Addr) {
	f = newFixture(t, 1, "10.0.0.0/24")
	for i := range policy.Addr(store.MaxReported + 1) {
		addrs = append(addrs, prefix("198.18.0.0/32").Addr+2*i)
	}
	f.expose(f.hostIDs[0], addrs...)
	f.Live = reload(t, f.Live)
	return f, addrs
}

func TestAnAddressThatFindsNoRoomIsClosedToo(t *testing.T) {
	f, addrs := scatter(t)
	told := f.told().Outside
	equal(t, "an address is open", slices.ContainsFunc(addrs, func(a policy.Addr) bool { return !told.Closes(a) }), false)
	equal(t, "the runs that hosts are sent", len(told.Reported), store.MaxReported)
	equal(t, "the others that are closed", f.ClosedForWantOfRoom(), 1)
	f.expose(f.hostIDs[0], addrs[1:]...)
	equal(t, "those once there is room", f.ClosedForWantOfRoom(), 0)
}

func TestKnownAStrangerBetweenScatteredAddressesIsClosed(t *testing.T) {
	f, addrs := scatter(t)
	told := f.told().Outside
	known.Issue(t, slices.ContainsFunc(addrs, func(a policy.Addr) bool { return told.Closes(a + 1) }))
}

func TestLostAddressesDoNotStandInForUnreportedOnes(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	gained, lost := prefix("198.51.100.0/24").Addr, prefix("203.0.113.0/24").Addr
	f.expose(f.hostIDs[0], lost)
	page := wire.AddressPage{Next: gained + 16, Whole: fingerprint.Of([]policy.Addr{gained, gained + 16})}
	f.must(apply.Command{Note: &model.HostNote{Host: f.hostIDs[0], Exposed: &[]policy.Addr{gained}, Page: page}})
	f.clear(id.Fleet)
	equal(t, "the hosts that status names", len(f.ExposedHosts()), 1)
	f.refused(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("198.51.100.16/28"), Floating: true}}, model.CodeConflict, "yet to report")
}
