package api

import (
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (s *Server) poolRoutes() {
	route(s, op("list-pools", "GET /v1/pools", members, "List address pools; a tenant sees only the floating ones"),
		func(ctx context.Context, in *Paged) (*reply[client.Page[client.Pool]], error) {
			return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.Pool], error) {
				pools := slices.DeleteFunc(st.Pools(), func(p state.Pool) bool { return !p.Floating && !c.isOperator() })
				found, err := pageOf(pools, in, func(p state.Pool) string { return p.Prefix.String() })
				return page(c, st, found, func(p state.Pool) client.Pool {
					out := client.Pool{CIDR: p.Prefix.String(), Size: p.Size(), Ready: st.Ledger().Enforced(id.Fleet, p.Added), Floating: p.Floating}
					if p.Floating && c.isOperator() {
						out.Free, out.Resting = new(p.Free()), st.Resting(p, s.now())
					}
					return out
				}), err
			})
		})
	route(s, op("add-pool", "POST /v1/pools", operators, "Add an address pool, and wait until every host knows of it"),
		func(ctx context.Context, in *struct {
			Keyed
			Waiting
			Body client.PoolSpec
		}) (*reply[client.Change], error) {
			return s.commitPrefix(ctx, in.Waiting, in.Body.CIDR, func(p policy.Prefix) *state.Command {
				return &state.Command{AddPool: &state.AddPool{Prefix: p, Floating: in.Body.Floating}}
			})
		})
	route(s, op("remove-pool", "DELETE /v1/pools/{cidr}", operators, "Remove a pool of which no address is in use, and wait until every host knows"),
		func(ctx context.Context, in *struct {
			Keyed
			Waiting
			CIDR string `path:"cidr" doc:"Write its slash as %2F."`
		}) (*reply[client.Change], error) {
			return s.commitPrefix(ctx, in.Waiting, in.CIDR, func(p policy.Prefix) *state.Command {
				return &state.Command{RemovePool: &state.RemovePool{Prefix: p}}
			})
		})
}

func (s *Server) commitPrefix(ctx context.Context, w Waiting, cidr string, command func(policy.Prefix) *state.Command) (*reply[client.Change], error) {
	prefix, err := ruletext.ParseCIDR(cidr)
	if err != nil {
		return nil, fail(client.CodeInvalid, "cidr", "%s", err.Message)
	}
	return s.commit(ctx, w, command(prefix), awaitFleet)
}

// awaitFleet describes a change that every host must enforce.
func awaitFleet(*state.Result) (goal, []client.EditResult) { return goal{tenant: id.Fleet}, nil }
