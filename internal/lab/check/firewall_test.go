package check

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// TestLaziestFirewallMatchesSearch compares the single pass with a search of every choice of instants.
func TestLaziestFirewallMatchesSearch(t *testing.T) {
	const steps, horizon = 3, 8
	type packet struct{ sent, ended, port int }
	verdicts := map[bool]int{}
	for seed := range uint64(3000) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), newScript()
		open := [][2]bool{{true, false}}
		var bounds [][2]int
		for k := range steps {
			now, port := open[k], rng.IntN(2)
			edit := allow(uint16(80 + port))
			now[port] = !now[port]
			if !now[port] {
				edit.Op = record.RemoveRule
			}
			bound := [2]int{1 + rng.IntN(3), horizon - rng.IntN(4)}
			open, bounds = append(open, now), append(bounds, bound)
			s.change(bound[0], bound[1], edit)
		}
		var packets []packet
		for range 4 {
			p := packet{sent: 1 + rng.IntN(horizon), port: rng.IntN(2)}
			p.ended = p.sent + rng.IntN(2)
			packets = append(packets, p)
			s.packet(p.sent, p.ended, uint16(80+p.port), pass)
		}

		var search func(instants []int) bool
		search = func(instants []int) bool {
			if k := len(instants) - 1; k < steps {
				for at := max(instants[k], bounds[k][0]); at <= bounds[k][1]; at++ {
					if search(append(instants, at)) {
						return true
					}
				}
				return false
			}
			instants = append(instants, 99)
			return !slices.ContainsFunc(packets, func(p packet) bool {
				for k := range open {
					if open[k][p.port] && instants[k] <= p.ended && instants[k+1] >= p.sent {
						return false
					}
				}
				return true
			})
		}
		want := search([]int{0})
		verdicts[want]++
		if got := Run(&s.Record); got.Held() != want {
			t.Fatalf("seed %d: the search says %v, the checker %v", seed, want, got.Violations)
		}
	}
	if verdicts[true] < 300 || verdicts[false] < 300 {
		t.Errorf("the histories are one-sided: %v", verdicts)
	}
}

// BenchmarkKestrel checks two minutes of a peak: 120,000 VMs, 240,000 changes and 2.4 million packets.
func BenchmarkKestrel(bench *testing.B) {
	const vms, tenants, changes, packets, perGroup = 120_000, 9000, 240_000, 2_400_000, 25
	rng := rand.New(rand.NewPCG(1, 0))
	rec := &record.Record{Pools: []record.Prefix{{Addr: pool, Bits: 8}}}
	// Two tenants own 45,000 VMs, and draw that share of the load.
	tenantOf := func(vm int) record.Tenant {
		if vm <= 45_000 {
			return record.Tenant(1 + vm%2)
		}
		return record.Tenant(3 + vm%tenants)
	}
	groupOf := func(vm int) record.Group {
		return record.Group(tenantOf(vm))<<32 | record.Group(rng.IntN(1+min(1, 45_000/vm)*22_000/perGroup))
	}
	rule := func(op record.Op, vm int) record.Edit {
		port := uint16(rng.IntN(24))
		return record.Edit{Op: op, Group: groupOf(vm), Rule: record.Rule{Egress: rng.IntN(2) == 0, Proto: record.UDP, Low: port, High: port}}
	}
	for vm := 1; vm <= vms; vm++ {
		id := record.VM(vm)
		rec.Changes = append(rec.Changes, record.Change{Tenant: tenantOf(vm), Outcome: record.Initial, Edits: []record.Edit{
			create(id, id), join(id, groupOf(vm)), join(id, groupOf(vm)), rule(record.AddRule, vm),
		}})
	}
	for i := range changes {
		vm, at := 1+rng.IntN(vms), record.Time(i)*ms(1)/2
		rec.Changes = append(rec.Changes, record.Change{
			Tenant: tenantOf(vm), Outcome: record.Enforced, Version: record.Version(i + 1), Sent: at, Answered: at + ms(50), Confirmed: at + ms(50),
			Edits: []record.Edit{rule(record.AddRule+record.Op(rng.IntN(2)), vm)},
		})
	}
	for i := range packets {
		from := 1 + rng.IntN(vms-tenants)
		to, at := from+tenants, record.Time(i)*ms(1)/20
		rec.Sends = append(rec.Sends, record.Send{
			Tag: record.Tag(i), At: at, From: record.VM(from), To: record.VM(to), Host: record.Host(from),
			Src: pool + record.Addr(from), Dst: pool + record.Addr(to), SrcPort: uint16(i), DstPort: uint16(rng.IntN(24)), Proto: record.UDP,
		})
		rec.Fates = append(rec.Fates, record.Fate{Tag: record.Tag(i), At: at, Verdict: record.Lost})
	}
	for bench.Loop() {
		if got := Run(rec); !got.Held() || got.Probes.MustAllow == 0 || got.Probes.MustDeny == 0 {
			bench.Fatalf("%+v", got)
		}
	}
}
