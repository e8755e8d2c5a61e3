package apply

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// setZone takes a host from EditHost.
func (w *write) setZone(h *store.HostEntry, zone string) {
	w.CountInZone(h.Zone, -1)
	w.CountInZone(zone, +1)
	w.UpdateHost(h, func() { h.Zone = zone })
	w.Ledger().SetZone(h.ID, zone)
}

// UpdateController gives a controller a zone, which then outranks the one in its folder.
type UpdateController struct {
	Node uint64 `cbor:"1,keyasint"`
	Zone string `cbor:"2,keyasint"`
}

func (w *write) updateController(u *UpdateController) *model.Error {
	zone, err := model.CleanZone(u.Zone)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(w.Settings().Controllers, func(c *model.Controller) bool { return c.Node == u.Node })
	if i < 0 {
		return model.Refuse(model.CodeNotFound, "controller", "there is no such controller, or it has yet to start")
	}
	if zone == "" || zone == w.Settings().Controllers[i].Zone {
		return nil
	}
	controllers, updated := slices.Clone(w.Settings().Controllers), *w.Settings().Controllers[i]
	updated.Zone, controllers[i] = zone, &updated
	w.setControllers(controllers)
	w.record(id.Fleet, fmt.Sprintf("put controller %s in zone %s", updated.Name, zone))
	return nil
}
