package place

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// Seat takes VMs that a change has altered out of their spread groups and puts them back, and refuses any that is then out of its bounds.
func (p *Placer) Seat(diffs []model.Diff[model.VM]) *model.Error {
	for _, diff := range diffs {
		p.spreads.Edit(p.gen, cmp.Or(diff.Before, &store.NoVM), (*model.SpreadGroup).Remove)
	}
	for _, diff := range diffs {
		v := cmp.Or(diff.After, &store.NoVM)
		if err := p.checkBounds(v); err != nil {
			return err
		}
		p.spreads.Edit(p.gen, v, (*model.SpreadGroup).Add)
	}
	return nil
}

func (p *Placer) checkBounds(v *model.VM) *model.Error {
	if !v.IsBounded() {
		return nil
	}
	b := p.base.BoundsOf(v, &p.spreads)
	switch g := b.Group; {
	case g.VMs > 0 && g.Spread != v.Spread:
		return model.Refuse(model.CodeConflict, "spread_over", "the other VMs of spread group %s are spread over %s, so VM %s cannot ask for %s", g.Group, g.Over(), v.Name, v.Spread.Over())
	case g.VMs >= model.MaxSpreadVMs:
		return model.Refuse(model.CodeQuota, "spread_group", "spread group %s would have over %d VMs, which is the limit", g.Group, model.MaxSpreadVMs)
	}
	for _, target := range model.HostsOf(v) {
		if target == 0 {
			continue
		}
		h := p.base.HostEntry(target)
		if h == nil {
			return NoHost(target)
		}
		if why := b.Objection(h.ID, h.Zone); why != "" {
			return model.Refuse(model.CodeConflict, "", "VM %s cannot be placed so: %s", v.Name, why)
		}
	}
	return nil
}
