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
	writer rollout.Writer // of the View's ledger
	// gen is the right to write to the containers.
	gen cow.Generation
	// copying lets readers take snapshots: the ledger marks what it shares.
	copying sync.Mutex
	frozen  *View // nil if there has been a write since

	requests receipt.Requests
	receipts *receipt.Receipts
	loading  bool              // see UpdateHost
	savedAs  []fingerprint.Sum // by Kinds, if it came from a snapshot

	packing []byte // used again for each record
}

// New returns the state before Genesis.
func New() *Txn {
	s := &Txn{View: new(View), gen: cow.Next()}
	s.SetLedger(rollout.NewLedger())
	s.receipts = receipt.New(func(t id.Tenant) bool { return t == id.Fleet || s.tenants.Get(t) != nil })
	s.answered = s.receipts.ByKey
	return s
}

// Begin comes before the writes of each command.
func (s *Txn) Begin() { s.frozen = nil }

// Ledger returns the ledger for writing.
func (s *Txn) Ledger() rollout.Writer { return s.writer }

// Settings returns the settings for writing.
func (s *Txn) Settings() *model.Settings { return &s.settings }

// Requests returns the ids of the recent requests. They are in no frozen copy.
func (s *Txn) Requests() *receipt.Requests { return &s.requests }

// Receipts returns the answers to idempotency keys. They are in no frozen copy.
func (s *Txn) Receipts() *receipt.Receipts { return s.receipts }

// Doubt follows a Restore, before any log has the state. It says that the backup's versions from one on may have been
// overruled, so that clients and hosts may know other changes by those numbers.
func (s *Txn) Doubt(from id.Version) {
	s.Begin()
	s.writer.Doubt(from)
	for _, key := range s.hostNames.Values() {
		h := s.EditHost(key)
		mayHaveGained := func(v *model.VM) bool { return v.Floating != 0 && v.Version >= from }
		if max(h.UnboundAt, h.Reassigned) >= from || slices.ContainsFunc(s.VMsOn(h), mayHaveGained) {
			h.DetachedAt, h.FloatingAt = s.ledger.RestoredAt(), s.ledger.RestoredAt()
			h.UnboundAt = s.ledger.RestoredAt() // which no host knows, so that it withholds its VMs until the hold ends
		}
	}
}
