package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/outermap"
)

func TestMain(m *testing.M) { namespacetest.Main(m) }

// newTables returns tables that no program reads.
func newTables(t testing.TB) *Tables {
	inner := &ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: bpf.SizeOf[layout.Sheet](), MaxEntries: 1, Flags: unix.BPF_F_INNER_MAP | unix.BPF_F_MMAPABLE}
	outer, outerErr := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.ArrayOfMaps, KeySize: 4, ValueSize: 4, MaxEntries: 64, InnerMap: inner})
	scratch, scratchErr := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.PerCPUArray, KeySize: 4, ValueSize: bpf.ScratchSize, MaxEntries: 1})
	must(t, errors.Join(outerErr, scratchErr))
	stores, _, err := outermap.Open(outer, inner, make([]uint32, 64), scratch)
	must(t, err)
	tables, err := Open(&layout.HostState{Host: 1}, stores, nil)
	must(t, err)
	t.Cleanup(func() { tables.Close(); stores.Close(); scratch.Close(); outer.Close() })
	return tables
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAStagedEditIsUsedOnlyAsItsTenantsNext(t *testing.T) {
	t.Parallel()
	const staging, plain = 7, 8
	h := newTables(t)
	must(t, h.Apply(&policy.Update{Epoch: 1, Reset: true, Loads: []policy.Load{{Tenant: staging, Table: policy.NewTable()}, {Tenant: plain, Table: policy.NewTable()}}}))
	var head id.Version
	rules := func(v id.Version, n int) []byte {
		ops := policy.AppendChange(nil, v)
		for i := range n {
			ops = policy.AppendOp(ops, &policy.Op{Kind: policy.AddRule, Group: 1, Rule: policy.Rule{Direction: policy.Ingress, Peer: id.Group(v), Proto: policy.TCP, Lo: uint16(i), Hi: uint16(i)}})
		}
		return ops
	}
	tenants := h.tenants
	apply := func(ops []byte) {
		head++
		must(t, h.Apply(&policy.Update{Epoch: 1, From: head - 1, To: head, Edits: []policy.Edit{{Tenant: staging, Ops: ops}, {Tenant: plain, Ops: ops}}}))
		rules := func(t *tenant) []layout.Box { return t.appendBoxes(nil, t.find(layout.IngressKey|1)) }
		if got, want := rules(tenants[staging]), rules(tenants[plain]); !slices.Equal(got, want) {
			t.Fatalf("at version %d there are %d rules, want %d", head, len(got), len(want))
		}
	}

	h.Stage(policy.Edit{Tenant: staging, Ops: rules(1, 2000)})
	next := tenants[staging].staged.next.array
	apply(rules(1, 2000))
	if s := tenants[staging]; s.array != next || at[layout.Record](s.store, s.find(layout.IngressKey|1)).Update != h.committed() {
		t.Error("the store was built again within the update, or its tree does not bear the update's number")
	}
	h.Stage(policy.Edit{Tenant: staging, Ops: rules(3, 2000)})
	apply(rules(2, 1))
	apply(rules(3, 2000))
	h.Stage(policy.Edit{Tenant: staging, Ops: rules(4, 2000)})
	apply(rules(4, 1999))

	// The successor has the other groups' rules too.
	small := policy.AppendChange(nil, 5, policy.Op{Kind: policy.AddRule, Group: 2, Rule: policy.Rule{Direction: policy.Ingress, Peer: 1}})
	apply(small)
	h.Stage(policy.Edit{Tenant: staging, Ops: rules(6, 2000)})
	apply(rules(6, 2000))
	if s := tenants[staging]; len(s.appendBoxes(nil, s.find(layout.IngressKey|2))) != 1 {
		t.Error("another group's rule is gone")
	}
}

// BenchmarkAStagedSwap times what the swap of a list of 10,000 entries keeps other tenants' updates waiting for, and what it does beside them.
func BenchmarkAStagedSwap(b *testing.B) {
	const tenant, entries = 7, 10_000
	h := newTables(b)
	must(b, h.Apply(&policy.Update{Epoch: 1, Reset: true, Loads: []policy.Load{{Tenant: tenant, Table: policy.NewTable()}}}))
	var editions [2]policy.Networks
	for turn := range editions {
		var prefixes []policy.Prefix
		for i := range entries {
			prefixes = append(prefixes, policy.Prefix{Addr: policy.Addr((20+turn*20)<<24 + i*53<<8), Bits: uint8(24 + i%2*8)})
		}
		editions[turn] = policy.NetworksOf(prefixes...)
	}
	var beside, inTurn time.Duration
	for v := id.Version(1); b.Loop(); v++ {
		e := policy.Edit{Tenant: tenant, Floor: v - 1, Ops: policy.AppendChange(nil, v, policy.ListOps(1, editions[v%2], editions[(v+1)%2])...)}
		began := time.Now()
		h.Stage(e)
		staged := time.Now()
		must(b, h.Apply(&policy.Update{Epoch: 1, From: v - 1, To: v, Edits: []policy.Edit{e}}))
		beside, inTurn = beside+staged.Sub(began), inTurn+time.Since(staged)
	}
	b.ReportMetric(beside.Seconds()*1000/float64(b.N), "beside-ms")
	b.ReportMetric(inTurn.Seconds()*1000/float64(b.N), "in-turn-ms")
}
