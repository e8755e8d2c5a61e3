package kernel

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

func addRule(g id.Group, r policy.Rule) policy.Op {
	return policy.Op{Kind: policy.AddRule, Group: g, Rule: r}
}

func ingress(peer id.Group, proto policy.Proto, port uint16) policy.Rule {
	return policy.Rule{Direction: policy.Ingress, Peer: peer, Proto: proto, Lo: port, Hi: port}
}

// churn edits a tenant of a few VMs on one host, with many groups and long lists of rules.
type churn struct {
	*rand.Rand
	vms   []policy.VM
	rules []policy.Op
	// Its rules are spread over this many of each.
	ports, addrs, peers int
}

const churnGroups = 24

func (c *churn) ops() (ops []policy.Op) {
	for range 1 + c.IntN(60) {
		switch n := c.IntN(100); {
		case n < 3:
			v := c.vms[c.IntN(len(c.vms))]
			for _, g := range c.Perm(churnGroups)[:c.IntN(17)] {
				v.Groups = append(v.Groups, id.Group(1+g))
			}
			ops = append(ops, policy.Op{Kind: policy.PutVM, VM: v})
		case n < 10: // These fill the index.
			other := policy.VM{ID: id.VM(1000 + c.IntN(9)), Addr: filtertest.Pool.Addr + 1000 + policy.Addr(c.IntN(3000)), Host: 2}
			ops = append(ops, policy.Op{Kind: policy.PutVM + policy.OpKind(c.IntN(2)), VM: other})
		case c.IntN(4000) < len(c.rules):
			i := c.IntN(len(c.rules))
			ops = append(ops, policy.Op{Kind: policy.RemoveRule, Group: c.rules[i].Group, Rule: c.rules[i].Rule})
			c.rules = slices.Delete(c.rules, i, i+1)
		default:
			r := policy.Rule{Direction: policy.Direction(1 + c.IntN(2)), Proto: policy.UDP, Lo: uint16(c.IntN(c.ports))}
			r.Hi = r.Lo + uint16(c.IntN(8))
			if c.IntN(2) == 0 {
				r.Peer = id.Group(1 + c.IntN(c.peers))
			} else {
				hostBits := c.IntN(5)
				r.CIDR = policy.Prefix{Addr: (filtertest.Pool.Addr + policy.Addr(c.IntN(c.addrs))) >> hostBits << hostBits, Bits: uint8(32 - hostBits)}
			}
			c.rules = append(c.rules, addRule(id.Group(1+c.IntN(churnGroups)), r))
			ops = append(ops, c.rules[len(c.rules)-1])
		}
	}
	return ops
}

// The shared streams have few rules. This has trees of several levels, and stores that fill up and move again and again.
func TestLargeWindowsGiveTheTablesVerdicts(t *testing.T) {
	t.Parallel()
	t.Run("ByService", (&churn{Rand: rand.New(rand.NewPCG(1, 1)), ports: 600, addrs: 16, peers: churnGroups}).test)
	t.Run("ByPeer", (&churn{Rand: rand.New(rand.NewPCG(1, 1)), ports: 1, addrs: 1000, peers: 1000}).test)
}

func (c *churn) test(t *testing.T) {
	t.Parallel()
	const tenant = 7
	h := newTestNetwork(t, nil).addHost(1)
	var ports []filtertest.Port
	var arrived int
	for i := range 4 {
		c.vms = append(c.vms, policy.VM{ID: id.VM(1 + i), Addr: filtertest.Pool.Addr + policy.Addr(3*i+1)*policy.Addr(c.addrs/16), Host: 1})
		ports = append(ports, h.Plug(tenant, c.vms[i].ID, c.vms[i].Addr, func([]byte) { arrived++ }))
	}
	var want policy.Set
	apply := func(u *policy.Update) {
		must(t, h.Apply(u))
		must(t, want.Apply(u))
	}
	apply(&policy.Update{Epoch: 1, Reset: true, Network: &policy.Network{Pools: []policy.Prefix{filtertest.Pool}}, Loads: []policy.Load{{Tenant: tenant, Table: policy.NewTable()}}})
	h.lease(time.Hour)

	var floor id.Version
	var allowed, denied int
	var moves int
	var ref layout.StoreRef
	for v := id.Version(1); v <= 600; v++ {
		if c.IntN(3) == 0 {
			floor += id.Version(c.IntN(int(v-floor) + 1))
		}
		u, ops := &policy.Update{Epoch: 1, From: v - 1, To: v}, policy.AppendChange(nil, v, c.ops()...)
		if v%100 == 0 {
			table, err := policy.LoadTable(want.Table(tenant).Encode(), want.Table(tenant).Floor())
			if err != nil {
				t.Fatal(err)
			}
			u.Loads = []policy.Load{{Tenant: tenant, Table: table, Ops: ops, Floor: floor}}
			h.Prepare(tenant, u.Loads[0].Table)
		} else {
			u.Edits = []policy.Edit{{Tenant: tenant, Floor: floor, Ops: ops}}
		}
		apply(u)
		if v%250 == 0 {
			h.restart()
		}
		if now := h.instance.tables.RefOf(tenant); now != ref {
			ref, moves = now, moves+1
		}
		for range 20 {
			pair, port := c.Perm(len(c.vms)), uint16(c.IntN(c.ports))
			from, to, before := c.vms[pair[0]], c.vms[pair[1]], arrived
			ports[pair[0]].Send(packet.Header{Src: from.Addr, Dst: to.Addr, Proto: packet.UDP, SrcPort: 5000, DstPort: port}.Append(nil, nil))
			h.Settle()
			verdict := want.Judge(tenant, policy.Flow{From: policy.End{Addr: from.Addr, VM: from.ID}, To: policy.End{Addr: to.Addr, VM: to.ID}, Proto: policy.UDP, Port: port})
			if passed := arrived > before; passed != (verdict == policy.Allow) {
				t.Fatalf("from %d to %d, %s to port %d of %s passed: %v, and the table says: %s", floor, v, from.ID, port, to.ID, passed, verdict)
			} else if passed {
				allowed++
			} else {
				denied++
			}
		}
	}
	if allowed < 500 || denied < 500 || moves < 5 {
		t.Errorf("only %d were allowed and %d denied, in %d arrays", allowed, denied, moves)
	}
}

// hostile defeats the index: the rules that have the service lie among others that have the peer.
func hostile(c *crowd, r *policy.Rule) {
	port, hostBits := uint16(c.IntN(53)), 17+c.IntN(15)
	*r = policy.Rule{Direction: r.Direction, Proto: policy.UDP, Lo: port, Hi: port, CIDR: policy.Prefix{Addr: crowdPool.Addr >> hostBits << hostBits, Bits: uint8(32 - hostBits)}}
	if c.IntN(3) == 0 {
		r.Hi, r.CIDR = uint16(100+c.IntN(60000)), policy.Prefix{Addr: 200 << 24, Bits: 8}
	}
}

// It runs alone, since a stall between the setting of the clock and a packet counts against the share.
func TestCostlyVerdictsHaveOnlyTheirVMsShareOfACPU(t *testing.T) {
	n, c := newTestNetwork(t, nil), newCrowd()
	h, from, to := n.addHost(1), &c.vms[0][0], &c.vms[0][crowdHosts]
	from.Groups, to.Groups = groupsFrom(large-15, 16), groupsFrom(large-15, 16)
	c.rules[0] = []policy.Op{addRule(large, allEgress), addRule(large, ingress(large, policy.UDP, 53)), addRule(large, ingress(large, policy.TCP, 22))}
	for i := range 20_000 {
		r := c.rule(large-id.Group(i%16), policy.Direction(1+i/16%2))
		hostile(c, &r.Rule)
		c.rules[0] = append(c.rules[0], r)
	}
	must(t, h.Apply(c.snapshot(t, 1)))
	h.lease(time.Hour)
	arrived, port, now := 0, uint16(0), n.Now()
	sender := h.Plug(1, from.ID, from.Addr, func([]byte) {})
	h.Plug(1, to.ID, to.Addr, func([]byte) { arrived++ })
	passes := func(flow packet.Header) bool {
		n.Sleep(now.Sub(n.Now())) // The clock stands still, so it is a flood on any machine.
		before := arrived
		flow.Src, flow.Dst = from.Addr, to.Addr
		sender.Send(flow.Append(nil, nil))
		n.Settle()
		return arrived > before
	}
	costly := func(port uint16) packet.Header { return packet.Header{Proto: packet.UDP, SrcPort: port, DstPort: 53} }
	for passes(costly(port)) {
		port++
		if port == 1000 {
			t.Fatal("no verdict is refused")
		}
	}
	if drops, err := h.Drops(to.ID); err != nil || port < 50 || drops.To[packet.FlowLimit] != 1 {
		t.Errorf("after %d verdicts the drops are %v: %v", port, drops, err)
	}
	if !passes(costly(0)) || !passes(packet.Header{Proto: packet.TCP, Flags: packet.SYN, DstPort: 22}) {
		t.Error("an open flow or a cheap verdict is refused too")
	}
	now = now.Add(time.Second)
	if !passes(costly(port)) {
		t.Error("the VM never gets its share again")
	}
}
