package place

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// packingEffort bounds how many hosts one search for a tight fit looks at, and so how long it holds up the log.
const packingEffort = 1 << 20

// ChooseAll finds a host other than avoid for every VM, or for none. It spreads them, the largest first.
// If that leaves one over, it searches for a tighter fit.
func ChooseAll(s *store.View, vms []*model.VM, avoid id.Host) (map[id.VM]id.Host, *model.Error) {
	p, chosen := New(s), map[id.VM]id.Host{}
	vms = p.largestFirst(vms)
	for _, v := range vms {
		chosen[v.ID] = p.Choose(v, avoid)
		if chosen[v.ID] == 0 {
			return packAll(s, vms, avoid)
		}
	}
	return chosen, nil
}

// ChooseMost is ChooseAll for VMs of which some may stay. It says why each of those has no host.
func ChooseMost(s *store.View, vms []*model.VM, avoid id.Host) (chosen map[id.VM]id.Host, refusals map[id.VM]*model.Error) {
	refusals = map[id.VM]*model.Error{}
	p := New(s)
	vms = slices.DeleteFunc(slices.Clone(vms), func(v *model.VM) bool {
		if p.Find(v, avoid) == 0 {
			refusals[v.ID] = p.NoRoom(v, avoid)
		}
		return refusals[v.ID] != nil
	})
	if all, err := ChooseAll(s, vms, avoid); err == nil {
		return all, refusals
	}
	chosen = map[id.VM]id.Host{}
	for _, v := range p.largestFirst(vms) {
		if to := p.Choose(v, avoid); to != 0 {
			chosen[v.ID] = to
		} else {
			refusals[v.ID] = p.NoRoom(v, avoid)
		}
	}
	return chosen, refusals
}

// largestFirst orders VMs by the largest share that each takes of what the open hosts have of any resource.
func (p *Placer) largestFirst(vms []*model.VM) []*model.VM {
	var all store.Load
	for s := range p.sorted().WithRoom(store.Load{}) {
		all = all.Plus(s.Capacity, 1)
	}
	share := func(v *model.VM) int64 {
		n := p.Need(v)
		of := func(part, whole int) int64 { return int64(part) << 30 / int64(max(whole, 1)) }
		return max(of(n.CPUs, all.CPUs), of(n.MemoryMiB, all.MemoryMiB), of(n.DiskMiB, all.DiskMiB))
	}
	return slices.SortedStableFunc(slices.Values(vms), func(a, b *model.VM) int { return cmp.Compare(share(b), share(a)) })
}

func packAll(s *store.View, vms []*model.VM, avoid id.Host) (map[id.VM]id.Host, *model.Error) {
	for _, v := range vms {
		if p := New(s); p.Choose(v, avoid) == 0 {
			return nil, p.NoRoom(v, avoid)
		}
	}
	search := packing{Placer: New(s), avoid: avoid, effort: packingEffort, chosen: map[id.VM]id.Host{}}
	if search.place(vms) {
		return search.chosen, nil
	}
	return nil, model.Refuse(model.CodeNoCapacity, "", "the other hosts have room for each of these %d VMs, but no way was found to fit them all; move some by hand, or add room", len(vms))
}

type packing struct {
	*Placer
	avoid  id.Host
	effort int
	chosen map[id.VM]id.Host
}

// place tries each VM on the fullest host that has room for it, and goes back on a choice that leaves a later one over.
// The VMs come from one host, so no two are in one spread group.
func (k *packing) place(vms []*model.VM) bool {
	if len(vms) == 0 {
		return true
	}
	need, b, occupied := k.Need(vms[0]), k.base.BoundsOf(vms[0], &k.spreads), k.withOldGuest(vms[0])
	var candidates []*store.Slot
	k.effort -= k.sorted().Count
	for s := range k.open.WithRoom(need.Least()) {
		if s.Host != k.avoid && !slices.Contains(occupied, s.Host) && b.AllowZone(s.Zone) && b.AllowHost(s.Host) && k.fits(s, need) && !k.Crowded(s) {
			candidates = append(candidates, &s)
		}
	}
	slices.SortFunc(candidates, store.CompareSlots)
	// Hosts that are alike lead to the same outcome, unless a later VM's bounds tell them apart.
	if !slices.ContainsFunc(vms[1:], (*model.VM).IsBounded) {
		candidates = slices.CompactFunc(candidates, func(a, b *store.Slot) bool { return a.Used == b.Used && a.Capacity == b.Capacity })
	}
	for _, s := range slices.Backward(candidates) {
		if k.effort < 0 {
			return false
		}
		k.chosen[vms[0].ID] = s.Host
		k.Count(s.Host, need, +1)
		if k.place(vms[1:]) {
			return true
		}
		k.Count(s.Host, need, -1)
	}
	return false
}
