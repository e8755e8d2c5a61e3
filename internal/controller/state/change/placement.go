package change

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// placeVMs finds room for the VMs that a change creates, moves or resizes.
func (ed *Editor) placeVMs() *model.Error {
	var leaving []*model.VM
	var bound, free, reseated []model.Diff[model.VM]
	for _, diff := range ed.VMs.Diffs {
		was, now := diff.Before, diff.After
		if !store.SamePlace(cmp.Or(was, &store.NoVM), cmp.Or(now, &store.NoVM)) {
			reseated = append(reseated, diff)
		}
		if was != nil && now != nil && was.Host == now.Host && was.Size == now.Size && was.DiskMiB == now.DiskMiB {
			continue
		}
		if was != nil {
			leaving = append(leaving, was)
		}
		if now != nil && now.Host != 0 {
			bound = append(bound, diff)
		} else if now != nil {
			free = append(free, diff)
		}
	}
	if len(bound)+len(free)+len(reseated)+len(ed.Staged) == 0 {
		return nil
	}
	p := place.New(ed.base)
	p.OneTenant = true
	if err := p.Seat(reseated); err != nil {
		return err
	}
	// A VM that may go to any zone must not take the only place of one that may not.
	slices.SortStableFunc(free, func(a, b model.Diff[model.VM]) int {
		return model.CountTrue(a.After.Zone == "") - model.CountTrue(b.After.Zone == "")
	})
	for _, v := range leaving {
		p.Count(v.Host, p.Need(v), -1)
	}
	for _, diff := range bound {
		if err := p.Bind(diff); err != nil {
			return err
		}
	}
	for _, diff := range free {
		var avoid id.Host
		if diff.Before != nil {
			avoid = diff.Before.Host
		}
		diff.After.Host = p.Choose(diff.After, avoid)
		if diff.After.Host == 0 {
			return p.NoRoom(diff.After, avoid)
		}
	}
	return ed.placeMoves(p)
}
