package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/palisade-cloud/palisade/client"
)

func (s *blockSet) plan(ctx context.Context, p *planning, was *blockSet) error {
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
	if p.replaces != "" { // The old set must not be lifted for one that is then refused.
		emptying := client.Edit{SetBlocks: &client.BlockList{By: s.owner(), Set: client.RuleSetID(p.replaces)}}
		return sureRefusal(p.Check(ctx, []client.Edit{emptying, s.creation()}), client.CodeForbidden, client.CodeQuota)
	}
	if err := sureRefusal(p.Check(ctx, []client.Edit{s.creation()}), client.CodeForbidden); err != nil {
		return err
	}
	if was == nil || s.owner() == was.owner() || s.By.IsUnknown() || s.Blocks.IsUnknown() {
		return nil
	}
	return s.checkNextOwner(ctx, p)
}

// checkNextOwner keeps an imported set from merging with the other owner's set of the same name, whose blocks the resource would then take for its own.
func (s *blockSet) checkNextOwner(ctx context.Context, p *planning) error {
	others, err := s.unlisted(ctx, p.connection)
	if others != nil {
		return fmt.Errorf("the %s has a set %s already, which blocks %s: give these blocks to a new palisade_blocks, and remove this one once that is applied",
			s.owner(), s.SetID.ValueString(), some(others))
	}
	return err
}

func (s *blockSet) noteForPredecessor(context.Context, *planning) ([]byte, error) {
	return json.Marshal(s.creation())
}

// checkSuccessor is for the destroy that begins a replacement. It covers what no plan can: a tainted resource, and a quota that has filled since.
func checkSuccessor(ctx context.Context, c *call, lifting []client.Edit) error {
	if c.successor == nil {
		return nil
	}
	var creation client.Edit
	if err := json.Unmarshal(c.successor, &creation); err != nil {
		return err
	}
	if err := c.Check(ctx, append(lifting, creation)); err != nil {
		return fmt.Errorf("%w\n\nThe blocks are left as they are, since their replacement could not be made", err)
	}
	return nil
}
