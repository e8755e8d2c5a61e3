package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// Issue draws the next id of a kind. Ids are a permutation of the counter, so
// none repeats within an epoch until its width is used up. The permutation is
// keyed by the epoch, so that a restore does not issue the lost ids again in order.
func Issue[ID ~uint32 | ~uint64](s *store.View, counter *uint64, bits int, taken func(ID) bool) ID {
	half := uint(bits / 2)
	mask := uint64(1)<<half - 1
	for {
		*counter++
		left, right := *counter>>half&mask, *counter&mask
		for round := range uint64(4) {
			key := model.Mix(uint64(s.Ledger().Epoch()) + round)
			left, right = right, left^model.Mix(key^right)&mask
		}
		if next := ID(left<<half | right); next != 0 && !taken(next) {
			return next
		}
	}
}
