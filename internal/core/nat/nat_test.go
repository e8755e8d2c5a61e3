package nat_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestPortsAreReadAsPeopleWriteThem(t *testing.T) {
	for text, want := range map[string]string{"27017": "27017", "30000 - 32767": "30000-32767", "5-5": "5", "": "", "9-8": "", "65536": "", "-1": "", "tcp/80": "", "1-2-3": ""} {
		if ports, err := nat.ParsePorts(text); (err != nil) != (want == "") || err == nil && ports.String() != want {
			t.Errorf("%q gave %s, %v", text, ports, err)
		}
	}
}

func TestTheHostsPortsAreCutFromTheRanges(t *testing.T) {
	config := nat.Config{HostPorts: []nat.Ports{{First: 22, Last: 22}, {First: 27017, Last: 27017}, {First: 30000, Last: 40000}, {First: 65535, Last: 65535}}}
	if got := fmt.Sprint(config.Ranges()); got != "[16384-27016 27018-29999 61440-65534]" || config.Check() != nil {
		t.Errorf("the ranges are %s: %v", got, config.Check())
	}
	var scattered []nat.Ports
	for port := uint16(20000); port < 20200; port += 2 {
		scattered = append(scattered, nat.Ports{First: port, Last: port})
	}
	for want, kept := range map[string][]nat.Ports{"at least half": {{First: 1, Last: 30000}}, "the limit is 64": scattered} {
		if err := (nat.Config{HostPorts: kept}).Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

const natAddr, server policy.Addr = 100, 200

// open has a VM open flows to one service until it has these or is refused, and returns their ports.
func open(t *testing.T, table *nat.Table, tenant id.Tenant, vm id.VM, proto uint8, flows int, now time.Duration) map[uint16]bool {
	ports := map[uint16]bool{}
	for port := range uint16(flows) {
		p, err := packet.Parse(packet.Header{Src: policy.Addr(vm), Dst: server, Proto: proto, SrcPort: port, DstPort: 53}.Append(nil, nil))
		if err != nil {
			t.Fatal(err)
		}
		out, refused := table.Out(nat.Owner{Tenant: tenant, End: policy.End{Addr: p.Src, VM: vm}}, &p, now)
		if refused != 0 {
			break
		}
		ports[out.SrcPort] = true
	}
	return ports
}

func answer(table *nat.Table, proto uint8, port uint16, now time.Duration) nat.Owner {
	p, _ := packet.Parse(packet.Header{Src: server, Dst: natAddr, Proto: proto, SrcPort: 53, DstPort: port, Flags: packet.ACK}.Append(nil, nil))
	owner, _, _ := table.In(&p, now)
	return owner
}

func newTable() *nat.Table {
	return &nat.Table{Config: nat.Config{Addr: natAddr}, MTU: 1500, Rand: rand.New(rand.NewPCG(1, 2))}
}

func TestABusyVMLeavesPortsToItsSiblingsAndItsNeighbours(t *testing.T) {
	table := newTable()
	if n := len(open(t, table, 1, 1, packet.UDP, 60_000, 0)); n > nat.SharedCount/2 || n < nat.SharedCount*4/10 {
		t.Errorf("the first VM has %d ports", n)
	}
	for vm := id.VM(2); vm < 8; vm++ {
		if n := len(open(t, table, 1, vm, packet.UDP, 60_000, 0)); n < 200 {
			t.Errorf("VM %d of its tenant has %d ports", vm, n)
		}
	}
	if n := len(open(t, table, 2, 20, packet.UDP, 60_000, 0)); n < nat.SharedCount/10 {
		t.Errorf("another tenant has %d ports", n)
	}
}

func TestAPortGoesToAnotherTenantOnlyOnceItHasRested(t *testing.T) {
	for name, c := range map[string]struct {
		proto uint8
		end   func(*nat.Table)
		// held is how long after the peer's last packet the ports are still not another tenant's.
		held time.Duration
	}{
		"a datagram's":   {packet.UDP, func(*nat.Table) {}, nat.Rest},
		"a connection's": {packet.TCP, func(*nat.Table) {}, flow.ConnectionIdle},
		"a deleted VM's": {packet.TCP, func(table *nat.Table) { table.Release(1, 0) }, nat.Rest},
	} {
		table := newTable()
		old := open(t, table, 1, 1, c.proto, 500, 0)
		c.end(table)
		last := nat.Rest / 2
		for port := range old {
			answer(table, c.proto, port, last)
		}
		for vm, at := range []time.Duration{last + c.held - 1, last + c.held + nat.Rest} {
			taken := 0
			for port := range open(t, table, 2, id.VM(2+vm), c.proto, 5000, at) {
				if old[port] {
					taken++
				}
			}
			if hasRested := vm == 1; hasRested != (taken > 0) {
				t.Errorf("%s: after %v, another tenant has %d of the ports", name, at, taken)
			}
		}
	}
}
