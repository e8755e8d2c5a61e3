package sim

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// floatingPool is tiny, so that its addresses pass between VMs and tenants all the time.
var floatingPool = policy.Prefix{Addr: 198<<24 | 51<<16 | 100<<8, Bits: 31}

func (w *world) drawFloating() policy.Addr { return floatingPool.Addr + policy.Addr(w.rng.IntN(2)) }

// float takes, moves, detaches or gives up a floating address.
func (w *world) float(t *tenant, vm *model.VM) {
	a, to := w.drawFloating(), model.VMRef{ID: vm.ID}
	d := draft{record: []record.Edit{{Op: record.Float, Addr: record.Addr(a)}}}
	switch f := w.truth.FindFloating(a); {
	case f == nil || f.Tenant != t.id:
		d = draft{edits: []change.Edit{{Take: &change.Take{VM: &to}}}}
	case w.chance(0.5):
		d.edits, d.record[0].VM = []change.Edit{{Attach: &change.Attach{Addr: a, VM: to}}}, record.VM(vm.ID)
	case w.chance(0.3):
		d.edits = []change.Edit{{Detach: &a}}
	default:
		d.edits = []change.Edit{{Detach: &a}, {Release: &a}}
		next := pick(w.schedule, w.tenants...)
		w.after(w.spread(time.Millisecond, time.Second), func() {
			if vms := w.vmsOf(next.id); len(vms) > 0 {
				w.send(next, draft{edits: []change.Edit{{Take: &change.Take{VM: &model.VMRef{ID: pick(w.schedule, vms...).ID}}}}})
			}
		})
	}
	w.send(t, d)
}

// quarantine cuts a VM or its whole tenant off for a moment.
func (w *world) quarantine(t *tenant, vm *model.VM) {
	ref, target := &model.VMRef{ID: vm.ID}, record.VM(vm.ID)
	if w.chance(0.4) {
		ref, target = nil, 0
	}
	cut, lift := change.Edit{Cut: &change.Cut{VM: ref}}, change.Edit{Lift: &change.Lift{VM: ref}}
	if ref == nil && w.suspends {
		cut, lift = change.Edit{SuspendTenant: new(change.SuspendTenant)}, change.Edit{ResumeTenant: new(change.ResumeTenant)}
	}
	w.send(t, draft{
		edits: []change.Edit{cut}, record: []record.Edit{{Op: record.Quarantine, VM: target}},
		then: func() {
			w.after(w.spread(time.Millisecond, 2*time.Second), func() {
				w.send(t, draft{edits: []change.Edit{lift}, record: []record.Edit{{Op: record.Lift, VM: target}}})
			})
		},
	})
}
