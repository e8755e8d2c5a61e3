package state

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestKnownARestoreTakesAFloatingAddressFromItsLaterHolderWithNoRest(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	other := f.newTenant("other")
	f.must(Command{AddPool: &AddPool{Prefix: prefix("203.0.113.7/32"), Floating: true}})
	f.clear(id.Fleet)
	a := f.change(Edit{Take: &Take{}}).Floating[0]
	f.change(createVM("web"), Edit{Attach: &Attach{Addr: a, VM: VMRef{Name: "web"}}})
	f.clear(f.tenant)
	backup := reload(t, f.State)
	f.change(Edit{Detach: &a}, Edit{Release: &a})
	f.clear(f.tenant)
	f.wait(DefaultFloatingRest)
	equal(t, "what the other tenant takes", f.must(f.takeAs(other)).Floating[0], a)

	f.State = backup
	f.restoreClosed()
	f.must(Command{Resume: &Resume{Tenants: []id.Tenant{f.tenant}}})
	f.rejoin()
	known.Issue(t, f.vm("web").Floating == a && f.Settled(f.tenant))
}

// The operator may have removed the pool, and a host its resolver, since the backup.
func TestKnownARestoreLeavesFloatingPoolsAndResolversOpen(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	pool, resolver := prefix("10.9.0.0/24"), addr("10.8.0.53")
	equal(t, "the network is closed without the pool", f.closes("10.9.0.1"), true)
	f.must(Command{AddPool: &AddPool{Prefix: pool, Floating: true}})
	f.must(Command{Note: &HostNote{Host: f.hostIDs[0], Resolvers: []policy.Addr{resolver}}})
	f.clear(id.Fleet)
	f.restoreClosed()
	f.rejoin()
	t.Run("pool", func(t *testing.T) { known.Issue(t, f.asHostsSeeIt().Bars(pool.Addr+1, policy.TCP, 22) == policy.Allow) })
	t.Run("resolver", func(t *testing.T) { known.Issue(t, slices.Contains(f.told().Outside.Resolvers, resolver)) })
}

func TestKnownARestoreLetsAHostBeRemovedWithItsKeptDisks(t *testing.T) {
	f := guestFixture(t)
	h := &HostCommand{Host: f.hostIDs[0]}
	f.reportDisk(&Disk{ID: 99, Host: h.Host}, vm.DiskStatus{Condition: vm.DiskPresent, Stray: true, Tenant: f.tenant, VM: 7, Generation: 2, SizeMiB: imageMiB})
	f.must(Command{DeclareHostOff: h})
	f.refused(Command{RemoveHost: h}, CodeInUse, "still keeps")
	f.restoreClosed()
	f.must(Command{DeclareHostOff: h})
	known.Issue(t, f.run(Command{RemoveHost: h}).Err == nil)
}

// A host boots a disk that is ready and no older than its order says, unless its folder has a verdict, which only an offer leaves.
func TestKnownARestoreBootsTheDiskThatAColdMoveLeftBehind(t *testing.T) {
	f, from, to := moveFixture(t)
	old, backup := f.disk("db"), reload(t, f.State)
	f.change(moveTo("db", to))
	offered := false
	for _, step := range moveSteps {
		offered = offered || f.departure(f.Disk(old.ID)) != vm.Departure{}
		step(f, "db")
	}
	equal(t, "its host", f.vm("db").Host, to)

	f.State = backup
	f.restore()
	orders := f.Assignment(from)
	disk := orders.Disk(old.ID)
	known.Issue(t, !offered && !f.spec("db").Stopped && disk.State == vm.DiskReady && disk.Generation <= old.Generation)
}
