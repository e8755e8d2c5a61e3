package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// packingEffort bounds how many hosts one search for a tight fit looks at, and so how long it holds up the log.
const packingEffort = 1 << 20

// chooseAll finds a host other than avoid for every VM, or for none. It spreads them, the largest first.
// If that leaves one over, it searches for a tighter fit.
func (s *State) chooseAll(vms []*VM, avoid id.Host) (map[id.VM]id.Host, *Error) {
	p, chosen := s.newPlacer(), map[id.VM]id.Host{}
	vms = p.largestFirst(vms)
	for _, v := range vms {
		chosen[v.ID] = p.choose(v, avoid)
		if chosen[v.ID] == 0 {
			return s.packAll(vms, avoid)
		}
	}
	return chosen, nil
}

// largestFirst orders VMs by the largest share that each takes of what the open hosts have of any resource.
func (p *placer) largestFirst(vms []*VM) []*VM {
	var all load
	for s := range p.sorted().withRoom(load{}) {
		all = all.plus(s.capacity, 1)
	}
	share := func(v *VM) int64 {
		n := p.need(v)
		of := func(part, whole int) int64 { return int64(part) << 30 / int64(max(whole, 1)) }
		return max(of(n.CPUs, all.CPUs), of(n.MemoryMiB, all.MemoryMiB), of(n.diskMiB, all.diskMiB))
	}
	return slices.SortedStableFunc(slices.Values(vms), func(a, b *VM) int { return cmp.Compare(share(b), share(a)) })
}

func (s *State) packAll(vms []*VM, avoid id.Host) (map[id.VM]id.Host, *Error) {
	for _, v := range vms {
		if p := s.newPlacer(); p.choose(v, avoid) == 0 {
			return nil, p.noRoom(v, avoid)
		}
	}
	search := packing{placer: s.newPlacer(), avoid: avoid, effort: packingEffort, chosen: map[id.VM]id.Host{}}
	if search.place(vms) {
		return search.chosen, nil
	}
	return nil, refuse(CodeNoCapacity, "", "the other hosts have room for each of these %d VMs, but no way was found to fit them all; move some by hand, or add room", len(vms))
}

type packing struct {
	*placer
	avoid  id.Host
	effort int
	chosen map[id.VM]id.Host
}

// place tries each VM on the fullest host that has room for it, and goes back on a choice that leaves a later one over.
// The VMs come from one host, so no two are in one spread group.
func (k *packing) place(vms []*VM) bool {
	if len(vms) == 0 {
		return true
	}
	need, b := k.need(vms[0]), k.base.boundsOf(vms[0], &k.spreads)
	var candidates []*slot
	k.effort -= k.sorted().count
	for s := range k.open.withRoom(need.least()) {
		if s.host != k.avoid && b.allowZone(s.zone) && b.allowHost(s.host) && k.fits(s, need) && !k.crowded(s) {
			candidates = append(candidates, &s)
		}
	}
	slices.SortFunc(candidates, compareSlots)
	// Hosts that are alike lead to the same outcome, unless a later VM's bounds tell them apart.
	if !slices.ContainsFunc(vms[1:], (*VM).isBounded) {
		candidates = slices.CompactFunc(candidates, func(a, b *slot) bool { return a.used == b.used && a.capacity == b.capacity })
	}
	for _, s := range slices.Backward(candidates) {
		if k.effort < 0 {
			return false
		}
		k.chosen[vms[0].ID] = s.host
		k.count(s.host, need, +1)
		if k.place(vms[1:]) {
			return true
		}
		k.count(s.host, need, -1)
	}
	return false
}
