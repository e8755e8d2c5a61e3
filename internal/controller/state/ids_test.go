package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// Each width is drawn so often that chance alone would repeat some of the narrow ones.
func TestNoIDIsIssuedAgainAfterARestore(t *testing.T) {
	for bits, n := range map[int]int{id.TenantBits: 20_000, 32: 200_000} {
		f, issued := newFixture(t, 0, "10.64.0.0/24"), map[uint64]id.Epoch{}
		draw := func(counter *uint64) {
			for range n {
				next := change.Issue(f.Freeze(), counter, bits, func(uint64) bool { return false })
				if issued[next] != 0 {
					t.Fatalf("epoch %d issues the id %x of %d bits, as %d has", f.Ledger().Epoch(), next, bits, issued[next])
				}
				issued[next] = f.Ledger().Epoch()
			}
		}
		var counter uint64
		for epoch := range id.Epoch(3) {
			draw(&counter)
			draw(new(counter)) // The restore undoes these.
			f.must(apply.Command{Restore: &apply.Restore{Epoch: 100 + epoch, Revision: revision.Current}})
			f.Live = reload(t, f.Live)
		}

		f = newFixture(t, 0, "10.64.0.0/24") // Its state knows nothing of those epochs, until it is told.
		f.must(apply.Command{Restore: &apply.Restore{Epoch: 200, Revision: revision.Current}})
		f.must(apply.Command{FormerEpochs: []id.Epoch{101, 100}})
		draw(&counter)
	}
}
