package api_test

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Two VMs allow everything, so only what no rule can allow is dropped. A third has the default rules.
func TestExplainAgreesWithTheFilter(t *testing.T) {
	c := apitest.Start(t)
	ctx, acme := t.Context(), c.NewTenant("acme")
	must(acme.Apply(ctx, "groups:\n  default: {rules: [egress tcp/443 to 0.0.0.0/0]}\n  open: {rules: [egress any to 0.0.0.0/0, ingress any from 0.0.0.0/0]}\n"))
	var vms []string
	for _, group := range []client.GroupID{"open", "open", "default"} {
		vms = append(vms, must(acme.CreateVM(ctx, client.VMSpec{Groups: []client.GroupID{group}})).Results[0].Address)
	}
	ends := append([]string{
		must(c.NewTenant("other").CreateVM(ctx, client.VMSpec{})).Results[0].Address, "10.64.200.200", "203.0.113.7",
		"0.0.0.0", "0.1.2.3", "127.0.0.1", "169.254.7.7", "224.0.0.251", "239.1.1.1", "240.0.0.1", "255.255.255.255",
	}, vms...)

	tenant, _ := id.ParseTenant(string(acme.ID))
	var set policy.Set
	c.Peek(func(st *store.View) {
		network, _ := st.Ledger().Network()
		table := must(policy.LoadTable(st.Ledger().Table(tenant).Encode(), st.Ledger().Floor(tenant)))
		u := policy.Update{Epoch: 1, Reset: true, Network: &network, Loads: []policy.Load{{Tenant: tenant, Table: table}}}
		for h := range st.Ledger().Hosts() {
			u.Routes, ends = append(u.Routes, policy.Route{Host: h.ID, Tunnel: h.Tunnel}), append(ends, h.Tunnel.Addr.String())
		}
		must(0, set.Apply(&u))
	})
	end := func(text string) policy.End {
		addr := policy.AddrFrom(netip.MustParseAddr(text))
		vm, _ := set.Table(tenant).Lookup(addr)
		return policy.End{Addr: addr, VM: vm}
	}
	passes := func(from, to policy.End, traffic string) bool {
		proto, port, _ := ruletext.ParseFlow(traffic)
		h := packet.Header{Src: from.Addr, Dst: to.Addr, Proto: uint8(proto), SrcPort: 40000, DstPort: port, Flags: packet.SYN, Type: uint8(port >> 8)}
		p := flow.Passage{Packet: must(packet.Parse(h.Append(nil, nil))), Peer: to, Policy: &set}
		var reply bool
		var drop packet.Reason
		if from.VM != 0 {
			reply, drop = (&flow.Room{Tenant: tenant, VM: from, Size: 1}).Send(&p)
		}
		if drop == 0 && to.VM == 0 {
			_, drop = (&nat.Table{MTU: 1500, Rand: rand.New(rand.NewPCG(1, 1))}).Out(nat.Owner{Tenant: tenant, End: from}, &p.Packet, 0)
		}
		p.Peer = from
		if drop == 0 && to.VM != 0 {
			drop = (&flow.Room{Tenant: tenant, VM: to, Size: 1}).Receive(&p, reply)
		}
		return drop == 0
	}

	verdicts := map[bool]int{}
	for _, vm := range vms[1:] {
		for _, other := range ends {
			for _, traffic := range []string{"tcp/443", "udp/53", "udp/4789", "tcp/4789", "icmp", "icmp/0", "icmp/3", "icmp/11", "ip/47"} {
				for _, pair := range [][2]string{{vm, other}, {other, vm}} {
					// A VM's packets to itself never leave it.
					want := vm == other || passes(end(pair[0]), end(pair[1]), traffic)
					if e := must(acme.Explain(ctx, pair[0], pair[1], traffic)); e.Allowed != want || !e.InForce {
						t.Errorf("%s from %s to %s passes: %v; explain says %+v", traffic, pair[0], pair[1], want, e)
					}
					verdicts[want]++
				}
			}
		}
	}
	if verdicts[true] < 50 || passes(end(vms[0]), end("203.0.113.7"), "udp/4789") {
		t.Errorf("the verdicts are %v, or the tunnel's port is open", verdicts)
	}
}
