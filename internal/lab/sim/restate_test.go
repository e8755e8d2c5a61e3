package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// callFromOutside calls the first VM of a host on UDP, for a time. The checker judges what becomes of that.
func (w *world) callFromOutside(h *host, t *tenant, d time.Duration) {
	vm, until := w.vmsOf(t.id)[0], w.now.Add(d)
	w.every(func() time.Duration { return 20 * time.Millisecond }, func() bool {
		w.emit(probe{at: h.machine, tenant: t.id, Send: record.Send{
			To: record.VM(vm.ID), Src: record.Addr(outside), Dst: record.Addr(vm.Addr), Proto: record.UDP, SrcPort: uint16(tunnelPort + 1 + len(w.sent)), DstPort: lowPort,
		}})
		return w.now < until
	})
	w.pass(d)
}

var fromOutside = policy.Rule{Direction: policy.Ingress, Proto: policy.UDP, Lo: lowPort, Hi: lowPort}

// alone leaves the first tenant one VM, in its first group and on a host that is no witness, and no rules.
func (w *world) alone() (*host, *tenant) {
	h, t := w.ordinary(), w.tenants[0]
	var d draft
	for _, vm := range w.vmsOf(t.id)[1:] {
		d.deleteVM(vm.ID)
	}
	d.setMember(t.groups[1], w.vmsOf(t.id)[0].ID, false)
	for _, g := range t.groups {
		for _, r := range w.truth.Group(t.id, model.GroupRef{ID: g}).Rules {
			d.removeRule(g, r)
		}
	}
	d.addRule(t.groups[1], fromOutside)
	w.send(t, d)
	w.pass(3 * time.Second)
	return h, t
}

func TestAFileWaitsForARuleThatItKeeps(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.alone()
		w.lasting(1900*time.Millisecond, w.begin("pause", false, h), h.pause())
		d := draft{then: func() { w.after(time.Millisecond, func() { w.keepRules(tenant, tenant.groups[0]) }) }}
		d.addRule(tenant.groups[0], fromOutside)
		w.send(tenant, d)
		w.callFromOutside(h, tenant, 3*time.Second)
	})
}

func TestASecondDrainWaitsForTheOldCopies(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.alone()
		var d draft
		d.addRule(tenant.groups[0], policy.Rule{Direction: policy.Egress, Proto: policy.AnyProto, Hi: 65535})
		w.send(tenant, d)
		w.pass(time.Second)
		w.lasting(6*time.Second, w.begin(record.Cut, true, h), w.net.sever([]*node{h.node}, slices.Concat(w.machineNodes(), w.controllerNodes(nil))))
		w.drainTwice(h)
		w.busy(6 * time.Second)
	})
}
