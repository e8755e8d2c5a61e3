package state

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// region builds 20,000 hosts, and 100,000 tenants with six VMs and 23 rules each.
func region(b *testing.B) (*fixture, []id.Tenant) {
	f := newFixture(b, 20_000, "10.0.0.0/12")
	rules, tenants := make([]model.RuleSpec, 11), make([]id.Tenant, 100_000)
	for i := range rules {
		rules[i] = tcp(uint16(i), "default")
	}
	for n := range tenants {
		f.tenant = f.newTenant(fmt.Sprint("tenant", n))
		f.change(createGroup("g0", rules...), createGroup("g1", rules...), createVMs("v", 6))
		tenants[n], f.log = f.tenant, nil
		f.clear(f.tenant)
	}
	return f, tenants
}

// applyRun is what a replica does with a run of the log.
func (f *fixture) applyRun(commands ...*apply.Command) {
	for i, c := range commands {
		commands[i] = must(apply.Decode(c.Encode()))
	}
	f.Prefetch(commands)
	for _, c := range commands {
		equal(f.t, "refusal", f.Apply(c).Err, nil)
	}
	f.Freeze()
}

// toggleRules adds a rule for each of some tenants, and then removes it. Each step, and each confirmation, is a run of its own.
func (f *fixture) toggleRules(tenants []id.Tenant) {
	for _, edit := range []change.Edit{addRule("g0", allowAll), removeRule("g0", allowAll)} {
		version := f.Ledger().Version()
		changes, advances := make([]*apply.Command, len(tenants)), make([]rollout.Advance, len(tenants))
		for i, t := range tenants {
			nonce := uint64(version) + uint64(i)
			changes[i] = &apply.Command{
				Request: model.RequestID{After: version, Nonce: nonce}, At: model.Time(2e12 + nonce/2), Actor: f.operator, IdempotencyKey: fmt.Sprint(nonce), SentAfter: &version,
				Change: &change.Change{Tenant: t, Edits: []change.Edit{edit}},
			}
			last := version + id.Version(len(tenants))
			advances[i] = rollout.Advance{Tenant: t, Cleared: last, Opened: last}
		}
		f.applyRun(changes...)
		f.applyRun(&apply.Command{Rollout: &rollout.Command{Advances: advances}})
	}
}

// BenchmarkRegion spreads its changes evenly over the tenants, so that they share as few copied paths as they can.
func BenchmarkRegion(b *testing.B) {
	f, tenants := region(b)
	r := rand.New(rand.NewPCG(1, 1))
	r.Shuffle(len(tenants), func(i, j int) { tenants[i], tenants[j] = tenants[j], tenants[i] })
	some := func(n int) []id.Tenant { return tenants[r.IntN(len(tenants)-n):][:n] }
	for range receipt.LeastRecentKeys / 32 { // fills the receipts
		f.toggleRules(some(32))
	}
	for _, run := range []int{1, 4, 32} {
		b.Run(fmt.Sprint("rule changes in runs of ", run), func(b *testing.B) {
			for b.Loop() {
				f.toggleRules(some(run))
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(2*run*b.N), "µs/change")
		})
	}
	b.Run("find a VM by name", func(b *testing.B) {
		frozen := f.Freeze()
		for b.Loop() {
			frozen.Status(frozen.VM(pick(r, tenants), model.VMRef{Name: "v-3"}))
		}
	})
	b.Run("capture a snapshot", func(b *testing.B) {
		for b.Loop() {
			f.Snapshot()
		}
	})
	b.Run("collect garbage", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		b.ReportMetric(float64(m.HeapAlloc)/1e6, "heap-MB")
	})
	runtime.KeepAlive(f)
}
