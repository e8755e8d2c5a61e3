package policy

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSearchAgreesWithTheOrderOfRules(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	draw := func() packedRule {
		return packedRule{r.Uint32N(3), uint16(r.IntN(3) << 14), uint16(r.IntN(2)), Direction(r.IntN(2)), Proto(r.IntN(2)), uint8(r.IntN(2))}
	}
	for range 200 {
		var g group
		for range 100 {
			rule := draw()
			want, held := slices.BinarySearchFunc(g.rules, rule, packedRule.compare)
			if i, found := g.search(rule); i != want || found != held {
				t.Fatalf("%+v in %+v: got %d, %t; want %d, %t", rule, g.rules, i, found, want, held)
			}
			if !held {
				g.insert(want, rule)
			}
		}
	}
}
