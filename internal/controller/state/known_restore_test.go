package state

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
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
