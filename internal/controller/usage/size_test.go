package usage

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// BenchmarkAMinuteOfARegion has 600,000 VMs that all pass traffic, of which 1,000 are replaced each second.
func BenchmarkAMinuteOfARegion(b *testing.B) {
	const tenants, each = 600, 1000
	w, r := newWorld(b, 1), rand.New(rand.NewPCG(1, 1))
	for n := range 4000 {
		w.addHost(n + 1)
	}
	w.settle(id.Fleet)
	quotas := model.DefaultQuotas()
	quotas.VMs, quotas.CPUs, quotas.MemoryMiB = each, each, each*512
	edit := func(of func(name string) change.Edit) {
		edits := make([]change.Edit, each)
		for i := range edits {
			edits[i] = of(fmt.Sprint("worker-", i))
		}
		w.change(edits...)
	}
	create := func(name string) change.Edit { return change.Edit{CreateVM: &change.CreateVM{Name: name}} }
	var all []id.Tenant
	for n := range tenants {
		w.tenant = w.apply(apply.Command{CreateTenant: &apply.CreateTenant{Name: fmt.Sprint("customer-", n), Quotas: &quotas}}).Tenant
		all = append(all, w.tenant)
		edit(create)
	}
	costs := map[string]float64{}
	measure := func(what string, work func()) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		began := time.Now()
		work()
		costs[what+"-ms"] += time.Since(began).Seconds() * 1000
		runtime.ReadMemStats(&after)
		costs[what+"-MB"] += float64(after.TotalAlloc-before.TotalAlloc) / 1e6
	}
	var m meter
	var sheets []sheet
	s, at := Open(b.TempDir(), quiet), hour
	m.see(scene{View: w.frozen}, at, func() {})
	for b.Loop() {
		for range minute {
			w.tenant = all[r.IntN(tenants)]
			edit(func(name string) change.Edit { return change.Edit{DeleteVM: &model.VMRef{Name: name}} })
			edit(create)
			at++
			measure("looks", func() { m.see(scene{View: w.frozen}, at, func() {}) })
		}
		var counts []row
		for a := range w.frozen.Assets() {
			counts = append(counts, row{Asset: a, counts: []count{{Period: Period{at - minute, at}, traffic: vm.Traffic{r.Uint64N(1e9), r.Uint64N(1e9), r.Uint64N(1e9), r.Uint64N(1e9)}}}})
		}
		next := sheet{Period: Period{at - minute, at}, recorded: minute}
		measure("sheet", func() {
			must(0, s.write(next, nil, handover{Open: m.questions(next.Period)}, func(add func(*row)) error {
				woven, flush := weave(counts, add)
				m.rows(next.Period, nil, woven)
				flush()
				return nil
			}))
		})
		sheets = append(sheets, next)
		costs["file-MB"] += float64(must(os.Stat(s.path(next))).Size()) / 1e6
		measure("page", func() {
			must((&View{store: s, own: sheets, all: sheets, Through: at}).Report(Query{Period: Period{hour, at}, Tenant: all[0], Limit: 1000}))
		})
	}
	measure("merge", func() { must(0, s.merge(b.Context(), sheets)) })
	for unit, sum := range costs {
		b.ReportMetric(sum/float64(b.N), unit)
	}
	b.ReportMetric(float64(must(os.Stat(s.path(tile(must(s.list()))[0]))).Size())/1e6, "merged-file-MB")
}
