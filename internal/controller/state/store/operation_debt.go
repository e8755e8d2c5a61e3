package store

import (
	"fmt"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// StoreDebt adds a debt, or replaces that of its VM.
func (s *Txn) StoreDebt(owed *model.Debt) {
	s.unlistDebt(s.operations.debts.Get(owed.VM))
	s.operations.debts.Set(s.gen, owed.VM, owed)
	if owed.NearlyPaid {
		s.operations.nearlyPaid.Add(s.gen, owed.Key())
	}
}

func (s *Txn) unlistDebt(owed *model.Debt) {
	if owed != nil && owed.NearlyPaid {
		s.operations.nearlyPaid.Delete(s.gen, owed.Key())
	}
}

func (s *Txn) loadDebt(owed *model.Debt) {
	s.StoreDebt(owed)
	for _, a := range owed.Asks {
		s.OpenCondition(ConditionKey{a.Version, owed.Tenant, owed.VM})
	}
}

// OpenCondition follows the storing of a debt with a new ask.
func (s *Txn) OpenCondition(key ConditionKey) {
	s.operations.conditions.Add(s.gen, key)
	cow.Count(&s.operations.openCount, s.gen, key.Tenant, +1)
}

// trouble is that of a Condition on the VM. Silence is none: only a logged failure or a lost lease is.
func (s *View) trouble(target id.VM, asked id.Version) string {
	v := s.FindVM(target)
	if v == nil {
		return ""
	}
	if v.NextDisk != 0 {
		ofTransfer := func(a model.Ask) bool { return a.Version == asked && a.AwaitsTransfer(v) }
		if v.Halted() && (!v.Stopped || v.MakesDisk) || v.MayHaveLeft() && s.HasLeft(v) || slices.ContainsFunc(s.operations.debts.Get(target).Asks, ofTransfer) {
			return s.TransferTrouble(v)
		}
	}
	wantsOff := func(a model.Ask) bool { return a.Version == asked && a.Off }
	if owed := s.operations.debts.Get(target); v.Reported == vm.Crashed && owed != nil && slices.ContainsFunc(owed.Asks, wantsOff) {
		return "" // The move of a VM that had crashed before only waits for its rollout.
	}
	if why := s.ReportedTrouble(v); why != "" {
		return why
	}
	status, reason := s.PowerStatus(v)
	if status == model.StatusUnreachable {
		return describeVM(v, status, reason)
	}
	if why := s.GrowthTrouble(v); why != "" {
		return describeVM(v, status, why)
	}
	if why := s.noteTrouble(v); why != "" && v.Reported == 0 && (!v.Stopped || !v.Force && v.Heard == model.Sent{}) { // A guest that has arrived cannot obey its button yet.
		return describeVM(v, status, why)
	}
	if !v.Stopped {
		return s.censusTrouble(v)
	}
	return ""
}

// ReportedTrouble words a report that the VM has not done as it was asked.
func (s *View) ReportedTrouble(v *model.VM) string {
	if v.Reported == 0 || v.Obeyed() && !v.HasCrashed() || v.Halted() && v.Reported == vm.Stopped {
		return ""
	}
	status, reason := s.PowerStatus(v)
	return describeVM(v, status, reason)
}

func describeVM(v *model.VM, status model.Status, reason string) string {
	return fmt.Sprintf("VM %s is %s: %s", v.Name, status, reason)
}

// Debt returns what writes still ask of a VM, or nil.
func (s *View) Debt(v id.VM) *model.Debt { return s.operations.debts.Get(v) }

// DropDebt forgets a debt whose conditions are about to be closed.
func (s *Txn) DropDebt(owed *model.Debt) {
	s.operations.debts.Delete(s.gen, owed.VM)
	s.unlistDebt(owed)
}

// CloseCondition undoes OpenCondition.
func (s *Txn) CloseCondition(key ConditionKey) {
	s.operations.conditions.Delete(s.gen, key)
	cow.Count(&s.operations.openCount, s.gen, key.Tenant, -1)
}

// AppendNearlyPaid appends a tenant's VMs whose debts are nearly paid, and await a version in a range.
func (s *View) AppendNearlyPaid(vms []id.VM, t id.Tenant, first, last id.Version) []id.VM {
	if s.operations.nearlyPaid.Len() == 0 {
		return vms
	}
	for key := range s.operations.nearlyPaid.From(model.DebtKey{Tenant: t, Awaits: first}) {
		if key.Tenant != t || key.Awaits > last {
			break
		}
		vms = append(vms, key.VM)
	}
	return vms
}

// NearlyPaid yields those debts of all tenants.
func (s *View) NearlyPaid() iter.Seq[model.DebtKey] { return s.operations.nearlyPaid.All() }
