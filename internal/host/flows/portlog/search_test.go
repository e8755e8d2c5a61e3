package portlog

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var anyPort = &vm.PortQuery{Public: policy.Endpoint{Addr: public.Addr}, During: vm.Period{From: noon, Until: noon + 3*hour}}

// fill logs flows from random ports, and returns them in the order in which a search meets them.
func fill(t testing.TB, l *Log, r *rand.Rand, hours, vms, records, ports int) (all []vm.PortUse) {
	for h := range policy.Time(hours) {
		for v := range vms {
			s, some := vm.Sender{Tenant: id.Tenant(1 + v/4), VM: id.VM(1 + v)}, uses(records, 0, 0)
			for i := range some {
				at := noon + h*hour + policy.Time(r.Int64N(int64(hour)))
				some[i].Sender, some[i].Public.Port, some[i].Period = s, uint16(1+r.IntN(ports)), vm.Period{From: at, Until: at}
			}
			if err := l.Add(s, some); err != nil {
				t.Fatal(err)
			}
			all = append(all, some[:min(records, 1000)]...)
		}
	}
	return all
}

func TestASearchGivesWhatAddingEveryRecordWould(t *testing.T) {
	for seed := range uint64(20) {
		r, l := rand.New(rand.NewPCG(seed, 0)), Open(t.TempDir(), Standard)
		var want vm.PortUsers
		for _, u := range fill(t, l, r, 3, 1+r.IntN(40), 1+r.IntN(50), 1+r.IntN(40)) {
			want.Add(u)
		}
		if got, err := l.Search(t.Context(), anyPort); err != nil || !reflect.DeepEqual(got.Flows, want.Flows) || got.More != want.More {
			t.Errorf("seed %d: %d flows (more: %v, %v), want %d (%v), or they differ", seed, len(got.Flows), got.More, err, len(want.Flows), want.More)
		}
	}
}

// BenchmarkSearchOfAFullLog has every record match, in a log of the largest size.
func BenchmarkSearchOfAFullLog(b *testing.B) {
	l := Open(b.TempDir(), Standard)
	fill(b, l, rand.New(rand.NewPCG(1, 0)), 1, int(Standard.Total/Standard.VMHour), int(Standard.VMHour/recordSize), 60000)
	for b.Loop() {
		if found, err := l.Search(b.Context(), anyPort); err != nil || !found.More {
			b.Fatal(found.More, err)
		}
	}
}
