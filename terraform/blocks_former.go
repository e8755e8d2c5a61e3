package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringdefault"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// formerBlocks is palisade_blocks, which states of releases 0.4.0 and 0.5.0 have. It can only be read, moved to a blocklist, and destroyed.
type formerBlocks struct {
	common
	By       types.String `tfsdk:"by"`
	Blocks   types.Map    `tfsdk:"blocks"`
	SetID    types.String `tfsdk:"set_id"`
	ImportID types.String `tfsdk:"import_id"`
}

func (*formerBlocks) schema() schema.Schema {
	return schema.Schema{
		Description:        "One set of blocks that an earlier release made.",
		DeprecationMessage: "Make it a palisade_blocklist, with a moved block.",
		Attributes: map[string]schema.Attribute{
			"id":        constant("The set's."),
			"set_id":    constant("The set that its destroy empties."),
			"import_id": constant("Unused."),
			"by":        schema.StringAttribute{Optional: true, Computed: true, Default: stringdefault.StaticString(string(client.RoleTenant))},
			"blocks":    blockLines("Blocks, each with its description."),
		},
	}
}

var errFormerType = errors.New("a palisade_blocks can no longer be made, imported or changed: write it as a palisade_blocklist, " +
	"and carry its state over with a moved block")

func (f *formerBlocks) set() blockSet {
	return blockSet{client.Role(fold.Text(f.By.ValueString())), client.RuleSetID(f.SetID.ValueString()), f.Blocks}
}

func (f *formerBlocks) plan(_ context.Context, p *planning, was *formerBlocks) error {
	if was == nil || p.changes {
		return errFormerType
	}
	return nil
}

func (f *formerBlocks) planDelete(ctx context.Context, c *call) error {
	return checkClaims(ctx, c, claim{Object: listObject, Former: new(f.set().list(f.set().listed().except(nil)))})
}

// checkCovered refuses the destroy of a palisade_blocks beside a list, unless the list's sets have each of its blocks, and for as long.
func checkCovered(ctx context.Context, c *call, former *client.BlockList, listSets []client.BlockList) error {
	kept := blocksByFlows{}
	for _, s := range listSets {
		if s.By == former.By && s.Set == former.Set {
			continue
		}
		for b, err := range c.Blocks(ctx, client.BlockFilter{By: s.By, Set: s.Set}) {
			if err != nil {
				return err
			}
			kept.add(b)
		}
	}
	lacking := slices.DeleteFunc(slices.Clone(former.Blocks), func(b client.Block) bool {
		other, isKept := kept[flowsOf(b)]
		return isOver(b.Term) || isKept && !outlasts(b.Expires, other.Expires)
	})
	if len(lacking) == 0 {
		return nil
	}
	return fmt.Errorf("this plan destroys a palisade_blocks, and the palisade_blocklist does not yet have %s: "+
		"use a moved block, or give the list those blocks in one apply, and remove the palisade_blocks in the next", someBlocks(lacking))
}

// MoveState lets a moved block turn a palisade_blocks into a blocklist, which keeps its set. So no block is written, and none counts twice towards the quota.
func (r *blocklistResource) MoveState(context.Context) []resource.StateMover {
	return []resource.StateMover{{SourceSchema: new(schemaOf[formerBlocks]()), StateMover: func(ctx context.Context, in resource.MoveStateRequest, out *resource.MoveStateResponse) {
		if in.SourceTypeName != "palisade_blocks" || in.SourceState == nil {
			return
		}
		var f formerBlocks
		if out.Diagnostics = in.SourceState.Get(ctx, &f); out.Diagnostics.HasError() {
			return
		}
		l := blocklist{common: f.common, Blocks: f.Blocks, OperatorBlocks: types.MapNull(types.StringType)}
		if f.set().owner == client.RoleOperator {
			l.Blocks, l.OperatorBlocks = l.OperatorBlocks, l.Blocks
		}
		l.name(digest(f.Tenant.ValueString() + f.By.ValueString() + f.SetID.ValueString())[:8])
		l.adopt(f.set().owner, f.SetID.ValueString())
		out.Diagnostics.Append(out.TargetState.Set(ctx, &l)...)
		pending, diagnostics := in.SourcePrivate.GetKey(ctx, unansweredKey)
		if f.isUnanswered() {
			pending = []byte(strconv.Quote(f.ID.ValueString()))
		}
		out.Diagnostics.Append(append(diagnostics, out.TargetPrivate.SetKey(ctx, unansweredKey, pending)...)...)
	}}}
}

type blocklistResource struct{ managed[blocklist, *blocklist] }

func (r *blocklistResource) instance() resource.Resource { return new(*r) }

func (*formerBlocks) create(context.Context, *call) error                { return errFormerType }
func (*formerBlocks) update(context.Context, *call, *formerBlocks) error { return errFormerType }

func (f *formerBlocks) read(ctx context.Context, c *call) (err error) {
	if f.SetID.IsNull() {
		return errFormerType
	}
	f.Blocks, err = f.set().show(ctx, c.connection)
	return err
}

func (f *formerBlocks) delete(ctx context.Context, c *call) error {
	if f.isUnanswered() {
		if _, err := c.spend(ctx, f.ID.ValueString(), defaultGroup); err != nil {
			return err
		}
	}
	return lift(ctx, c, f.set())
}
