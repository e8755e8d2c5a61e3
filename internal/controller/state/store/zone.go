package store

import (
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// Zones lists those that have a host.
func (s *View) Zones(cursor string, limit int) model.Page[model.Zone] {
	return page(&s.zones, cursor, limit, fold.Text, func(name string, _ int) (model.Zone, bool) {
		open := slices.ContainsFunc(s.openHosts.Trees, func(t *SlotTree) bool { return t.Slot.Zone == name && (t.Slot.sound || !t.Slot.guests) })
		return model.Zone{Name: name, Open: open}, true
	})
}

// ZoneOf returns the zone of a VM's host.
func (s *View) ZoneOf(v *model.VM) string { return s.hosts.Get(v.Host).Zone }

// ZoneByLot returns the zone of the host that a random number picks, in a fleet that has some.
func (s *View) ZoneByLot(lot uint64) string {
	left := int(lot % uint64(s.HostCount()))
	for zone, hosts := range s.zones.All() {
		if left -= hosts; left < 0 {
			return zone
		}
	}
	return ""
}

func (s *Txn) CountInZone(zone string, by int) {
	if hosts := s.zones.Get(zone) + by; zone == "" || hosts == 0 {
		s.zones.Delete(s.gen, zone)
	} else {
		s.zones.Set(s.gen, zone, hosts)
	}
}

// KnownZone is CleanZone for one that a VM asks for.
func (s *View) KnownZone(name string) (string, *model.Error) {
	zone, err := model.CleanZone(name)
	switch {
	case err != nil || zone == "" || s.zones.Get(zone) > 0:
		return zone, err
	case s.zones.Len() == 0:
		return "", model.Refuse(model.CodeNotFound, "zone", "there is no zone %s, since the operator has given no host a zone", zone)
	}
	return "", model.Refuse(model.CodeNotFound, "zone", "there is no zone %s; choose from %s", zone, strings.Join(s.zones.Keys(), ", "))
}

// CheckZoneFor refuses to put a host, which is nil if it is new, in a zone where one of its VMs may not be.
func (s *View) CheckZoneFor(h *HostEntry, zone string) *model.Error {
	emptiesOne := h != nil && s.zones.Get(h.Zone) == 1
	switch {
	case zone != "" && s.zones.Get(zone) == 0 && s.zones.Len() >= model.MaxZones && !emptiesOne:
		return model.Refuse(model.CodeQuota, "zone", "there are %d zones already, which is the limit", model.MaxZones)
	case zone == "" || h == nil || h.Zone == zone:
		return nil
	}
	vms := s.VMsOn(h)
	for _, d := range s.StagedAt(h.ID) {
		if v := s.FindVM(d.VM); v.Transfer.To == h.ID {
			vms = append(vms, v)
		}
	}
	for _, v := range vms {
		b := s.BoundsOf(v, &s.spreads)
		if why := b.Objection(h.ID, zone); why != "" {
			return model.Refuse(model.CodeConflict, "zone", "host %s cannot go to zone %s with VM %s/%s: %s; move that VM away first", h.Name, zone, s.tenants.Get(v.Tenant).Name, v.Name, why)
		}
	}
	return nil
}
