package policy

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestACoverHoldsEveryAddressAndTheFewestOthers(t *testing.T) {
	const span = 64
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		base, most := []Addr{0, math.MaxUint32 - span + 1}[random.IntN(2)], 1+random.IntN(20)
		var addrs []Addr
		var gaps []int
		for i := range Addr(span) {
			if random.IntN(4) == 0 {
				if addrs = append(addrs, base+i); len(addrs) > 1 {
					gaps = append(gaps, int(base+i-addrs[len(addrs)-2]-1))
				}
			}
		}
		slices.Sort(gaps)
		fewest := len(addrs)
		for _, gap := range gaps[:max(len(addrs)-most, 0)] {
			fewest += gap
		}
		runs, held := Cover(addrs, most), 0
		for i := range Addr(span) {
			if runs.Contains(base + i) {
				held++
			} else if slices.Contains(addrs, base+i) {
				t.Fatalf("%v lack %s", runs, base+i)
			}
		}
		if len(runs) > most || held != fewest || runs.Size() != held {
			t.Fatalf("at most %d runs for %v are %v, which hold %d addresses and not %d", most, addrs, runs, held, fewest)
		}
	}
}
