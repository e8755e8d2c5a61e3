package api

import (
	"cmp"
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func (s *Server) quarantineRoutes() {
	route(s, op("quarantine", "POST "+tenantPath+"/quarantine", members, "Cut a VM or the whole tenant off, as a revocation"),
		func(ctx context.Context, in *struct {
			Editing
			Body client.AddQuarantine
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{Quarantine: &in.Body})
		})
	route(s, op("lift-quarantine", "POST "+tenantPath+"/quarantine/lift", members, "End a quarantine"),
		func(ctx context.Context, in *struct {
			Editing
			Body client.LiftQuarantine
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{LiftQuarantine: &in.Body})
		})
	route(s, op("suspend-tenant", "POST "+tenantPath+"/suspend", operators, "Cut a tenant off as a revocation, stop its VMs and refuse its writes"),
		func(ctx context.Context, in *struct {
			Editing
			Force bool `query:"force" doc:"Cut the power without asking the guests, which lose what they have not yet written."`
			Body  *client.SuspendTenant
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{SuspendTenant: cmp.Or(in.Body, new(client.SuspendTenant)), Force: in.Force})
		})
	route(s, op("resume-tenant", "POST "+tenantPath+"/resume", operators, "End a tenant's suspension, and start the VMs that it stopped"),
		func(ctx context.Context, in *Editing) (*reply[client.Change], error) {
			return s.editOne(ctx, in, "", client.Edit{ResumeTenant: true})
		})
}

// compileTarget gives nil for the whole tenant, which an empty name must never mean.
func compileTarget(t client.QuarantineTarget) (*state.VMRef, error) {
	switch {
	case t.WholeTenant == (t.VM != ""):
		return nil, fail(client.CodeInvalid, "vm", "name a VM or set whole_tenant, and not both")
	case t.WholeTenant:
		return nil, nil
	}
	return new(vmRef(t.VM)), nil
}

func quarantinesOf(st *state.State, v *state.VM) []client.Quarantine {
	ofTenant, own := st.Quarantines(v)
	return describeQuarantines(st.Calendar(), ofTenant, own)
}

func describeQuarantines(cal state.Calendar, ofTenant, ofVM []state.Quarantine) (out []client.Quarantine) {
	for i, list := range [...][]state.Quarantine{ofTenant, ofVM} {
		for _, q := range list {
			out = append(out, client.Quarantine{By: ownerRole(q.ByOperator), ByRestore: q.ByRestore, Suspends: q.Suspends, WholeTenant: i == 0, Since: cal.Date(q.Since).Time(), Reason: q.Reason})
		}
	}
	return out
}

// presentQuarantines lists those of a VM, or with nil of the tenant, and says whether they are enforced.
func presentQuarantines(st *state.State, t id.Tenant, v *state.VM) []client.Quarantine {
	tenant, _ := st.Tenant(t)
	var own []state.Quarantine
	if v != nil {
		own = v.Quarantines
	}
	all := describeQuarantines(st.Calendar(), tenant.Quarantines, own)
	for i := range all {
		all[i].Pending = !st.CutOff(t, v)
	}
	return all
}

// cutOff says which quarantine a VM is in, if any.
func cutOff(st *state.State, v *state.VM) string {
	if all := presentQuarantines(st, v.Tenant, v); len(all) > 0 {
		return v.Name + " is cut off by " + all[0].String()
	}
	return ""
}

func presentSuspension(st *state.State, t *state.Tenant) *client.Suspension {
	q := t.Suspension()
	if q == nil {
		return nil
	}
	return &client.Suspension{Since: st.Calendar().Date(q.Since).Time(), Reason: q.Reason, Pending: !st.CutOff(t.ID, nil)}
}
