package api

import (
	"context"
	"strconv"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// AuditRange is the input of the audit routes.
type AuditRange struct {
	Paged
	After uint64 `query:"after" doc:"Only entries with a later version. To follow the trail, ask again with the last version seen."`
}

func (s *Server) auditRoutes() {
	route(s, op("list-audit", "GET /v1/audit", operators, "List the writes to hosts, pools, tenants and tokens, oldest first"), s.audit)
	route(s, op("list-tenant-audit", "GET "+tenantPath+"/audit", members, "List a tenant's recent changes, oldest first"),
		func(ctx context.Context, in *struct {
			InTenant
			AuditRange
		}) (*reply[client.Page[client.AuditEntry]], error) {
			return s.audit(ctx, &in.AuditRange)
		})
}

func (s *Server) audit(ctx context.Context, in *AuditRange) (*reply[client.Page[client.AuditEntry]], error) {
	after := in.After
	if in.last != "" {
		var err error
		if after, err = strconv.ParseUint(in.last, 10, 64); err != nil {
			return nil, fail(client.CodeInvalid, "cursor", notACursor)
		}
	}
	return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.AuditEntry], error) {
		p := state.Page[state.AuditEntry]{Items: st.Audit(c.tenant, id.Version(after), in.Limit)}
		if len(p.Items) == in.Limit {
			p.Next = strconv.FormatUint(uint64(p.Items[in.Limit-1].Version), 10)
		}
		return page(c, st, p, describeAudit), nil
	})
}

func describeAudit(e state.AuditEntry) client.AuditEntry {
	out := client.AuditEntry{Version: client.Version(e.Version), At: e.Committed.Time(), ActorName: e.ActorName, Summary: e.What}
	if e.Actor != 0 {
		out.Actor = tokenID(e.Actor)
	}
	if e.Enforced != 0 {
		out.EnforcedAt = new(e.Enforced.Time())
	}
	return out
}
