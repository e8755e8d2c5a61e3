package change

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// undoneShare is the part of a kind's ids that a former epoch is taken to have issued beyond the counter, in the history that a restore has undone.
	undoneShare = 256
	// mostSkipped is reached only once former epochs have used up a kind's ids.
	mostSkipped = 4096
)

// Issue draws the next id of a kind. Ids are a permutation of the counter, so none repeats within an epoch until its width is used up.
// The permutation is keyed by the epoch, so that two restores of one backup do not issue the same ids. Those of former epochs are skipped.
func Issue[ID ~uint32 | ~uint64](s *store.View, counter *uint64, bits int, taken func(ID) bool) ID {
	half, epoch := uint(bits/2), s.Ledger().Epoch()
	for skipped := 0; ; skipped++ {
		*counter++
		next := permute(epoch, half, *counter, [...]uint64{0, 1, 2, 3})
		spent := skipped < mostSkipped && slices.ContainsFunc(s.FormerEpochs(), func(former id.Epoch) bool {
			return former != epoch && counterOf(former, half, next) <= *counter+1<<bits/undoneShare
		})
		if next != 0 && !spent && !taken(ID(next)) {
			return ID(next)
		}
	}
}

// permute is a Feistel network on a number of two halves.
func permute(epoch id.Epoch, half uint, n uint64, rounds [4]uint64) uint64 {
	mask := uint64(1)<<half - 1
	left, right := n>>half&mask, n&mask
	for _, round := range rounds {
		left, right = right, left^model.Mix(model.Mix(uint64(epoch)+round)^right)&mask
	}
	return left<<half | right
}

// counterOf returns the counter at which an epoch issues an id.
func counterOf(epoch id.Epoch, half uint, issued uint64) uint64 {
	swap := func(n uint64) uint64 { return n&(1<<half-1)<<half | n>>half }
	return swap(permute(epoch, half, swap(issued), [...]uint64{3, 2, 1, 0}))
}
