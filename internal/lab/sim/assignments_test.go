package sim

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// createOn returns once the log has a new VM of the first tenant on a host.
func (w *world) createOn(h *host, userData string) id.VM {
	t := w.tenants[0]
	had := len(w.vmsOf(t.id))
	w.send(t, draft{edits: []change.Edit{{CreateVM: &change.CreateVM{Host: h.id, UserData: userData, Groups: []model.GroupRef{{ID: t.groups[0]}}}}}})
	w.await(2*time.Second, "a VM to be made", func() bool { return len(w.vmsOf(t.id)) > had })
	return slices.MaxFunc(w.vmsOf(t.id), func(a, b *model.VM) int { return cmp.Compare(a.Placed, b.Placed) }).ID
}

// spacious is ideal, with enough VMs for some to be spared.
func spacious(w *world) { ideal(w); w.tenantCount, w.pool.Bits = 1, 28 }

// makeRoom frees some addresses.
func (w *world) makeRoom(vms int, spared *host) {
	for _, t := range w.tenants {
		for _, v := range w.vmsOf(t.id) {
			if vms > 0 && v.Host != spared.id {
				var d draft
				d.deleteVM(v.ID)
				w.send(t, d)
				vms--
			}
		}
	}
	w.pass(2 * time.Second)
}

func (w *world) awaitRunning(v id.VM, limit time.Duration) {
	w.await(limit, "a VM to be reported", func() bool { return w.truth.FindVM(v).Reported == vm.Running })
}

func TestACreateCostsItsHostNoPullAndOneStatus(t *testing.T) {
	scriptOn(t, spacious, func(w *world) {
		h := w.ordinary()
		h.reportTime = time.Millisecond
		w.makeRoom(3, h)
		w.awaitRunning(w.createOn(h, ""), time.Second)
		w.pass(3 * time.Second)
		channel, pulls, statuses := w.channel(h), 0, 0
		h.tap = func(b []byte) {
			var r wire.Report
			if body, ok := channel.Open(slices.Clone(b)); ok && wire.KindOf(b) == wire.KindReport && wire.Unmarshal(body, &r) == nil {
				statuses += len(r.VMs)
			} else if ok && wire.KindOf(b) == wire.KindPull {
				pulls++
			}
		}
		w.awaitRunning(w.createOn(h, "small"), 50*time.Millisecond)
		if w.pass(3 * time.Second); pulls != 0 || statuses != 1 {
			w.fail(Progress, "a create took %d requests of a pull, and %d statuses", pulls, statuses)
		}
		w.awaitRunning(w.createOn(h, strings.Repeat("large", 4000)), time.Second)
		h.tap = nil
	})
}

// Its pull of the first VM is slow, and the update with the second continues an assignment that it lacks.
func TestAnAmendmentThatOvertakesAPullLosesNoVM(t *testing.T) {
	scriptOn(t, spacious, func(w *world) {
		h := w.ordinary()
		w.makeRoom(2, h)
		h.reportTime, h.pullTime = time.Millisecond, time.Second
		first := w.createOn(h, strings.Repeat("large", 4000))
		w.pass(100 * time.Millisecond)
		second := w.createOn(h, "")
		w.awaitRunning(first, 3*time.Second)
		w.awaitRunning(second, 3*time.Second)
		h.pullTime = 0
	})
}
