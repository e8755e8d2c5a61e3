package rules

import (
	"cmp"
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
)

func (s routes) quarantineRoutes() {
	frame.Route(s.Server, frame.Op("quarantine", "POST "+frame.TenantPath+"/quarantine", frame.Members, "Cut a VM or the whole tenant off, as a revocation"),
		func(ctx context.Context, in *struct {
			edits.Editing
			Body client.AddQuarantine
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{Quarantine: &in.Body})
		})
	frame.Route(s.Server, frame.Op("lift-quarantine", "POST "+frame.TenantPath+"/quarantine/lift", frame.Members, "End a quarantine"),
		func(ctx context.Context, in *struct {
			edits.Editing
			Body client.LiftQuarantine
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{LiftQuarantine: &in.Body})
		})
	frame.Route(s.Server, frame.Op("suspend-tenant", "POST "+frame.TenantPath+"/suspend", frame.Operators, "Cut a tenant off as a revocation, stop its VMs and refuse its writes"),
		func(ctx context.Context, in *struct {
			edits.Editing
			Force bool `query:"force" doc:"Cut the power without asking the guests, which lose what they have not yet written."`
			Body  *client.SuspendTenant
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{SuspendTenant: cmp.Or(in.Body, new(client.SuspendTenant)), Force: in.Force})
		})
	frame.Route(s.Server, frame.Op("resume-tenant", "POST "+frame.TenantPath+"/resume", frame.Operators, "End a tenant's suspension, and start the VMs that it stopped"),
		func(ctx context.Context, in *edits.Editing) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, in, "", client.Edit{ResumeTenant: true})
		})
}
