package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// While the host is paused, the deletion is logged but unconfirmed, and the host still holds the tenant.
func TestOnlyTheGrantsOfAForgottenTenantAreNoLongerOwed(t *testing.T) {
	scriptOn(t, twoTenants, func(w *world) {
		h, gone, other := w.ordinary(), w.tenants[0], w.tenants[1]
		grant := func(t *tenant) {
			w.bring(t, h)
			w.pass(time.Second)
			var d draft
			d.addRule(t.groups[0], policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 2000, Hi: 2000})
			w.send(t, d)
			w.pass(time.Second)
		}
		grant(gone)
		grant(other)
		owed, owedToOther := h.owes.grants[gone.id], h.owes.grants[other.id]
		if owed == 0 || owedToOther == 0 {
			w.fail(Progress, "the host does not owe both tenants a grant")
		}

		var d draft
		for _, vm := range w.vmsOf(gone.id) {
			d.deleteVM(vm.ID)
		}
		for _, g := range gone.groups {
			for _, r := range w.truth.Group(gone.id, model.GroupRef{ID: g}).Rules {
				d.removeRule(g, r)
			}
		}
		w.lasting(time.Second, w.begin("pause", false, h), h.pause())
		w.send(gone, d)
		w.pass(500 * time.Millisecond)
		if h.owes.grants[gone.id] != owed {
			w.fail(Progress, "a grant was dropped before its end was confirmed")
		}

		w.pass(time.Second)
		if h.owes.grants[gone.id] != 0 {
			w.fail(Progress, "the host still owes a forgotten tenant's grant")
		}
		if h.owes.grants[other.id] != owedToOther || h.owes.newest <= owedToOther {
			w.fail(Progress, "the host no longer owes the other tenant's grant, or the deletion")
		}

		grant(gone)
		if h.owes.grants[gone.id] <= owed {
			w.fail(Progress, "the host does not owe the tenant's next grant")
		}
	})
}
