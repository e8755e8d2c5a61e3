package store

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// NewForLoading returns an empty state that leaves some indexes to FinishLoading.
func NewForLoading() *Txn {
	s := New()
	s.loading = true
	return s
}

// SetLedger may run beside the loading of records, none of which needs the ledger.
func (s *Txn) SetLedger(l rollout.Writer) { s.writer, s.ledger = l, l.Ledger() }

// FinishLoading follows the last record. It takes the Fingerprints that were saved, if any were, for CheckLoaded.
func (s *Txn) FinishLoading(savedAs []fingerprint.Sum) {
	s.loading, s.savedAs, s.loaded = false, savedAs, s.ledger.Version()
	for h := range s.hosts.Values() {
		s.listIfOpen(h)
		s.missedHosts += model.CountTrue(h.IsMissed())
	}
	s.IndexAllAddresses()
}
