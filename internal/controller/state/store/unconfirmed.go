package store

import (
	"iter"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Unconfirmed yields each version that has not RolledOut, with each tenant in which it has not, in no order.
func (s *View) Unconfirmed() iter.Seq2[id.Version, id.Tenant] {
	return func(yield func(id.Version, id.Tenant) bool) {
		for t := range s.ledger.Rolling() {
			for v := range s.ledger.Unconfirmed(t) {
				if !yield(v, t) {
					return
				}
			}
			for _, v := range s.followers.Get(t) {
				if !yield(v, t) {
					return
				}
			}
		}
	}
}
