// Package filter says what an agent needs of the thing that judges its VMs' packets.
package filter

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Filter enforces a host's policy. It may outlive the agent that drives it, and
// passes nothing unless it holds a lease. One goroutine of one agent calls it at a time.
type Filter interface {
	// State reports what the filter holds. The agent calls it at its start and about
	// once a second. A filter that finds its tables gone or tampered with starts a
	// new life here: a new token, no policy, no memo and no lease.
	State() (State, error)

	// Apply takes the filter to u.To. No packet sees a part of the update, and when
	// it returns nil, every packet judged from then on sees all of it. It refuses what
	// policy.Set.Check refuses, also against a head that an earlier agent left.
	// An agent's first update, and the first after an error, is a Reset. A Reset keeps
	// the lease and the tracked connections, and drops no flow that both sides allow.
	Apply(u *policy.Update) error

	// Remember keeps up to MaxMemo bytes beside the token, for the next agent.
	Remember(memo []byte) error

	// Arm starts a lease of this length, counted from a moment within the call,
	// that has no effect until Extend. Several can be armed at once.
	Arm(length time.Duration) (Ticket, error)

	// Extend puts an armed lease to use. However late it is called, that lease ends
	// where Arm put it. It never shortens the lease in force, and a ticket that has
	// run out, or is of an earlier life, does nothing.
	Extend(Ticket) error
}

// Preparer is a Filter that would hold up other tenants if it loaded a large one within Apply.
type Preparer interface {
	// Prepare does most of the work of a later Load of the tenant, with no effect on packets.
	// It runs beside the other methods, and reads the table only during the call.
	Prepare(tenant id.Tenant, table *policy.Table)
}

// MaxMemo is the size that a memo never exceeds.
const MaxMemo = 1024

// State is what a filter keeps for as long as its tables last.
type State struct {
	Token id.Token // never zero
	Epoch id.Epoch
	Head  id.Version
	Memo  []byte
}

// Ticket names an armed lease. Only the filter that made it knows its meaning.
type Ticket uint64
