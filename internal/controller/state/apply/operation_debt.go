package apply

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// storeAsks follows the storing of a draft.
func (w *write) storeAsks(d *change.Draft) {
	for _, asked := range d.Asked {
		if v := w.TenantOrNone(w.OwnerOfVM(asked)).ReadVM(asked, new(model.VM)); v != nil { // one that the same write deletes needs only that to be enforced
			a := model.Ask{Version: w.version, Off: v.Stopped}
			if slices.Contains(d.Transfers, asked) {
				a.Staged, a.Stay = cmp.Or(v.NextDisk, v.Disk), slices.Contains(d.Staying, asked)
			}
			w.addAsk(v, a)
		}
	}
}

func (w *write) addAsk(v *model.VM, a model.Ask) {
	owed := model.Debt{VM: v.ID, Tenant: v.Tenant}
	if earlier := w.Debt(v.ID); earlier != nil {
		owed = *earlier
	}
	if n := len(owed.Asks); n > 0 && owed.Asks[n-1].Version == a.Version {
		return
	}
	owed.Asks = append(owed.Asks, a)
	w.StoreDebt(&owed)
	w.OpenCondition(store.ConditionKey{Version: a.Version, Tenant: v.Tenant, VM: v.ID})
	w.toReview = append(w.toReview, v.ID)
}

// followDebt comes before an edit of a VM is stored. One that outdates a report of trouble makes that the earlier writes' outcome.
func (w *write) followDebt(was, now *model.VM) {
	if was == nil || w.Debt(was.ID) == nil {
		return
	}
	if why := w.ReportedTrouble(was); why != "" && (now == nil || now.Boot != was.Boot) {
		w.abandon(was.ID, why)
	}
	if w.Debt(was.ID) == nil {
		return
	}
	if now == nil {
		owed := *w.Debt(was.ID)
		owed.Deleted = w.version
		w.StoreDebt(&owed)
	}
	w.reviewLater(was.ID)
}

// abandon fails the open conditions on a VM for good, but for those that wait for its transfer.
func (w *write) abandon(v id.VM, why string) {
	w.endDebt(v, w.isOfPower(v), func(model.Ask) *model.Failure { return &model.Failure{VM: v, Why: why} })
}

// isOfPower picks the conditions on a VM that wait for no transfer.
func (w *write) isOfPower(v id.VM) func(model.Ask) bool {
	return func(a model.Ask) bool { return a.Staged == 0 || !a.AwaitsTransfer(w.FindVM(v)) }
}

// failTransferAsks fails the conditions that want the VM's transfer to be finished.
func (w *write) failTransferAsks(v id.VM, why string) {
	staged := w.FindVM(v).NextDisk
	w.endDebt(v, func(a model.Ask) bool { return a.Staged == staged && !a.Stay }, func(model.Ask) *model.Failure { return &model.Failure{VM: v, Why: why} })
}

// endDebt ends some of the conditions on a VM.
func (w *write) endDebt(v id.VM, ends func(model.Ask) bool, failure func(model.Ask) *model.Failure) {
	owed := w.Debt(v)
	if owed == nil {
		return
	}
	rest := *owed
	rest.Asks = slices.DeleteFunc(slices.Clone(owed.Asks), ends)
	if len(rest.Asks) > 0 {
		w.StoreDebt(&rest)
	} else {
		w.DropDebt(owed)
	}
	for _, a := range owed.Asks {
		if ends(a) {
			w.endCondition(store.ConditionKey{Version: a.Version, Tenant: owed.Tenant, VM: v}, failure(a))
		}
	}
}

// reviewLater has a VM's conditions judged at the end of the command.
func (w *write) reviewLater(v id.VM) {
	if w.Debt(v) != nil {
		w.toReview = append(w.toReview, v)
	}
}

// reviewNearlyPaid is reviewLater for the tenant's VMs that wait for nothing from their hosts, and for no rollout that is still pending.
func (w *write) reviewNearlyPaid(t id.Tenant) { w.reviewAwaiting(t, 0, w.Ledger().Oldest(t)-1) }

// reviewAwaiting is reviewLater for the tenant's nearly paid debts that await a version in a range.
func (w *write) reviewAwaiting(t id.Tenant, first, last id.Version) {
	w.toReview = w.AppendNearlyPaid(w.toReview, t, first, last)
}

// review ends a VM's conditions if the log shows that it has done as it was last asked. Only logged facts count, so every replica agrees.
func (w *write) review(target id.VM) {
	owed := w.Debt(target)
	if owed == nil {
		return
	}
	v := w.TenantOrNone(owed.Tenant).ReadVM(target, new(model.VM))
	var paid bool
	nearlyPaid, awaits := true, owed.Deleted
	if v == nil {
		paid = w.Enforced(owed.Tenant, owed.Deleted)
	} else {
		status, _ := w.PowerStatus(v)
		nearlyPaid = v.Obeyed() && !w.DiskGrows(v)
		paid = nearlyPaid && (status == model.StatusRunning || status == model.StatusStopped && v.Reported != vm.Crashed || (v.Reported == vm.Crashed || status == model.StatusFailed) && w.RolledOut(v.Tenant, v.Placed))
		if nearlyPaid && !v.Second.Former {
			awaits = v.Placed
		}
	}
	if w.Ledger().Enforced(owed.Tenant, awaits) {
		awaits = 0
	}
	if paid {
		if v != nil && owed.NearlyPaid && slices.ContainsFunc(owed.Asks, w.isOfPower(target)) { // its report came before its network was enforced
			w.announceLater(v)
		}
		w.endDebt(target, w.isOfPower(target), func(a model.Ask) *model.Failure {
			if v != nil && v.HasCrashed() && !a.Off {
				return &model.Failure{VM: target, Why: w.ReportedTrouble(v)}
			}
			return nil
		})
		// The conditions of a transfer stay open, and must not go on awaiting a rollout that has ended.
		nearlyPaid, owed = owed.NearlyPaid, w.Debt(target)
	}
	if owed != nil && (nearlyPaid != owed.NearlyPaid || awaits != owed.Awaits) {
		next := *owed
		next.NearlyPaid, next.Awaits = nearlyPaid, awaits
		w.StoreDebt(&next)
	}
}
