package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

// blockClaims has a file for each resource that this run has planned, under the name of its set.
type blockClaims struct{ runFolder }

// add refuses a second resource for one set. An import writes nothing, so the destroy of either would lift the blocks of both.
func (c blockClaims) add(s *blockSet) error {
	set := c.file(s.fullName())
	if err := c.write(set+s.ImportID.ValueString(), nil); err != nil {
		return err
	}
	claims, err := c.filesWithPrefix(set)
	if len(claims) > 1 {
		return fmt.Errorf("two palisade_blocks have the set %s, and each would lift the other's blocks: "+
			"rename a resource with a moved block, or take one of them out of the state with `state rm`", s.SetID.ValueString())
	}
	return err
}

func (s *blockSet) planDelete(c *call) error {
	return cmp.Or(c.blockClaims.add(s), c.blockHeirs.see(c.plan, s))
}

func (s *blockSet) plan(ctx context.Context, p *planning, was *blockSet) error {
	s.ImportID = types.StringNull()
	if was != nil {
		s.ImportID = was.ImportID
		if err := cmp.Or(p.blockClaims.add(was), p.blockHeirs.see(p.plan, was), p.blockReplacements.forget(s.owner(), was.SetID.ValueString())); err != nil {
			return err
		}
	}
	if !p.changes {
		return nil
	}
	if !s.By.IsUnknown() && s.owner() != client.RoleTenant && s.owner() != client.RoleOperator {
		return errors.New(`by is "tenant" or "operator"`)
	}
	// As the cluster does, this lets a list shrink that is over the quota already.
	if n := len(s.listed()); s.owner() == client.RoleTenant && n > max(*p.quota.Blocks, len(cmp.Or(was, &blockSet{}).listed())) {
		return fmt.Errorf("the list has %d blocks, and the quota is %d; remove some, or ask the operator for more", n, *p.quota.Blocks)
	}
	var had blocksByFlows
	if was != nil && s.owner() == was.owner() {
		had = was.listed()
	}
	if err := s.noteGains(p.plan, had); err != nil {
		return err
	}
	if p.replaces != "" { // The old set must not be lifted for one that is then refused.
		emptying := client.Edit{SetBlocks: &client.BlockList{By: s.owner(), Set: client.RuleSetID(p.replaces)}}
		if err := sureRefusal(p.Check(ctx, []client.Edit{emptying, s.creation()}), client.CodeForbidden, client.CodeQuota); err != nil || !s.isKnown() {
			return err
		}
		return p.blockReplacements.checkTogether(ctx, p.connection, p.replaces, blockReplacement{emptying, s.creation()})
	}
	if err := sureRefusal(p.Check(ctx, []client.Edit{s.creation()}), client.CodeForbidden); err != nil {
		return err
	}
	if was == nil || s.owner() == was.owner() || s.By.IsUnknown() || s.Blocks.IsUnknown() {
		return nil
	}
	return s.checkNextOwner(ctx, p, was)
}

// checkNextOwner keeps an imported set from merging with the other owner's set of the same name, whose blocks the resource would then take for its own.
func (s *blockSet) checkNextOwner(ctx context.Context, p *planning, was *blockSet) error {
	next := blockSet{By: s.By, SetID: s.SetID}
	if was.ImportID.IsNull() && len(was.listed()) == 0 { // An update whose answer was lost may have moved them already.
		next.Blocks = s.Blocks
	}
	others, err := next.unlisted(ctx, p.connection)
	if others != nil {
		return fmt.Errorf("the %s has a set %s already, which blocks %s: give these blocks to a new palisade_blocks, and remove this one once that is applied",
			s.owner(), s.SetID.ValueString(), some(others))
	}
	return err
}
