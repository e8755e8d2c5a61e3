package tenants

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/compile"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (s routes) tenantRoutes() {
	frame.Route(s.Server, frame.Op("list-tenants", "GET /v1/tenants", frame.Operators, "List tenants"),
		func(ctx context.Context, in *frame.OrderedList) (*frame.Reply[client.Page[client.Tenant]], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.Tenant], error) {
				return frame.Page(c, st, in.Lists(st).Tenants(in.Last, in.Limit), func(t model.Tenant) client.Tenant { return describeTenant(st, t) }), nil
			})
		})
	frame.Route(s.Server, frame.Op("get-tenant", "GET "+frame.TenantPath, frame.Members, "Read a tenant, with its quota and usage"),
		func(ctx context.Context, _ *frame.InTenant) (*frame.Reply[client.Tenant], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Tenant, error) {
				t, _ := st.Tenant(c.Tenant)
				return describeTenant(st, t), nil
			})
		})
	frame.Route(s.Server, frame.Op("create-tenant", "POST /v1/tenants", frame.Operators, "Create a tenant, closed to ingress and open to egress"), s.createTenant)
	frame.Route(s.Server, frame.Op("update-tenant", "PATCH "+frame.TenantPath, frame.Operators, "Alter a tenant's labels"), s.updateTenant)
	frame.Route(s.Server, frame.Op("set-quota", "PATCH "+frame.TenantPath+"/quota", frame.Operators, "Alter a tenant's quota"), s.setQuota)
	frame.Route(s.Server, frame.Op("delete-tenant", "DELETE "+frame.TenantPath, frame.Operators, "Delete a tenant with its groups and tokens"),
		func(ctx context.Context, in *struct {
			frame.InTenant
			frame.Keyed
			frame.Waiting
			WithVMs bool `query:"with_vms" doc:"Delete its VMs, their disks and its snapshots too. Without this, a tenant that has a VM or a snapshot is refused with in_use."`
			IfEmpty bool `query:"if_empty" deprecated:"true" doc:"This is the default."`
		}) (*frame.Reply[client.Change], error) {
			tenant := frame.CallerOf(ctx).Tenant
			out, err := s.Commit(ctx, in.Waiting, &apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: tenant, IfEmpty: in.IfEmpty || !in.WithVMs}},
				func(*model.Result) (frame.Goal, []client.EditResult) { return frame.Goal{Tenant: tenant}, nil })
			if e, ok := errors.AsType[*model.Error](err); ok && e.Code == model.CodeInUse {
				return nil, frame.Fail(client.CodeInUse, e.Field, "%s: to delete its VMs, their disks and its snapshots too, set with_vms", e.Message)
			}
			if out != nil {
				out.Body.DisksLeft = view.DisksLeft(ctx, s.Server, tenant)
			}
			return out, err
		})
}

func (s routes) createTenant(ctx context.Context, in *struct {
	frame.Keyed
	Body client.TenantSpec
}) (*frame.Reply[client.Tenant], error) {
	if fold.Text(in.Body.Name) == string(client.Self) {
		return nil, frame.Fail(client.CodeInvalid, "name", `"self" stands for the caller's own tenant: choose another name`)
	}
	ranges := make([]policy.Prefix, len(in.Body.Ranges))
	for i, text := range in.Body.Ranges {
		var err error
		if ranges[i], err = compile.Range("ranges", text); err != nil {
			return nil, err
		}
	}
	var quotas model.Quotas
	err := s.Read(ctx, func(st *store.View) error {
		quotas = patchOf(in.Body.Quota).Over(st.DefaultQuotas())
		return nil
	})
	if err != nil {
		return nil, err
	}
	result, err := s.Submit(ctx, &apply.Command{CreateTenant: &apply.CreateTenant{Name: in.Body.Name, Labels: change.TenantLabelsPatch{Set: in.Body.Labels}, Quotas: &quotas, Ranges: ranges}})
	if err != nil {
		return nil, err
	}
	return s.tenantAfterWrite(ctx, result.Tenant, result.Version)
}

func (s routes) updateTenant(ctx context.Context, in *struct {
	frame.InTenant
	frame.Keyed
	Body client.TenantPatch
}) (*frame.Reply[client.Tenant], error) {
	tenant, patch := frame.CallerOf(ctx).Tenant, change.TenantLabelsPatch{Set: in.Body.SetLabels, Remove: in.Body.RemoveLabels}
	result, err := s.Submit(ctx, &apply.Command{LabelTenant: &apply.LabelTenant{Tenant: tenant, Labels: patch}})
	if err != nil {
		return nil, err
	}
	return s.tenantAfterWrite(ctx, tenant, result.Version)
}

func (s routes) setQuota(ctx context.Context, in *struct {
	frame.InTenant
	frame.Keyed
	IfMatch string `header:"If-Match" doc:"The tenant's quota_etag. The change is refused if the quota has changed since."`
	Body    client.Quota
}) (*frame.Reply[client.Tenant], error) {
	read, err := s.quotasTagged(ctx, in.IfMatch)
	if err != nil {
		return nil, err
	}
	set := patchOf(in.Body)
	set.Tenant, set.IfStill = frame.CallerOf(ctx).Tenant, read
	result, err := s.Submit(ctx, &apply.Command{SetQuotas: set})
	if err != nil {
		return nil, err
	}
	return s.tenantAfterWrite(ctx, frame.CallerOf(ctx).Tenant, result.Version)
}

// quotaTag stands in for a version, which quotas do not have.
func quotaTag(q model.Quotas) id.Version {
	sum := sha256.Sum256([]byte(q.String()))
	return id.Version(binary.BigEndian.Uint64(sum[:]))
}

// quotasTagged returns the tenant's quotas if they have that etag, so that the log can hold the change to them. With no etag it returns nil.
func (s routes) quotasTagged(ctx context.Context, ifMatch string) (*model.Quotas, error) {
	tag, err := view.ParseETag(ifMatch)
	if tag == 0 {
		return nil, err
	}
	var t model.Tenant
	err = s.Read(ctx, func(st *store.View) error {
		t, _ = st.Tenant(frame.CallerOf(ctx).Tenant) // The log refuses one that is missing.
		return nil
	})
	if err == nil && t.ID != 0 && quotaTag(t.Quotas) != tag {
		return nil, frame.FromState(model.QuotasChanged())
	}
	return &t.Quotas, err
}

func (s routes) tenantAfterWrite(ctx context.Context, tenant id.Tenant, version id.Version) (*frame.Reply[client.Tenant], error) {
	var out *frame.Reply[client.Tenant]
	s.Backend.Peek(func(st *store.View) {
		if t, ok := st.Tenant(tenant); ok {
			out = &frame.Reply[client.Tenant]{Body: describeTenant(st, t)}
		}
	})
	if out == nil {
		return nil, frame.CallerOf(ctx).AlreadyApplied(version)
	}
	return out, nil
}

func describeTenant(st *store.View, t model.Tenant) client.Tenant {
	u := t.Usage
	return client.Tenant{
		ID: client.TenantID(t.ID.String()), Name: t.Name, Labels: t.Labels.Map(), Created: st.Calendar().Date(t.Created).Time(), Quarantines: view.PresentQuarantines(st, t.ID, nil),
		Mark: view.Mark(t.Created), Suspension: view.PresentSuspension(st, &t), QuotaETag: view.ETag(quotaTag(t.Quotas)),
		Quota: describeQuota(t.Quotas), Ranges: t.Ranges.Texts(),
		Usage: client.Usage{VMs: u.VMs, CPUs: u.CPUs, MemoryMiB: u.MemoryMiB, DiskMiB: u.DiskMiB, Snapshots: u.Snapshots, SnapshotMiB: u.SnapshotMiB,
			Groups: u.Groups, Rules: u.Rules, Blocks: u.Blocks, Floating: u.Floating, TextMiB: u.TextMiB(),
			AddressLists: len(st.Lists(t.ID)), ListEntries: model.CountEntries(st.Lists(t.ID)), DNSNames: st.DomainCount(t.ID), Ranges: len(t.Ranges)},
	}
}
