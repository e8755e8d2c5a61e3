// Package state is the state machine that controllers replicate. It alone
// validates writes, issues ids, places VMs and hands out addresses. It does no
// I/O and reads no clock, so the same commands give the same bytes everywhere.
//
// The files named fleet_*.go have what the operator owns, and tenant_*.go what tenants own. A tenant's
// change is a list of edits, and each kind of those has one of the files named edit_*.go.
//
// A State holds records, which snapshots store, and indexes, which are worked
// out from records as they are stored and loaded. Apply needs exclusive access.
// All other methods only read, and may run at the same time as each other.
package state

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// State is everything that the cluster has agreed on.
type State struct {
	fleet
	tenancy
	// ledger has what joins the two: each tenant's window, and the sessions of the hosts that must acknowledge it.
	ledger *rollout.Ledger
	// copying lets readers take snapshots: the ledger marks what it shares.
	copying sync.Mutex

	issued   counters
	requests requests
	receipts *receipts
	oldTrail []Record
	loaded   id.Version // of the snapshot that it came from, if any

	writing    write // used again for each command
	prefetcher prefetcher
}

// New returns the state before Genesis.
func New() *State {
	s := &State{fleet: newFleet(), tenancy: newTenancy(), ledger: rollout.NewLedger(), requests: requests{seen: map[uint64]struct{}{}}}
	s.receipts = newReceipts(func(t id.Tenant) bool { return t == id.Fleet || s.tenants[t] != nil })
	return s
}

// Ledger returns the windows, sessions and floors. Callers only read it.
func (s *State) Ledger() *rollout.Ledger { return s.ledger }
