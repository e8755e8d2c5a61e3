package store

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// SamePlace reports whether a VM is where it was, and asks the same of that place.
func SamePlace(a, b *model.VM) bool {
	return model.HostsOf(a) == model.HostsOf(b) && a.Zone == b.Zone && a.Spread == b.Spread
}

// SpreadGroups holds each tenant's, by name.
type SpreadGroups struct {
	cow.Map[id.Tenant, cow.Sorted[string, *model.SpreadGroup]]
}

// of returns a copy of a VM's group, which is zero if there is none.
func (s *SpreadGroups) of(v *model.VM) model.SpreadGroup {
	if v.Spread.Group == "" {
		return model.SpreadGroup{}
	}
	groups := s.Get(v.Tenant)
	return *cmp.Or(groups.Get(v.Spread.Group), &model.SpreadGroup{})
}

// Edit changes a VM's group, if it has one.
func (s *SpreadGroups) Edit(gen cow.Generation, v *model.VM, change func(*model.SpreadGroup, cow.Generation, *model.VM)) {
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

func (s *Txn) indexSpread(was, now *model.VM) {
	if !SamePlace(was, now) {
		s.spreads.Edit(s.gen, was, (*model.SpreadGroup).Remove)
		s.spreads.Edit(s.gen, now, (*model.SpreadGroup).Add)
	}
}

// SpreadGroups lists a tenant's.
func (s *View) SpreadGroups(owner id.Tenant, cursor string, limit int) model.Page[*model.SpreadGroup] {
	groups := s.spreads.Get(owner)
	return page(&groups, cursor, limit, fold.Text, func(_ string, g *model.SpreadGroup) (*model.SpreadGroup, bool) { return g, true })
}

// bounds are where a VM may be, by its zone and its spread group.
type bounds struct {
	vm    *model.VM
	Group model.SpreadGroup
	// takenZones has the zones of the group's other VMs, if it is spread over zones.
	takenZones map[string]bool
}

func (s *View) BoundsOf(v *model.VM, groups *SpreadGroups) bounds {
	b := bounds{vm: v, Group: groups.of(v)}
	if v.Spread.OverZones {
		b.takenZones = map[string]bool{}
		for h, member := range b.Group.Seats.All() {
			if member != v.ID {
				b.takenZones[s.hosts.Get(h).Zone] = true
			}
		}
	}
	return b
}

// AllowZone keeps a group that is spread over zones off hosts with no zone, since those may stand in any.
func (b *bounds) AllowZone(zone string) bool {
	return (b.vm.Zone == "" || b.vm.Zone == zone) && (!b.vm.Spread.OverZones || zone != "" && !b.takenZones[zone])
}

func (b *bounds) AllowHost(h id.Host) bool {
	member := b.Group.Seats.Get(h)
	return member == 0 || member == b.vm.ID
}

// Objection says why the VM may not be on a host in a zone, or is empty. It names no host, since a tenant may read it.
func (b *bounds) Objection(h id.Host, zone string) string {
	switch v := b.vm; {
	case !b.AllowHost(h):
		return fmt.Sprintf("it would share a host with another VM of spread group %s", v.Spread.Group)
	case b.AllowZone(zone):
		return ""
	case v.Zone != "" && v.Zone != zone:
		return fmt.Sprintf("it must be in zone %s, and would be in %s", v.Zone, cmp.Or(zone, "none"))
	case zone == "":
		return fmt.Sprintf("spread group %s is spread over zones, and the host has none", v.Spread.Group)
	default:
		return fmt.Sprintf("it would share zone %s with another VM of spread group %s", zone, v.Spread.Group)
	}
}

// Spreads returns a copy of all the groups, which its holder may write to in a generation of its own.
func (s *View) Spreads() SpreadGroups { return s.spreads }
