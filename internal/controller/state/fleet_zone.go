package state

import (
	"fmt"
	"slices"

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

// setZone takes a host from editHost.
func (w *write) setZone(h *host, zone string) {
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
