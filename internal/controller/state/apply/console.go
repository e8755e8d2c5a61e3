package apply

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// OpenConsole begins a session, and ends any other that the VM has. No byte passes before it is logged.
type OpenConsole struct {
	Tenant id.Tenant          `cbor:"1,keyasint"`
	VM     id.VM              `cbor:"2,keyasint"`
	Relay  model.ConsoleRelay `cbor:"3,keyasint"`
}

func (w *write) openConsole(c *OpenConsole) *model.Error {
	if err := w.CheckConsole(w.actor, c.Tenant, c.VM); err != nil {
		return err
	}
	v := w.FindVM(c.VM)
	what := fmt.Sprintf("open session %d on the console of VM %s (%s)", w.version, v.Name, v.ID)
	if v.Console != nil {
		what += fmt.Sprintf(", and so end session %d", v.Console.Opened)
	}
	w.setConsole(v, &model.ConsoleSession{Opened: w.version, Relay: c.Relay}, what)
	return nil
}

func (w *write) closeConsole(c *model.CloseConsole) {
	why := c.Why
	if c.Ended != 0 {
		why += "; it ended at " + w.Calendar().Date(c.Ended).String()
	}
	v, trail := w.VM(c.Tenant, model.VMRef{ID: c.VM}), c.Tenant
	if w.TenantEntry(trail) == nil { // Its own trail has ended.
		trail = id.Fleet
	}
	if v == nil {
		w.tell(trail, fmt.Sprintf("end session %d on the console of VM %s: %s", c.Opened, c.VM, why), c.VM)
	} else if v.HasConsoleSession(c.Opened) {
		w.setConsole(v, nil, fmt.Sprintf("end session %d on the console of VM %s (%s): %s", c.Opened, v.Name, v.ID, why))
	}
}

// setConsole is no edit of the VM, so its Version stays. The record still names the VM, for those who search the trail by it.
func (w *write) setConsole(v *model.VM, session *model.ConsoleSession, what string) {
	now := *v
	now.Console = session
	w.StoreVM(model.Diff[model.VM]{Before: v, After: &now})
	w.recordDiffs(w.record(v.Tenant, what), nil, []model.Diff[model.VM]{{Before: v, After: &now}})
}
