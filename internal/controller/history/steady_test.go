package history

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// zipf draws among so many tenants as the workloads do, with an exponent of 0.9.
func zipf(r *rand.Rand, tenants int) func() id.Tenant {
	sums := make([]float64, tenants+1)
	for rank := 1; rank <= tenants; rank++ {
		sums[rank] = sums[rank-1] + math.Pow(float64(rank), -0.9)
	}
	return func() id.Tenant {
		rank, _ := slices.BinarySearch(sums, r.Float64()*sums[tenants])
		return id.Tenant(rank)
	}
}

func TestAFullHistoryOfManyTenantsIsThinnedCheaplyAndFairly(t *testing.T) {
	const size, tenants, changes = 1 << 20, 200, 10_000
	s := open(t, t.TempDir(), size)
	s.flushing.Store(true) // a flush in the background would end files at other places in each run
	draw, made, filling := zipf(rand.New(rand.NewPCG(1, 1)), tenants), map[id.Tenant]int{}, 0
	for v := id.Version(1); v <= changes; v++ {
		tenant := draw()
		made[tenant]++
		s.Add(v, []model.Record{{Version: v, At: recordAt(v).At, Tenant: tenant, What: strings.Repeat("x", 250)}})
		if v%100 == 0 {
			s.Flush()
			s.Prune(began, 0)
		}
		if s.thinnings.Load() == 0 {
			filling++
		}
	}
	if files := 16 * (changes - filling) / filling; s.thinnings.Load() > int64(6*files) {
		t.Errorf("%d files were rewritten to make room for %d", s.thinnings.Load(), files)
	}
	if _, used := s.Status(); used > size {
		t.Errorf("it takes %d bytes", used)
	}
	for tenant, n := range made {
		found, _, err := scan(s, Query{Keys: []Key{Tenant(tenant)}, Through: id.Forever})
		if err != nil || n < filling/tenants/2 && len(found) != n {
			t.Errorf("tenant %d keeps %d of its %d records: %v", tenant, len(found), n, err)
		}
	}
}

// BenchmarkAFullHistory fills a history of 512 MiB, and then times as many changes again, each of which must push another out. Run it with -benchtime 1x.
func BenchmarkAFullHistory(b *testing.B) {
	const perFlush = 10_000
	for _, tenants := range []int{9000, 100_000} {
		b.Run(fmt.Sprint("tenants=", tenants), func(b *testing.B) {
			s := must(Open(b.TempDir(), Retention{Bytes: 512 << 20}, nil))
			defer s.Close()
			r := rand.New(rand.NewPCG(1, 1))
			draw, v := zipf(r, tenants), id.Version(0)
			flush := func() {
				for range perFlush {
					t, at := draw(), model.TimeOf(began)+model.Time(v/20)
					rule := []model.NamedRule{{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: uint16(v), Hi: uint16(v), Peer: 1 << 30}, PeerName: "front-ends"}}
					s.Add(v+2, []model.Record{
						{
							Version: v + 1, At: at, Tenant: t, Actor: 1<<40 + model.TokenID(t), ActorName: "deploy", ActorRole: model.RoleTenant, Waits: true,
							Groups: []model.GroupChange{{ID: id.Group(1<<30 + r.IntN(10)), Name: "databases", Added: rule}},
						},
						{Version: v + 2, At: at, Tenant: t, Confirms: []id.Version{v + 1}},
					})
					v += 2
				}
				s.Flush()
				s.Prune(began, time.Second)
			}
			flushes, cpu := 0, cpuTime()
			for ; s.thinnings.Load() == 0; flushes++ {
				flush()
			}
			filling := float64((cpuTime() - cpu).Microseconds()) / float64(flushes*perFlush)
			for cpu = cpuTime(); b.Loop(); {
				for range flushes {
					flush()
				}
			}
			b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(b.N*flushes*perFlush), "µs/change-once-full")
			b.ReportMetric(filling, "µs/change-while-filling")
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc)/1e6, "live-MB")
			b.ReportMetric(float64(s.thinnings.Load()), "rewrites")
			b.ReportMetric(float64(len(s.sealedNow())), "files")
		})
	}
}
