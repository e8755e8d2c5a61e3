package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (s *Server) blockRoutes() {
	const blocks = tenantPath + "/blocks"
	route(s, op("list-blocks", "GET "+blocks, members, "List the tenant's blocks and the operator's, by address"), s.listBlocks)
	route(s, op("add-blocks", "POST "+blocks, members, "Deny flows whatever the rules say, as a revocation"),
		func(ctx context.Context, in *struct {
			Editing
			Body client.AddBlocks
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{AddBlocks: &in.Body})
		})
	route(s, op("remove-blocks", "POST "+blocks+"/remove", members, "Lift blocks"),
		func(ctx context.Context, in *struct {
			Editing
			Body client.RemoveBlocks
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{RemoveBlocks: &in.Body})
		})
	route(s, op("set-blocks", "PUT "+blocks, members, "Replace the blocks of one set"),
		func(ctx context.Context, in *struct {
			Editing
			Body client.BlockList
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{SetBlocks: &in.Body})
		})
	s.defaultBlockRoutes()
}

func (s *Server) defaultBlockRoutes() {
	route(s, op("get-default-blocks", "GET /v1/default-blocks", operators, "List the blocks that new tenants get"),
		func(ctx context.Context, _ *struct{}) (*reply[client.DefaultBlocks], error) {
			return view(ctx, s, func(st *state.State, _ *caller) (client.DefaultBlocks, error) {
				out := client.DefaultBlocks{Blocks: []client.Block{}}
				for _, b := range st.DefaultBlocks() {
					out.Blocks = append(out.Blocks, describeBlock(nil, b.Block()))
				}
				return out, nil
			})
		})
	type input struct {
		Keyed
		Waiting
		Body client.DefaultBlocks
	}
	edit := func(remove bool) func(context.Context, *input) (*reply[client.Change], error) {
		return func(ctx context.Context, in *input) (*reply[client.Change], error) {
			l, err := compileBlocks(&client.BlockList{Blocks: in.Body.Blocks}, false)
			if err != nil {
				return nil, err
			}
			return s.commit(ctx, in.Waiting, &state.Command{DefaultBlocks: &state.EditDefaultBlocks{Blocks: l.Blocks, Remove: remove, SpareVMs: !remove && !in.Body.CoverOwnVMs}}, awaitFleet)
		}
	}
	route(s, op("add-default-blocks", "POST /v1/default-blocks", operators, "Give each new tenant some blocks, as the operator's"), edit(false))
	route(s, op("remove-default-blocks", "POST /v1/default-blocks/remove", operators, "Cease to give new tenants some blocks"), edit(true))
}

func (s *Server) listBlocks(ctx context.Context, in *struct {
	InTenant
	Paged
	Address string      `query:"address" doc:"Only the blocks that hold this address."`
	By      client.Role `query:"by" enum:"tenant,operator"`
	Set     string      `query:"set"`
}) (*reply[client.Page[client.Block]], error) {
	addr, err := compileAddr(in.Address)
	if err != nil && in.Address != "" {
		return nil, err
	}
	set := state.RuleSetID(fold.Text(in.Set))
	wanted := func(b *state.Block) bool {
		return (in.Address == "" || b.Flows.CIDR.Contains(addr)) && (in.By == "" || in.By == ownerRole(b.ByOperator)) && (set == "" || set == b.Set)
	}
	return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.Block], error) {
		return page(c, st, st.BlockPage(c.tenant, in.last, in.Limit, wanted), func(b *state.Block) client.Block { return presentBlock(st, b) }), nil
	})
}

// compileBlocks never returns a nil list. Only one that replaces a set may be empty.
func compileBlocks(in *client.BlockList, replaces bool) (*state.BlockList, error) {
	out := &state.BlockList{Set: state.RuleSetID(in.Set), SpareVMs: !in.CoverOwnVMs}
	switch cmp.Or(client.Role(fold.Text(in.By)), in.By) {
	case "":
	case client.RoleTenant:
		out.By = state.RoleTenant
	case client.RoleOperator:
		out.By = state.RoleOperator
	default:
		return out, fail(client.CodeInvalid, "by", "%.40q is neither tenant nor operator", in.By)
	}
	if in.Blocks == nil || len(in.Blocks) == 0 && !replaces {
		return out, fail(client.CodeInvalid, "blocks", "give some blocks; only a list that replaces a set can be []")
	}
	for i, b := range in.Blocks {
		spec, err := compileBlock(b)
		if err != nil {
			return out, under(fmt.Sprintf("blocks[%d]", i), err)
		}
		out.Blocks = append(out.Blocks, spec)
	}
	return out, nil
}

func compileBlock(b client.Block) (state.BlockSpec, *client.Error) {
	flows, bad := ruletext.CompileBlock(b)
	if bad != nil {
		return state.BlockSpec{}, fail(client.CodeInvalid, bad.Field, "%s", bad.Message)
	}
	term, err := compileTerm(b.Term)
	return state.BlockSpec{Flows: flows, Description: b.Description, Term: term}, err
}

func ownerRole(operator bool) client.Role {
	if operator {
		return client.RoleOperator
	}
	return client.RoleTenant
}

func describeBlock(cal state.Calendar, b *state.Block) client.Block {
	out := ruletext.DescribeBlock(b.Flows)
	out.By, out.Set, out.Since, out.Expires = ownerRole(b.ByOperator), client.RuleSetID(b.Set), cal.Date(b.Since).Time(), b.Until(cal).Time()
	if b.Description != "" {
		out.Description = &b.Description
	}
	return out
}

// presentBlock also says whether a block of the present is enforced.
func presentBlock(st *state.State, b *state.Block) client.Block {
	out := describeBlock(st.Calendar(), b)
	out.Pending = !st.Enforced(b.Tenant, b.Added)
	return out
}

// blockText reads as "the operator's block of egress tcp/25 to 0.0.0.0/0 (spam)".
func blockText(b client.Block) string {
	text := fmt.Sprintf("the %s's block of %s", b.By, ruletext.FormatBlock(b))
	if b.Set != client.OwnRuleSet {
		text += fmt.Sprintf(" in set %s", b.Set)
	}
	if b.Description != nil {
		text += " (" + *b.Description + ")"
	}
	return text
}

func (all *details) block(cal state.Calendar, c state.BlockChange) {
	action, verb, b := "update_block", "update", c.After
	if c.Before == nil {
		action, verb = "add_block", "add"
	} else if c.After == nil {
		action, verb, b = "remove_block", "lift", c.Before
	}
	about := client.AuditDetail{Block: new(describeBlock(cal, b))}
	all.add(about, action, "%s %s", verb, blockText(*about.Block))
	if c.Before != nil && c.After != nil && c.Before.Until(cal) != c.After.Until(cal) {
		all.with(expiryValue(c.Before.Until(cal), c.After.Until(cal)))
	}
}

// blocks lists those that deny one VM its side of the flow.
func (q *question) blocks(d policy.Direction, self, peer end) []*state.Block {
	if self.vm == nil {
		return nil
	}
	return slices.DeleteFunc(q.st.BlocksHolding(q.tenant, peer.addr), func(b *state.Block) bool { return !b.Flows.Matches(d, q.proto, q.port, peer.addr) })
}

// noteBlocks reports whether any block denies the side, and names the first few.
func (q *question) noteBlocks(side *client.Side, d policy.Direction, self, peer end) bool {
	blocks := q.blocks(d, self, peer)
	if len(blocks) == 0 {
		return false
	}
	var texts []string
	for _, b := range blocks[:min(len(blocks), namedInProblem)] {
		shown := describeBlock(q.st.Calendar(), b)
		side.Blocks, texts = append(side.Blocks, shown), append(texts, blockText(shown))
	}
	side.Reason = "no rule counts against " + strings.Join(texts, ", or ")
	return true
}

// surelyBlocked reports whether a block that every host enforces denies one VM its side of the flow.
func (q *question) surelyBlocked(d policy.Direction, self, peer end) bool {
	return slices.ContainsFunc(q.blocks(d, self, peer), func(b *state.Block) bool { return q.st.Enforced(q.tenant, b.Added) })
}
