package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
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
	if o.Failure != nil {
		return o.Failure.Why
	}
	if i := slices.IndexFunc(o.Open, func(c Condition) bool { return c.Trouble != "" }); i >= 0 {
		return o.Open[i].Trouble
	}
	return ""
}

// Operation returns what a write still asks of a tenant's VMs or, with id.Fleet, of all tenants'. State.Enforced has the rest.
func (s *State) Operation(t id.Tenant, v id.Version) (op Operation) {
	for key := range s.operations.conditionsOf(t, v) {
		op.Open = append(op.Open, Condition{key.tenant, key.vm, s.trouble(key.vm, v)})
	}
	if owner, sweep := s.sweepOf(t, v); sweep != nil {
		for _, left := range sweep.Left {
			op.Open = append(op.Open, Condition{Tenant: owner, VM: left})
		}
	}
	op.Failure = s.operations.failureOf(t, v)
	forgotten := s.operations.forgotten
	if owner := s.tenants.Get(t); owner != nil {
		forgotten = owner.ForgottenFailure
	}
	op.Forgotten = op.Failure == nil && op.Open == nil && v <= forgotten
	return op
}

// Expects reports whether a write's condition on a VM is open and has no trouble, so that waiting for it makes sense.
func (s *State) Expects(v id.Version, c Condition) bool {
	_, sweep := s.sweepOf(c.Tenant, v)
	return sweep != nil || s.operations.has(conditionKey{v, c.Tenant, c.VM}) && s.trouble(c.VM, v) == ""
}

// AwaitsVMs reports whether a record that WaitsForVMs has yet to be completed.
func (s *tenancy) AwaitsVMs(t id.Tenant, v id.Version) bool {
	op, _ := s.operations.find(t, v)
	return op.Recorded
}

// operation is stored for one tenant's part in a write, or under id.Fleet for the operators' record of a drain.
// It is there while the trail waits for its end, and afterwards only if it has failed.
type operation struct {
	Version id.Version `cbor:"1,keyasint"`
	Tenant  id.Tenant  `cbor:"2,keyasint,omitempty"`
	// Recorded says that the trail has a record of it, which a later one must complete.
	Recorded bool     `cbor:"3,keyasint,omitempty"`
	Failure  *Failure `cbor:"4,keyasint,omitempty"`
}

func (a operation) Before(b operation) bool {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Tenant, b.Tenant)) < 0
}

// failuresKept is how many of a tenant's failed operations the state remembers. The trail has them all.
const failuresKept = 256

// operations holds the writes that wait for VMs.
type operations struct {
	all  cow.Set[operation]
	debt cow.Map[id.VM, *debt]
	// forgotten is the newest failed operation, of any tenant, that is no longer kept.
	forgotten id.Version

	// The rest is indexes.
	conditions cow.Set[conditionKey]
	openCount  cow.Map[id.Tenant, int]          // of the conditions
	nearlyPaid cow.Set[debtKey]                 // of the debts that say so
	failed     cow.Map[id.Tenant, []id.Version] // ascending, and replaced whole
}

type conditionKey struct {
	version id.Version
	tenant  id.Tenant
	vm      id.VM
}

func (a conditionKey) Before(b conditionKey) bool {
	return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.tenant, b.tenant), cmp.Compare(a.vm, b.vm)) < 0
}

type tenantVM struct {
	tenant id.Tenant
	vm     id.VM
}

func (a tenantVM) Before(b tenantVM) bool {
	return cmp.Or(cmp.Compare(a.tenant, b.tenant), cmp.Compare(a.vm, b.vm)) < 0
}

func (o *operations) find(t id.Tenant, v id.Version) (operation, bool) {
	key := operation{Version: v, Tenant: t}
	for op := range o.all.From(key) {
		if !key.Before(op) {
			return op, true
		}
		break
	}
	return key, false
}

func (o *operations) has(key conditionKey) bool {
	for found := range o.conditions.From(key) {
		return found == key
	}
	return false
}

// conditionsOf yields a write's open conditions in a tenant, or with id.Fleet in all.
func (o *operations) conditionsOf(t id.Tenant, v id.Version) func(func(conditionKey) bool) {
	return func(yield func(conditionKey) bool) {
		for key := range o.conditions.From(conditionKey{version: v, tenant: t}) {
			if key.version != v || t != id.Fleet && key.tenant != t || !yield(key) {
				return
			}
		}
	}
}

func (s *tenancy) isOpen(t id.Tenant, v id.Version) bool {
	for range s.operations.conditionsOf(t, v) {
		return true
	}
	_, sweep := s.sweepOf(t, v)
	return sweep != nil
}

func (o *operations) failureOf(t id.Tenant, v id.Version) *Failure {
	for op := range o.all.From(operation{Version: v, Tenant: t}) {
		if op.Version != v || t != id.Fleet && op.Tenant != t {
			break
		}
		if op.Failure != nil {
			return op.Failure
		}
	}
	return nil
}

// storeOperation drops one that has nothing left to say.
func (s *tenancy) storeOperation(op operation) {
	o := &s.operations
	if op.Recorded || op.Failure != nil {
		o.all.Add(s.gen, op)
	} else {
		o.all.Delete(s.gen, op)
	}
	failed := o.failed.Get(op.Tenant)
	switch i, listed := slices.BinarySearch(failed, op.Version); {
	case listed == (op.Failure != nil):
	case !listed:
		o.failed.Set(s.gen, op.Tenant, slices.Insert(slices.Clone(failed), i, op.Version))
	case len(failed) == 1:
		o.failed.Delete(s.gen, op.Tenant)
	default:
		o.failed.Set(s.gen, op.Tenant, slices.Delete(slices.Clone(failed), i, i+1))
	}
}

// endCondition ends one, which has failed unless failure is nil.
func (w *write) endCondition(key conditionKey, failure *Failure) {
	w.operations.conditions.Delete(w.gen, key)
	cow.Count(&w.operations.openCount, w.gen, key.tenant, -1)
	if op, _ := w.operations.find(key.tenant, key.version); failure != nil && op.Failure == nil {
		op.Failure = failure
		w.storeOperation(op)
	}
	// A drain has its own copy, since the tenant's may be forgotten before the drain ends.
	if drain, _ := w.operations.find(id.Fleet, key.version); failure != nil && drain.Recorded && drain.Failure == nil {
		drain.Failure = failure
		w.storeOperation(drain)
	}
	w.complete(key.tenant, key.version)
	w.complete(id.Fleet, key.version)
	if failure != nil {
		w.forgetFailures(key.tenant)
		w.forgetFailures(id.Fleet)
	}
	w.touch(key.tenant)
}

// complete tells the trail of an operation whose last condition has ended.
func (w *write) complete(t id.Tenant, v id.Version) {
	op, _ := w.operations.find(t, v)
	if !op.Recorded || w.isOpen(t, v) {
		return
	}
	op.Recorded = false
	w.storeOperation(op)
	w.result.Records = append(w.result.Records, Record{Version: w.version, At: w.at, Tenant: t, Completes: v, Failure: w.operations.failureOf(t, v)})
}

// forgetFailures drops a tenant's oldest beyond those that are kept, or all of them once it is deleted.
// It spares those that still have open conditions, since the trail has yet to be told.
func (w *write) forgetFailures(t id.Tenant) {
	failed, kept := w.operations.failed.Get(t), failuresKept
	if t != id.Fleet && w.tenants.Get(t) == nil {
		kept = 0
	}
	for _, v := range failed[:max(0, len(failed)-kept)] {
		if w.isOpen(t, v) {
			continue
		}
		w.storeOperation(operation{Version: v, Tenant: t})
		w.operations.forgotten = max(w.operations.forgotten, v)
		if owner := w.editTenant(t); owner != nil {
			owner.ForgottenFailure = max(owner.ForgottenFailure, v)
		}
	}
}

// settleOperations is the last step of every command.
func (w *write) settleOperations() {
	if len(w.toReview) == 0 && !w.beganSweep() {
		return
	}
	for _, v := range sortedSet(w.toReview) {
		w.review(v)
	}
	// A condition can fail in the very command that opens it, and the write's answer must then still look at it.
	w.result.WaitsForVMs = w.result.WaitsForVMs || w.isOpen(id.Fleet, w.version) || w.operations.failureOf(id.Fleet, w.version) != nil
	for i := range w.result.Records {
		r := &w.result.Records[i]
		if r.IsEntry() && w.isOpen(r.Tenant, w.version) {
			op, _ := w.operations.find(r.Tenant, w.version)
			op.Recorded, r.WaitsForVMs = true, true
			w.storeOperation(op)
		}
	}
}
