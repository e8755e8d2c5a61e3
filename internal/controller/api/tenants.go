package api

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func (s *Server) tenantRoutes() {
	route(s, op("list-tenants", "GET /v1/tenants", operators, "List tenants"),
		func(ctx context.Context, in *orderedList) (*reply[client.Page[client.Tenant]], error) {
			return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.Tenant], error) {
				return page(c, st, in.lists(st).Tenants(in.last, in.Limit), func(t state.Tenant) client.Tenant { return describeTenant(st, t) }), nil
			})
		})
	route(s, op("get-tenant", "GET "+tenantPath, members, "Read a tenant, with its quota and usage"),
		func(ctx context.Context, _ *InTenant) (*reply[client.Tenant], error) {
			return view(ctx, s, func(st *state.State, c *caller) (client.Tenant, error) {
				t, _ := st.Tenant(c.tenant)
				return describeTenant(st, t), nil
			})
		})
	route(s, op("create-tenant", "POST /v1/tenants", operators, "Create a tenant, closed to ingress and open to egress"), s.createTenant)
	route(s, op("set-quota", "PATCH "+tenantPath+"/quota", operators, "Alter a tenant's quota"), s.setQuota)
	route(s, op("delete-tenant", "DELETE "+tenantPath, operators, "Delete a tenant with its groups and tokens"),
		func(ctx context.Context, in *struct {
			InTenant
			Keyed
			Waiting
			WithVMs bool `query:"with_vms" doc:"Delete its VMs, their disks and its snapshots too. Without this, a tenant that has a VM or a snapshot is refused with in_use."`
			IfEmpty bool `query:"if_empty" deprecated:"true" doc:"This is the default."`
		}) (*reply[client.Change], error) {
			tenant := callerOf(ctx).tenant
			out, err := s.commit(ctx, in.Waiting, &state.Command{DeleteTenant: &state.DeleteTenant{Tenant: tenant, IfEmpty: in.IfEmpty || !in.WithVMs}},
				func(*state.Result) (goal, []client.EditResult) { return goal{tenant: tenant}, nil })
			if e, ok := errors.AsType[*state.Error](err); ok && e.Code == state.CodeInUse {
				return nil, fail(client.CodeInUse, e.Field, "%s: to delete its VMs, their disks and its snapshots too, set with_vms", e.Message)
			}
			if out != nil {
				out.Body.DisksLeft = s.disksLeft(ctx, tenant)
			}
			return out, err
		})
}

func (s *Server) createTenant(ctx context.Context, in *struct {
	Keyed
	Body client.TenantSpec
}) (*reply[client.Tenant], error) {
	if fold.Text(in.Body.Name) == string(client.Self) {
		return nil, fail(client.CodeInvalid, "name", `"self" stands for the caller's own tenant: choose another name`)
	}
	quotas := patchOf(in.Body.Quota).Over(state.DefaultQuotas())
	quotas.DiskMiB, quotas.Blocks = in.Body.Quota.DiskMiB, in.Body.Quota.Blocks
	quotas.Snapshots, quotas.SnapshotMiB = in.Body.Quota.Snapshots, in.Body.Quota.SnapshotMiB
	result, err := s.submit(ctx, &state.Command{CreateTenant: &state.CreateTenant{Name: in.Body.Name, Quotas: &quotas}})
	if err != nil {
		return nil, err
	}
	return s.tenantAfterWrite(ctx, result.Tenant, result.Version)
}

func (s *Server) setQuota(ctx context.Context, in *struct {
	InTenant
	Keyed
	IfMatch string `header:"If-Match" doc:"The tenant's quota_etag. The change is refused if the quota has changed since."`
	Body    client.Quota
}) (*reply[client.Tenant], error) {
	read, err := s.quotasTagged(ctx, in.IfMatch)
	if err != nil {
		return nil, err
	}
	result, err := s.submit(ctx, &state.Command{SetQuotas: &state.SetQuotas{Tenant: callerOf(ctx).tenant, Patch: patchOf(in.Body), PatchDiskMiB: in.Body.DiskMiB,
		PatchSnapshots: in.Body.Snapshots, PatchSnapshotMiB: in.Body.SnapshotMiB, PatchBlocks: in.Body.Blocks, IfStill: read}})
	if err != nil {
		return nil, err
	}
	return s.tenantAfterWrite(ctx, callerOf(ctx).tenant, result.Version)
}

// quotaTag stands in for a version, which quotas do not have.
func quotaTag(q state.Quotas) id.Version {
	sum := sha256.Sum256([]byte(q.String()))
	return id.Version(binary.BigEndian.Uint64(sum[:]))
}

// quotasTagged returns the tenant's quotas if they have that etag, so that the log can hold the change to them. With no etag it returns nil.
func (s *Server) quotasTagged(ctx context.Context, ifMatch string) (*state.Quotas, error) {
	tag, err := parseETag(ifMatch)
	if tag == 0 {
		return nil, err
	}
	var t state.Tenant
	err = s.read(ctx, func(st *state.State) error {
		t, _ = st.Tenant(callerOf(ctx).tenant) // The log refuses one that is missing.
		return nil
	})
	if err == nil && t.ID != 0 && quotaTag(t.Quotas) != tag {
		return nil, fromState(state.QuotasChanged())
	}
	return &t.Quotas, err
}

func (s *Server) tenantAfterWrite(ctx context.Context, tenant id.Tenant, version id.Version) (*reply[client.Tenant], error) {
	var out *reply[client.Tenant]
	s.backend.Peek(func(st *state.State) {
		if t, ok := st.Tenant(tenant); ok {
			out = &reply[client.Tenant]{Body: describeTenant(st, t)}
		}
	})
	if out == nil {
		return nil, callerOf(ctx).alreadyApplied(version)
	}
	return out, nil
}

func patchOf(q client.Quota) *state.QuotaPatch {
	return &state.QuotaPatch{
		VMs: q.VMs, CPUs: q.CPUs, MemoryMiB: q.MemoryMiB, Groups: q.Groups, Rules: q.Rules, RulesPerGroup: q.RulesPerGroup,
		GroupsPerVM: q.GroupsPerVM, MembersPerGroup: q.MembersPerGroup, Floating: q.Floating, TextMiB: q.TextMiB,
	}
}

func describeTenant(st *state.State, t state.Tenant) client.Tenant {
	q, u := &t.Quotas, t.Usage
	return client.Tenant{
		ID: client.TenantID(t.ID.String()), Name: t.Name, Created: st.Calendar().Date(t.Created).Time(), Quarantines: presentQuarantines(st, t.ID, nil),
		Suspension: presentSuspension(st, &t), QuotaETag: etag(quotaTag(t.Quotas)),
		Quota: client.Quota{
			VMs: &q.VMs, CPUs: &q.CPUs, MemoryMiB: &q.MemoryMiB, Groups: &q.Groups, Rules: &q.Rules,
			RulesPerGroup: &q.RulesPerGroup, GroupsPerVM: &q.GroupsPerVM, MembersPerGroup: &q.MembersPerGroup,
			Floating: new(q.FloatingLimit()), TextMiB: new(q.TextLimit()), DiskMiB: new(q.DiskLimit()),
			Snapshots: new(q.SnapshotLimit()), SnapshotMiB: new(q.SnapshotMiBLimit()), Blocks: new(q.BlockLimit()),
		},
		Usage: client.Usage{VMs: u.VMs, CPUs: u.CPUs, MemoryMiB: u.MemoryMiB, DiskMiB: u.DiskMiB, Snapshots: u.Snapshots, SnapshotMiB: u.SnapshotMiB,
			Groups: u.Groups, Rules: u.Rules, Blocks: u.Blocks, Floating: u.Floating, TextMiB: u.TextMiB()},
	}
}
