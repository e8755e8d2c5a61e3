package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// A host is cut off twice, for longer than the controllers keep changes. Only the second time does its VM's address leave and come back.
func TestASnapshotEndsTheFlowsOfADetachmentThatItsHostMissed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { missesADetachment(t, seed) })
	}
}

func missesADetachment(t *testing.T, seed uint64) {
	t.Parallel()
	w := newWorld(seed, nil)
	ideal(w)
	w.voters, w.fleet, w.latePool, w.history = 3, 8, 0, 2*time.Second
	w.act(w.startControllers, w.found, func() {
		w.pass(recovery + time.Second)
		tenant, h := w.tenants[0], w.ordinary()
		vm := model.VMRef{ID: w.vmsOf(tenant.id)[0].ID}
		// A rule that the seed drew could admit the answer as a new flow.
		var allow draft
		for _, g := range tenant.groups {
			allow.edits = append(allow.edits, change.Edit{SetRules: &change.SetRules{Group: model.GroupRef{ID: g}}})
		}
		allow.addRule(tenant.groups[0], policy.Rule{Direction: policy.Egress, Proto: policy.UDP, Hi: 65535})
		w.changeNow(tenant, append(allow.edits, change.Edit{Take: &change.Take{VM: &vm}})...)
		a := w.truth.FindVM(vm.ID).Floating
		g := h.guests[slices.IndexFunc(h.guests, func(g *guest) bool { return g.ID == vm.ID })]
		call := packet.Header{Src: g.Addr, Dst: outside, Proto: packet.UDP, SrcPort: 40000, DstPort: 53}
		answer := packet.Header{Src: outside, Dst: a, Proto: packet.UDP, SrcPort: 53, DstPort: 40000}
		answered := func() bool {
			before, _ := h.filter.Drops(vm.ID)
			h.filter.FromUplink(answer.Append(nil, nil))
			after, _ := h.filter.Drops(vm.ID)
			return before == after
		}
		if answered() {
			w.fail(Progress, "an answer passed before its call")
		}
		g.port.Send(call.Append(nil, nil))
		answeredAfter := func(missed ...change.Edit) bool {
			heal := w.net.sever([]*node{h.node}, slices.Concat(w.machineNodes(), w.controllerNodes(nil)))
			w.pass(2 * timing.Lease)
			for _, e := range missed {
				w.changeNow(tenant, e)
			}
			for range 4 {
				w.expectConfirmed(timing.Lease)
				w.pass(w.history)
			}
			w.outcome.Paths[FellBehind] = false
			heal()
			w.await(2*timing.Lease, "the host to come back", func() bool { return h.serves(tenant) })
			if !w.outcome.Paths[FellBehind] {
				w.fail(Progress, "the host needed no snapshot")
			}
			return answered()
		}
		if !answeredAfter() {
			w.fail(Progress, "a snapshot ended a flow")
		}
		if answeredAfter(change.Edit{Detach: &a}, change.Edit{Attach: &change.Attach{Addr: a, VM: vm}}) {
			w.fail(Progress, "a flow outlived the detachment")
		}
	})
	for _, v := range w.outcome.Violations {
		t.Error(v)
	}
}
