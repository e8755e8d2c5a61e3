package main

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// blockSet is the lines that a resource has for one set of one owner's blocks. It neither sees nor lifts those of any other set.
type blockSet struct {
	owner client.Role
	id    client.RuleSetID
	lines types.Map
}

func blockOf(line string) client.Block {
	b, _ := ruletext.ParseBlock(line)
	return b
}

func flowsOf(b client.Block) policy.Block {
	flows, _ := ruletext.CompileBlock(b)
	return flows
}

// list is some blocks of the set.
func (s blockSet) list(blocks []client.Block) client.BlockList {
	return client.BlockList{Blocks: blocks, By: s.owner, Set: s.id}
}

// blocksByFlows has one block for each that the cluster tells apart.
type blocksByFlows map[policy.Block]client.Block

// add leaves out a block whose time has passed. Of the copies of one block, the longest counts.
func (blocks blocksByFlows) add(b client.Block) {
	if other, twice := blocks[flowsOf(b)]; !isOver(b.Term) && (!twice || outlasts(b.Expires, other.Expires)) {
		blocks[flowsOf(b)] = b
	}
}

// except returns, in order, those that others lack.
func (blocks blocksByFlows) except(others blocksByFlows) (rest []client.Block) {
	for _, flows := range slices.SortedFunc(maps.Keys(blocks), policy.Block.Compare) {
		if _, shared := others[flows]; !shared {
			rest = append(rest, blocks[flows])
		}
	}
	return rest
}

func (s blockSet) listed() blocksByFlows {
	blocks, written := blocksByFlows{}, textsByKey(s.lines)
	for _, line := range slices.Sorted(maps.Keys(written)) {
		b := blockOf(line)
		b.Description = new(strings.TrimSpace(written[line]))
		blocks.add(b)
	}
	return blocks
}

// held reads what the set has now.
func (s blockSet) held(ctx context.Context, c *connection) (blocksByFlows, error) {
	blocks := blocksByFlows{}
	for b, err := range c.Blocks(ctx, client.BlockFilter{By: s.owner, Set: s.id}) {
		if err != nil {
			return nil, err
		}
		blocks.add(b)
	}
	return blocks, nil
}

// show returns what the set has now, as the user wrote it where that means the same.
func (s blockSet) show(ctx context.Context, c *connection) (types.Map, error) {
	written, linesFor := s.lines.Elements(), map[policy.Block][]string{}
	for _, line := range slices.Sorted(maps.Keys(written)) {
		flows := flowsOf(blockOf(line))
		linesFor[flows] = append(linesFor[flows], line)
	}
	shown := shownLines{written, map[string]attr.Value{}, func(line string) client.Term { return blockOf(line).Term }}
	held, err := s.held(ctx, c)
	for flows, b := range held {
		shown.add(linesFor[flows], ruletext.FormatBlock(b), *cmp.Or(b.Description, new("")), b.Term)
	}
	return shown.orUnset(s.lines), err
}

// lifting takes only the blocks that it is given, so one that someone has added since the plan stays.
func (s blockSet) lifting(blocks []client.Block) []client.Edit {
	if blocks == nil {
		return nil
	}
	bare := slices.Clone(blocks)
	for i := range bare {
		bare[i].Description = nil // With its descriptions, the new list alone may nearly fill a request.
	}
	return []client.Edit{{RemoveBlocks: &client.RemoveBlocks{BlockList: s.list(bare), IfPresent: true}}}
}

// amend returns the edits that do what the plan showed, and no more. It shortens a block only if the plan showed that.
func (s blockSet) amend(was blockSet, coverOwnVMs bool) []client.Edit {
	shown, wanted := was.listed(), s.listed()
	var added, shortened []client.Block
	for _, b := range wanted.except(nil) {
		switch former, wasShown := shown[flowsOf(b)]; {
		case wasShown && outlasts(former.Expires, b.Expires):
			shortened = append(shortened, b)
		case !wasShown || outlasts(b.Expires, former.Expires) || *b.Description != *former.Description:
			added = append(added, b)
		}
	}
	edits := s.lifting(shown.except(wanted))
	for _, add := range []client.AddBlocks{{BlockList: s.list(added)}, {BlockList: s.list(shortened), Shorten: true}} {
		if add.CoverOwnVMs = coverOwnVMs; add.Blocks != nil {
			edits = append(edits, client.Edit{AddBlocks: &add})
		}
	}
	return edits
}

// lift takes the listed blocks from some sets as one change, and names any that those still have.
func lift(ctx context.Context, c *call, sets ...blockSet) error {
	var edits []client.Edit
	for _, s := range sets {
		held, err := s.held(ctx, c.connection)
		if err != nil {
			return err
		}
		if left := held.except(s.listed()); left != nil {
			c.warn("A set still has blocks", "The plan did not show that set %s blocks %s, so that stays. To lift it, run: palisade block replace --set %[1]s --by %[3]s --empty",
				s.id, someBlocks(left), s.owner)
		}
		edits = append(edits, s.lifting(s.listed().except(nil))...)
	}
	return c.change(ctx, edits...)
}

func someBlocks(blocks []client.Block) string {
	lines := make([]string, len(blocks))
	for i, b := range blocks {
		lines[i] = ruletext.FormatBlock(b)
	}
	return some(lines)
}
