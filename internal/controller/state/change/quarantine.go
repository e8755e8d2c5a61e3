package change

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// quarantinesOf returns the draft's list for a VM or the tenant, and what to call its owner.
func (ed *Editor) quarantinesOf(ref *model.VMRef) (*[]model.Quarantine, string, *model.Error) {
	if ref == nil {
		return &ed.Quarantines, "tenant " + ed.Tenant.Name, nil
	}
	v, err := ed.editVMOrAddress(*ref)
	if err != nil {
		return nil, "", err
	}
	ed.Made.Handled = append(ed.Made.Handled, v.ID)
	return &v.Quarantines, "VM " + v.Name, nil
}

// began reports whether something began at the time that a condition gives. A client may have given a date for that,
// and once the date has been set back, one date can stand for two times.
func (ed *Editor) began(at, given model.Time) bool {
	cal := ed.base.Calendar()
	return cal.Date(at) == cal.Date(given)
}

// SeenQuarantine is one as a client was shown it.
type SeenQuarantine struct {
	Since  model.Time `cbor:"2,keyasint"`
	Reason string     `cbor:"3,keyasint,omitempty"`
}

// checkSeen refuses an edit whose IfQuarantine is not in a list.
func (ed *Editor) checkSeen(list []model.Quarantine, owner string) *model.Error {
	seen := ed.ifQuarantine
	if seen == nil || slices.ContainsFunc(list, func(q model.Quarantine) bool {
		return ed.began(q.Since, seen.Since) && q.Reason == seen.Reason
	}) {
		return nil
	}
	return model.Refuse(model.CodeVersionMismatch, "", "%s no longer has that quarantine, or has it for another reason; read it again and redo the change", owner)
}

// WithholdRules rewrites a change's ops for a tenant that is in quarantine before it or after it.
func (ed *Editor) WithholdRules(ops *[]policy.Op) {
	was, now := len(ed.Tenant.Quarantines) > 0, len(ed.Quarantines) > 0
	if !was && !now {
		return
	}
	*ops = slices.DeleteFunc(*ops, func(op policy.Op) bool { return op.Kind == policy.AddRule || op.Kind == policy.RemoveRule })
	if was == now {
		return
	}
	for _, key := range slices.Concat(ed.Tenant.GroupNames().IDs(), ed.Made.Groups) {
		if was {
			g := ed.group(key)
			for _, r := range g.RulesOrNone() {
				*ops = append(*ops, g.AllowOp(r))
			}
			continue
		}
		for _, r := range ed.Tenant.Group(key).RulesOrNone() {
			*ops = append(*ops, policy.Op{Kind: policy.RemoveRule, Group: key, Rule: r})
		}
	}
}
