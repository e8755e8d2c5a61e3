package main

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringdefault"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// blockSet is one set of a tenant's blocks. It neither sees nor lifts those of any other set.
type blockSet struct {
	common
	By     types.String `tfsdk:"by"`
	Blocks types.Map    `tfsdk:"blocks"`
	SetID  types.String `tfsdk:"set_id"`
}

func (*blockSet) schema() schema.Schema {
	return schema.Schema{
		Description: "Blocks, which deny traffic of all the tenant's VMs whatever the rules say. They change at once.",
		Attributes: map[string]schema.Attribute{
			"id":     constant("The set's."),
			"set_id": constant("The set that this resource writes, and that its destroy empties."),
			"by": schema.StringAttribute{
				Optional: true, Computed: true, Default: stringdefault.StaticString(string(client.RoleTenant)),
				Description: "tenant, or operator for blocks that the tenant cannot lift.",
			},
			"blocks": schema.MapAttribute{
				ElementType: types.StringType, Required: true, Validators: []validator.Map{lineValidator[client.Block]{"block", ruletext.ParseBlock}},
				Description: `Blocks such as "198.51.100.7" or "egress tcp/25", each with its description, which may be empty.`,
			},
		},
	}
}

func blockOf(line string) client.Block {
	b, _ := ruletext.ParseBlock(line)
	return b
}

func flowsOf(b client.Block) policy.Block {
	flows, _ := ruletext.CompileBlock(b)
	return flows
}

// empty returns the edit that lifts all the set's blocks, and put the one that gives it those of the resource.
func (s *blockSet) empty() client.Edit {
	return client.Edit{SetBlocks: &client.BlockList{By: client.Role(s.By.ValueString()), Set: client.RuleSetID(s.SetID.ValueString())}}
}

func (s *blockSet) put() client.Edit {
	edit, written := s.empty(), textsByKey(s.Blocks)
	for _, line := range slices.Sorted(maps.Keys(written)) {
		b := blockOf(line)
		b.Description = new(written[line])
		edit.SetBlocks.Blocks = append(edit.SetBlocks.Blocks, b)
	}
	return edit
}

func (s *blockSet) plan(ctx context.Context, p *planning, _ *blockSet) error {
	if !p.changes {
		return nil
	}
	return sureRefusal(p.Check(ctx, []client.Edit{s.put()}), client.CodeForbidden)
}

func (s *blockSet) create(ctx context.Context, c *call) error {
	s.SetID = types.StringValue(string(client.NewRuleSetID()))
	change, standIn, err := c.commit(ctx, []client.Edit{s.put()})
	switch {
	case standIn != "":
		s.ID = types.StringValue(standIn)
	case err == nil:
		s.ID = s.SetID
		_, err = c.cluster.Wait(ctx, change)
	}
	return err
}

// read takes an import's id as SET, or as operator/SET.
func (s *blockSet) read(ctx context.Context, c *call) error {
	imported := s.SetID.IsNull()
	if imported {
		by, set, named := strings.Cut(fold.Text(s.ID.ValueString()), "/")
		if !named {
			by, set = string(client.RoleTenant), by
		}
		s.ID, s.SetID, s.By = types.StringValue(set), types.StringValue(cmp.Or(set, string(client.OwnRuleSet))), types.StringValue(by)
	}
	written, linesFor := s.Blocks.Elements(), map[policy.Block][]string{}
	for _, line := range slices.Sorted(maps.Keys(written)) {
		flows := flowsOf(blockOf(line))
		linesFor[flows] = append(linesFor[flows], line)
	}
	shown := shownLines{written, map[string]attr.Value{}, func(line string) client.Term { return blockOf(line).Term }}
	for held, err := range c.Blocks(ctx, client.BlockFilter{By: client.Role(fold.Text(s.By.ValueString())), Set: client.RuleSetID(s.SetID.ValueString())}) {
		if err != nil {
			return err
		}
		shown.add(linesFor[flowsOf(held)], ruletext.FormatBlock(held), *cmp.Or(held.Description, new("")), held.Term)
	}
	if imported && len(shown.lines) == 0 {
		return errMissing
	}
	s.Blocks = shown.withExpired()
	return nil
}

func (s *blockSet) update(ctx context.Context, c *call, was *blockSet) error {
	if s.By.Equal(was.By) {
		return c.change(ctx, s.put())
	}
	return c.change(ctx, was.empty(), s.put())
}

func (s *blockSet) delete(ctx context.Context, c *call) error {
	if s.isUnanswered() {
		if _, err := c.spend(ctx, s.ID.ValueString(), "default"); err != nil {
			return err
		}
	}
	return c.change(ctx, s.empty())
}
