package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// blocklist is all the blocks that Terraform keeps for a tenant. It is never replaced, and has no second beside it, so no block ever passes from one resource to another.
// journal/decisions/terraform-whole-objects.md has the reasons.
type blocklist struct {
	common
	Blocks         types.Map    `tfsdk:"blocks"`
	OperatorBlocks types.Map    `tfsdk:"operator_blocks"`
	CoverOwnVMs    types.Bool   `tfsdk:"cover_own_vms"`
	SetID          types.String `tfsdk:"set_id"`
	OperatorSetID  types.String `tfsdk:"operator_set_id"`
}

// listPrefix begins the ids of the sets that a blocklist makes.
const listPrefix = "blocklist-"

func blockLines(description string) schema.MapAttribute {
	return schema.MapAttribute{
		ElementType: types.StringType, Optional: true, Validators: []validator.Map{lineValidator[client.Block]{"block", ruletext.ParseBlock}}, Description: description,
	}
}

func (*blocklist) schema() schema.Schema {
	return schema.Schema{
		Description: "A tenant's blocks, which deny traffic of all its VMs whatever the rules say. They change at once.",
		Attributes: map[string]schema.Attribute{
			"id":              constant("A word that tells this resource from any other."),
			"set_id":          constant("The tenant's set that holds blocks."),
			"operator_set_id": constant("The operator's set that holds operator_blocks."),
			"blocks":          blockLines(`Blocks such as "198.51.100.7" or "egress tcp/25", each with its description, which may be empty.`),
			"operator_blocks": blockLines("Blocks that the tenant cannot lift. To change them takes an operator's token."),
			"cover_own_vms":   schema.BoolAttribute{Optional: true, Description: "Also take networks in which the tenant's own VMs get their addresses, which cuts them off from each other."},
		},
	}
}

func (*blocklist) isNeverReplaced() {}

func (l *blocklist) sets() []blockSet {
	return []blockSet{
		{client.RoleTenant, client.RuleSetID(l.SetID.ValueString()), l.Blocks},
		{client.RoleOperator, client.RuleSetID(l.OperatorSetID.ValueString()), l.OperatorBlocks},
	}
}

// name gives the list an id, and sets that no other has.
func (l *blocklist) name(word string) {
	l.ID, l.SetID, l.OperatorSetID = types.StringValue(word), types.StringValue(listPrefix+word), types.StringValue(listPrefix+word)
}

// adopt makes an existing set the list's. Another owner's set of the same name is no part of it, unless a list made both.
func (l *blocklist) adopt(owner client.Role, set string) {
	if owner == client.RoleTenant || strings.HasPrefix(set, listPrefix) {
		l.SetID = types.StringValue(set)
	}
	if owner == client.RoleOperator || strings.HasPrefix(set, listPrefix) {
		l.OperatorSetID = types.StringValue(set)
	}
}

const oneList = "A tenant has one palisade_blocklist, since a block that passed from one to another could be lifted in between. " +
	"Join lists with merge(), and rename the resource with a moved block"

// listObject is what every blocklist of a tenant claims.
const listObject = "blocklist"

func (l *blocklist) claim() claim {
	made := claim{Object: listObject, Resource: l.ID.ValueString()}
	if !l.ID.IsUnknown() {
		made.Sets = []client.BlockList{l.sets()[0].list(nil), l.sets()[1].list(nil)}
	}
	return made
}

func (l *blocklist) planDelete(ctx context.Context, c *call) error {
	return checkClaims(ctx, c, l.claim())
}

func (l *blocklist) plan(ctx context.Context, p *planning, was *blocklist) error {
	if p.replaces != "" {
		return errNeverReplaced
	}
	if err := checkClaims(ctx, p.call, l.claim()); err != nil || !p.changes {
		return err
	}
	tried, former := *l, cmp.Or(was, &blocklist{}).sets()
	if was == nil {
		tried.name(drawnWord())
	}
	// As the cluster does, this lets a list shrink that is over the quota already.
	if n := len(l.sets()[0].listed()); n > max(*p.quota.Blocks, len(former[0].listed())) {
		return fmt.Errorf("the list has %d blocks, and the quota is %d; remove some, or ask the operator for more", n, *p.quota.Blocks)
	}
	var edits []client.Edit
	for i, s := range tried.sets() {
		if !s.lines.IsNull() && former[i].lines.IsNull() {
			if err := s.checkIsOnlyList(ctx, p.connection); err != nil {
				return err
			}
		}
		if !s.lines.IsUnknown() && s.amend(former[i], false) != nil {
			whole := s.list(s.listed().except(nil))
			whole.CoverOwnVMs = l.CoverOwnVMs.ValueBool() || l.CoverOwnVMs.IsUnknown()
			edits = append(edits, client.Edit{SetBlocks: &whole})
		}
	}
	if edits == nil {
		return nil
	}
	return sureRefusal(p.Check(ctx, edits), client.CodeForbidden, client.CodeConflict)
}

// checkIsOnlyList finds a list of which the plan says nothing: a tainted one, one of another workspace, or one whose state was lost.
func (s blockSet) checkIsOnlyList(ctx context.Context, c *connection) error {
	for b, err := range c.Blocks(ctx, client.BlockFilter{By: s.owner}) {
		if err != nil {
			return err
		}
		if b.Set != s.id && strings.HasPrefix(string(b.Set), listPrefix) {
			return fmt.Errorf("the %s has a list of blocks already, in the set %s\n\n%s. If it is tainted, untaint it. If no state has it, import it as %[2]s", s.owner, b.Set, oneList)
		}
	}
	return nil
}

func (l *blocklist) create(ctx context.Context, c *call) error {
	l.name(drawnWord())
	err := l.update(ctx, c, &blocklist{})
	if !mayBeMade(err) {
		l.ID = types.StringUnknown()
	}
	return err
}

// read takes an import's id as SET, or as operator/SET. It always reads both sets, so it finds whatever an update has done.
func (l *blocklist) read(ctx context.Context, c *call) (err error) {
	imported := l.SetID.IsNull()
	if imported {
		by, set, named := strings.Cut(fold.Text(l.ID.ValueString()), "/")
		if !named {
			by, set = string(client.RoleTenant), by
		}
		l.name(drawnWord())
		l.adopt(client.Role(by), cmp.Or(set, string(client.OwnRuleSet)))
	}
	if l.Blocks, err = l.sets()[0].show(ctx, c.connection); err != nil {
		return err
	}
	if l.OperatorBlocks, err = l.sets()[1].show(ctx, c.connection); err == nil && imported && l.Blocks.IsNull() && l.OperatorBlocks.IsNull() {
		return errMissing
	}
	return err
}

func (l *blocklist) changeFrom(was *blocklist) (edits []client.Edit, blocks int) {
	for i, s := range l.sets() {
		blocks += len(s.listed())
		edits = append(edits, s.amend(was.sets()[i], l.CoverOwnVMs.ValueBool())...)
	}
	return edits, blocks
}

func (l *blocklist) update(ctx context.Context, c *call, was *blocklist) error {
	for {
		edits, blocks := l.changeFrom(was)
		err := c.change(ctx, edits...)
		if client.CodeOf(err) != client.CodeInvalid || c.readClock(ctx) != nil {
			return err
		}
		if _, left := l.changeFrom(was); left == blocks { // The cluster refuses to add a block whose end has just passed.
			return err
		}
	}
}

func (l *blocklist) delete(ctx context.Context, c *call) error {
	if c.successor != nil {
		return errNeverReplaced
	}
	return lift(ctx, c, l.sets()...)
}
