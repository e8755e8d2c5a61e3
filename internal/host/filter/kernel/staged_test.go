package kernel

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestAStagedEditIsUsedOnlyAsItsTenantsNext(t *testing.T) {
	t.Parallel()
	const staging, plain = 7, 8
	h := newTestNetwork(t, nil).addHost(1)
	must(t, h.Apply(&policy.Update{Epoch: 1, Reset: true, Loads: []policy.Load{{Tenant: staging, Table: policy.NewTable()}, {Tenant: plain, Table: policy.NewTable()}}}))
	var head id.Version
	rules := func(v id.Version, n int) []byte {
		ops := policy.AppendChange(nil, v)
		for i := range n {
			ops = policy.AppendOp(ops, new(addRule(1, ingress(id.Group(v), policy.TCP, uint16(i)))))
		}
		return ops
	}
	tenants := h.instance.tables.tenants
	apply := func(ops []byte) {
		head++
		must(t, h.Apply(&policy.Update{Epoch: 1, From: head - 1, To: head, Edits: []policy.Edit{{Tenant: staging, Ops: ops}, {Tenant: plain, Ops: ops}}}))
		if got, want := tenants[staging].boxes(ingressKey|1), tenants[plain].boxes(ingressKey|1); !slices.Equal(got, want) {
			t.Fatalf("at version %d there are %d rules, want %d", head, len(got), len(want))
		}
	}

	h.PrepareEdit(policy.Edit{Tenant: staging, Ops: rules(1, 2000)})
	built := tenants[staging].staged.lists[ingressKey|1].tree
	if apply(rules(1, 2000)); as[record](&built[0]).update == 0 {
		t.Error("the tree was built again within the update")
	}
	h.PrepareEdit(policy.Edit{Tenant: staging, Ops: rules(3, 2000)})
	apply(rules(2, 1))
	apply(rules(3, 2000))
	h.PrepareEdit(policy.Edit{Tenant: staging, Ops: rules(4, 2000)})
	apply(rules(4, 1999))
}
