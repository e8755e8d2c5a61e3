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
}

// Cut places a quarantine in the name of the command's actor, or gives the one that is there a new reason.
type Cut struct {
	// VM is nil for the whole tenant. Its Name may be an address.
	VM     *VMRef `cbor:"1,keyasint,omitzero"`
	Reason string `cbor:"2,keyasint,omitempty"`
}

// Lift ends the actor's own quarantine. With All, an operator ends the tenant's too.
type Lift struct {
	VM  *VMRef `cbor:"1,keyasint,omitzero"` // as in Cut
	All bool   `cbor:"2,keyasint,omitempty"`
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

func (ed *editor) cut(c *Cut) *Error {
	list, _, err := ed.quarantinesOf(c.VM)
	if err != nil {
		return err
	}
	q := Quarantine{ByOperator: ed.operator, Since: ed.at}
	if q.Reason, err = cleanText("reason", c.Reason, MaxTextLength); err != nil {
		return err
	}
	*list = slices.Clone(*list)
	if i := slices.IndexFunc(*list, ed.placed); i < 0 {
		*list = append(*list, q)
	} else if q.Reason != "" {
		(*list)[i].Reason = q.Reason
	}
	return nil
}

func (ed *editor) placed(q Quarantine) bool { return q.ByOperator == ed.operator }

func (ed *editor) lift(l *Lift) *Error {
	list, name, err := ed.quarantinesOf(l.VM)
	if err != nil {
		return err
	}
	left := slices.DeleteFunc(slices.Clone(*list), func(q Quarantine) bool { return ed.placed(q) || l.All && ed.operator })
	switch {
	case len(left) < len(*list):
	// A lift that ends nothing must not pass for a way back in.
	case len(left) > 0 && left[0].ByOperator:
		return refuse(CodeForbidden, "", "the operator put %s in quarantine, and only the operator can lift that", name)
	case len(left) > 0:
		return refuse(CodeConflict, "all", "the quarantine of %s is the tenant's own; ask to lift all to end that too", name)
	case len(ed.quarantines) > 0:
		return refuse(CodeConflict, "vm", "%s has no quarantine of its own: the whole tenant is in quarantine", name)
	default:
		ed.regrants = true
	}
	*list = append([]Quarantine(nil), left...)
	return nil
}

// groupsInForce returns the groups that hosts are told of.
func (v *VM) groupsInForce() []id.Group {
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
		kind, g := policy.RemoveRule, ed.base.findGroup(key)
		if was {
			kind, g = policy.AddRule, ed.groups.get(key, ed.base.findGroup)
		}
		for _, r := range g.rules() {
			*ops = append(*ops, policy.Op{Kind: kind, Group: key, Rule: r})
		}
	}
}

// Quarantines returns all that cut a VM off: the tenant's, then its own.
func (s *State) Quarantines(v *VM) (ofTenant, own []Quarantine) {
	return s.tenants[v.Tenant].Quarantines, v.Quarantines
}
