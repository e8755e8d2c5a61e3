package cow

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASetKeepsItsOrderAsItGrowsAndShrinks(t *testing.T) {
	r, g := rand.New(rand.NewPCG(1, 0)), Next()
	var set Set[number]
	var want []number
	for step := range 40_000 {
		n := number(r.IntN(5000))
		i, found := slices.BinarySearch(want, n)
		if growing := step < 10_000; growing && !found {
			set.Add(g, n)
			want = slices.Insert(want, i, n)
		} else if !growing && set.Delete(g, n) != found {
			t.Fatalf("step %d: the deletion of %d did not say %t", step, n, found)
		} else if !growing && found {
			want = slices.Delete(want, i, i+1)
		}
		if step%100 > 0 {
			continue
		}
		g = Next()
		first, _ := set.Min()
		if got := slices.Collect(set.From(n)); !slices.Equal(got, want[i:]) || first != want[0] || set.Len() != len(want) {
			t.Fatalf("step %d: %d items begin with %d, and those from %d are %v", step, set.Len(), first, n, got)
		}
	}
}

// BenchmarkSorted reads and writes random keys of 100,000, and publishes after every tenth write.
func BenchmarkSorted(b *testing.B) {
	const keys = 100_000
	r, g := rand.New(rand.NewPCG(1, 0)), Next()
	var s Sorted[uint64, int]
	for range keys {
		s.Set(g, r.Uint64N(keys), 1)
	}
	b.Run("get", func(b *testing.B) {
		for b.Loop() {
			s.Get(r.Uint64N(keys))
		}
	})
	b.Run("set", func(b *testing.B) {
		b.ReportAllocs()
		for i := 0; b.Loop(); i++ {
			if s.Set(g, r.Uint64N(keys), 1); i%10 == 0 {
				g = Next()
			}
		}
	})
}
