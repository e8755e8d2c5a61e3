package model

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A write is done once hosts enforce it and its VMs have done as it asks. The ledger holds the first part, which is all that most
// writes have. For the others the state stores an operation, with a condition for each VM, until the last of those has ended.

// Operation is how far a write has come. Waits, replays and the trail all read it.
type Operation struct {
	// Open are the conditions that have not ended.
	Open []Condition
	// Failure is set once a condition has failed for good.
	Failure *Failure
	// Forgotten says that the write is older than a failure which is no longer kept, so it may have failed too.
	Forgotten bool
	// Recovers says that a VM in Open is being recovered, and has no trouble. That is worth waiting for, whatever has become of the others.
	Recovers bool
}

// Condition is what a write still asks of one VM.
type Condition struct {
	Tenant id.Tenant
	VM     id.VM
	// Trouble, unless empty, says why it will not be met by waiting alone. It may yet be, as when a host comes back.
	Trouble string
}

// Failure is the first condition of an operation that can no longer be met.
type Failure struct {
	VM  id.VM  `cbor:"1,keyasint"`
	Why string `cbor:"2,keyasint"`
}

// Problem returns the operation's failure or else its first trouble, and otherwise the empty text.
func (o *Operation) Problem() string {
	if o.Recovers {
		return ""
	}
	if o.Failure != nil {
		return o.Failure.Why
	}
	if i := slices.IndexFunc(o.Open, func(c Condition) bool { return c.Trouble != "" }); i >= 0 {
		return o.Open[i].Trouble
	}
	return ""
}

// StoredOperation is stored for one tenant's part in a write, or under id.Fleet for the operators' record of a drain.
// It is there while the trail waits for its end, and afterwards only if it has failed.
type StoredOperation struct {
	Version id.Version `cbor:"1,keyasint"`
	Tenant  id.Tenant  `cbor:"2,keyasint,omitempty"`
	// Recorded says that the trail has a record of it, which a later one must complete.
	Recorded bool     `cbor:"3,keyasint,omitempty"`
	Failure  *Failure `cbor:"4,keyasint,omitempty"`
}

func (a StoredOperation) Before(b StoredOperation) bool {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Tenant, b.Tenant)) < 0
}

// Debt is the open conditions on one VM. It outlives the VM, which may send until its deletion is enforced.
// A host obeys only a VM's newest Boot, so they all end together: when the VM has done the last thing that it was asked.
type Debt struct {
	VM     id.VM     `cbor:"1,keyasint"`
	Tenant id.Tenant `cbor:"2,keyasint"`
	Asks   []Ask     `cbor:"3,keyasint"` // oldest first, and only appended to or replaced
	// Deleted is the version that deleted the VM.
	Deleted id.Version `cbor:"4,keyasint,omitempty"`
	// NearlyPaid says that the VM's host has done its part, so the end of a rollout may end the debt.
	NearlyPaid bool `cbor:"5,keyasint,omitempty"`
	// Awaits, unless zero, is the very rollout that must end first. The ends of others then cost the debt no look.
	Awaits id.Version `cbor:"6,keyasint,omitempty"`
}

// DebtKey orders a tenant's debts by what they await.
type DebtKey struct {
	Tenant id.Tenant
	Awaits id.Version
	VM     id.VM
}

func (a DebtKey) Before(b DebtKey) bool {
	return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Awaits, b.Awaits), cmp.Compare(a.VM, b.VM)) < 0
}

func (d *Debt) Key() DebtKey { return DebtKey{d.Tenant, d.Awaits, d.VM} }

// Ask is one write's condition.
type Ask struct {
	_       struct{} `cbor:",toarray"`
	Version id.Version
	Off     bool // it wants the VM off, so a crash meets it
	// Staged, unless zero, is the disk of the transfer that it asks for. While that goes on, nothing else meets it or fails it.
	Staged id.Disk
	// Stay says that it wants that transfer called off.
	Stay bool
}

// AwaitsTransfer holds after a live move too, until the guest's former host passes none of its traffic.
func (a Ask) AwaitsTransfer(v *VM) bool {
	return a.Staged != 0 && v != nil && (v.NextDisk == a.Staged || v.Disk == a.Staged && v.Second.Former)
}

// MaxOpenAsks is how many writes may wait for one VM. Only a host that does not answer lets that many gather.
const MaxOpenAsks = 256
