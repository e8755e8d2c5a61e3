package api

import (
	"context"
	"fmt"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func (s *Server) explainRoutes() {
	route(s, op("explain", "GET "+tenantPath+"/explain", members, "Say whether a flow is allowed, and why"), s.explain)
}

// factCost is the memory of a VM, a rule or a block in a table.
const factCost = 128

// facts is the size of the table that holdUp may build.
func (q *question) facts(st *state.State) int {
	if st.Settled(q.tenant) {
		return 0
	}
	t, _ := st.Tenant(q.tenant) // One that is missing has nothing.
	return t.Usage.VMs + t.Usage.Rules + t.Usage.Blocks
}

func (s *Server) explain(ctx context.Context, in *struct {
	InTenant
	InPast
	From    string `query:"from" required:"true" doc:"The initiator: a VM or an IPv4 address."`
	To      string `query:"to" required:"true" doc:"The responder: a VM or an IPv4 address."`
	Traffic string `query:"traffic" required:"true" example:"tcp/443"`
}) (*reply[client.Explanation], error) {
	proto, port, bad := ruletext.ParseFlow(in.Traffic)
	if bad != nil {
		return nil, fail(client.CodeInvalid, "traffic", "%s", bad.Message)
	}
	q := question{tenant: callerOf(ctx).tenant, proto: proto, port: port, traffic: fold.Text(in.Traffic)}
	if in.At != "" {
		return s.explainAt(ctx, in.At, q, in.From, in.To)
	}
	var holdUp string
	var oldest id.Version
	isLong := func(st *state.State) bool { return q.facts(st) > longList }
	out, err := viewWeighed(ctx, s, isLong, func(st *state.State, c *caller) (out client.Explanation, err error) {
		q.st = st
		if q.from, err = c.findEnd(st, "from", in.From); err != nil {
			return out, err
		}
		if q.to, err = c.findEnd(st, "to", in.To); err != nil {
			return out, err
		}
		if !q.followFloating() {
			return out, fail(client.CodeInvalid, "from", "neither end is one of the tenant's VMs: name at least one")
		}
		if err := c.charge(factCost * q.facts(st)); err != nil {
			return out, err
		}
		out, holdUp = q.answer(s)
		oldest = min(st.Ledger().Oldest(c.tenant), st.Ledger().Version())
		return out, nil
	})
	if err == nil && holdUp != "" {
		c := callerOf(ctx)
		if progress := s.progressOf(c, c.tenant, oldest); progress != nil {
			holdUp += fmt.Sprintf("; version %d has reached %s", oldest, progress)
		}
		out.Body.Obstacles = append(out.Body.Obstacles, holdUp)
	}
	return out, err
}
