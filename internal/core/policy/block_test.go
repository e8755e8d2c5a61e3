package policy

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Many blocks share each address, so that those of one address lie in several runs.
func TestALongWindowOfBlocksMakesNoInsertionLonger(t *testing.T) {
	const seed, addresses, ports = 1, 12, 2000
	rng, table, ends := rand.New(rand.NewPCG(seed, seed)), NewTable(), map[Block]id.Version{}
	draw := func() Block {
		port := uint16(rng.IntN(ports))
		return Block{Egress, TCP, port, port, Addr(11<<24 + rng.IntN(addresses)).Network(32)}
	}
	for v := id.Version(1); v <= 12; v++ {
		for b, to := range ends {
			table.Apply(v, &Op{Kind: RemoveBlock, Rule: b.Rule()})
			ends[b] = min(to, v)
		}
		for range 1000 {
			b := draw()
			table.Apply(v, &Op{Kind: AddBlock, Rule: b.Rule()})
			ends[b] = id.Forever
		}
		if v > 8 {
			table.Advance(v - 2)
			maps.DeleteFunc(ends, func(_ Block, to id.Version) bool { return to <= v-2 })
		}
		if slices.ContainsFunc(table.blocks.runs, func(run []blockLife) bool { return len(run) > 512 }) {
			t.Fatalf("seed %d: at version %d, an insertion can move over 512 blocks", seed, v)
		}
		if !maps.Equal(maps.Collect(table.Blocks), ends) {
			t.Fatalf("seed %d: at version %d, the table has other blocks than it was given", seed, v)
		}
		for range 5000 {
			b := draw()
			if got := table.Blocked(Flow{From: End{VM: 1}, To: End{Addr: b.CIDR.Addr}, Proto: TCP, Port: b.Lo}); got != (ends[b] != 0) {
				t.Fatalf("seed %d: at version %d, %+v is blocked: %v", seed, v, b, got)
			}
		}
	}
}
