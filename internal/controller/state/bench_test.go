package state

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// kestrel builds 4,000 hosts and 9,000 tenants with about 120,000 VMs. The
// fixture's tenant has 24,000 of them, all in its default group, and 1,000 groups.
func kestrel(b *testing.B) (*fixture, []id.Tenant) {
	f := newFixture(b, 4000, "10.0.0.0/14")
	rules := make([]model.RuleSpec, 11)
	for i := range rules {
		rules[i] = tcp(uint16(i), "default")
	}
	large, tenants := f.tenant, []id.Tenant{f.tenant}
	for n := range 24 {
		f.change(createVMs(fmt.Sprint("v", n), 1000))
	}
	for n := range 1000 {
		f.change(createGroup(fmt.Sprint("g", n), rules...))
	}
	for n := range 8999 {
		f.tenant = f.newTenant(fmt.Sprint("tenant", n))
		f.change(createGroup("g0", rules...), createGroup("g1", rules...), createVMs("v0", 11))
		tenants = append(tenants, f.tenant)
	}
	f.clear(tenants...)
	for _, v := range slices.Collect(f.AllVMs()) {
		f.report(v, vm.Running, "")
	}
	f.tenant, f.log = large, nil
	return f, tenants
}

// toggle is the cost of one change as a replica meets it: decoding, the request
// id, the idempotency key, the audit entry, and its share of the commands that confirm it.
func (f *fixture) toggle(t id.Tenant, n int, on, off change.Edit) {
	for i, e := range []change.Edit{on, off} {
		version := f.Ledger().Version()
		f.must(apply.Command{
			Request: model.RequestID{After: version, Nonce: uint64(version)}, IdempotencyKey: fmt.Sprint(version, i), SentAfter: &version,
			Change: &change.Change{Tenant: t, Edits: []change.Edit{e}},
		})
	}
	f.log = f.log[:0]
	if t != f.tenant || n%10 == 0 {
		f.clear(t)
	}
}

func BenchmarkKestrel(b *testing.B) {
	f, tenants := kestrel(b)
	r := rand.New(rand.NewPCG(1, 1))
	pairs := func(name string, draw func() (id.Tenant, change.Edit, change.Edit)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for n := 0; b.Loop(); n++ {
				t, on, off := draw()
				f.toggle(t, n, on, off)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(2*b.N), "µs/change")
		})
	}
	pairs("rule of a small tenant", func() (id.Tenant, change.Edit, change.Edit) {
		return pick(r, tenants), addRule("g0", allowAll), removeRule("g0", allowAll)
	})
	pairs("rule of a large group", func() (id.Tenant, change.Edit, change.Edit) {
		return f.tenant, addRule("default", allowAll), removeRule("default", allowAll)
	})
	pairs("member of a large group", func() (id.Tenant, change.Edit, change.Edit) {
		v := fmt.Sprintf("v%d-%d", r.IntN(24), 1+r.IntN(1000))
		return f.tenant, removeMember("default", v), addMember("default", v)
	})
	pairs("VM", func() (id.Tenant, change.Edit, change.Edit) { return f.tenant, createVM("new"), deleteVM("new") })

	// The rest is measured with the histories as full as they get.
	for n := range 400_000 {
		f.toggle(pick(r, tenants), n, addRule("g0", allowAll), removeRule("g0", allowAll))
	}
	b.Run("capture a snapshot", func(b *testing.B) {
		for b.Loop() {
			f.Snapshot()
		}
	})
	data := snapshot(b, f.Live)
	b.Run("write a snapshot", func(b *testing.B) {
		for b.Loop() {
			equal(b, "error", f.Snapshot()(io.Discard), nil)
		}
		b.ReportMetric(float64(len(data))/1e6, "MB")
	})
	b.Run("load a snapshot", func(b *testing.B) {
		for b.Loop() {
			f.Live = must(Load(bytes.NewReader(data)))
		}
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		b.ReportMetric(float64(m.HeapAlloc-uint64(cap(data)))/1e6, "heap-MB")
		b.ReportMetric(float64(m.HeapObjects), "objects")
	})
	b.Run("collect garbage", func(b *testing.B) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		for b.Loop() {
			runtime.GC()
		}
	})
	runtime.KeepAlive(f)
}

func BenchmarkBuildKestrel(b *testing.B) {
	for b.Loop() {
		kestrel(b)
	}
}

// BenchmarkRefuseTheLargestChange is how long one tenant can hold up all others with a request that gets it nothing.
func BenchmarkRefuseTheLargestChange(b *testing.B) {
	f := newFixture(b, 1, "10.0.0.0/24")
	c := f.edits()
	c.Actor = f.operator
	for port := range uint16(model.MaxEdits) {
		c.Change.Edits = append(c.Change.Edits, addRule("default", tcp(model.MaxEdits-port, "default")))
	}
	b.ReportAllocs()
	for b.Loop() {
		equal(b, "refusal", f.Apply(&c).Err.Code, model.CodeQuota)
	}
}
