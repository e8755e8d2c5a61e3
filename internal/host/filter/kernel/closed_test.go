package kernel

import (
	"testing"
	"time"
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// couple is two VMs of tenant 1 on one host. The server admits the client to UDP port 53 alone.
type couple struct {
	*testHost
	client, server policy.VM
	sender         filtertest.Port
	arrived        int
	head           id.Version
}

func newCouple(t *testing.T) *couple {
	c := &couple{testHost: newTestNetwork(t, nil).addHost(1)}
	c.client = policy.VM{ID: 1, Addr: filtertest.Pool.Addr + 1, Host: 1, Groups: []id.Group{1}}
	c.server = policy.VM{ID: 2, Addr: filtertest.Pool.Addr + 2, Host: 1, Groups: []id.Group{2}}
	c.sender = c.Plug(1, c.client.ID, c.client.Addr, func([]byte) {})
	c.Plug(1, c.server.ID, c.server.Addr, func([]byte) { c.arrived++ })
	must(t, c.Apply(c.snapshot()))
	c.lease(time.Hour)
	return c
}

func (c *couple) snapshot() *policy.Update {
	ops := policy.AppendChange(nil, 0, policy.Op{Kind: policy.PutVM, VM: c.client}, policy.Op{Kind: policy.PutVM, VM: c.server},
		addRule(1, allEgress), addRule(2, ingress(1, policy.UDP, 53)))
	return &policy.Update{
		Epoch: 1, Reset: true, Network: &policy.Network{Pools: []policy.Prefix{filtertest.Pool}},
		Loads: []policy.Load{{Tenant: 1, Table: policy.NewTable(), Ops: ops}},
	}
}

// change applies each list of ops as a version, and leaves the floor.
func (c *couple) change(changes ...[]policy.Op) {
	u := &policy.Update{Epoch: 1, From: c.head, Edits: []policy.Edit{{Tenant: 1}}}
	for _, ops := range changes {
		c.head++
		u.Edits[0].Ops = policy.AppendChange(u.Edits[0].Ops, c.head, ops...)
	}
	u.To = c.head
	must(c.t, c.Apply(u))
}

// passes tries twice, since the first packet may leave a record for the second.
func (c *couple) passes(port uint16) bool {
	before := c.arrived
	for range 2 {
		c.sender.Send(packet.Header{Src: c.client.Addr, Dst: c.server.Addr, Proto: packet.UDP, SrcPort: 5000, DstPort: port}.Append(nil, nil))
	}
	c.Settle()
	return c.arrived > before
}

func TestAVMThatIsRegroupedOftenStaysClosed(t *testing.T) {
	t.Parallel()
	c := newCouple(t)
	for _, more := range []int{100, 400, 5000, 300_000} {
		var changes [][]policy.Op
		for i := range more {
			c.server.Groups = []id.Group{2, id.Group(3 + i%2)}
			changes = append(changes, []policy.Op{{Kind: policy.PutVM, VM: c.server}})
		}
		c.change(changes...)
		if c.passes(54) {
			t.Fatalf("wrongly allowed after %d changes", c.head)
		}
	}
}

func TestAMissingSheetOpensNothing(t *testing.T) {
	t.Parallel()
	c := newCouple(t)
	var rules []policy.Op
	for i := range uint16(600) {
		rules = append(rules, addRule(2, ingress(1, policy.UDP, 100+2*i)))
	}
	c.change(rules)
	// The last sheet has only the end of the server's groups, which nothing reads before the verdict.
	ref := c.instance.tables.RefOf(1)
	array, cells := c.cellsOf(ref)
	used := func() uint32 { return bpf.As[layout.StoreHeader](&cells[0]).Used }
	for (used()+1)%(1<<layout.SheetBits) != 0 || int(used())+8 > len(cells) {
		c.change([]policy.Op{{Kind: policy.PutVM, VM: c.client}})
		if moved := c.instance.tables.RefOf(1); moved != ref {
			ref = moved
			array, cells = c.cellsOf(ref)
		}
	}
	c.server.Groups = []id.Group{2, 3, 4, 5}
	c.change([]policy.Op{{Kind: policy.PutVM, VM: c.server}})
	sheets := unsafe.Slice(bpf.As[layout.Sheet](&cells[0]), used()>>layout.SheetBits)
	if len(sheets) < 3 {
		t.Fatalf("the store fills only %d sheets", len(sheets))
	}
	for kept := 1; kept <= len(sheets); kept++ {
		short, err := c.instance.stores.NewArray(kept)
		must(t, err)
		defer short.Close()
		for i := range uint32(kept) {
			must(t, short.Put(i, unsafe.Pointer(&sheets[i])))
		}
		port := uint16(1301 - 2*kept)
		must(t, c.instance.Stores.Put(ref.Slot(), short))
		passed := c.passes(port)
		must(t, c.instance.Stores.Put(ref.Slot(), array))
		if passed || c.passes(port) {
			t.Errorf("wrongly allowed, with %d sheets or after", kept)
		}
	}
	if !c.passes(53) {
		t.Error("the allowed flow is dropped")
	}
}

// The server goes from group to group, and each admits it to port 53. A new flow's verdict has to follow all of that.
func TestAnOpenFlowPaysForALongWindowOnce(t *testing.T) {
	t.Parallel()
	c := newCouple(t)
	now := c.Now()
	c.change([]policy.Op{addRule(3, ingress(1, policy.UDP, 53)), addRule(2, ingress(1, policy.UDP, 55)), addRule(3, ingress(1, policy.UDP, 55))})
	for range 200 {
		var changes [][]policy.Op
		for i := range 40 {
			c.server.Groups = []id.Group{id.Group(3 - i%2)}
			changes = append(changes, []policy.Op{{Kind: policy.PutVM, VM: c.server}})
		}
		c.change(changes...)
		c.Sleep(now.Sub(c.Now()))
		if !c.passes(53) {
			t.Fatalf("needless drop at version %d", c.head)
		}
	}
	if c.passes(55) {
		t.Error("wrongly allowed, by a grant that the floor has not reached")
	}
}
