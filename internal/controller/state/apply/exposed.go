package apply

import (
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (w *write) noteAddresses(h *store.HostEntry, n *model.HostNote) {
	var changes []string
	if n.Exposed != nil {
		exposed, sheltered, unreported := h.AddressesAfter(n)
		changes, h.Unreported = w.setExposed(h, exposed, sheltered), unreported
		if !unreported {
			w.Ledger().SetUnlisted(h.ID, false)
		}
	}
	was := h.Resolvers
	h.Resolvers = n.Resolvers
	if change := w.followResolvers(was, n.Resolvers); change != "" {
		changes = append(changes, change)
	}
	if changes != nil {
		w.record(id.Fleet, strings.Join(changes, ", and "), id.Fleet)
	}
}

// setExposed words what a host's addresses did to those that are closed.
func (w *write) setExposed(h *store.HostEntry, exposed, sheltered []policy.Addr) (changes []string) {
	uncovered := w.Uncovered()
	was := uncovered(h)
	h.Exposed, h.Sheltered = exposed, sheltered
	w.IndexAddresses(h.ID)
	if slices.Equal(was, uncovered(h)) {
		return nil
	}
	return w.closeReported()
}

// followRoute comes after a join. If that changed the host's addresses, every host must acknowledge it, since the host's shield waits for that.
// The host may still have those that it has left, and take calls there, so they count as further ones until its next report.
func (w *write) followRoute(host id.Host, was []policy.Addr) {
	now := w.RoutedAddresses(host)
	if was == nil || slices.Equal(was, now) {
		return
	}
	h := w.EditHost(host)
	left := slices.DeleteFunc(was, func(a policy.Addr) bool { return slices.Contains(now, a) || slices.Contains(h.Exposed, a) })
	w.Ledger().NoteMove()
	w.touch(id.Fleet)
	if changes := w.setExposed(h, h.Exposed, model.SortedSet(slices.Concat(h.Sheltered, left))); changes != nil {
		w.record(id.Fleet, strings.Join(changes, ", and "), id.Fleet)
	}
}

// forgetExposed is for a host that is removed. Its addresses may pass to a machine that VMs should reach.
func (w *write) forgetExposed(h *store.HostEntry) {
	w.setExposed(h, nil, nil)
	h.Unreported = false
}

// closeReported has every host keep its VMs from the addresses that hosts now report.
func (w *write) closeReported() (what []string) {
	n := &w.Settings().Network
	next := w.gather(n.Reported, w.Uncovered())
	without := func(all, others []model.ReportedAddr) []model.ReportedAddr {
		return slices.DeleteFunc(slices.Clone(all), func(r model.ReportedAddr) bool { return store.ReportedSince(others, r.Addr) != 0 })
	}
	if came := without(next, n.Reported); len(came) > 0 {
		what = append(what, "close the hosts' further addresses "+wordReported(came))
	}
	if left := without(n.Reported, next); len(left) > 0 {
		what = append(what, "forget the hosts' former addresses "+wordReported(left))
		n.FormerReported = appendEnded(n.FormerReported, left, nil, w.version)
	}
	if what != nil {
		n.Reported = next
		w.Ledger().SetOutside(w.Outside())
	}
	return what
}

// wordReported keeps a record short enough to store, however many addresses an opened network held.
func wordReported(all []model.ReportedAddr) string {
	if len(all) > store.MaxReported {
		return model.ListNames(namesOfReported(all[:model.NamesListed]), len(all))
	}
	return strings.Join(namesOfReported(all), ", ")
}

// checkOutsidePools refuses a controller that would join with an address in a pool. One that records itself is there already, and must be barred.
func (w *write) checkOutsidePools(c *model.Controller) *model.Error {
	if w.actor == nil {
		return nil
	}
	return w.RefuseInPools(c.IPs())
}

// checkAllReported refuses a pool that may hold an address which a host has yet to report.
func (w *write) checkAllReported(p policy.Prefix) *model.Error {
	for _, host := range w.HostsByName() {
		if h := w.HostEntry(host); h.Unreported {
			return model.Refuse(model.CodeConflict, "cidr", "%s may hold an address of host %s, which has yet to report all of its many: try again in a minute, with that host up", p, h.Name)
		}
	}
	return nil
}
