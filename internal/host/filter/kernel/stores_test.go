package kernel

import (
	"reflect"
	"slices"
	"testing"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// cellsOf maps a store into the test's memory.
func (h *testHost) cellsOf(ref layout.StoreRef) (*ebpf.Map, []layout.Cell) {
	array, err := h.instance.stores.Get(ref.Slot())
	must(h.t, err)
	cells, err := bpf.Share[layout.Cell](array)
	must(h.t, err)
	h.t.Cleanup(func() { bpf.Unshare(cells); array.Close() })
	return array, cells
}

// reload is a snapshot of so many empty tenants, and then the couple's.
func (c *couple) reload(others int) *policy.Update {
	u := c.snapshot()
	own := u.Loads[0]
	u.Loads = nil
	for i := range others {
		u.Loads = append(u.Loads, policy.Load{Tenant: id.Tenant(2 + i), Table: policy.NewTable()})
	}
	u.Loads = append(u.Loads, own)
	return u
}

func TestAHostOfManyTenantsLoadsThemAgain(t *testing.T) {
	t.Parallel()
	c := newCouple(t)
	for range 2 {
		must(t, c.Apply(c.reload(4200)))
	}
	if slot := c.instance.tables.RefOf(1).Slot(); slot < layout.MaxStores/4 {
		t.Errorf("the last tenant has slot %d, which proves nothing of the high ones", slot)
	}
	c.restart()
	if !c.passes(53) || c.passes(54) {
		t.Error("the last tenant has the wrong verdicts")
	}
}

func TestSnapshotsThatFailKeepNoSlots(t *testing.T) {
	t.Parallel()
	c := newCouple(t)
	for range 5 {
		u := c.reload(10)
		u.Loads[10].Ops = policy.AppendChange(nil, 0, policy.Op{Kind: policy.PutVM, VM: policy.VM{ID: 1, Groups: groupsFrom(1, layout.MostGroups+1)}})
		if c.Apply(u) == nil {
			t.Fatal("the snapshot is taken")
		}
	}
	if n := c.instance.stores.InUse(); n > 15 || !c.passes(53) {
		t.Errorf("%d slots are taken, or the old version is gone", n)
	}
}

func TestTheNextAgentKnowsWhichTenantsAreBehind(t *testing.T) {
	t.Parallel()
	c := newCouple(t)
	u := c.reload(3)
	must(t, c.Apply(u))
	for _, behind := range []policy.Lags{{{Tenant: 1, Head: 3}, {Tenant: 2, Head: 4}}, {{Tenant: 2, Head: 5}}, nil} {
		must(t, c.Apply(&policy.Update{Epoch: u.Epoch, From: u.To, To: u.To, Behind: behind}))
		c.restart()
		if s, err := c.State(); err != nil || !slices.Equal(s.Behind, behind) {
			t.Errorf("it is told of %v, and not of %v: %v", s.Behind, behind, err)
		}
	}
}

func TestTheNextAgentCanEndTheRulesThatExpire(t *testing.T) {
	t.Parallel()
	c, h := newCrowd(), newTestNetwork(t, nil).addHost(1)
	c.vms[0] = c.vms[0][:10]
	must(t, h.Apply(c.snapshot(t, 1)))
	var ops []policy.Op
	for i := range 20 {
		ops = append(ops, c.rule(large-id.Group(i%2), policy.Ingress))
		ops[i].Expires = policy.Time(100 + i)
	}
	must(t, h.Apply(c.step(ops...)))
	must(t, h.Apply(c.step(c.blocks(10_000)...))) // The store moves.
	for _, want := range []policy.Expiry{{Next: 100}, {Last: 104, Next: 105}, {Last: 119}} {
		must(t, h.Apply(&policy.Update{Epoch: 1, From: c.head, To: c.head, Time: want.Last}))
		h.restart()
		if s, err := h.State(); err != nil || !reflect.DeepEqual(s.Expiry, want) {
			t.Errorf("it is told of %+v, and not of %+v: %v", s.Expiry, want, err)
		}
	}
}
