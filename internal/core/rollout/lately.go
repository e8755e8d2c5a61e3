package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// These ask about every version of a window, at a cost that grows with its changes and not with its tenant, as Table's does.

// HadRules reports whether a group of the tenant has a rule at some version of the window.
func (l *Ledger) HadRules(t id.Tenant) bool {
	w := l.window(t)
	return w.facts.HasRules() || w.recent != nil && slices.ContainsFunc(w.recent.turns.list, func(t turn) bool { return t.subject.kind == policy.AddRule })
}

// HadGroups reports whether a VM at the address is in a group at some version of the window.
func (l *Ledger) HadGroups(t id.Tenant, a policy.Addr) bool {
	w := l.window(t)
	return len(w.facts.VM(a).Groups) > 0 ||
		w.recent != nil && slices.ContainsFunc(w.recent.ended, func(p endedPresence) bool { return p.vm.Addr == a && len(p.vm.Groups) > 0 })
}
