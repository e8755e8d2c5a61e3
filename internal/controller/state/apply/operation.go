package apply

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// FailuresKept is how many of a tenant's failed operations the state remembers. The trail has them all.
const FailuresKept = 256

// endCondition ends one, which has failed unless failure is nil.
func (w *write) endCondition(key store.ConditionKey, failure *model.Failure) {
	w.CloseCondition(key)
	if op, _ := w.FindOperation(key.Tenant, key.Version); failure != nil {
		op.Failure = w.withFailure(op.Failure, failure)
		w.StoreOperation(op)
	}
	// A drain has its own copy, since the tenant's may be forgotten before the drain ends.
	if drain, _ := w.FindOperation(id.Fleet, key.Version); failure != nil && drain.Recorded {
		drain.Failure = w.withFailure(drain.Failure, failure)
		w.StoreOperation(drain)
	}
	w.complete(key.Tenant, key.Version)
	w.complete(id.Fleet, key.Version)
	if failure != nil {
		w.forgetFailures(key.Tenant)
		w.forgetFailures(id.Fleet)
	}
	w.touch(key.Tenant)
}

// mostFailureText is the length past which an operation's failure takes on no further ones.
const mostFailureText = 4096

// withFailure keeps an operation's first failure. Those of recoveries are added, since each takes back the time that the write's answer gave for its VM.
func (w *write) withFailure(first, next *model.Failure) *model.Failure {
	switch {
	case first == nil:
		return next
	case first.VM == next.VM || !w.IsRecovering(next.VM) || len(first.Why) > mostFailureText:
		return first
	}
	both := *first
	both.Why += "; " + next.Why
	return &both
}

// complete tells the trail of an operation whose last condition has ended.
func (w *write) complete(t id.Tenant, v id.Version) {
	op, _ := w.FindOperation(t, v)
	if !op.Recorded || w.IsOpen(t, v) {
		return
	}
	op.Recorded = false
	w.StoreOperation(op)
	w.result.Records = append(w.result.Records, model.Record{Version: w.version, At: w.at, Tenant: t, Completes: v, Failure: w.FailureOf(t, v)})
}

// forgetFailures drops a tenant's oldest beyond those that are kept, or all of them once it is deleted.
// It spares those that still have open conditions, since the trail has yet to be told.
func (w *write) forgetFailures(t id.Tenant) {
	failed, kept := w.FailedOperations(t), FailuresKept
	if t != id.Fleet && w.TenantEntry(t) == nil {
		kept = 0
	}
	for _, v := range failed[:max(0, len(failed)-kept)] {
		if w.IsOpen(t, v) {
			continue
		}
		w.StoreOperation(model.StoredOperation{Version: v, Tenant: t})
		w.Settings().ForgottenFailure = max(w.Settings().ForgottenFailure, v)
		if owner := w.EditTenant(t); owner != nil {
			owner.ForgottenFailure = max(owner.ForgottenFailure, v)
		}
	}
}

// settleOperations is the last step of every command.
func (w *write) settleOperations() {
	if len(w.toReview) == 0 && !w.beganSweep() {
		return
	}
	for _, v := range model.SortedSet(w.toReview) {
		w.review(v)
	}
	// A condition can fail in the very command that opens it, and the write's answer must then still look at it.
	w.result.WaitsForVMs = w.result.WaitsForVMs || w.IsOpen(id.Fleet, w.version) || w.FailureOf(id.Fleet, w.version) != nil
	for i := range w.result.Records {
		r := &w.result.Records[i]
		if r.IsEntry() && w.IsOpen(r.Tenant, w.version) {
			op, _ := w.FindOperation(r.Tenant, w.version)
			op.Recorded, r.WaitsForVMs = true, true
			w.StoreOperation(op)
		}
	}
}
