package sim

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// floatingPool is tiny, so that its addresses pass between VMs and tenants all the time.
var floatingPool = policy.Prefix{Addr: 198<<24 | 51<<16 | 100<<8, Bits: 31}

func (w *world) drawFloating() policy.Addr { return floatingPool.Addr + policy.Addr(w.rng.IntN(2)) }

// float takes, moves, detaches or gives up a floating address.
func (w *world) float(t *tenant, vm *state.VM) {
	a, to := w.drawFloating(), state.VMRef{ID: vm.ID}
	d := draft{record: []record.Edit{{Op: record.Float, Addr: record.Addr(a)}}}
	switch f := w.truth.FindFloating(a); {
	case f == nil || f.Tenant != t.id:
		d = draft{edits: []state.Edit{{Take: &state.Take{VM: &to}}}}
	case w.chance(0.5):
		d.edits, d.record[0].VM = []state.Edit{{Attach: &state.Attach{Addr: a, VM: to}}}, record.VM(vm.ID)
	case w.chance(0.3):
		d.edits = []state.Edit{{Detach: &a}}
	default:
		d.edits = []state.Edit{{Detach: &a}, {Release: &a}}
		next := pick(w.schedule, w.tenants...)
		w.after(w.spread(time.Millisecond, time.Second), func() {
			if vms := w.vmsOf(next.id); len(vms) > 0 {
				w.send(next, draft{edits: []state.Edit{{Take: &state.Take{VM: &state.VMRef{ID: pick(w.schedule, vms...).ID}}}}})
			}
		})
	}
	w.send(t, d)
}

// quarantine cuts a VM or its whole tenant off for a moment.
func (w *world) quarantine(t *tenant, vm *state.VM) {
	ref, target := &state.VMRef{ID: vm.ID}, record.VM(vm.ID)
	if w.chance(0.4) {
		ref, target = nil, 0
	}
	cut, lift := state.Edit{Cut: &state.Cut{VM: ref}}, state.Edit{Lift: &state.Lift{VM: ref}}
	if ref == nil && w.suspends {
		cut, lift = state.Edit{SuspendTenant: new(state.SuspendTenant)}, state.Edit{ResumeTenant: new(state.ResumeTenant)}
	}
	w.send(t, draft{
		edits: []state.Edit{cut}, record: []record.Edit{{Op: record.Quarantine, VM: target}},
		then: func() {
			w.after(w.spread(time.Millisecond, 2*time.Second), func() {
				w.send(t, draft{edits: []state.Edit{lift}, record: []record.Edit{{Op: record.Lift, VM: target}}})
			})
		},
	})
}
