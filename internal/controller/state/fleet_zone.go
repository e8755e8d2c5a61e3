package state

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A zone is what may lose its power or its network as one. It has no record: it exists while a machine names it.

// cleanZone returns a zone's name as it is stored, in lower case. The empty name stands for no zone.
func cleanZone(zone string) (string, *Error) {
	if zone == "" {
		return "", nil
	}
	zone, err := cleanWord("zone", zone)
	return fold.Text(zone), err
}

// CheckZone refuses a name that no zone could have.
func CheckZone(zone string) error {
	if _, err := cleanZone(zone); err != nil {
		return err
	}
	return nil
}

// MaxZones bounds the trees that a placement looks at.
const MaxZones = 64

// Zone is what a tenant may know of one.
type Zone struct {
	Name string
	// Open says that some host there takes new VMs, if it has the room.
	Open bool
}

// Zones lists those that have a host.
func (s *fleet) Zones(cursor string, limit int) Page[Zone] {
	return page(&s.zones, cursor, limit, fold.Text, func(name string, _ int) (Zone, bool) {
		open := slices.ContainsFunc(s.openHosts.trees, func(t *slotTree) bool { return t.slot.zone == name && (t.slot.sound || !t.slot.guests) })
		return Zone{name, open}, true
	})
}

// ZoneOf returns the zone of a VM's host.
func (s *fleet) ZoneOf(v *VM) string { return s.hosts.Get(v.Host).Zone }

func (s *fleet) countInZone(zone string, by int) {
	if hosts := s.zones.Get(zone) + by; zone == "" || hosts == 0 {
		s.zones.Delete(s.gen, zone)
	} else {
		s.zones.Set(s.gen, zone, hosts)
	}
}

// knownZone is cleanZone for one that a VM asks for.
func (s *fleet) knownZone(name string) (string, *Error) {
	zone, err := cleanZone(name)
	switch {
	case err != nil || zone == "" || s.zones.Get(zone) > 0:
		return zone, err
	case s.zones.Len() == 0:
		return "", refuse(CodeNotFound, "zone", "there is no zone %s, since the operator has given no host a zone", zone)
	}
	return "", refuse(CodeNotFound, "zone", "there is no zone %s; choose from %s", zone, strings.Join(s.zones.Keys(), ", "))
}

// checkZoneFor refuses to put a host, which is nil if it is new, in a zone where one of its VMs may not be.
func (s *State) checkZoneFor(h *host, zone string) *Error {
	emptiesOne := h != nil && s.zones.Get(h.Zone) == 1
	switch {
	case zone != "" && s.zones.Get(zone) == 0 && s.zones.Len() >= MaxZones && !emptiesOne:
		return refuse(CodeQuota, "zone", "there are %d zones already, which is the limit", MaxZones)
	case zone == "" || h == nil || h.Zone == zone:
		return nil
	}
	vms := s.vmsOn(h)
	for _, d := range s.stagedAt(h.ID) {
		if v := s.FindVM(d.VM); v.Transfer.To == h.ID {
			vms = append(vms, v)
		}
	}
	for _, v := range vms {
		b := s.boundsOf(v, &s.spreads)
		if why := b.objection(h.ID, zone); why != "" {
			return refuse(CodeConflict, "zone", "host %s cannot go to zone %s with VM %s/%s: %s; move that VM away first", h.Name, zone, s.tenants.Get(v.Tenant).Name, v.Name, why)
		}
	}
	return nil
}

// setZone takes a host from editHost.
func (w *write) setZone(h *host, zone string) {
	w.countInZone(h.Zone, -1)
	w.countInZone(zone, +1)
	w.updateHost(h, func() { h.Zone = zone })
	w.ledger.SetZone(h.ID, zone)
}

// UpdateController gives a controller a zone, which then outranks the one in its folder.
type UpdateController struct {
	Node uint64 `cbor:"1,keyasint"`
	Zone string `cbor:"2,keyasint"`
}

func (w *write) updateController(u *UpdateController) *Error {
	zone, err := cleanZone(u.Zone)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(w.controllers, func(c *Controller) bool { return c.Node == u.Node })
	if i < 0 {
		return refuse(CodeNotFound, "controller", "there is no such controller, or it has yet to start")
	}
	if zone == "" || zone == w.controllers[i].Zone {
		return nil
	}
	controllers, updated := slices.Clone(w.controllers), *w.controllers[i]
	updated.Zone, controllers[i] = zone, &updated
	w.setControllers(controllers)
	w.record(id.Fleet, fmt.Sprintf("put controller %s in zone %s", updated.Name, zone))
	return nil
}
