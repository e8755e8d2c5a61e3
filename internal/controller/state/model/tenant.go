package model

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Tenant owns VMs and groups.
type Tenant struct {
	ID           id.Tenant `cbor:"1,keyasint"`
	Name         string    `cbor:"2,keyasint"`
	Created      Time      `cbor:"3,keyasint"`
	Quotas       Quotas    `cbor:"4,keyasint"`
	DefaultGroup id.Group  `cbor:"5,keyasint"`
	// Labels are the operator's.
	Labels TenantLabels `cbor:"1380,keyasint,omitempty"`
	// New VMs get their addresses from Ranges if there are any, from LastRanged on, so that a freed one rests for as long as it can.
	Ranges     Ranges      `cbor:"1320,keyasint,omitempty"`
	LastRanged policy.Addr `cbor:"1321,keyasint,omitempty"`
	// PolicyVersion is that of the last change to a group, a rule or a membership, and GroupsVersion to a group or a rule.
	GroupsVersion id.Version   `cbor:"80,keyasint,omitempty"`
	PolicyVersion id.Version   `cbor:"6,keyasint"`
	Quarantines   []Quarantine `cbor:"7,keyasint,omitempty"`
	// Lifted is the version that last ended its quarantines, and so gave hosts its rules back.
	Lifted id.Version `cbor:"60,keyasint,omitempty"`
	// ResumedAt is when its last suspension ended.
	ResumedAt Time `cbor:"1381,keyasint,omitempty"`
	// ForgottenFailure is the newest of its failed operations that the state no longer keeps.
	ForgottenFailure id.Version `cbor:"61,keyasint,omitempty"`
	// PowerSweep is nil unless a suspension, a resumption or its deletion has VMs left to handle.
	PowerSweep *PowerSweep `cbor:"442,keyasint,omitempty"`
	Usage      Usage       `cbor:"-"`
}

// QuotasChanged refuses an edit of quotas that are no longer those which its author read.
func QuotasChanged() *Error {
	return Refuse(CodeVersionMismatch, "", "the quotas have changed since they were read; read them again and redo the change")
}

// Some access cannot be judged from the state. A backup is the same whatever was revoked after it, and old releases did not
// record who made a token. Such access is suspended, and listed until the operator resumes or revokes it.

// MaxResumed bounds one Resume, since each tenant in it may have all its rules sent to hosts.
const MaxResumed = 100

func ByRestore(q Quarantine) bool { return q.ByRestore }

// AwaitsReview reports whether a restore has closed the tenant.
func (t *Tenant) AwaitsReview() bool { return slices.ContainsFunc(t.Quarantines, ByRestore) }

// Unreviewed counts what awaits the operator's word.
type Unreviewed struct {
	Tenants, Hosts, Tokens, Networks int // that are suspended
	// OldTokens still work, but their maker is unknown.
	OldTokens int
}

// A tenant that has more VMs than one step of a sweep handles loses its traffic and its tokens in the first command.
// It keeps its name and its other records until the step that deletes its last VM.

func (t *Tenant) IsBeingDeleted() bool { return t.PowerSweep != nil && t.PowerSweep.Deletes }

// Hosts know nothing of quarantine. Rules only allow, so it is enough to keep facts from them:
// a VM's memberships, or all of a tenant's rules. The records stay as the tenant edits them.

// Quarantine cuts a VM or a tenant off. Each can have one of the tenant's and one of the operator's.
type Quarantine struct {
	ByOperator bool   `cbor:"1,keyasint,omitempty"`
	Since      Time   `cbor:"2,keyasint"`
	Reason     string `cbor:"3,keyasint,omitempty"`
	// ByRestore marks a third kind, which only a whole tenant can have, and which only Resume ends.
	ByRestore bool `cbor:"4,keyasint,omitempty"`
	// Suspends marks a fourth kind, also of a whole tenant, which only ResumeTenant ends.
	Suspends bool `cbor:"5,keyasint,omitempty"`
}

// SameKind reports whether two would take the same place in a list.
func (q Quarantine) SameKind(other Quarantine) bool {
	return q.ByOperator == other.ByOperator && q.ByRestore == other.ByRestore && q.Suspends == other.Suspends
}

// GroupsInForce returns the groups that hosts are told of.
func (v *VM) GroupsInForce() []id.Group {
	if len(v.Quarantines) > 0 {
		return nil
	}
	return v.Groups
}

// A suspension is a quarantine of the whole tenant that also keeps its VMs off and refuses its tokens' writes.
// So its traffic ends as any revocation does, whatever its guests make of their power buttons.

func Suspends(q Quarantine) bool { return q.Suspends }

// Suspension returns the one that the operator has placed, or nil.
func (t *Tenant) Suspension() *Quarantine {
	if i := slices.IndexFunc(t.Quarantines, Suspends); i >= 0 {
		return &t.Quarantines[i]
	}
	return nil
}

// To stop, start or delete a large tenant's VMs in one command would hold up every other tenant's revocations. So a suspension,
// a resumption or a deletion handles only the first few. The leader logs the rest step by step, and the write waits for those too.

// SweptAtOnce is how many VMs a step handles, in about 5 ms.
const SweptAtOnce = 500

// PowerSweep is what remains of that work. It is never modified in place.
type PowerSweep struct {
	// Left are the VMs that have yet to be stopped if their tenant is suspended, or else to be started.
	Left  []id.VM `cbor:"1,keyasint"`
	Force bool    `cbor:"2,keyasint,omitempty"`
	// Deletes says that they are to be deleted instead, and their tenant with the last of them.
	Deletes bool `cbor:"4,keyasint,omitempty"`
	// Askers are the writes that wait for it. Each later one has begun it anew.
	Askers []id.Version `cbor:"3,keyasint"`
}
