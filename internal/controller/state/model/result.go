package model

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Result is what applying a command did.
type Result struct {
	// Version is the command's own or, for a replay, that of the original.
	Version id.Version
	// Err is set if the command was refused, and then nothing below Panic is.
	Err *Error
	// Replayed says that the idempotency key had been used for this request before.
	Replayed bool
	// Panic is the trace of a bug that ended the planning of a change, for which Err refuses it.
	Panic string `fingerprint:"-"`
	Made
	// WaitsForVMs says that the command has left an Operation that is open, has failed or may yet fail. A replay does not say.
	WaitsForVMs bool

	Touched    []id.Tenant `fingerprint:"-"` // whose waiters to wake; id.Fleet for hosts, pools and the like
	Reassigned []id.Host   // whose Assignments or UnboundAt changed
	// Amended says what changed of those hosts' assignments. It may repeat itself.
	Amended  []Amended `fingerprint:"-"`
	Records  []Record  // for the history
	Outcome  rollout.Outcome
	Upgraded bool // it raised the revision of a running cluster
}

// Amended names a part of a host's assignment: the spec and the disks of a VM, all of the assignment, or with neither all but the specs.
type Amended struct {
	VM    id.VM
	Host  id.Host
	Whole bool
}

// Made names what a command made, in the order of its edits.
type Made struct {
	Tenant id.Tenant  `cbor:"1,keyasint,omitempty"`
	Token  TokenID    `cbor:"2,keyasint,omitempty"`
	Host   id.Host    `cbor:"3,keyasint,omitempty"`
	Groups []id.Group `cbor:"4,keyasint,omitempty"`
	VMs    []id.VM    `cbor:"5,keyasint,omitempty"` // for a drain, those it moved
	Rules  []id.Rule  `cbor:"6,keyasint,omitempty"` // one for each AddRule
	// Affected lists the tenants of a drain's VMs: it is over once View.Enforced holds for each.
	Affected []id.Tenant `cbor:"7,keyasint,omitempty"`
	// Addrs are those of a change's VMs, and zero for one that the same change deleted.
	Addrs []policy.Addr `cbor:"8,keyasint,omitempty"`
	// Handled has a VM for each start, stop, reboot and move, and each Cut and Lift of a VM: by the time of a replay, its name may be another's.
	Handled  []id.VM       `cbor:"9,keyasint,omitempty"`
	Floating []policy.Addr `cbor:"10,keyasint,omitempty"` // one for each Take
	Revoked  []Revoked     `cbor:"11,keyasint,omitempty"`
	// Independent are the tokens that those of Revoked made, and that stay. Suspended are old ones that they may have made.
	Independent []Revoked `cbor:"730,keyasint,omitempty"`
	Suspended   []Revoked `cbor:"731,keyasint,omitempty"`

	Snapshot id.Snapshot   `cbor:"420,keyasint,omitempty"`  // that it created or deleted
	Blocks   []BlockCounts `cbor:"465,keyasint,omitempty"`  // one for each edit of blocks
	Lists    []ListCounts  `cbor:"1280,keyasint,omitempty"` // one for each PutList
	// Taken tells this holding of Floating from a later one.
	Taken Time `cbor:"160,keyasint,omitempty"`
}

// Diff is an object before and after a change. Nil means that it does not exist.
type Diff[T any] struct{ Before, After *T }

// RequestID names one submission. The submitter proposes the same bytes again
// when it cannot tell whether they were logged, and only the first copy applies.
// The zero value opts out of that.
type RequestID struct {
	_ struct{} `cbor:",toarray"`
	// After is the submitter's version at the first proposal. It dates the
	// request without a clock: see RequestWindow.
	After id.Version
	// Nonce is random and not zero.
	Nonce uint64
}
