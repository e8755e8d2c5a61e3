package api

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/api/policyfile"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A policy file has the blocks of the tenant's own set, whoever applies it. One with no such list leaves all blocks alone.

// reachBlocks comes after the plan has its other edits.
func (p *plan) reachBlocks(file *policyfile.File) error {
	if file.Blocks == nil {
		return nil
	}
	list, wanted := &state.BlockList{By: state.RoleTenant}, map[policy.Block]state.Block{}
	for _, b := range file.Blocks {
		spec, err := compileBlock(b)
		if err != nil {
			return err
		}
		list.Blocks = append(list.Blocks, spec)
		other, listed := wanted[spec.Flows]
		if !spec.Term.Over(p.now) && (!listed || policy.Time(other.Expires).Before(policy.Time(spec.Term.Expires))) {
			wanted[spec.Flows] = state.Block{BlockKey: state.BlockKey{Flows: spec.Flows}, Description: *cmp.Or(spec.Description, new("")), Expires: spec.Term.Expires}
		}
	}
	if p.compareBlocks(wanted) || len(p.change.Edits) > 0 { // blocks may change before the plan is applied, and it does not rest on them
		p.add(file.BlocksLine, state.Edit{SetBlocks: list})
	}
	return nil
}

// compareBlocks notes what would be blocked and lifted, and reports whether anything differs. It uses up the map.
func (p *plan) compareBlocks(wanted map[policy.Block]state.Block) (differs bool) {
	line := func(b *state.Block) string { return ruletext.FormatBlock(describeBlock(b)) }
	for _, had := range p.current.blocks {
		switch want, listed := wanted[had.Flows]; {
		case listed && want.Expires == had.Expires:
			differs = differs || want.Description != had.Description
			delete(wanted, had.Flows)
		default:
			p.unblocks = append(p.unblocks, line(had))
		}
	}
	for _, flows := range slices.SortedFunc(maps.Keys(wanted), policy.Block.Compare) {
		p.blocks = append(p.blocks, line(new(wanted[flows])))
	}
	return differs || len(p.blocks)+len(p.unblocks) > 0
}
