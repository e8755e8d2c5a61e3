package rules

import (
	"cmp"
	"maps"

	"github.com/palisade-cloud/palisade/internal/controller/api/compile"
	"github.com/palisade-cloud/palisade/internal/controller/api/policyfile"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A policy file has the blocks of the tenant's own set, whoever applies it. One with no such list leaves all blocks alone.

// reachBlocks comes after the plan has its other edits.
func (p *plan) reachBlocks(file *policyfile.File, mayEdit, coverOwnVMs bool) error {
	if file.Blocks == nil {
		return nil
	}
	list := &change.BlockList{By: model.RoleTenant, SpareVMs: !coverOwnVMs}
	for _, b := range file.Blocks {
		spec, err := compile.Block(b)
		if err != nil {
			return err
		}
		list.Blocks = append(list.Blocks, spec)
	}
	// Blocks that match may change before the plan is applied. To set them all the same saves planning again.
	if p.blocksDiffer(list.Blocks) || mayEdit && len(p.change.Edits) > 0 {
		p.add(file.BlocksLine, change.Edit{SetBlocks: list})
	} else {
		p.restsOnBlocks = true
	}
	return nil
}

func (p *plan) blocksDiffer(listed []model.BlockSpec) bool {
	wanted := map[policy.Block]model.BlockSpec{}
	for _, spec := range listed {
		if other, twice := wanted[spec.Flows]; !twice || policy.Time(other.Term.Expires).Before(policy.Time(spec.Term.Expires)) {
			wanted[spec.Flows] = spec
		}
	}
	for _, had := range p.current.blocks {
		want, kept := wanted[had.Flows]
		if !kept || want.Term.Expires != had.Until(p.current.calendar) || *cmp.Or(want.Description, new("")) != had.Description {
			return true
		}
		delete(wanted, had.Flows)
	}
	maps.DeleteFunc(wanted, func(_ policy.Block, spec model.BlockSpec) bool { return spec.Term.Over(p.now) })
	return len(wanted) > 0
}
