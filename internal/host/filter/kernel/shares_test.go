package kernel

import (
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
	"time"
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
)

// These tests are of what a tenant is sure of, however its neighbours use the host's ports.

const mostPrivate = len(layout.PortShare{}.Blocks) * layout.BlockSize

// crawl has neighbour send a datagram from one port to each of many.
func (s *site) crawl(from, flows int) {
	var flood [][]byte
	for i := range flows {
		flood = append(flood, datagramOf(s.neighbour, from+i>>15, netip.AddrPortFrom(s.world.addr, uint16(1+i&(1<<15-1)))).Append(nil, nil))
	}
	s.inject(s.neighbour, flood...)
	s.Settle()
}

// spendAllowance leaves a tenant as if it had its fill of ports at rest.
func (s *site) spendAllowance(tenant id.Tenant) {
	must(s, s.h1.instance.nat.Charges.Put(unsafe.Pointer(&layout.TenantRef{Bits: layout.TenantRefBits, Tenant: tenant}), uint64(1<<40)))
}

func TestABusyVMsPortsRestToo(t *testing.T) {
	s := newSite(t)
	server, nat := s.udpAt(s.world, 50_000), s.h1.instance.nat
	s.crawl(1, 4*flow.MinRoom)
	for port := range 2 * mostPrivate {
		s.call(s.udpAt(s.neighbour, 7000+port), server)
	}
	old := s.holders(nat.Mappings, endOf(server))
	s.crawl(100, 3*flow.MinRoom)
	if left := len(s.holders(nat.Mappings, endOf(server))); len(old) != 2*mostPrivate || left > mostPrivate {
		t.Fatalf("%d flows had ports, and %d still have", len(old), left)
	}
	s.flood(2, endOf(server), 8000)
	for k, tenant := range s.holders(nat.Mappings, endOf(server)) {
		if old[k] != 0 && tenant != old[k] {
			t.Fatal("another tenant has the port")
		}
	}
}

func TestEveryTenantHasItsPrivatePorts(t *testing.T) {
	s := newSite(t)
	service := netip.AddrPortFrom(s.world.addr, 53)
	for tenant := id.Tenant(2); tenant < 10; tenant++ {
		s.flood(tenant, service, 1000+nat.SharedCount>>(tenant-1))
	}
	s.h1.restart()
	resolver, seen := s.udpAt(s.world, int(service.Port())), map[*net.UDPConn]net.Addr{}
	for range mostPrivate {
		asker := s.udp(s.neighbour)
		seen[asker] = s.call(asker, resolver)
	}
	for asker, addr := range seen {
		if s.arrives(resolver, asker, addr, 1) == nil {
			t.Fatal("a flow has lost its port")
		}
	}
}

func TestATenantWithNoAllowanceKeepsToItsPrivatePorts(t *testing.T) {
	s := newSite(t)
	server := s.udp(s.world)
	send := s.stranger(2)
	s.spendAllowance(2)
	for port := range mostPrivate {
		send(1+port, endOf(server), "")
		if from, _ := hears(server, "", patience); from == nil || from.(*net.UDPAddr).Port < int(nat.Private.First) {
			t.Fatalf("flow %d came from %v", port, from)
		}
	}
	// A question that still waits for its answer keeps its port.
	s.Sleep(program.AnswerWait + time.Second)
	began := s.Now()
	for port := range 2 * mostPrivate {
		send(1000+port, endOf(server), "")
	}
	s.Settle()
	drops, err := s.h1.Drops(12)
	if refused := int(drops.From[packet.FlowLimit]); err != nil || refused > mostPrivate || refused < mostPrivate && s.Now().Sub(began) < program.AnswerWait/2 {
		t.Errorf("%d of %d questions were refused: %v", refused, 2*mostPrivate, err)
	}
	if n := len(s.holders(s.h1.instance.nat.Mappings, endOf(server))); n != mostPrivate {
		t.Errorf("the tenant has %d ports", n)
	}
}

func TestPrivatePortsRestWhenTheyChangeHands(t *testing.T) {
	s := newSite(t)
	// The host leaves ports for two tenants, so a third can have only the second's.
	s.h1.config.NAT.HostPorts = []nat.Ports{{First: nat.Private.First + 2*uint16(mostPrivate), Last: nat.Private.Last}}
	s.h1.restart()
	server, in := s.udp(s.world), s.h1.instance
	send := s.stranger(2)
	s.spendAllowance(2)
	var streaming net.Addr
	for port := range mostPrivate {
		send(1+port, endOf(server), "")
		streaming, _ = hears(server, "", patience)
	}
	must(t, s.h1.Unplug(12))
	send = s.stranger(3)
	s.spendAllowance(3)
	taken := func() (ports map[int]bool) {
		for port := range mostPrivate {
			send(1+port, endOf(server), "")
		}
		s.Settle()
		ports = map[int]bool{}
		for k := range s.holders(in.nat.Mappings, endOf(server)) {
			ports[int(binary.BigEndian.Uint16(k.Port[:]))] = true
		}
		return ports
	}
	if n := len(taken()); n != 0 {
		t.Fatalf("the next tenant has %d of the ports at once", n)
	}
	s.Sleep(flow.DatagramIdle * 3 / 4)
	s.passes(server, s.udp(s.near), streaming)
	s.call(s.udp(s.near), s.udp(s.world))
	s.Sleep(flow.DatagramIdle * 3 / 4)
	if ports := taken(); len(ports) != mostPrivate-1 || ports[streaming.(*net.UDPAddr).Port] {
		t.Errorf("it has %d ports, and the peer has gone on sending to one of %d", len(ports), mostPrivate)
	}
}

func TestAnAllowanceComesBack(t *testing.T) {
	s := newSite(t)
	in := s.h1.instance
	s.crawl(1, 100)
	must(t, s.h1.Unplug(2))
	for _, want := range []uint64{100, 0} {
		var charged uint64
		must(t, in.nat.ForgetRested(t.Context(), in.rooms.sweeper))
		must(t, in.nat.Charges.Lookup(unsafe.Pointer(&layout.TenantRef{Bits: layout.TenantRefBits, Tenant: 1}), &charged))
		if resting := entries(t, in.nat.Resting); charged != uint64(resting) || charged > want || charged < want/2 {
			t.Errorf("%d ports rest, and %d are charged for, want %d", resting, charged, want)
		}
		s.Sleep(flow.DatagramIdle + time.Second)
	}
}

func TestPrivatePortsAreDealtEvenly(t *testing.T) {
	s := newSite(t)
	s.h1.stop()
	s.h1.repairs.Wait()
	table := s.h1.instance.nat
	for _, step := range []struct{ tenants, ports int }{{28, 128}, {29, 120}, {100, 32}, {512, 8}, {3, 128}, {512, 8}} {
		records := map[id.Tenant]uint64{}
		for n := range step.tenants {
			records[id.Tenant(1+n)] = flow.MinRoom
		}
		must(t, table.Dealer.Deal(records))
		var k layout.TenantRef
		var share layout.PortShare
		dealt := map[uint16]bool{}
		for each := table.Shares.Iterate(); each.Next(unsafe.Pointer(&k), unsafe.Pointer(&share)); {
			for _, first := range share.Blocks[:share.Count] {
				dealt[first] = true
			}
			if int(share.Count)*layout.BlockSize != step.ports {
				t.Fatalf("of %d tenants, %d has %d blocks", step.tenants, k.Tenant, share.Count)
			}
		}
		if len(dealt)*layout.BlockSize != step.tenants*step.ports {
			t.Fatalf("%d tenants have %d blocks", step.tenants, len(dealt))
		}
	}
}

// Each VM takes all of its TCP timestamps from one clock, and the busy one's is ahead.
func TestABusyVMLeavesItsTenantsOtherPortsToAServer(t *testing.T) {
	s := newSite(t)
	segment := func(from machine, port int, fin bool, seq, stamp uint32) []byte {
		h := packet.Header{Src: policy.AddrFrom(from.addr), Dst: policy.AddrFrom(s.world.addr), Proto: packet.TCP, SrcPort: uint16(port), DstPort: 80, Flags: packet.SYN}
		if fin {
			h.Flags = packet.FIN | packet.ACK
		}
		b := h.Append(nil, binary.BigEndian.AppendUint64([]byte{1, 1, 8, 10}, uint64(stamp)<<32))
		binary.BigEndian.PutUint32(b[program.IPLen+4:], seq)
		b[program.IPLen+12] = 8 << 4 // The payload becomes an option.
		return b
	}
	s.call(s.udp(s.near), s.udp(s.world))
	s.call(s.udp(s.neighbour), s.udp(s.world))
	var busy [][]byte
	for n := range uint32(20_000) {
		busy = append(busy, segment(s.neighbour, int(1+n), false, 10*n, 1e6+2*n), segment(s.neighbour, int(1+n), true, 10*n+1, 1e6+2*n+1))
	}
	s.inject(s.neighbour, busy...)
	for port := range 40 {
		s.inject(s.near, segment(s.near, 1+port, false, 1e6, 1))
	}
	s.call(s.udp(s.near), s.udp(s.world))
	drops, err := s.h1.Drops(1)
	must(t, err)
	if n := drops.From[packet.FlowLimit]; n > 0 {
		t.Errorf("%d of 40 connections were refused", n)
	}
}
