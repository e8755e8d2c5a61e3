package explain

import (
	"context"
	"fmt"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func (s routes) explainRoutes() {
	frame.Route(s.Server, frame.Op("explain", "GET "+frame.TenantPath+"/explain", frame.Members, "Say whether a flow is allowed, and why"), s.explain)
	frame.Route(s.Server, frame.Op("get-drops", "GET "+frame.TenantPath+"/vms/{vm}/drops", frame.Members, "Count a running VM's dropped packets, by reason"), s.drops)
	frame.Route(s.Server, frame.Op("get-flows", "GET "+frame.TenantPath+"/vms/{vm}/flows", frame.Members, "List a running VM's connections, with their rules, and its recent refusals"), s.flows)
	frame.Route(s.Server, frame.Op("get-address-owner", "GET /v1/addresses/{address}", frame.Operators, "Find who has an address, or had it"), s.addressOwner)
	frame.Route(s.Server, frame.Op("get-port-owners", "GET /v1/addresses/{address}/ports/{port}", frame.Operators, "Find who was behind a port of a NAT address or a floating one"), s.portOwners)
}

// factCost is the memory of a VM, a rule or a block in a table.
const factCost = 128

// facts is the size of the table that holdUp may build.
func (q *question) facts(st *store.View) int {
	if st.Settled(q.tenant) {
		return 0
	}
	t, _ := st.Tenant(q.tenant) // One that is missing has nothing.
	return t.Usage.VMs + t.Usage.Rules + t.Usage.Blocks + model.CountEntries(st.Lists(t.ID))/8
}

func (s routes) explain(ctx context.Context, in *struct {
	frame.InTenant
	InPast
	From    string `query:"from" required:"true" doc:"The initiator: a VM or an IPv4 address."`
	To      string `query:"to" required:"true" doc:"The responder: a VM, an IPv4 address, dns: and a DNS name, or service:api."`
	Traffic string `query:"traffic" required:"true" example:"tcp/443"`
}) (*frame.Reply[client.Explanation], error) {
	proto, port, bad := ruletext.ParseFlow(in.Traffic)
	if bad != nil {
		return nil, frame.Fail(client.CodeInvalid, "traffic", "%s", bad.Message)
	}
	q := question{tenant: frame.CallerOf(ctx).Tenant, proto: proto, port: port, traffic: fold.Text(in.Traffic)}
	if in.At != "" {
		if err := frame.CallerOf(ctx).Token.CheckTask(0); err != nil { // The past is the history's, which no task opens.
			return nil, frame.FromState(err)
		}
		return s.explainAt(ctx, in.At, q, in.From, in.To)
	}
	var holdUp string
	var oldest id.Version
	isLong := func(st *store.View) bool { return q.facts(st) > frame.LongList }
	out, err := frame.ShowWeighed(ctx, s.Server, isLong, func(st *store.View, c *frame.Caller) (out client.Explanation, err error) {
		q.st = st
		if q.from, err = findEnd(c, st, "from", in.From, ""); err != nil {
			return out, err
		}
		if q.to, err = findEnd(c, st, "to", in.To, ", or dns:NAME"); err != nil {
			return out, err
		}
		if !q.followFloating() {
			return out, frame.Fail(client.CodeInvalid, "from", "neither end is one of the tenant's VMs: name at least one")
		}
		if err := c.Charge(factCost * q.facts(st)); err != nil {
			return out, err
		}
		out, holdUp = q.answer(s.Server)
		oldest = min(st.Ledger().Oldest(c.Tenant), st.Ledger().Version())
		return out, nil
	})
	if err == nil && holdUp != "" {
		c := frame.CallerOf(ctx)
		if progress := s.ProgressOf(c, c.Tenant, oldest); progress != nil {
			holdUp += fmt.Sprintf("; version %d has reached %s", oldest, progress)
		}
		out.Body.Obstacles = append(out.Body.Obstacles, holdUp)
	}
	return out, err
}
