package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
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
		w.expectNoFence()
		if !w.outcome.Paths[PullRelayed] {
			w.fail(Progress, "nothing was pulled through a witness")
		}
	})
}

func TestAHostWhoseConnectionsHangFollowsItsVMs(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		h := w.ordinary()
		end := w.begin("scripted", true, h)
		h.noFragments, h.noStreams = true, true
		w.expectDeleted(h, timing.Lease)
		h.noFragments, h.noStreams = false, false
		end()
	})
}

func TestAHostWhoseConnectionsAreRefusedFollowsItsVMs(t *testing.T) {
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

// With their user data, a host's VMs can take that long to pull.
func TestAnUpdateWaitsForNoListOfVMs(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.maxUpdate = 256 }, func(w *world) {
		h, tenant := w.ordinary(), w.tenants[0]
		end := w.begin("scripted", true, h)
		h.pullTime = 10 * time.Second
		w.send(tenant, draft{edits: []change.Edit{{RebootVM: &model.VMRef{ID: w.vmsOf(tenant.id)[0].ID}}}})
		w.pass(3 * timing.Renew)
		h.pullTime = 0
		w.send(tenant, bulk(tenant, 150, true))
		w.pass(timing.Retry)
		w.expectSpread(h)
		w.pass(10 * time.Second)
		end()
	})
}

// withUserData gives a host so many VMs of the first tenant, each with a key and all the user data that it may have.
// It returns a check that each of them that runs there has its own.
func (w *world) withUserData(h *host, count int) (check func()) {
	t := w.tenants[0]
	for i := range count {
		text := fmt.Sprint(len(w.rec.Changes), "-", i)
		create := &change.CreateVM{Host: h.id, Groups: []model.GroupRef{{ID: t.groups[0]}}, SSHKeys: []string{"ssh-ed25519 " + text}}
		create.UserData = text + strings.Repeat("x", model.MaxUserData-len(text))
		w.send(t, draft{edits: []change.Edit{{CreateVM: create}}})
		w.pass(timing.Retry)
	}
	w.pass(timing.Late)
	return func() {
		found := 0
		for _, g := range h.guests {
			if v := w.truth.FindVM(g.ID); g.UserData != v.UserData || !slices.Equal(g.SSHKeys, v.SSHKeys) {
				w.fail(Progress, "VM %d has the keys %q, and %d bytes of user data", g.ID, g.SSHKeys, len(g.UserData))
			} else if g.UserData != "" {
				found++
			}
		}
		if found < count {
			w.fail(Progress, "only %d VMs have user data", found)
		}
	}
}

// emptyPool has room for VMs.
func (w *world) emptyPool() {
	for _, t := range w.tenants {
		var d draft
		for _, v := range w.vmsOf(t.id)[1:] {
			d.deleteVM(v.ID)
		}
		w.send(t, d)
	}
	w.pass(timing.Late)
}

func TestARebootBringsAPartitionedHostNoUserDataAgain(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount, w.pool.Bits = 1, 26 }, func(w *world) {
		h, tenant := w.ordinary(), w.tenants[0]
		w.emptyPool()
		check := w.withUserData(h, 40)
		check()
		w.cutOff(record.Partition, 20*time.Second, w.controllerNodes(nil), h)
		h.lag = 40 * time.Millisecond
		w.pass(3 * time.Second)
		was := h.guests[len(h.guests)-1].Spec
		w.send(tenant, draft{edits: []change.Edit{{RebootVM: &model.VMRef{ID: was.ID}}}})
		w.await(1500*time.Millisecond, "the VM to boot again", func() bool {
			return slices.ContainsFunc(h.guests, func(g *guest) bool { return g.ID == was.ID && g.Boot > was.Boot })
		})
		check()
		h.lag = 0
	})
}

func TestAVMThatComesBackToAHostHasItsUserData(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount, w.pool.Bits = 1, 28 }, func(w *world) {
		h, tenant := w.ordinary(), w.tenants[0]
		w.emptyPool()
		check := w.withUserData(h, 3)
		moved := h.guests[len(h.guests)-1].ID
		for _, pause := range []time.Duration{timing.Step, timing.Beat, timing.Late} {
			for _, to := range []id.Host{w.truth.Ledger().Panel().Seats[0].Host, h.id} {
				var d draft
				d.moveVM(moved, to)
				w.send(tenant, d)
				w.await(timing.Renew, "the move", func() bool { return w.truth.FindVM(moved).Host == to })
				w.pass(pause)
			}
			w.pass(timing.Late)
			check()
		}
	})
}

// The last agent took the update that told of the deletion, so no datagram brings it again.
func TestAnAgentThatRestartsWithoutTCPFollowsItsVMs(t *testing.T) {
	for _, refused := range []bool{false, true} {
		t.Run(fmt.Sprint("refused=", refused), func(t *testing.T) {
			scriptOn(t, spacious, func(w *world) {
				h, tenant := w.ordinary(), w.tenants[0]
				gone := w.vmsOf(tenant.id)[0].ID
				runs := func() bool { return slices.ContainsFunc(h.guests, func(g *guest) bool { return g.ID == gone }) }
				w.await(timing.Lease, "the VM to run", runs)
				w.makeRoom(1, h)
				end := w.begin("scripted", true, h)
				h.noStreams, h.refusesStreams, h.losesDatagram = !refused, refused, allParts
				w.createOn(h, strings.Repeat("large", 4000)) // which it must pull before it can take the deletion
				var d draft
				d.deleteVM(gone)
				w.send(tenant, d)
				w.pass(timing.Renew / 2)
				if !runs() {
					w.fail(Progress, "the VM was gone before the restart")
				}
				h.stopAgent()()
				h.losesDatagram = nil
				w.await(timing.Lease, "the VM to be gone", func() bool { return !runs() })
				h.noStreams, h.refusesStreams = false, false
				end()
			})
		})
	}
}
