package store

import (
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Txn is the right to write to a state. Only the goroutine that loads it or applies commands holds one. Its View shows each write at once.
type Txn struct {
	*View
	// Gen is the right to write to the containers.
	Gen cow.Generation
	// Copying lets readers take snapshots: the ledger marks what it shares.
	Copying sync.Mutex
	Frozen  *View // nil if there has been a write since

	Requests receipt.Requests
	Receipts *receipt.Receipts
	SavedAs  []fingerprint.Sum // by recordKinds, if it came from a snapshot

	packing []byte // used again for each record
}

// New returns the state before Genesis.
func New() *Txn {
	s := &Txn{View: &View{StoredLedger: rollout.NewLedger()}, Gen: cow.Next()}
	s.Receipts = receipt.New(func(t id.Tenant) bool { return t == id.Fleet || s.StoredTenants.Get(t) != nil })
	s.answered = s.Receipts.ByKey
	return s
}

// Doubt follows a Restore, before any log has the state. It says that the backup's versions from one on may have been
// overruled, so that clients and hosts may know other changes by those numbers.
func (s *Txn) Doubt(from id.Version) {
	s.Frozen = nil
	s.StoredLedger.Doubt(from)
	for _, key := range s.HostNames.Values() {
		h := s.EditHost(key)
		mayHaveGained := func(v *model.VM) bool { return v.Floating != 0 && v.Version >= from }
		if max(h.UnboundAt, h.Reassigned) >= from || slices.ContainsFunc(s.VMsOn(h), mayHaveGained) {
			h.DetachedAt, h.FloatingAt = s.StoredLedger.RestoredAt(), s.StoredLedger.RestoredAt()
			h.UnboundAt = s.StoredLedger.RestoredAt() // which no host knows, so that it withholds its VMs until the hold ends
		}
	}
}
