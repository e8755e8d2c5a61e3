// Package filter says what an agent needs of the thing that judges its VMs' packets.
package filter

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Filter enforces a host's policy. It may outlive the agent that drives it, and
// passes nothing unless it holds a lease. One goroutine of one agent calls it at a time.
type Filter interface {
	// State reports what the filter holds. It is called a few times a second, so
	// is cheap. A filter that finds its tables gone or tampered with starts a
	// new instance here: a new token, no policy, no memo and no lease.
	State() (State, error)

	// Apply takes the filter to u.To. No packet sees a part of the update, and when
	// it returns nil, every packet judged from then on sees all of it. It refuses what
	// policy.Set.Check refuses, also against a head that an earlier agent left.
	// A new agent may continue from that head. The first update after an error is a Reset,
	// which keeps the lease and the records of flows, and drops no flow that both sides allow.
	Apply(u *policy.Update) error

	// Remember keeps up to MaxMemo bytes beside the token, for the next agent. It is as cheap as State.
	Remember(memo []byte) error

	// Extend lets packets pass until a deadline on the filter's clock, which is boottime.Now's.
	// It never shortens the lease in force. An instance begins only in State, so between the loss of
	// the tables and that call, Apply, Remember and Extend give the next instance nothing.
	Extend(until time.Time) error

	// EndLease ends the lease at once, as if it had never had one. When it returns nil, no packet that is judged from then on passes.
	EndLease() error
}

// Meter limits each VM's traffic, and counts what a filter drops. It may be called at any time, from any goroutine.
type Meter interface {
	// Drops is all zero for a VM that is not plugged in.
	Drops(id.VM) (packet.Drops, error)
	// Refusals is as in Flows.
	Refusals(id.VM, flow.Lane) (flow.Refused, error)
	// Limit replaces the bandwidth that a VM was plugged in with. It does nothing if that is the same, or if the VM is not plugged in.
	Limit(id.VM, flow.Bandwidth) error
}

// LargeEdit is the size from which an edit is worth preparing.
const LargeEdit = 16 << 10

// Preparer is a Filter that would hold up other tenants if it loaded or edited a large one within Apply.
type Preparer interface {
	// Prepare does most of the work of a later Load of the tenant, with no effect on packets.
	// It runs beside the other methods, and reads the table only during the call.
	Prepare(tenant id.Tenant, table *policy.Table)
	// PrepareEdit does the same for an edit, which helps only if it is the tenant's next. It may keep the ops.
	PrepareEdit(policy.Edit)
}

// MaxMemo is the size that a memo never exceeds.
const MaxMemo = 4096

// State is what a filter keeps for as long as its tables last.
type State struct {
	Token id.Token // never zero
	Epoch id.Epoch
	Head  id.Version
	// Behind is that of the last update. It is stored in the same commit as the head.
	Behind policy.Lags
	Memo   []byte
	Expiry policy.Expiry
	// Tenants are those that it holds, in no order.
	Tenants []id.Tenant
	// NATAddr is the address that the host's VMs are masqueraded as, or zero if the filter has no way to the outside.
	NATAddr policy.Addr
	// Faults say what the operator must mend on the host. Each reads on from the host's name. The caller must not modify them.
	Faults []string
	// LeasedUntil is the latest deadline that Extend was given in this instance since the last EndLease, or else zero.
	LeasedUntil time.Time
}
