// Package state is the state machine that controllers replicate. It alone
// validates writes, issues ids, places VMs and hands out addresses. It does no
// I/O and reads no clock, so the same commands give the same bytes everywhere.
//
// The files named fleet_*.go have what the operator owns, and tenant_*.go what tenants own. A tenant's
// change is a list of edits, and each kind of those has one of the files named edit_*.go.
//
// A State holds records, which snapshots store, and indexes, which are worked
// out from records as they are stored and loaded. One goroutine applies commands.
// Others read the copies that Freeze makes, and take no lock. freeze.go says what that asks of a writer.
package state

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// State is everything that the cluster has agreed on.
type State struct {
	// gen is the right to write to the containers. fleet and tenancy repeat it for their own methods. It is zero in a frozen copy.
	gen cow.Generation
	fleet
	tenancy
	// ledger has what joins the two: each tenant's window, and the sessions of the hosts that must acknowledge it.
	ledger *rollout.Ledger

	clock   Clock
	issued  counters
	results fingerprint.Sum
	loaded  id.Version // of the snapshot that it came from, if any
	// answered is the index of receipts. Frozen copies share it with the applier, and so see later keys too.
	answered *keyIndex `cow:"live"`

	*applier // nil in a frozen copy
}

// applier is what only the goroutine that applies commands needs.
type applier struct {
	// copying lets readers take snapshots: the ledger marks what it shares.
	copying sync.Mutex
	frozen  *State // nil if there has been a write since

	requests requests
	receipts *receipts
	savedAs  []fingerprint.Sum // by recordKinds, if it came from a snapshot

	writing    write // used again for each command
	prefetcher prefetcher
}

// New returns the state before Genesis.
func New() *State {
	s := &State{ledger: rollout.NewLedger(), applier: new(applier)}
	s.setGeneration(cow.Next())
	s.receipts = newReceipts(func(t id.Tenant) bool { return t == id.Fleet || s.tenants.Get(t) != nil })
	s.answered = s.receipts.byKey
	return s
}

// Ledger returns the windows, sessions and floors. Callers only read it.
func (s *State) Ledger() *rollout.Ledger { return s.ledger }
