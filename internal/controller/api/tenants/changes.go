package tenants

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Resuming names a committed change, by the fields of its answer.
type Resuming struct {
	frame.Waiting
	Version    uint64   `path:"version"`
	Epoch      string   `query:"epoch" doc:"If given, any restore from backup since the change is refused, and not only one that undid it."`
	PendingVMs []string `query:"pending_vms" maxItems:"5000" deprecated:"true" doc:"Ignored: the VMs are found from the version."`
}

func (s routes) changeRoutes() {
	frame.Route(s.Server, frame.Op("change", "POST "+frame.TenantPath+"/changes", frame.Members, "Make several edits as one atomic change"),
		func(ctx context.Context, in *struct {
			edits.Editing
			Body client.ChangeRequest
		}) (*frame.Reply[client.Change], error) {
			version, err := view.ParseETag(in.IfMatch)
			if err != nil {
				return nil, err
			}
			return edits.Change(ctx, s.Server, in.Waiting, &change.Change{IfPolicy: version}, in.Body.Edits, edits.Condition{}, edits.InEdits)
		})
	frame.Route(s.Server, frame.Op("get-enforcement", "GET "+frame.TenantPath+"/enforcement", frame.Members, "Say up to which version the tenant's changes are enforced"),
		func(ctx context.Context, _ *frame.InTenant) (*frame.Reply[client.Enforcement], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Enforcement, error) {
				return client.Enforcement{Committed: client.Version(st.Ledger().Version()), Enforced: client.Version(st.EnforcedUpTo(c.Tenant)), Now: s.Date()}, nil
			})
		})
	frame.Route(s.Server, frame.Op("wait-for-change", "GET "+frame.TenantPath+"/changes/{version}", frame.Members, "Wait for a committed change"),
		func(ctx context.Context, in *struct {
			frame.InTenant
			Resuming
		}) (*frame.Reply[client.Change], error) {
			return s.waitFor(ctx, &in.Resuming)
		})
	frame.Route(s.Server, frame.Op("wait-for-any-change", "GET /v1/changes/{version}", frame.Operators, "Wait for any committed change, such as a drain"), s.waitFor)
}

func (s routes) waitFor(ctx context.Context, in *Resuming) (*frame.Reply[client.Change], error) {
	c := frame.CallerOf(ctx)
	g := &frame.Goal{Tenant: c.Tenant, Version: id.Version(in.Version), OfVMs: true}
	var read *store.View
	err := s.Read(ctx, func(st *store.View) error {
		if in.Epoch != "" && client.Epoch(fold.Text(in.Epoch)) != frame.EpochOf(st) || st.Ledger().Undone(g.Version) {
			return frame.Fail(client.CodeConflict, "epoch", "the cluster has been restored from a backup since that change: read the tenant, and make the change again if it is missing")
		}
		if g.Version == 0 || g.Version > st.Ledger().Version() {
			return frame.Fail(client.CodeNotFound, "version", "no change has the version %d: give the number that the write returned", in.Version)
		}
		read = st
		return nil
	})
	if err == nil && (c.Tenant == id.Fleet || read.Ledger().Enforced(c.Tenant, g.Version)) { // the version may be another tenant's
		g.Affected, err = s.RollingOut(ctx, read, g.Version)
	}
	if err != nil {
		return nil, err
	}
	return s.Resume(ctx, in.Waiting, g)
}
