package state

import (
	"fmt"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Result is what applying a command did.
type Result struct {
	// Version is the command's own or, for a replay, that of the original.
	Version id.Version
	// Err is set if the command was refused, and then nothing below Replayed is.
	Err *Error
	// Replayed says that the idempotency key had been used for this request before.
	Replayed bool
	Made
	// WaitsForVMs says that the command has left an Operation that is open, has failed or may yet fail. A replay does not say.
	WaitsForVMs bool

	Touched    []id.Tenant `fingerprint:"-"` // whose waiters to wake; id.Fleet for hosts, pools and the like
	Reassigned []id.Host   // whose Assignments or UnboundAt changed
	Records    []Record    // for the history
	Outcome    rollout.Outcome
	Upgraded   bool // it raised the revision of a running cluster
}

// Made names what a command made, in the order of its edits.
type Made struct {
	Tenant id.Tenant  `cbor:"1,keyasint,omitempty"`
	Token  TokenID    `cbor:"2,keyasint,omitempty"`
	Host   id.Host    `cbor:"3,keyasint,omitempty"`
	Groups []id.Group `cbor:"4,keyasint,omitempty"`
	VMs    []id.VM    `cbor:"5,keyasint,omitempty"` // for a drain, those it moved
	Rules  []id.Rule  `cbor:"6,keyasint,omitempty"` // one for each AddRule
	// Affected lists the tenants of a drain's VMs: it is over once State.Enforced holds for each.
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

	Snapshot id.Snapshot   `cbor:"420,keyasint,omitempty"` // that it created or deleted
	Blocks   []BlockCounts `cbor:"465,keyasint,omitempty"` // one for each edit of blocks
	// Taken tells this holding of Floating from a later one.
	Taken Time `cbor:"160,keyasint,omitempty"`
}

// Preview is what a change would do.
type Preview struct {
	Ops []policy.Op
	// Groups and VMs hold each object that would differ.
	Groups []Diff[Group]
	VMs    []Diff[VM]
	Blocks []BlockChange
	// Quarantines are those that the whole tenant would have.
	Quarantines []Quarantine
}

// Diff is an object before and after a change. Nil means that it does not exist.
type Diff[T any] struct{ Before, After *T }

// Code is the stable name of a kind of refusal.
type Code string

// The kinds of refusal.
const (
	CodeInvalid         Code = "invalid"
	CodeUnauthenticated Code = "unauthenticated" // the token is unknown, revoked, expired or used up
	CodeForbidden       Code = "forbidden"
	CodeSuspended       Code = "tenant_suspended"
	CodeNotFound        Code = "not_found" // also for another tenant's object
	CodeNameTaken       Code = "name_taken"
	CodeInUse           Code = "in_use"
	CodeConflict        Code = "conflict"
	CodeVersionMismatch Code = "version_mismatch"
	CodeQuota           Code = "quota_exceeded"
	CodeKeyReused       Code = "idempotency_key_reused"
	CodeWouldLoseDisks  Code = "would_lose_disks"
	CodeNoCapacity      Code = "no_capacity"
	CodePoolDry         Code = "pool_dry"
	CodeWindowFull      Code = "window_full"
	CodeNotReady        Code = "not_ready" // before Genesis, or while the clock is stopped
	// CodeDuplicate and CodeStale say that this copy of the request did nothing,
	// though an earlier copy may have.
	CodeDuplicate Code = "duplicate_request"
	CodeStale     Code = "stale_request"
	// CodeOutdated says the same of an attempt whose Command.SentAfter is too old.
	CodeOutdated Code = "outdated"
)

// Error is a refusal.
type Error struct {
	Code Code `cbor:"1,keyasint"`
	// Edit counts from 1 to the edit at fault, and is 0 if no one edit is.
	Edit int `cbor:"2,keyasint,omitempty"`
	// Field is the path to the input at fault, within that edit, such as "rules[2].peer".
	Field   string `cbor:"3,keyasint,omitempty"`
	Message string `cbor:"4,keyasint"`
}

func (e *Error) Error() string { return e.Message }

func refuse(code Code, field, format string, args ...any) *Error {
	return &Error{Code: code, Field: field, Message: fmt.Sprintf(format, args...)}
}

// within puts the field of the error, if there is one, inside another.
func (e *Error) within(field string) *Error {
	if e != nil {
		e.Field = field + "." + e.Field
	}
	return e
}

// listed is how many objects a refusal names.
const listed = 10

// list names the first few of total objects.
func list(names []string, total int) string {
	names = names[:min(len(names), listed)]
	if total > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), total-len(names))
	}
	return strings.Join(names, ", ")
}
