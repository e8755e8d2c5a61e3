package usage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

func TestBytesThatAreCollectedAfterADeletionHaveTheirNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.port = filter.Reading{Tenant: w.tenant, VM: w.run("db")}
		w.startAll()
		time.Sleep(20 * time.Second)
		w.apply(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: w.tenant}})
		time.Sleep(40 * time.Second)
		late := Period{now() - 20, now() + minute}
		w.locked(func() { w.port.Traffic = vm.Traffic{100} })
		time.Sleep(20 * time.Second)
		w.locked(func() { w.port = filter.Reading{Port: 1, Tenant: w.tenant, VM: 1, Traffic: vm.Traffic{7}} })
		for _, wait := range []time.Duration{time.Minute, 20 * time.Minute} { // The sheets are merged by the second time.
			time.Sleep(wait)
			totals, _ := w.usage(1, Query{Period: late, TenantName: "acme"})
			equal(t, "db's bytes", totals["db"].Traffic, vm.Traffic{100})
			equal(t, "those of a VM that no look has seen", totals[""].Traffic, vm.Traffic{7})
		}
	})
}
