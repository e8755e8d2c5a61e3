package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// expectDeleted deletes a VM of the first tenant that runs on a host.
func (w *world) expectDeleted(h *host, limit time.Duration) {
	var d draft
	gone := w.vmsOf(w.tenants[0].id)[0].ID
	runs := func() bool { return slices.ContainsFunc(h.guests, func(g *guest) bool { return g.ID == gone }) }
	w.await(limit, "the VM to run", runs)
	d.deleteVM(gone)
	w.send(w.tenants[0], d)
	w.await(limit, "the VM to be gone", func() bool { return !runs() })
}

func TestAPartitionedHostFollowsItsVMs(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		h := w.ordinary()
		w.cutOff(record.Partition, 20*time.Second, w.controllerNodes(nil), h)
		w.pass(3 * time.Second)
		w.expectDeleted(h, 2*time.Second)
	})
}

func TestAPartitionedHostTakesAChangeThatFitsNoDatagram(t *testing.T) {
	scriptOn(t, func(w *world) { roomy(w); w.maxUpdate = 256 }, func(w *world) {
		h := w.ordinary()
		w.cutOff(record.Partition, 20*time.Second, w.controllerNodes(nil), h)
		w.pass(3 * time.Second)
		w.send(w.tenants[0], bulk(w.tenants[0], 150, true))
		w.pass(timing.Retry)
		w.expectConfirmed(2 * time.Second)
		if w.expectNoFence(); !w.outcome.Paths[Fetched] {
			w.fail(Progress, "nothing was fetched")
		}
	})
}

func TestAHostWhosePullsHangFollowsItsVMs(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		h := w.ordinary()
		end := w.begin("scripted", true, h)
		h.noFragments, h.noStreams = true, true
		w.expectDeleted(h, timing.Lease)
		h.noFragments, h.noStreams = false, false
		end()
	})
}

func TestAHostWhosePullsAreRefusedFollowsItsVMs(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		h := w.ordinary()
		w.await(timing.Lease, "its VMs to run", func() bool { return len(h.guests) > 0 })
		end := w.begin("scripted", true, h)
		h.refusesStreams = true
		w.expectDeleted(h, 3*timing.Renew)
		h.refusesStreams = false
		end()
	})
}

// With their user data, a host's VMs can take that long to fetch.
func TestAnUpdateWaitsForNoListOfVMs(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.maxUpdate = 256 }, func(w *world) {
		h, tenant := w.ordinary(), w.tenants[0]
		end := w.begin("scripted", true, h)
		h.pullTime = 10 * time.Second
		w.send(tenant, draft{edits: []state.Edit{{RebootVM: &state.VMRef{ID: w.vmsOf(tenant.id)[0].ID}}}})
		w.pass(3 * timing.Renew)
		h.pullTime = 0
		w.send(tenant, bulk(tenant, 150, true))
		w.pass(timing.Retry)
		w.expectSpread(h)
		w.pass(10 * time.Second)
		end()
	})
}
