package state

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// checkShares compares a tenant's ring of hosts with its VMs' records.
func checkShares(t *testing.T, s *Live, tenant *store.TenantEntry) {
	t.Helper()
	want, got := map[id.Host]store.Share{}, map[id.Host]store.Share{}
	for _, key := range tenant.VMNames().IDs() {
		v := tenant.VM(key)
		want[v.Host] = want[v.Host].Plus(store.ShareOf(v), 1)
	}
	for h, share := range tenant.SharesFrom(uint32(s.Ledger().Version())) {
		got[h] = got[h].Plus(share, 1)
	}
	equal(t, "the tenant's shares of hosts", maps.Equal(got, want), true)
}

// oneOnEach gives a tenant a VM on each of some hosts.
func (f *fixture) oneOnEach(tenant id.Tenant, hosts []id.Host, size model.Size) {
	for some := range slices.Chunk(hosts, 100) {
		c := change.Change{Tenant: tenant}
		for _, h := range some {
			c.Edits = append(c.Edits, change.Edit{CreateVM: &change.CreateVM{Host: h, Size: size}})
		}
		equal(f.t, "refusal", f.step(apply.Command{Change: &c}).Err, nil)
	}
}

// newZonedFleet is newFixture for many hosts.
func newZonedFleet(t testing.TB, hosts, cpus int, zoneOf func(int) int) *fixture {
	fleet := newFixture(t, 0, "10.0.0.0/12")
	for i := range hosts {
		name := fmt.Sprint("host-", i)
		h := fleet.step(apply.Command{EnrolHost: &apply.EnrolHost{Name: name, Capacity: model.Size{CPUs: cpus, MemoryMiB: cpus << 10}, Key: model.HashToken(name)}}).Host
		fleet.step(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, Lease: time.Second}}})
		fleet.step(apply.Command{UpdateHost: &apply.UpdateHost{Host: h, Zone: fmt.Sprint("z", zoneOf(i))}})
		fleet.hostIDs = append(fleet.hostIDs, h)
	}
	return fleet
}

func TestGatheringLeavesATenantsFirstZone(t *testing.T) {
	f := newZonedFleet(t, 2200, 64, func(i int) int { return i / 1100 })
	f.oneOnEach(f.tenant, f.hostIDs[:1100], model.Size{})
	made, inFirst := f.step(f.edits(createVMs("", 400))), 0
	for _, v := range made.VMs {
		inFirst += model.CountTrue(f.ZoneOf(f.FindVM(v)) == "z0")
	}
	if inFirst < 160 || inFirst > 240 {
		t.Errorf("%d of 400 VMs went to the first of two equal zones", inFirst)
	}
}

func TestALargeTenantsVMsAreGatheredWithinLimits(t *testing.T) {
	const held, added = 1100, 200
	fleet := newZonedFleet(t, 1400, 64, func(i int) int { return i % 3 })
	neighbour := fleet.newTenant("neighbour")
	for name, c := range map[string]struct {
		held      int        // hosts that have the tenant
		each      int        // its VMs on each, if more than one
		size      model.Size // of the VMs that it has
		beside    int        // CPUs that a neighbour has on those hosts
		lost      bool       // whether they have lost their leases
		create    change.CreateVM
		gained    int // hosts
		mostOnOne int
	}{
		"a large tenant":            {held: held, mostOnOne: 2},
		"in a zone":                 {held: held, create: change.CreateVM{Zone: "z1"}, mostOnOne: 2},
		"in a spread group":         {held: held, each: 2, create: change.CreateVM{Spread: overHosts}, mostOnOne: 3},
		"a smaller tenant":          {held: 1023, gained: added, mostOnOne: 1},
		"a quarter of the CPUs":     {held: held, size: model.Size{CPUs: 16}, gained: added, mostOnOne: 1},
		"a quarter of the memory":   {held: held, size: model.Size{MemoryMiB: 16 << 10}, gained: added, mostOnOne: 1},
		"hosts that are a bit full": {held: held, beside: 30, mostOnOne: 2},
		"hosts that are too full":   {held: held, beside: 31, gained: added, mostOnOne: 1},
		"hosts that are lost":       {held: held, lost: true, gained: added, mostOnOne: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{Live: reload(t, fleet.Live), t: t, operator: fleet.operator, tenant: fleet.tenant}
			own := fleet.hostIDs[:c.held]
			f.oneOnEach(f.tenant, slices.Repeat(own, max(c.each, 1)), c.size)
			if c.beside > 0 {
				f.oneOnEach(neighbour, own, model.Size{CPUs: c.beside})
			}
			for _, h := range own[:len(own)*model.CountTrue(c.lost)] {
				session := []rollout.SessionRef{{Host: h, Session: f.Ledger().Host(h).Latest}}
				f.step(apply.Command{Rollout: &rollout.Command{Fences: session}})
			}
			restarted := &fixture{Live: reload(t, f.Live), t: t, operator: f.operator}
			c.create.Count = added
			create, before := f.edits(change.Edit{CreateVM: &c.create}), f.Ledger().Reach(f.tenant)
			made := f.step(create)
			equal(t, "refusal", made.Err, nil)
			restarted.step(create)
			for _, v := range made.VMs {
				equal(t, "the host after a restart", restarted.FindVM(v).Host, f.FindVM(v).Host)
				equal(t, "the VM is in its zone", c.create.Zone == "" || f.ZoneOf(f.FindVM(v)) == c.create.Zone, true)
			}
			most := 0
			for _, share := range f.TenantEntry(f.tenant).SharesFrom(0) {
				most = max(most, share.VMs)
			}
			// A search is short, so it may miss the last hosts of one zone that would do.
			if gained := f.Ledger().Reach(f.tenant) - before; gained < c.gained || gained > c.gained+added/20 {
				t.Errorf("the tenant came to %d more hosts, want about %d", gained, c.gained)
			}
			equal(t, "the most VMs on one host", most, c.mostOnOne)
			checkShares(t, f.Live, f.TenantEntry(f.tenant))
		})
	}
}

// BenchmarkJobDeliveries counts what hosts are sent while a tenant of some size creates 30,000 VMs one by one.
func BenchmarkJobDeliveries(b *testing.B) {
	const vms, hosts = 30_000, 12_000
	for _, had := range []int{0, 2000} {
		b.Run(fmt.Sprint("after ", had), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				f := newZonedFleet(b, hosts, 128, func(i int) int { return i % 3 })
				f.oneOnEach(f.tenant, f.hostIDs[:had], model.Size{})
				f.enforce()
				b.StartTimer()
				deliveries, loads, loaded := 0, 0, 0
				for n := range vms {
					before := f.Ledger().Reach(f.tenant)
					equal(b, "refusal", f.step(f.edits(change.Edit{CreateVM: &change.CreateVM{}})).Err, nil)
					gained := f.Ledger().Reach(f.tenant) - before
					deliveries, loads, loaded = deliveries+before, loads+gained, loaded+gained*f.Ledger().Facts(f.tenant).Size()
					if n%50 == 0 {
						f.enforce()
					}
				}
				b.ReportMetric(float64(deliveries)/1e6, "M-deliveries")
				b.ReportMetric(float64(loads), "loads")
				b.ReportMetric(float64(loaded)/1e6, "MB-loaded")
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(vms*b.N), "µs/VM")
		})
	}
}
