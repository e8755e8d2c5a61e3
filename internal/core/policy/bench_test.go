package policy_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	. "github.com/palisade-cloud/palisade/internal/core/policy"
)

// sample is a tenant of the workloads' shape: a group for 25 VMs, each with 2 to 20 ingress
// rules and one for egress, and VMs in one to three of those, most also in a large one.
type sample struct {
	rng    *rand.Rand
	vms    []VM
	groups []id.Group
	rules  []Op
}

func newSample(vms int) *sample {
	s := &sample{rng: rand.New(rand.NewPCG(1, uint64(vms)))}
	for range vms/25 + 1 {
		s.groups = append(s.groups, id.Group(s.rng.Uint32()))
	}
	for _, g := range s.groups {
		s.rules = append(s.rules, Op{Kind: AddRule, Group: g, Rule: Rule{Direction: Egress, Proto: AnyProto, Hi: 65535}})
		for range 2 + s.rng.IntN(19) {
			s.rules = append(s.rules, s.rule(g))
		}
	}
	for _, n := range s.rng.Perm(5 * vms)[:vms] {
		s.vms = append(s.vms, VM{ID: id.VM(s.rng.Uint64() >> 24), Addr: Addr(10<<24 + n), Host: id.Host(s.rng.Uint32()), Groups: s.memberships()})
	}
	return s
}

func (s *sample) group() id.Group { return s.groups[s.rng.IntN(len(s.groups))] }

func (s *sample) memberships() []id.Group {
	return []id.Group{s.groups[0], s.group(), s.group(), s.group()}[s.rng.IntN(5)/4 : 2+s.rng.IntN(3)]
}

func (s *sample) rule(g id.Group) Op {
	port := uint16(s.rng.Uint32())
	return Op{Kind: AddRule, Group: g, Rule: Rule{Direction: Ingress, Proto: TCP, Lo: port, Hi: port, Peer: s.group()}}
}

func (s *sample) snapshot(vms, rules bool) []byte {
	table := NewTable()
	for i := 0; vms && i < len(s.vms); i++ {
		table.Apply(0, &Op{Kind: PutVM, VM: s.vms[i]})
	}
	for i := 0; rules && i < len(s.rules); i++ {
		table.Apply(0, &s.rules[i])
	}
	return table.Encode()
}

// change makes three edits: a VM in another group, a rule gone and a rule added.
func (s *sample) change(ops []byte, v id.Version) []byte {
	vm, i := &s.vms[s.rng.IntN(len(s.vms))], s.rng.IntN(len(s.rules))
	vm.Groups[len(vm.Groups)-1] = s.group()
	gone := s.rules[i]
	gone.Kind, s.rules[i] = RemoveRule, s.rule(s.group())
	return AppendChange(ops, v, Op{Kind: PutVM, VM: *vm}, gone, s.rules[i])
}

func heapInUse() float64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkLoad loads a tenant of 100,000 VMs, and reports what it keeps: at once, and after as many changes.
func BenchmarkLoad(b *testing.B) {
	s := newSample(100_000)
	size := func(ops []byte) float64 {
		before := heapInUse()
		table, _ := LoadTable(ops, 1<<40)
		defer runtime.KeepAlive(ops)
		defer runtime.KeepAlive(table)
		return heapInUse() - before
	}
	whole := s.snapshot(true, true)
	b.ReportAllocs()
	for b.Loop() {
		_, _ = LoadTable(whole, 0)
	}
	b.ReportMetric(size(whole)/1e6, "MB")
	b.ReportMetric(size(s.snapshot(true, false))/float64(len(s.vms)), "B/VM")
	b.ReportMetric(size(s.snapshot(false, true))/float64(len(s.rules)), "B/rule")

	before := heapInUse()
	var set Set
	table, _ := LoadTable(whole, 0)
	u := Update{Epoch: 1, Reset: true, Loads: []Load{{Tenant: 1, Table: table}}}
	for range len(s.vms) {
		if err := set.Apply(&u); err != nil {
			b.Fatal(err)
		}
		u = Update{Epoch: 1, From: u.To, To: u.To + 1, Edits: []Edit{{Tenant: 1, Floor: u.To, Ops: s.change(nil, u.To+1)}}}
	}
	b.ReportMetric((heapInUse()-before)/1e6, "MB-later")
	runtime.KeepAlive([]any{&set, s, whole})
}

// BenchmarkImage makes what hosts pull of a tenant of 10,000 VMs.
func BenchmarkImage(b *testing.B) {
	table, _ := LoadTable(newSample(10_000).snapshot(true, true), 0)
	b.ReportAllocs()
	for b.Loop() {
		table.Image()
	}
}

// BenchmarkColdUpdate applies updates to one host after another, so that each finds its tables out of the caches.
// A host that is woken for a change gets it ahead of the floor. One that catches up later gets both together.
func BenchmarkColdUpdate(b *testing.B) {
	for _, edits := range []int{12, 120} {
		b.Run(fmt.Sprint(edits, " edits ahead of the floor"), func(b *testing.B) { coldUpdate(b, edits, 1) })
		b.Run(fmt.Sprint(edits, " edits with the floor"), func(b *testing.B) { coldUpdate(b, edits, 0) })
	}
}

func coldUpdate(b *testing.B, edits int, lag id.Version) {
	const hosts, tenants = 400, 4
	samples := []*sample{newSample(12_000), newSample(12_001), newSample(12_002), newSample(12_003)}
	sets := make([]Set, hosts)
	for t, s := range samples {
		facts := s.snapshot(true, true)
		for i := range sets {
			table, _ := LoadTable(facts, 0)
			if err := sets[i].Apply(&Update{Epoch: 1, Reset: t == 0, Loads: []Load{{Tenant: id.Tenant(t + 1), Table: table}}}); err != nil {
				b.Fatal(err)
			}
		}
	}
	var u Update
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if i%hosts == 0 {
			u = Update{Epoch: 1, From: u.To, To: u.To + 1}
			for t, s := range samples {
				var ops []byte
				for range edits / tenants / 3 {
					ops = s.change(ops, u.To)
				}
				u.Edits = append(u.Edits, Edit{Tenant: id.Tenant(t + 1), Floor: u.To - lag, Ops: ops})
			}
		}
		if err := sets[i%hosts].Apply(&u); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*edits), "ns/edit")
}

// BenchmarkColdBulk builds a tenant on one host after another, by changes of 1,000 edits that come ahead of the floor.
func BenchmarkColdBulk(b *testing.B) {
	s := newSample(24_000)
	ops := s.rules
	for i, vm := range s.vms {
		vm.Addr = Addr(10<<24 + i/1000*5000 + i%1000)
		ops = append(ops, Op{Kind: PutVM, VM: vm})
	}
	const hosts = 200
	b.ReportAllocs()
	for b.Loop() {
		sets := make([]Set, hosts)
		for i := range sets {
			_ = sets[i].Apply(&Update{Epoch: 1, Reset: true, Loads: []Load{{Tenant: 1, Table: NewTable()}}})
		}
		var v id.Version
		for change := range slices.Chunk(ops, 1000) {
			for _, e := range []Edit{{1, v, AppendChange(nil, v+1, change...)}, {1, v + 1, nil}} {
				for i := range sets {
					if err := sets[i].Apply(&Update{Epoch: 1, From: v, To: v + 1, Edits: []Edit{e}}); err != nil {
						b.Fatal(err)
					}
				}
				v++
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*hosts*len(ops)), "ns/edit")
}

// BenchmarkColdRound is a wide round at Kestrel's peak: three edits in each of two tenants, and the floors of three more.
func BenchmarkColdRound(b *testing.B) {
	const hosts, tenants = 2000, 24
	var samples []*sample
	sets := make([]Set, hosts)
	for t := range id.Tenant(tenants) {
		samples = append(samples, newSample(4000/int(t+1)))
		facts := samples[t].snapshot(true, true)
		for i := range sets {
			table, _ := LoadTable(facts, 0)
			_ = sets[i].Apply(&Update{Epoch: 1, Reset: t == 0, Loads: []Load{{Tenant: t + 1, Table: table}}})
		}
	}
	var u Update
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if i%hosts == 0 {
			u = Update{Epoch: 1, From: u.To, To: u.To + 1}
			for n := range id.Version(5) {
				t := (5*u.To + n*7) % tenants
				u.Edits = append(u.Edits, Edit{Tenant: id.Tenant(t + 1), Floor: u.From})
				if n < 2 {
					u.Edits[n].Ops = samples[t].change(nil, u.To)
				}
			}
		}
		if err := sets[i%hosts].Apply(&u); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkLoadForAHost(b *testing.B) {
	table, _ := LoadTable(newSample(100_000).snapshot(true, true), 0)
	facts := table.Encode()
	image := table.Image()
	b.Run("ops", func(b *testing.B) {
		for b.Loop() {
			_, _ = LoadTable(FactsForHost(facts, 1), 0)
		}
		b.ReportMetric(float64(len(facts)), "bytes")
	})
	b.Run("image", func(b *testing.B) {
		for b.Loop() {
			_, _ = LoadImage(image.Shared, image.IngressFor(1), 1, nil, 0)
		}
		b.ReportMetric(float64(len(image.Shared)+len(image.IngressFor(1))), "bytes")
	})
}
