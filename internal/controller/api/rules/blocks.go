package rules

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/compile"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

func (s routes) blockRoutes() {
	const blocks = frame.TenantPath + "/blocks"
	frame.Route(s.Server, frame.Op("list-blocks", "GET "+blocks, frame.Members, "List the tenant's blocks and the operator's, by address"), s.listBlocks)
	frame.Route(s.Server, frame.Op("add-blocks", "POST "+blocks, frame.Members, "Deny flows whatever the rules say, as a revocation"),
		func(ctx context.Context, in *struct {
			edits.Editing
			Body client.AddBlocks
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{AddBlocks: &in.Body})
		})
	frame.Route(s.Server, frame.Op("remove-blocks", "POST "+blocks+"/remove", frame.Members, "Lift blocks"),
		func(ctx context.Context, in *struct {
			edits.Editing
			Body client.RemoveBlocks
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{RemoveBlocks: &in.Body})
		})
	frame.Route(s.Server, frame.Op("set-blocks", "PUT "+blocks, frame.Members, "Replace the blocks of one set"),
		func(ctx context.Context, in *struct {
			edits.Editing
			Body client.BlockList
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{SetBlocks: &in.Body})
		})
	s.defaultBlockRoutes()
}

func (s routes) defaultBlockRoutes() {
	frame.Route(s.Server, frame.Op("get-default-blocks", "GET /v1/default-blocks", frame.Operators, "List the blocks that new tenants get"),
		func(ctx context.Context, _ *struct{}) (*frame.Reply[client.DefaultBlocks], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, _ *frame.Caller) (client.DefaultBlocks, error) {
				out := client.DefaultBlocks{Blocks: []client.Block{}}
				for _, b := range st.DefaultBlocks() {
					out.Blocks = append(out.Blocks, view.Block(nil, b.Block()))
				}
				return out, nil
			})
		})
	type input struct {
		frame.Keyed
		frame.Waiting
		Body client.DefaultBlocks
	}
	edit := func(remove bool) func(context.Context, *input) (*frame.Reply[client.Change], error) {
		return func(ctx context.Context, in *input) (*frame.Reply[client.Change], error) {
			l, err := compile.Blocks(&client.BlockList{Blocks: in.Body.Blocks}, false)
			if err != nil {
				return nil, err
			}
			return s.Commit(ctx, in.Waiting, &apply.Command{DefaultBlocks: &apply.EditDefaultBlocks{Blocks: l.Blocks, Remove: remove, SpareVMs: !remove && !in.Body.CoverOwnVMs}}, edits.AwaitFleet)
		}
	}
	frame.Route(s.Server, frame.Op("add-default-blocks", "POST /v1/default-blocks", frame.Operators, "Give each new tenant some blocks, as the operator's"), edit(false))
	frame.Route(s.Server, frame.Op("remove-default-blocks", "POST /v1/default-blocks/remove", frame.Operators, "Cease to give new tenants some blocks"), edit(true))
}

func (s routes) listBlocks(ctx context.Context, in *struct {
	frame.InTenant
	frame.Paged
	Address string      `query:"address" doc:"Only the blocks that hold this address."`
	By      client.Role `query:"by" enum:"tenant,operator"`
	Set     string      `query:"set"`
}) (*frame.Reply[client.Page[client.Block]], error) {
	addr, err := view.ParseAddr(in.Address)
	if err != nil && in.Address != "" {
		return nil, err
	}
	set := model.RuleSetID(fold.Text(in.Set))
	wanted := func(b *model.Block) bool {
		return (in.Address == "" || b.Flows.CIDR.Contains(addr)) && (in.By == "" || in.By == view.OwnerRole(b.ByOperator)) && (set == "" || set == b.Set)
	}
	return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.Block], error) {
		return frame.Page(c, st, st.BlockPage(c.Tenant, in.Last, in.Limit, wanted), func(b *model.Block) client.Block { return presentBlock(st, b) }), nil
	})
}

// presentBlock also says whether a block of the present is enforced.
func presentBlock(st *store.View, b *model.Block) client.Block {
	out := view.Block(st.Calendar(), b)
	out.Pending = !st.Enforced(b.Tenant, b.Added)
	return out
}
