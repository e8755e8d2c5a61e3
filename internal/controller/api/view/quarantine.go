package view

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func QuarantinesOf(st *store.View, v *model.VM) []client.Quarantine {
	ofTenant, own := st.Quarantines(v)
	return Quarantines(st.Calendar(), ofTenant, own)
}

func Quarantines(cal model.Calendar, ofTenant, ofVM []model.Quarantine) (out []client.Quarantine) {
	for i, list := range [...][]model.Quarantine{ofTenant, ofVM} {
		for _, q := range list {
			out = append(out, client.Quarantine{By: OwnerRole(q.ByOperator), ByRestore: q.ByRestore, Suspends: q.Suspends, WholeTenant: i == 0, Since: cal.Date(q.Since).Time(), Mark: Mark(q.Since), Reason: q.Reason})
		}
	}
	return out
}

// PresentQuarantines lists those of a VM, or with nil of the tenant, and says whether they are enforced.
func PresentQuarantines(st *store.View, t id.Tenant, v *model.VM) []client.Quarantine {
	tenant, _ := st.Tenant(t)
	var own []model.Quarantine
	if v != nil {
		own = v.Quarantines
	}
	all := Quarantines(st.Calendar(), tenant.Quarantines, own)
	for i := range all {
		all[i].Pending = !st.CutOff(t, v)
	}
	return all
}

// CutOff says which quarantine a VM is in, if any.
func CutOff(st *store.View, v *model.VM) string {
	if all := PresentQuarantines(st, v.Tenant, v); len(all) > 0 {
		return v.Name + " is cut off by " + all[0].String()
	}
	return ""
}

func PresentSuspension(st *store.View, t *model.Tenant) *client.Suspension {
	q := t.Suspension()
	if q == nil {
		return nil
	}
	return &client.Suspension{Since: st.Calendar().Date(q.Since).Time(), Mark: Mark(q.Since), Reason: q.Reason, Pending: !st.CutOff(t.ID, nil)}
}
