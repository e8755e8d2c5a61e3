package state

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// MaxSpreadVMs is the size of the largest spread group. It bounds the hosts that one placement passes over.
const MaxSpreadVMs = 256

// Spread is a VM's membership of a spread group, whose VMs never share a host. A group has no record: it exists while a VM names it.
type Spread struct {
	// Group is in lower case, and empty for a VM that is in none.
	Group string `cbor:"1,keyasint,omitempty"`
	// OverZones says that they never share a zone either. All the VMs of a group agree on it.
	OverZones bool `cbor:"2,keyasint,omitempty"`
}

// Over names what the group's VMs do not share. It is empty for no group.
func (s Spread) Over() string {
	switch {
	case s.OverZones:
		return "zones"
	case s.Group != "":
		return "hosts"
	}
	return ""
}

func cleanSpread(s Spread) (Spread, *Error) {
	if s == (Spread{}) {
		return s, nil
	}
	name, err := cleanWord("spread_group", s.Group)
	return Spread{fold.Text(name), s.OverZones}, err
}

// SpreadGroup is worked out from its VMs.
type SpreadGroup struct {
	Spread
	VMs int
	// seats has the member on each host. One that is moving has a seat on both.
	seats cow.Sorted[id.Host, id.VM]
}

// hostsOf returns where a VM is, and where it is bound for. Either may be zero.
func hostsOf(v *VM) [2]id.Host { return [...]id.Host{v.Host, v.Transfer.To} }

// samePlace reports whether a VM is where it was, and asks the same of that place.
func samePlace(a, b *VM) bool {
	return hostsOf(a) == hostsOf(b) && a.Zone == b.Zone && a.Spread == b.Spread
}

func (g *SpreadGroup) add(gen cow.Generation, v *VM) {
	g.Spread = v.Spread
	g.VMs++
	for _, h := range hostsOf(v) {
		if h != 0 {
			g.seats.Set(gen, h, v.ID)
		}
	}
}

func (g *SpreadGroup) remove(gen cow.Generation, v *VM) {
	g.VMs--
	for _, h := range hostsOf(v) {
		if g.seats.Get(h) == v.ID { // another VM of the same change may have taken the seat already
			g.seats.Delete(gen, h)
		}
	}
}

// spreadGroups holds each tenant's, by name.
type spreadGroups struct {
	cow.Map[id.Tenant, cow.Sorted[string, *SpreadGroup]]
}

// of returns a copy of a VM's group, which is zero if there is none.
func (s *spreadGroups) of(v *VM) SpreadGroup {
	if v.Spread.Group == "" {
		return SpreadGroup{}
	}
	groups := s.Get(v.Tenant)
	return *cmp.Or(groups.Get(v.Spread.Group), &SpreadGroup{})
}

// edit changes a VM's group, if it has one.
func (s *spreadGroups) edit(gen cow.Generation, v *VM, change func(*SpreadGroup, cow.Generation, *VM)) {
	if v.Spread.Group == "" {
		return
	}
	groups, g := s.Get(v.Tenant), s.of(v)
	change(&g, gen, v)
	if g.VMs > 0 {
		groups.Set(gen, g.Group, &g)
	} else {
		groups.Delete(gen, g.Group)
	}
	if groups.Len() > 0 {
		s.Set(gen, v.Tenant, groups)
	} else {
		s.Delete(gen, v.Tenant)
	}
}

func (s *tenancy) indexSpread(was, now *VM) {
	if !samePlace(was, now) {
		s.spreads.edit(s.gen, was, (*SpreadGroup).remove)
		s.spreads.edit(s.gen, now, (*SpreadGroup).add)
	}
}

// SpreadGroups lists a tenant's.
func (s *tenancy) SpreadGroups(owner id.Tenant, cursor string, limit int) Page[*SpreadGroup] {
	groups := s.spreads.Get(owner)
	return page(&groups, cursor, limit, fold.Text, func(_ string, g *SpreadGroup) (*SpreadGroup, bool) { return g, true })
}

// bounds are where a VM may be, by its zone and its spread group.
type bounds struct {
	vm    *VM
	group SpreadGroup
	// takenZones has the zones of the group's other VMs, if it is spread over zones.
	takenZones map[string]bool
}

func (s *fleet) boundsOf(v *VM, groups *spreadGroups) bounds {
	b := bounds{vm: v, group: groups.of(v)}
	if v.Spread.OverZones {
		b.takenZones = map[string]bool{}
		for h, member := range b.group.seats.All() {
			if member != v.ID {
				b.takenZones[s.hosts.Get(h).Zone] = true
			}
		}
	}
	return b
}

// allowZone keeps a group that is spread over zones off hosts with no zone, since those may stand in any.
func (b *bounds) allowZone(zone string) bool {
	return (b.vm.Zone == "" || b.vm.Zone == zone) && (!b.vm.Spread.OverZones || zone != "" && !b.takenZones[zone])
}

func (b *bounds) allowHost(h id.Host) bool {
	member := b.group.seats.Get(h)
	return member == 0 || member == b.vm.ID
}

// objection says why the VM may not be on a host in a zone, or is empty. It names no host, since a tenant may read it.
func (b *bounds) objection(h id.Host, zone string) string {
	switch v := b.vm; {
	case !b.allowHost(h):
		return fmt.Sprintf("it would share a host with another VM of spread group %s", v.Spread.Group)
	case b.allowZone(zone):
		return ""
	case v.Zone != "" && v.Zone != zone:
		return fmt.Sprintf("it must be in zone %s, and would be in %s", v.Zone, cmp.Or(zone, "none"))
	case zone == "":
		return fmt.Sprintf("spread group %s is spread over zones, and the host has none", v.Spread.Group)
	default:
		return fmt.Sprintf("it would share zone %s with another VM of spread group %s", zone, v.Spread.Group)
	}
}

// seat takes VMs that a change has altered out of their spread groups and puts them back, and refuses any that is then out of its bounds.
func (p *placer) seat(diffs []Diff[VM]) *Error {
	for _, diff := range diffs {
		p.spreads.edit(p.gen, cmp.Or(diff.Before, &noVM), (*SpreadGroup).remove)
	}
	for _, diff := range diffs {
		v := cmp.Or(diff.After, &noVM)
		if err := p.checkBounds(v); err != nil {
			return err
		}
		p.spreads.edit(p.gen, v, (*SpreadGroup).add)
	}
	return nil
}

func (p *placer) checkBounds(v *VM) *Error {
	if !v.isBounded() {
		return nil
	}
	b := p.base.boundsOf(v, &p.spreads)
	switch g := b.group; {
	case g.VMs > 0 && g.Spread != v.Spread:
		return refuse(CodeConflict, "spread_over", "the other VMs of spread group %s are spread over %s, so VM %s cannot ask for %s", g.Group, g.Over(), v.Name, v.Spread.Over())
	case g.VMs >= MaxSpreadVMs:
		return refuse(CodeQuota, "spread_group", "spread group %s would have over %d VMs, which is the limit", g.Group, MaxSpreadVMs)
	}
	for _, target := range hostsOf(v) {
		if target == 0 {
			continue
		}
		h := p.base.hosts.Get(target)
		if h == nil {
			return noHost(target)
		}
		if why := b.objection(h.ID, h.Zone); why != "" {
			return refuse(CodeConflict, "", "VM %s cannot be placed so: %s", v.Name, why)
		}
	}
	return nil
}

func (v *VM) isBounded() bool { return v.Zone != "" || v.Spread.Group != "" }
