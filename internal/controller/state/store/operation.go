package store

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Operation returns what a write still asks of a tenant's VMs or, with id.Fleet, of all tenants'. View.Enforced has the rest.
func (s *View) Operation(t id.Tenant, v id.Version) (op model.Operation) {
	for key := range s.operations.conditionsOf(t, v) {
		c := model.Condition{Tenant: key.Tenant, VM: key.VM, Trouble: s.trouble(key.VM, v)}
		op.Open, op.Recovers = append(op.Open, c), op.Recovers || c.Trouble == "" && s.IsRecovering(key.VM)
	}
	if owner, sweep := s.SweepOf(t, v); sweep != nil {
		for _, left := range sweep.Left {
			op.Open = append(op.Open, model.Condition{Tenant: owner, VM: left})
		}
	}
	op.Failure = s.operations.failureOf(t, v)
	forgotten := s.settings.ForgottenFailure
	if owner := s.tenants.Get(t); owner != nil {
		forgotten = owner.ForgottenFailure
	}
	op.Forgotten = op.Failure == nil && op.Open == nil && v <= forgotten
	return op
}

// Expects reports whether a write's condition on a VM is open and has no trouble, so that waiting for it makes sense.
func (s *View) Expects(v id.Version, c model.Condition) bool {
	_, sweep := s.SweepOf(c.Tenant, v)
	return sweep != nil || s.operations.has(ConditionKey{v, c.Tenant, c.VM}) && s.trouble(c.VM, v) == ""
}

// AwaitsVMs reports whether a record that WaitsForVMs has yet to be completed.
func (s *View) AwaitsVMs(t id.Tenant, v id.Version) bool {
	op, _ := s.operations.find(t, v)
	return op.Recorded
}

// operations holds the writes that wait for VMs.
type operations struct {
	all   cow.Set[model.StoredOperation]
	debts cow.Map[id.VM, *model.Debt]

	// The rest is indexes.
	conditions cow.Set[ConditionKey]
	openCount  cow.Map[id.Tenant, int]          // of the conditions
	nearlyPaid cow.Set[model.DebtKey]           // of the debts that say so
	failed     cow.Map[id.Tenant, []id.Version] // ascending, and replaced whole
}

type ConditionKey struct {
	Version id.Version
	Tenant  id.Tenant
	VM      id.VM
}

func (a ConditionKey) Before(b ConditionKey) bool {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.VM, b.VM)) < 0
}

type tenantVM struct {
	Tenant id.Tenant
	VM     id.VM
}

func (a tenantVM) Before(b tenantVM) bool {
	return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.VM, b.VM)) < 0
}

func (o *operations) find(t id.Tenant, v id.Version) (model.StoredOperation, bool) {
	key := model.StoredOperation{Version: v, Tenant: t}
	for op := range o.all.From(key) {
		if !key.Before(op) {
			return op, true
		}
		break
	}
	return key, false
}

func (o *operations) has(key ConditionKey) bool {
	for found := range o.conditions.From(key) {
		return found == key
	}
	return false
}

// conditionsOf yields a write's open conditions in a tenant, or with id.Fleet in all.
func (o *operations) conditionsOf(t id.Tenant, v id.Version) func(func(ConditionKey) bool) {
	return func(yield func(ConditionKey) bool) {
		for key := range o.conditions.From(ConditionKey{Version: v, Tenant: t}) {
			if key.Version != v || t != id.Fleet && key.Tenant != t || !yield(key) {
				return
			}
		}
	}
}

func (s *View) IsOpen(t id.Tenant, v id.Version) bool {
	for range s.operations.conditionsOf(t, v) {
		return true
	}
	_, sweep := s.SweepOf(t, v)
	return sweep != nil
}

func (o *operations) failureOf(t id.Tenant, v id.Version) *model.Failure {
	for op := range o.all.From(model.StoredOperation{Version: v, Tenant: t}) {
		if op.Version != v || t != id.Fleet && op.Tenant != t {
			break
		}
		if op.Failure != nil {
			return op.Failure
		}
	}
	return nil
}

// StoreOperation drops one that has nothing left to say.
func (s *Txn) StoreOperation(op model.StoredOperation) {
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

// FindOperation returns a write's operation in a tenant. If there is none, it has only its key.
func (s *View) FindOperation(t id.Tenant, v id.Version) (model.StoredOperation, bool) {
	return s.operations.find(t, v)
}

// FailureOf returns why a write has failed in a tenant, or with id.Fleet in any, or nil.
func (s *View) FailureOf(t id.Tenant, v id.Version) *model.Failure {
	return s.operations.failureOf(t, v)
}

// FailedOperations lists a tenant's that are still kept, oldest first.
func (s *View) FailedOperations(t id.Tenant) []id.Version { return s.operations.failed.Get(t) }

// HasCondition reports whether a condition is open.
func (s *View) HasCondition(key ConditionKey) bool { return s.operations.has(key) }

// OpenConditions counts those on a tenant's VMs.
func (s *View) OpenConditions(t id.Tenant) int { return s.operations.openCount.Get(t) }
