package store

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (s *Txn) StoreDebt(owed *model.Debt) {
	s.UnlistDebt(s.Operations.Debt.Get(owed.VM))
	s.Operations.Debt.Set(s.Gen, owed.VM, owed)
	if owed.NearlyPaid {
		s.Operations.NearlyPaid.Add(s.Gen, owed.Key())
	}
}

func (s *Txn) UnlistDebt(owed *model.Debt) {
	if owed != nil && owed.NearlyPaid {
		s.Operations.NearlyPaid.Delete(s.Gen, owed.Key())
	}
}

func (s *Txn) LoadDebt(owed *model.Debt) {
	s.StoreDebt(owed)
	for _, a := range owed.Asks {
		s.OpenCondition(ConditionKey{a.Version, owed.Tenant, owed.VM})
	}
}

func (s *Txn) OpenCondition(key ConditionKey) {
	s.Operations.Conditions.Add(s.Gen, key)
	cow.Count(&s.Operations.OpenCount, s.Gen, key.Tenant, +1)
}

// trouble is that of a Condition on the VM. Silence is none: only a logged failure or a lost lease is.
func (s *View) trouble(target id.VM, asked id.Version) string {
	v := s.FindVM(target)
	if v == nil {
		return ""
	}
	if v.NextDisk != 0 {
		ofTransfer := func(a model.Ask) bool { return a.Version == asked && a.AwaitsTransfer(v) }
		if v.Halted() && (!v.Stopped || v.MakesDisk) || v.MayHaveLeft() && s.HasLeft(v) || slices.ContainsFunc(s.Operations.Debt.Get(target).Asks, ofTransfer) {
			return s.TransferTrouble(v)
		}
	}
	wantsOff := func(a model.Ask) bool { return a.Version == asked && a.Off }
	if owed := s.Operations.Debt.Get(target); v.Reported == vm.Crashed && owed != nil && slices.ContainsFunc(owed.Asks, wantsOff) {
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
	if v.Reported == 0 || v.Obeyed() && v.Reported != vm.Crashed || v.Halted() && v.Reported == vm.Stopped {
		return ""
	}
	status, reason := s.PowerStatus(v)
	return describeVM(v, status, reason)
}

func describeVM(v *model.VM, status model.Status, reason string) string {
	return fmt.Sprintf("VM %s is %s: %s", v.Name, status, reason)
}
