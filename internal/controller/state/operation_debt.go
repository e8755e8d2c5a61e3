package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// debt is the open conditions on one VM. It outlives the VM, which may send until its deletion is enforced.
// A host obeys only a VM's newest Boot, so they all end together: when the VM has done the last thing that it was asked.
type debt struct {
	VM     id.VM     `cbor:"1,keyasint"`
	Tenant id.Tenant `cbor:"2,keyasint"`
	Asks   []ask     `cbor:"3,keyasint"` // oldest first, and only appended to or replaced
	// Deleted is the version that deleted the VM.
	Deleted id.Version `cbor:"4,keyasint,omitempty"`
	// NearlyPaid says that the VM's host has done its part, so the end of a rollout may end the debt.
	NearlyPaid bool `cbor:"5,keyasint,omitempty"`
	// Awaits, unless zero, is the very rollout that must end first. The ends of others then cost the debt no look.
	Awaits id.Version `cbor:"6,keyasint,omitempty"`
}

// debtKey orders a tenant's debts by what they await.
type debtKey struct {
	tenant id.Tenant
	awaits id.Version
	vm     id.VM
}

func (a debtKey) Before(b debtKey) bool {
	return cmp.Or(cmp.Compare(a.tenant, b.tenant), cmp.Compare(a.awaits, b.awaits), cmp.Compare(a.vm, b.vm)) < 0
}

func (d *debt) key() debtKey { return debtKey{d.Tenant, d.Awaits, d.VM} }

// ask is one write's condition.
type ask struct {
	_       struct{} `cbor:",toarray"`
	Version id.Version
	Off     bool // it wants the VM off, so a crash meets it
	// Staged, unless zero, is the disk of the transfer that it asks for. While that goes on, nothing else meets it or fails it.
	Staged id.Disk
	// Stay says that it wants that transfer called off.
	Stay bool
}

// awaitsTransfer holds after a live move too, until the guest's former host passes none of its traffic.
func (a ask) awaitsTransfer(v *VM) bool {
	return a.Staged != 0 && v != nil && (v.NextDisk == a.Staged || v.Disk == a.Staged && v.Second.Former)
}

// askTransfer is ask for a write that also waits for the VM's transfer.
func (d *draft) askTransfer(v *VM) {
	d.ask(v)
	d.transfers = append(d.transfers, v.ID)
}

// MaxOpenAsks is how many writes may wait for one VM. Only a host that does not answer lets that many gather.
const MaxOpenAsks = 256

// maxOpenConditions bounds a tenant's asks together, since one command can end them all. Beyond it, each VM still takes a first one.
const maxOpenConditions = 200_000

// ask makes the write wait for the draft's copy of a VM. It comes before the edit.
func (d *draft) ask(v *VM) {
	d.asked = append(d.asked, v.ID)
}

// checkRoomToAsk refuses an edit that would add to a debt which is at its bound.
func (ed *editor) checkRoomToAsk(v *VM) *Error {
	owed := ed.base.operations.debt.Get(v.ID)
	switch {
	case owed == nil || ed.base.reportedTrouble(ed.base.FindVM(v.ID)) != "":
		return nil
	case len(owed.Asks) >= MaxOpenAsks:
		return refuse(CodeWindowFull, "vm", "%d changes are waiting for the host of VM %s; try again once it has answered", MaxOpenAsks, v.Name)
	case ed.base.operations.openCount.Get(v.Tenant) >= maxOpenConditions:
		return refuse(CodeWindowFull, "vm", "too many of this tenant's starts and stops are waiting for hosts; try again once that of VM %s has answered", v.Name)
	}
	return nil
}

// storeAsks follows the storing of a draft.
func (w *write) storeAsks(d *draft) {
	for _, asked := range d.asked {
		if v := w.FindVM(asked); v != nil { // one that the same write deletes needs only that to be enforced
			a := ask{Version: w.version, Off: v.Stopped}
			if slices.Contains(d.transfers, asked) {
				a.Staged, a.Stay = cmp.Or(v.NextDisk, v.Disk), slices.Contains(d.staying, asked)
			}
			w.addAsk(v, a)
		}
	}
}

func (w *write) addAsk(v *VM, a ask) {
	owed := debt{VM: v.ID, Tenant: v.Tenant}
	if earlier := w.operations.debt.Get(v.ID); earlier != nil {
		owed = *earlier
	}
	if n := len(owed.Asks); n > 0 && owed.Asks[n-1].Version == a.Version {
		return
	}
	owed.Asks = append(owed.Asks, a)
	w.storeDebt(&owed)
	w.openCondition(conditionKey{a.Version, v.Tenant, v.ID})
	w.toReview = append(w.toReview, v.ID)
}

func (s *tenancy) storeDebt(owed *debt) {
	s.unlistDebt(s.operations.debt.Get(owed.VM))
	s.operations.debt.Set(s.gen, owed.VM, owed)
	if owed.NearlyPaid {
		s.operations.nearlyPaid.Add(s.gen, owed.key())
	}
}

func (s *tenancy) unlistDebt(owed *debt) {
	if owed != nil && owed.NearlyPaid {
		s.operations.nearlyPaid.Delete(s.gen, owed.key())
	}
}

func (s *tenancy) loadDebt(owed *debt) {
	s.storeDebt(owed)
	for _, a := range owed.Asks {
		s.openCondition(conditionKey{a.Version, owed.Tenant, owed.VM})
	}
}

func (s *tenancy) openCondition(key conditionKey) {
	s.operations.conditions.Add(s.gen, key)
	cow.Count(&s.operations.openCount, s.gen, key.tenant, +1)
}

// followDebt comes before an edit of a VM is stored. One that outdates a report of trouble makes that the earlier writes' outcome.
func (w *write) followDebt(was, now *VM) {
	if was == nil || w.operations.debt.Get(was.ID) == nil {
		return
	}
	if why := w.reportedTrouble(was); why != "" && (now == nil || now.Boot != was.Boot) {
		w.abandon(was.ID, why)
	}
	if w.operations.debt.Get(was.ID) == nil {
		return
	}
	if now == nil {
		owed := *w.operations.debt.Get(was.ID)
		owed.Deleted = w.version
		w.storeDebt(&owed)
	}
	w.reviewLater(was.ID)
}

// abandon fails the open conditions on a VM for good, but for those that wait for its transfer.
func (w *write) abandon(v id.VM, why string) {
	w.endDebt(v, w.isOfPower(v), func(ask) *Failure { return &Failure{v, why} })
}

// isOfPower picks the conditions on a VM that wait for no transfer.
func (w *write) isOfPower(v id.VM) func(ask) bool {
	stored := w.FindVM(v)
	return func(a ask) bool { return !a.awaitsTransfer(stored) }
}

// failTransferAsks fails the conditions that want the VM's transfer to be finished.
func (w *write) failTransferAsks(v id.VM, why string) {
	staged := w.FindVM(v).NextDisk
	w.endDebt(v, func(a ask) bool { return a.Staged == staged && !a.Stay }, func(ask) *Failure { return &Failure{v, why} })
}

// endDebt ends some of the conditions on a VM.
func (w *write) endDebt(v id.VM, ends func(ask) bool, failure func(ask) *Failure) {
	owed := w.operations.debt.Get(v)
	if owed == nil {
		return
	}
	rest := *owed
	rest.Asks = slices.DeleteFunc(slices.Clone(owed.Asks), ends)
	if len(rest.Asks) > 0 {
		w.storeDebt(&rest)
	} else {
		w.operations.debt.Delete(w.gen, v)
		w.unlistDebt(owed)
	}
	for _, a := range owed.Asks {
		if ends(a) {
			w.endCondition(conditionKey{a.Version, owed.Tenant, v}, failure(a))
		}
	}
}

// reviewLater has a VM's conditions judged at the end of the command.
func (w *write) reviewLater(v id.VM) {
	if w.operations.debt.Get(v) != nil {
		w.toReview = append(w.toReview, v)
	}
}

// reviewNearlyPaid is reviewLater for the tenant's VMs that wait for nothing from their hosts, and for no rollout that is still pending.
func (w *write) reviewNearlyPaid(t id.Tenant) { w.reviewAwaiting(t, 0, w.ledger.Oldest(t)-1) }

// reviewAwaiting is reviewLater for the tenant's nearly paid debts that await a version in a range.
func (w *write) reviewAwaiting(t id.Tenant, first, last id.Version) {
	if w.operations.nearlyPaid.Len() == 0 {
		return
	}
	for key := range w.operations.nearlyPaid.From(debtKey{tenant: t, awaits: first}) {
		if key.tenant != t || key.awaits > last {
			break
		}
		w.toReview = append(w.toReview, key.vm)
	}
}

// review ends a VM's conditions if the log shows that it has done as it was last asked. Only logged facts count, so every replica agrees.
func (w *write) review(target id.VM) {
	owed, v := w.operations.debt.Get(target), w.FindVM(target)
	if owed == nil {
		return
	}
	var paid bool
	nearlyPaid, awaits := true, owed.Deleted
	if v == nil {
		paid = w.Enforced(owed.Tenant, owed.Deleted)
	} else {
		status, _ := w.powerStatus(v)
		nearlyPaid = v.obeyed() && !w.diskGrows(v)
		paid = nearlyPaid && (status == StatusRunning || status == StatusStopped || (status == StatusCrashed || status == StatusFailed) && w.rolledOut(v.Tenant, v.Placed))
		if nearlyPaid && !v.Second.Former {
			awaits = v.Placed
		}
	}
	if w.ledger.Enforced(owed.Tenant, awaits) {
		awaits = 0
	}
	if paid {
		w.endDebt(target, w.isOfPower(target), func(a ask) *Failure {
			if v != nil && v.Reported == vm.Crashed && !a.Off {
				return &Failure{target, w.reportedTrouble(v)}
			}
			return nil
		})
		// The conditions of a transfer stay open, and must not go on awaiting a rollout that has ended.
		nearlyPaid, owed = owed.NearlyPaid, w.operations.debt.Get(target)
	}
	if owed != nil && (nearlyPaid != owed.NearlyPaid || awaits != owed.Awaits) {
		next := *owed
		next.NearlyPaid, next.Awaits = nearlyPaid, awaits
		w.storeDebt(&next)
	}
}

// trouble is that of a Condition on the VM. Silence is none: only a logged failure or a lost lease is.
func (s *State) trouble(target id.VM, asked id.Version) string {
	v := s.FindVM(target)
	if v == nil {
		return ""
	}
	if v.NextDisk != 0 {
		ofTransfer := func(a ask) bool { return a.Version == asked && a.awaitsTransfer(v) }
		if v.halted() && (!v.Stopped || v.MakesDisk) || v.mayHaveLeft() && s.hasLeft(v) || slices.ContainsFunc(s.operations.debt.Get(target).Asks, ofTransfer) {
			return s.TransferTrouble(v)
		}
	}
	wantsOff := func(a ask) bool { return a.Version == asked && a.Off }
	if owed := s.operations.debt.Get(target); v.Reported == vm.Crashed && owed != nil && slices.ContainsFunc(owed.Asks, wantsOff) {
		return "" // The move of a VM that had crashed before only waits for its rollout.
	}
	if why := s.reportedTrouble(v); why != "" {
		return why
	}
	status, reason := s.powerStatus(v)
	if status == StatusUnreachable {
		return describeVM(v, status, reason)
	}
	if why := s.growthTrouble(v); why != "" {
		return describeVM(v, status, why)
	}
	if why := s.noteTrouble(v); why != "" && v.Reported == 0 && (!v.Stopped || !v.Force && v.Heard == Sent{}) { // A guest that has arrived cannot obey its button yet.
		return describeVM(v, status, why)
	}
	if !v.Stopped {
		return s.censusTrouble(v)
	}
	return ""
}

// reportedTrouble words a report that the VM has not done as it was asked.
func (s *State) reportedTrouble(v *VM) string {
	if v.Reported == 0 || v.obeyed() && v.Reported != vm.Crashed || v.halted() && v.Reported == vm.Stopped {
		return ""
	}
	status, reason := s.powerStatus(v)
	return describeVM(v, status, reason)
}

func describeVM(v *VM, status Status, reason string) string {
	return fmt.Sprintf("VM %s is %s: %s", v.Name, status, reason)
}
