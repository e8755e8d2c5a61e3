package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// BenchmarkJobDeliveries counts what hosts are sent while a tenant of some size creates 30,000 VMs one by one.
func BenchmarkJobDeliveries(b *testing.B) {
	const vms, hosts = 30_000, 12_000
	for _, had := range []int{0, 2000} {
		b.Run(fmt.Sprint("after ", had), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				f := newFixture(b, 0, "10.0.0.0/12")
				for range hosts {
					f.join(f.enrol(model.Size{CPUs: 128, MemoryMiB: 512 << 10}))
				}
				for _, h := range f.hostIDs[:had] {
					f.step(f.edits(change.Edit{CreateVM: &change.CreateVM{Host: h}}))
				}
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
