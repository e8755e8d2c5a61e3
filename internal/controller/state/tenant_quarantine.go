package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Hosts know nothing of quarantine. Rules only allow, so it is enough to keep facts from them:
// a VM's memberships, or all of a tenant's rules. The records stay as the tenant edits them.

// Quarantine cuts a VM or a tenant off. Each can have one of the tenant's and one of the operator's.
type Quarantine struct {
	ByOperator bool   `cbor:"1,keyasint,omitempty"`
	Since      Time   `cbor:"2,keyasint"`
	Reason     string `cbor:"3,keyasint,omitempty"`
	// ByRestore marks a third kind, which only a whole tenant can have, and which only Resume ends.
	ByRestore bool `cbor:"4,keyasint,omitempty"`
	// Suspends marks a fourth kind, also of a whole tenant, which only ResumeTenant ends.
	Suspends bool `cbor:"5,keyasint,omitempty"`
}

// SameKind reports whether two would take the same place in a list.
func (q Quarantine) SameKind(other Quarantine) bool {
	return q.ByOperator == other.ByOperator && q.ByRestore == other.ByRestore && q.Suspends == other.Suspends
}

// quarantinesOf returns the draft's list for a VM or the tenant, and what to call its owner.
func (ed *editor) quarantinesOf(ref *VMRef) (*[]Quarantine, string, *Error) {
	if ref == nil {
		return &ed.quarantines, "tenant " + ed.tenant.Name, nil
	}
	v, err := ed.editVMOrAddress(*ref)
	if err != nil {
		return nil, "", err
	}
	ed.made.Handled = append(ed.made.Handled, v.ID)
	return &v.Quarantines, "VM " + v.Name, nil
}

// SeenQuarantine is one as a client was shown it.
type SeenQuarantine struct {
	Since  Date   `cbor:"2,keyasint"`
	Reason string `cbor:"3,keyasint,omitempty"`
}

// checkSeen refuses an edit whose IfQuarantine is not in a list.
func (ed *editor) checkSeen(list []Quarantine, owner string) *Error {
	seen := ed.ifQuarantine
	if seen == nil || slices.ContainsFunc(list, func(q Quarantine) bool {
		return ed.base.Calendar().Date(q.Since) == seen.Since && q.Reason == seen.Reason
	}) {
		return nil
	}
	return refuse(CodeVersionMismatch, "", "%s no longer has that quarantine, or has it for another reason; read it again and redo the change", owner)
}

// GroupsInForce returns the groups that hosts are told of.
func (v *VM) GroupsInForce() []id.Group {
	if len(v.Quarantines) > 0 {
		return nil
	}
	return v.Groups
}

// withholdRules rewrites a change's ops for a tenant that is in quarantine before it or after it.
func (ed *editor) withholdRules(ops *[]policy.Op) {
	was, now := len(ed.tenant.Quarantines) > 0, len(ed.quarantines) > 0
	if !was && !now {
		return
	}
	*ops = slices.DeleteFunc(*ops, func(op policy.Op) bool { return op.Kind == policy.AddRule || op.Kind == policy.RemoveRule })
	if was == now {
		return
	}
	for _, key := range slices.Concat(ed.tenant.groupNames.Values(), ed.made.Groups) {
		if was {
			g := ed.groups.get(key, ed.base.findGroup)
			for _, r := range g.rules() {
				*ops = append(*ops, g.allowOp(r))
			}
			continue
		}
		for _, r := range ed.base.findGroup(key).rules() {
			*ops = append(*ops, policy.Op{Kind: policy.RemoveRule, Group: key, Rule: r})
		}
	}
}

// Quarantines returns all that cut a VM off: the tenant's, then its own.
func (s *tenancy) Quarantines(v *VM) (ofTenant, own []Quarantine) {
	return s.tenants.Get(v.Tenant).Quarantines, v.Quarantines
}
