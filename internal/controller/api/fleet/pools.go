package fleet

import (
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (s routes) poolRoutes() {
	frame.Route(s.Server, frame.Op("list-pools", "GET /v1/pools", frame.Members, "List address pools; a tenant sees only the floating ones"),
		func(ctx context.Context, in *frame.Paged) (*frame.Reply[client.Page[client.Pool]], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.Pool], error) {
				pools := slices.DeleteFunc(st.Pools(), func(p model.Pool) bool { return !p.Floating && !c.IsOperator() })
				found, err := frame.PageOf(pools, in, func(p model.Pool) string { return p.Prefix.String() })
				return frame.Page(c, st, found, func(p model.Pool) client.Pool {
					out := client.Pool{CIDR: p.Prefix.String(), Size: p.Size(), Ready: st.Ledger().Enforced(id.Fleet, p.Added), Floating: p.Floating}
					if p.Floating && c.IsOperator() {
						out.Free, out.Resting = new(p.Free()), st.Resting(p, s.Now())
					}
					return out
				}), err
			})
		})
	frame.Route(s.Server, frame.Op("add-pool", "POST /v1/pools", frame.Operators, "Add an address pool, and wait until every host knows of it"),
		func(ctx context.Context, in *struct {
			frame.Keyed
			frame.Waiting
			Body client.PoolSpec
		}) (*frame.Reply[client.Change], error) {
			return s.commitPrefix(ctx, in.Waiting, in.Body.CIDR, func(p policy.Prefix) *apply.Command {
				return &apply.Command{AddPool: &apply.AddPool{Prefix: p, Floating: in.Body.Floating}}
			})
		})
	frame.Route(s.Server, frame.Op("remove-pool", "DELETE /v1/pools/{cidr}", frame.Operators, "Remove a pool of which no address is in use, and wait until every host knows"),
		func(ctx context.Context, in *struct {
			frame.Keyed
			frame.Waiting
			CIDR string `path:"cidr" doc:"Write its slash as %2F."`
		}) (*frame.Reply[client.Change], error) {
			return s.commitPrefix(ctx, in.Waiting, in.CIDR, func(p policy.Prefix) *apply.Command {
				return &apply.Command{RemovePool: &apply.RemovePool{Prefix: p}}
			})
		})
}

func (s routes) commitPrefix(ctx context.Context, w frame.Waiting, cidr string, command func(policy.Prefix) *apply.Command) (*frame.Reply[client.Change], error) {
	prefix, err := ruletext.ParseCIDR(cidr)
	if err != nil {
		return nil, frame.Fail(client.CodeInvalid, "cidr", "%s", err.Message)
	}
	return s.Commit(ctx, w, command(prefix), edits.AwaitFleet)
}
