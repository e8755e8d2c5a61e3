package state

import (
	"fmt"
	"math/rand/v2"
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

type purpose string

const (
	forVM, forFloating, forNAT purpose = "a VM's", "floating", "a host's"
)

var lonePool = prefix("203.0.113.7/32")

func (f *fixture) wait(d time.Duration) {
	f.now = f.now.Add(d)
}

func (f *fixture) joinWithNAT(h id.Host, a policy.Addr) {
	f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: f.Ledger().Host(h).Latest, Lease: time.Second, NAT: a}}})
}

// use offers lonePool's address to a new tenant or host, and takes it away again. It reports whether packets could have reached that.
func (f *fixture) use(p purpose) (used bool) {
	if p == forNAT {
		h := f.enrol(model.Size{CPUs: 1, MemoryMiB: 1})
		f.joinWithNAT(h, lonePool.Addr)
		used = f.Ledger().Host(h).Route().RestsFor == 0
		if len(f.hostIDs)%2 == 0 {
			f.joinWithNAT(h, 0)
			f.expose(h) // It reports that it no longer has the address.
		} else {
			f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: h}})
		}
		return used
	}
	f.tenant = f.newTenant(fmt.Sprint("t", f.now))
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: lonePool, Floating: p == forFloating}})
	f.clear(id.Fleet, f.tenant)
	get, giveUp := createVM("web"), deleteVM("web")
	if p == forFloating {
		get, giveUp = change.Edit{Take: &change.Take{}}, change.Edit{Release: &lonePool.Addr}
	}
	resting := f.Resting(f.Pools()[0], f.now)
	if used = f.run(f.edits(get)).Err == nil; used {
		f.change(giveUp)
		f.clear(f.tenant)
	} else {
		f.refused(f.edits(get), model.CodePoolDry, "resting")
	}
	if p == forFloating {
		equal(f.t, "those that are shown as resting", resting, model.CountTrue(!used))
	}
	f.must(apply.Command{RemovePool: &apply.RemovePool{Prefix: lonePool}})
	return used
}

func TestAnAddressRestsBetweenAnyTwoPurposes(t *testing.T) {
	purposes, met := []purpose{forVM, forFloating, forNAT}, map[[2]purpose]bool{}
	for seed := range uint64(40) {
		rng, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, 1, "10.0.0.0/24")
		f.must(apply.Command{RemovePool: &apply.RemovePool{Prefix: prefix("10.0.0.0/24")}})
		lately := map[purpose]bool{}
		for range 5 {
			if rng.IntN(4) == 0 {
				f.wait(model.DefaultFloatingRest)
				clear(lately)
			}
			f.Live = reload(t, f.Live)
			next := purposes[rng.IntN(len(purposes))]
			used, mustRest := f.use(next), false
			for last := range lately {
				met[[2]purpose{last, next}], mustRest = true, mustRest || last != forVM || next != forVM
			}
			// Between two hosts it rests however long ago the first had it.
			if used == mustRest && (used || next != forNAT) {
				t.Fatalf("seed %d: lately it was %v, and it became %s: %v", seed, lately, next, used)
			}
			if used || next == forNAT {
				lately[next] = true
			}
		}
	}
	equal(t, "the pairs that were tried", len(met), len(purposes)*len(purposes))
}

func TestANATAddressRestsThoughFloatingOnesDoNot(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.must(apply.Command{RemovePool: &apply.RemovePool{Prefix: prefix("10.0.0.0/24")}})
	f.must(apply.Command{SetNetwork: &apply.SetNetwork{FloatingRest: new(time.Duration)}})
	f.use(forNAT)
	f.wait(189 * time.Second)
	equal(t, "it is taken early", f.use(forFloating), false)
	f.wait(time.Second)
	equal(t, "it is taken", f.use(forFloating), true)
}

func TestARestCountsFromWhenHostsHaveDroppedTheAddress(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	other := f.newTenant("other")
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: lonePool, Floating: true}})
	f.clear(id.Fleet)
	f.change(createVM("web"), change.Edit{Take: &change.Take{VM: &model.VMRef{Name: "web"}}})
	f.clear(f.tenant)
	f.change(deleteVM("web"))
	f.change(change.Edit{Release: &lonePool.Addr})
	f.wait(model.DefaultFloatingRest) // an outage
	f.clear(f.tenant)
	f.refused(f.takeAs(other), model.CodePoolDry, "resting", "1h0m0s")
}

func TestAfterARestoreEveryFreeAddressMayHaveBeenInUse(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/32")
	other := f.newTenant("other")
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.0/30"), Floating: true}})
	f.clear(id.Fleet)
	taken := f.change(change.Edit{Take: &change.Take{}}, change.Edit{Take: &change.Take{}}).Floating
	f.change(change.Edit{Release: &taken[0]})
	f.wait(24 * time.Hour)
	f.must(apply.Command{Restore: &apply.Restore{Epoch: 8, Revision: revision.Current}})
	f.wait(24 * time.Hour) // in which a host goes on as before
	f.join(f.hostIDs[0])
	f.must(apply.Command{Rollout: &rollout.Command{Resume: true}})
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("198.51.100.0/30"), Floating: true}})
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("192.0.2.0/30")}})
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("10.0.1.0/32")}})
	f.clear(id.Fleet, f.tenant, other)
	f.Live = reload(t, f.Live)

	f.refused(f.takeAs(other), model.CodePoolDry, "restore", "1h0m0s")
	f.refused(f.takeAs(f.tenant), model.CodePoolDry, "restore")
	f.change(createVMs("private", 2))
	f.refused(f.edits(createVM("public")), model.CodePoolDry, "4 resting")
	f.change(change.Edit{Release: &taken[1]})
	f.refused(f.takeAs(f.tenant), model.CodePoolDry, "restore")
	f.wait(model.DefaultFloatingRest)
	f.must(f.takeAs(other))
	f.change(createVM("public"))
}

func TestASecondRestoreEndsNoPublicPoolsRest(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/32")
	f.change(createVM("private"))
	restore := func() {
		f.restoreClosed()
		f.must(apply.Command{Resume: &apply.Resume{Tenants: []id.Tenant{f.tenant}}})
		f.rejoin()
	}
	restore()
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("192.0.2.0/30")}})
	restore()
	f.refused(f.edits(createVM("public")), model.CodePoolDry, "4 resting")
	f.wait(model.DefaultFloatingRest)
	restore()
	f.change(createVM("public"))
}

func TestAnUpgradeInARestoresHoldRestsNoPoolOfItsBackup(t *testing.T) {
	f := newFixture(t, 1, "192.0.2.0/30")
	f.restoreClosed()
	f.txn.Settings().Network.PoolsAfter = 0 // as 0.4.0 leaves it
	f.must(apply.Command{Resume: &apply.Resume{Tenants: []id.Tenant{f.tenant}}})
	f.rejoin()
	f.change(createVM("public"))
}
