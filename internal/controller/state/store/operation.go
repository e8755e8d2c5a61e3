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
	for key := range s.Operations.conditionsOf(t, v) {
		op.Open = append(op.Open, model.Condition{Tenant: key.Tenant, VM: key.VM, Trouble: s.trouble(key.VM, v)})
	}
	if owner, sweep := s.SweepOf(t, v); sweep != nil {
		for _, left := range sweep.Left {
			op.Open = append(op.Open, model.Condition{Tenant: owner, VM: left})
		}
	}
	op.Failure = s.Operations.FailureOf(t, v)
	forgotten := s.Operations.Forgotten
	if owner := s.StoredTenants.Get(t); owner != nil {
		forgotten = owner.ForgottenFailure
	}
	op.Forgotten = op.Failure == nil && op.Open == nil && v <= forgotten
	return op
}

// Expects reports whether a write's condition on a VM is open and has no trouble, so that waiting for it makes sense.
func (s *View) Expects(v id.Version, c model.Condition) bool {
	_, sweep := s.SweepOf(c.Tenant, v)
	return sweep != nil || s.Operations.Has(ConditionKey{v, c.Tenant, c.VM}) && s.trouble(c.VM, v) == ""
}

// AwaitsVMs reports whether a record that WaitsForVMs has yet to be completed.
func (s *View) AwaitsVMs(t id.Tenant, v id.Version) bool {
	op, _ := s.Operations.Find(t, v)
	return op.Recorded
}

// operations holds the writes that wait for VMs.
type operations struct {
	All  cow.Set[model.StoredOperation]
	Debt cow.Map[id.VM, *model.Debt]
	// Forgotten is the newest failed operation, of any tenant, that is no longer kept.
	Forgotten id.Version

	// The rest is indexes.
	Conditions cow.Set[ConditionKey]
	OpenCount  cow.Map[id.Tenant, int]          // of the conditions
	NearlyPaid cow.Set[model.DebtKey]           // of the debts that say so
	Failed     cow.Map[id.Tenant, []id.Version] // ascending, and replaced whole
}

type ConditionKey struct {
	Version id.Version
	Tenant  id.Tenant
	VM      id.VM
}

func (a ConditionKey) Before(b ConditionKey) bool {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.VM, b.VM)) < 0
}

type TenantVM struct {
	Tenant id.Tenant
	VM     id.VM
}

func (a TenantVM) Before(b TenantVM) bool {
	return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.VM, b.VM)) < 0
}

func (o *operations) Find(t id.Tenant, v id.Version) (model.StoredOperation, bool) {
	key := model.StoredOperation{Version: v, Tenant: t}
	for op := range o.All.From(key) {
		if !key.Before(op) {
			return op, true
		}
		break
	}
	return key, false
}

func (o *operations) Has(key ConditionKey) bool {
	for found := range o.Conditions.From(key) {
		return found == key
	}
	return false
}

// conditionsOf yields a write's open conditions in a tenant, or with id.Fleet in all.
func (o *operations) conditionsOf(t id.Tenant, v id.Version) func(func(ConditionKey) bool) {
	return func(yield func(ConditionKey) bool) {
		for key := range o.Conditions.From(ConditionKey{Version: v, Tenant: t}) {
			if key.Version != v || t != id.Fleet && key.Tenant != t || !yield(key) {
				return
			}
		}
	}
}

func (s *View) IsOpen(t id.Tenant, v id.Version) bool {
	for range s.Operations.conditionsOf(t, v) {
		return true
	}
	_, sweep := s.SweepOf(t, v)
	return sweep != nil
}

func (o *operations) FailureOf(t id.Tenant, v id.Version) *model.Failure {
	for op := range o.All.From(model.StoredOperation{Version: v, Tenant: t}) {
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
	o := &s.Operations
	if op.Recorded || op.Failure != nil {
		o.All.Add(s.Gen, op)
	} else {
		o.All.Delete(s.Gen, op)
	}
	failed := o.Failed.Get(op.Tenant)
	switch i, listed := slices.BinarySearch(failed, op.Version); {
	case listed == (op.Failure != nil):
	case !listed:
		o.Failed.Set(s.Gen, op.Tenant, slices.Insert(slices.Clone(failed), i, op.Version))
	case len(failed) == 1:
		o.Failed.Delete(s.Gen, op.Tenant)
	default:
		o.Failed.Set(s.Gen, op.Tenant, slices.Delete(slices.Clone(failed), i, i+1))
	}
}
