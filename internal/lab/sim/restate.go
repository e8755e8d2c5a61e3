package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// These requests ask again for what an earlier one did, while that may still be rolling out. The record has all that each asks for.

// soon runs a request at once, or within the time that a faulty host holds a barrier.
func (w *world) soon(request func()) func() {
	return func() { w.after(w.spread(time.Microsecond, 2*time.Second), request) }
}

// keepRules is a policy file: it keeps one group as it is, and drops a rule of the other.
func (w *world) keepRules(t *tenant, kept id.Group) {
	tenant, _ := w.truth.Tenant(t.id)
	d := draft{ifPolicy: tenant.PolicyVersion, wholePolicy: true}
	for _, g := range t.groups {
		set := &change.SetRules{Group: model.GroupRef{ID: g}}
		group := w.truth.Group(t.id, set.Group)
		for i, r := range group.Rules {
			op, recorded := record.RemoveRule, recordRule(r)
			if g == kept || i > 0 {
				op, set.Rules = record.AddRule, append(set.Rules, model.RuleSpec{Rule: r, Term: until(group.Expires(r), longestLife, &recorded)})
			}
			d.record = append(d.record, record.Edit{Op: op, Group: record.Group(g), Rule: recorded})
		}
		if g != kept {
			d.edits = append(d.edits, change.Edit{SetRules: set})
		}
	}
	w.send(t, d)
}

// keepGroup replaces a VM's list of groups with one of them.
func (w *world) keepGroup(t *tenant, vm id.VM, kept id.Group) {
	d := draft{edits: []change.Edit{{UpdateVM: &change.UpdateVM{VM: model.VMRef{ID: vm}, Groups: &[]model.GroupRef{{ID: kept}}}}}}
	for _, g := range t.groups {
		op := record.RemoveMember
		if g == kept {
			op = record.AddMember
		}
		d.record = append(d.record, record.Edit{Op: op, Group: record.Group(g), VM: record.VM(vm)})
	}
	w.send(t, d)
}

// grantAndRestate adds a rule or a member, and then replaces a list with one that has it.
func (w *world) grantAndRestate(t *tenant, g id.Group, vm id.VM, r policy.Rule) {
	var d draft
	if w.chance(0.5) {
		d.addRule(g, r)
		d.then = w.soon(func() { w.keepRules(t, g) })
	} else {
		d.setMember(g, vm, true)
		d.then = w.soon(func() { w.keepGroup(t, vm, g) })
	}
	w.send(t, d)
}

// drainTwice drains a host, runs that again, and uncordons it.
func (w *world) drainTwice(h *host) {
	if w.truth.draining {
		return
	}
	w.truth.draining = true
	var moved []id.VM
	drain := func(then func()) {
		sent := w.now
		w.submit(apply.Command{DrainHost: &apply.DrainHost{Host: h.id}}, func(r model.Result) {
			if r.Err == nil {
				moved = append(moved, r.VMs...)
				w.recordDrain(sent, r.Version, moved)
			}
			then()
		})
	}
	drain(w.soon(func() {
		drain(func() {
			w.after(0, func() {
				w.submit(apply.Command{CordonHost: &apply.CordonHost{Host: h.id}}, func(model.Result) { w.truth.draining = false })
			})
		})
	}))
}

// recordDrain records a request that some VMs be where they now are. It is no step of a tenant whose moves were all confirmed before.
func (w *world) recordDrain(sent record.Time, v id.Version, moved []id.VM) {
	for _, t := range w.tenants {
		var moves []record.Edit
		for _, vm := range w.vmsOf(t.id) {
			confirmed := func(c record.Change) bool {
				return c.Tenant == record.Tenant(t.id) && c.Version == record.Version(vm.Placed) && c.Outcome == record.Enforced
			}
			if slices.Contains(moved, vm.ID) && !slices.ContainsFunc(w.rec.Changes, confirmed) {
				moves = append(moves, record.Edit{Op: record.MoveVM, VM: record.VM(vm.ID), Host: record.Host(vm.Host)})
			}
		}
		if moves != nil {
			w.recordChange(t.id, sent, v, moves)
		}
	}
}
