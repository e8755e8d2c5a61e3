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
	By       types.String `tfsdk:"by"`
	Blocks   types.Map    `tfsdk:"blocks"`
	SetID    types.String `tfsdk:"set_id"`
	ImportID types.String `tfsdk:"import_id"`
}

func (*blockSet) schema() schema.Schema {
	return schema.Schema{
		Description: "Blocks, which deny traffic of all the tenant's VMs whatever the rules say. They change at once.",
		Attributes: map[string]schema.Attribute{
			"id":        constant("The set's."),
			"set_id":    constant("The set that this resource writes, and that its destroy empties."),
			"import_id": schema.StringAttribute{Computed: true, Description: "After an import, a word that tells this resource from any other that has the set."},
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

func (s *blockSet) owner() client.Role { return client.Role(fold.Text(s.By.ValueString())) }

func fullName(owner client.Role, set string) string { return string(owner) + "/" + set }

func (s *blockSet) fullName() string { return fullName(s.owner(), s.SetID.ValueString()) }

// list is some blocks of the resource's set.
func (s *blockSet) list(blocks []client.Block) client.BlockList {
	return client.BlockList{Blocks: blocks, By: s.owner(), Set: client.RuleSetID(s.SetID.ValueString())}
}

// blocksByFlows has one block for each that the cluster tells apart.
type blocksByFlows map[policy.Block]client.Block

// except returns, in order, those that others lack.
func (blocks blocksByFlows) except(others blocksByFlows) (rest []client.Block) {
	for _, flows := range slices.SortedFunc(maps.Keys(blocks), policy.Block.Compare) {
		if _, shared := others[flows]; !shared {
			rest = append(rest, blocks[flows])
		}
	}
	return rest
}

// listed leaves out the lines whose time has passed. Of the copies of one block, the longest counts.
func (s *blockSet) listed() blocksByFlows {
	blocks, written := blocksByFlows{}, textsByKey(s.Blocks)
	for _, line := range slices.Sorted(maps.Keys(written)) {
		b := blockOf(line)
		b.Description = new(strings.TrimSpace(written[line]))
		if other, twice := blocks[flowsOf(b)]; !isOver(b.Term) && (!twice || outlasts(b.Expires, other.Expires)) {
			blocks[flowsOf(b)] = b
		}
	}
	return blocks
}

// held reads what the set has now.
func (s *blockSet) held(ctx context.Context, c *connection) (blocksByFlows, error) {
	blocks := blocksByFlows{}
	for b, err := range c.Blocks(ctx, client.BlockFilter{By: s.owner(), Set: client.RuleSetID(s.SetID.ValueString())}) {
		if err != nil {
			return nil, err
		}
		blocks[flowsOf(b)] = b
	}
	return blocks, nil
}

// unlisted words the blocks that the set has now, and the resource does not list.
func (s *blockSet) unlisted(ctx context.Context, c *connection) (lines []string, _ error) {
	held, err := s.held(ctx, c)
	for _, b := range held.except(s.listed()) {
		if !isOver(b.Term) {
			lines = append(lines, ruletext.FormatBlock(b))
		}
	}
	return lines, err
}

// creation makes a set with an id of its own.
func (s *blockSet) creation() client.Edit {
	return client.Edit{SetBlocks: &client.BlockList{Blocks: s.listed().except(nil), By: s.owner(), Set: client.NewRuleSetID()}}
}

// lifting takes only the blocks that it is given, so one that someone has added since the plan stays.
func (s *blockSet) lifting(blocks []client.Block) []client.Edit {
	if blocks == nil {
		return nil
	}
	return []client.Edit{{RemoveBlocks: &client.RemoveBlocks{BlockList: s.list(undescribed(blocks)), IfPresent: true}}}
}

// undescribed lets one request hold both the old list and the new.
func undescribed(blocks []client.Block) []client.Block {
	bare := slices.Clone(blocks)
	for i := range bare {
		bare[i].Description = nil
	}
	return bare
}

func (s *blockSet) create(ctx context.Context, c *call) error {
	return c.blockHeirs.serve(ctx, c, s, func() (*client.Change, error) {
		edits, _, err := s.takeOver(ctx, c.connection)
		if err != nil {
			return nil, err
		}
		creation := s.creation()
		s.SetID = types.StringValue(string(creation.SetBlocks.Set))
		change, standIn, err := c.commit(ctx, append(edits, creation))
		switch {
		case standIn != "":
			s.ID = types.StringValue(standIn)
		case err == nil:
			s.ID = s.SetID
		}
		return change, err
	})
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
		s.ImportID = types.StringValue(drawnWord())
	}
	written, linesFor := s.Blocks.Elements(), map[policy.Block][]string{}
	for _, line := range slices.Sorted(maps.Keys(written)) {
		flows := flowsOf(blockOf(line))
		linesFor[flows] = append(linesFor[flows], line)
	}
	shown := shownLines{written, map[string]attr.Value{}, func(line string) client.Term { return blockOf(line).Term }}
	held, err := s.held(ctx, c.connection)
	if err != nil {
		return err
	}
	for flows, b := range held {
		shown.add(linesFor[flows], ruletext.FormatBlock(b), *cmp.Or(b.Description, new("")), b.Term)
	}
	if imported && len(shown.lines) == 0 {
		return errMissing
	}
	s.Blocks = shown.withExpired()
	return c.blockHeirs.see(c.plan, s) // This is all that a plan sees of a tainted set.
}

func (s *blockSet) update(ctx context.Context, c *call, was *blockSet) error {
	return c.blockHeirs.serve(ctx, c, s, func() (*client.Change, error) {
		for {
			wanted := s.listed()
			edits, taken, err := s.takeOver(ctx, c.connection)
			if err != nil {
				return nil, err
			}
			if len(taken) > 0 {
				edits = append(edits, client.Edit{AddBlocks: &client.AddBlocks{BlockList: s.list(taken)}})
			}
			amending, given := s.amend(wanted, was)
			heirs, err := c.blockHeirs.waitingFor(c.blockHeirs.planOf(was), given, s.interim().list(nil))
			if err != nil {
				return nil, err
			}
			// The cluster refuses to add a block whose end has just passed.
			change, err := handOver(ctx, c, append(edits, amending...), heirs)
			if client.CodeOf(err) != client.CodeInvalid || c.readClock(ctx) != nil || len(s.listed()) == len(wanted) {
				return change, err
			}
		}
	})
}

// amend returns the edits that do what the plan showed, and no more. It shortens a block only if the plan showed that.
// It also returns the blocks that those lift or shorten, as they were.
func (s *blockSet) amend(wanted blocksByFlows, was *blockSet) (_ []client.Edit, given []client.Block) {
	shown := was.listed()
	lifted := shown.except(wanted)
	if s.owner() != was.owner() {
		lifted, shown = shown.except(nil), nil
	}
	var added, shortened []client.Block
	for _, b := range wanted.except(nil) {
		switch former, wasShown := shown[flowsOf(b)]; {
		case wasShown && outlasts(former.Expires, b.Expires):
			shortened, given = append(shortened, b), append(given, former)
		case !wasShown || outlasts(b.Expires, former.Expires) || *b.Description != *former.Description:
			added = append(added, b)
		}
	}
	edits := was.lifting(lifted)
	for _, add := range []client.AddBlocks{{BlockList: s.list(added)}, {BlockList: s.list(shortened), Shorten: true}} {
		if add.Blocks != nil {
			edits = append(edits, client.Edit{AddBlocks: &add})
		}
	}
	return edits, append(given, lifted...)
}

func (s *blockSet) delete(ctx context.Context, c *call) error {
	return c.blockHeirs.inTurn(ctx, c, func() (*client.Change, error) { return s.lift(ctx, c) })
}

func (s *blockSet) lift(ctx context.Context, c *call) (*client.Change, error) {
	lifted := s.listed().except(nil)
	edits := s.lifting(lifted)
	if s.isUnanswered() {
		if _, err := c.spend(ctx, s.ID.ValueString(), defaultGroup); err != nil {
			return nil, err
		}
		interim, _, err := s.takeOver(ctx, c.connection)
		if err != nil {
			return nil, err
		}
		edits = append(edits, interim...)
	}
	left, err := s.unlisted(ctx, c.connection)
	if err != nil {
		return nil, err
	}
	if left != nil {
		c.warn("A set still has blocks", "The plan did not show that set %s blocks %s, so that stays. To lift it, run: palisade block replace --set %[1]s --by %[3]s --empty",
			s.SetID.ValueString(), some(left), s.owner())
	}
	next := &client.BlockList{}
	if c.successor != nil {
		if next, err = successorIn(c.successor); err != nil {
			return nil, err
		}
	}
	heirs, err := c.blockHeirs.waitingFor(cmp.Or(c.blockHeirs.planOf(s), c.plannedBy), lifted, *next)
	if err != nil {
		return nil, err
	}
	return handOver(ctx, c, edits, append(heirs, *next))
}
