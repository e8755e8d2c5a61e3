package apply

import (
	"cmp"
	"fmt"
	"net" //nolint:depguard // only to split an address
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (w *write) putController(c model.Controller) *model.Error {
	var err *model.Error
	if c.Name, err = model.CleanWord("name", c.Name); err != nil {
		return err
	}
	if c.Zone, err = model.CleanZone(c.Zone); err != nil {
		return err
	}
	if c.Node == 0 {
		return model.Refuse(model.CodeInvalid, "node", "a controller's node id cannot be zero")
	}
	for _, addr := range []string{c.APIAddr, c.HostsAddr, c.PeerAddr} {
		clean, err := model.CleanText("address", addr, model.MaxTextLength)
		if _, _, notHostPort := net.SplitHostPort(addr); err != nil || notHostPort != nil || clean != addr {
			return model.Refuse(model.CodeInvalid, "address", "%q is not of the form host:port", model.Shown(addr))
		}
	}
	others := []*model.Controller{&c}
	for _, old := range w.Settings().Controllers {
		switch {
		case old.Equal(&c):
			return nil
		case old.Node == c.Node && w.actor != nil && w.actor.Role.Joins():
			return model.Refuse(model.CodeConflict, "node", "node %d is controller %s already", c.Node, old.Name)
		case old.Node == c.Node:
			c.Zone = old.Zone
		case fold.Text(old.Name) == fold.Text(c.Name):
			return model.Refuse(model.CodeNameTaken, "name", "there is a controller called %s already; choose another name, or remove that one first", c.Name)
		case old.PeerAddr == c.PeerAddr && w.actor != nil:
			return model.Refuse(model.CodeConflict, "addresses", "the controller %s has that address; remove it first", old.Name)
		default:
			others = append(others, old)
		}
	}
	if err := w.checkOutsidePools(&c); err != nil {
		return err
	}
	if err := w.spendJoinToken(); err != nil {
		return err
	}
	slices.SortFunc(others, func(a, b *model.Controller) int { return cmp.Compare(a.Node, b.Node) })
	barred := w.ControllerIPs()
	gains := slices.ContainsFunc(c.Bound, func(a policy.Addr) bool { return !slices.Contains(barred, a) })
	w.setControllers(others)
	if gains || w.actor != nil && len(c.IPs()) > 0 {
		// The machine takes calls there only once this is enforced. Its addresses may be listed already, but not yet on every host.
		w.Ledger().AwaitNetwork()
	}
	w.record(id.Fleet, fmt.Sprintf("record controller %s at %s", c.Name, c.APIAddr))
	return nil
}

func (w *write) removeController(node uint64) *model.Error {
	i := slices.IndexFunc(w.Settings().Controllers, func(c *model.Controller) bool { return c.Node == node })
	if i < 0 {
		return nil // the leader and the operator both see to it
	}
	if i < 0 {
		return model.Refuse(model.CodeNotFound, "controller", "there is no controller with node id %d", node)
	}
	name := w.Settings().Controllers[i].Name
	w.setControllers(slices.Concat(w.Settings().Controllers[:i], w.Settings().Controllers[i+1:]))
	w.record(id.Fleet, "remove controller "+name)
	return nil
}

func (w *write) setControllers(controllers []*model.Controller) {
	if !slices.Equal(store.HostsAddrs(w.Settings().Controllers), store.HostsAddrs(controllers)) {
		w.Settings().ControllersChanged = w.version
	}
	was := w.ControllerIPs()
	w.Settings().Controllers = controllers
	if now := w.ControllerIPs(); !slices.Equal(was, now) {
		w.Ledger().SetControllers(now)
		w.recordMachines(model.WithoutPorts(was), model.WithoutPorts(now))
	}
}
