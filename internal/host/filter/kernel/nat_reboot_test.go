package kernel

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
)

// These tests are of the ports of flows that the kernel has forgotten.

// reboot leaves the first host only its folder.
func (s *site) reboot() {
	must(s, s.h1.Close())
	s.h1.do(device.Remove)
	s.h1.open()
	s.load(s.h1)
}

func (s *site) portsOf(tenant id.Tenant, server *net.UDPConn) map[bpf.BE16]bool {
	ports := map[bpf.BE16]bool{}
	for k, holder := range s.holders(s.h1.instance.nat.Mappings, endOf(server)) {
		if holder == tenant {
			ports[k.Port] = true
		}
	}
	return ports
}

func TestARebootGivesNoTenantAPortThatAnotherHasUsed(t *testing.T) {
	s := newSite(t)
	server := s.udp(s.world)
	s.flood(2, endOf(server), 12_000)
	before := s.portsOf(2, server)
	for range 2 {
		s.reboot()
		for _, tenant := range []id.Tenant{3, 2} {
			s.flood(tenant, endOf(server), 1000)
			if got := len(s.portsOf(tenant, server)); got != 128 {
				t.Fatalf("tenant %d has %d ports", tenant, got)
			}
		}
		for port := range s.portsOf(3, server) {
			if before[port] {
				t.Fatalf("the port %v has changed hands", port)
			}
		}
		before = s.portsOf(2, server)
	}
}

func TestAPortRestsAfterARebootWhileItsPeerGoesOnSending(t *testing.T) {
	s := newSite(t)
	server := s.udp(s.world)
	streaming := s.call(s.udp(s.neighbour), server)
	s.reboot()
	s.near.Net = stackVM(t, s.h1.Filter, siteVMs[0])
	s.Sleep(nat.Rest * 3 / 4)
	s.send(server, streaming, "the rest of the stream")
	s.exchange(s.udp(s.near), s.udp(s.world))
	s.Sleep(nat.Rest * 3 / 4)
	table := s.h1.instance.nat
	must(t, table.ForgetRested(t.Context(), s.h1.instance.rooms.sweeper))
	if resting := s.holders(table.Resting, endOf(server)); len(resting) != 1 {
		t.Errorf("%d ports are at rest", len(resting))
	}
	s.flood(2, endOf(server), 4000)
	if ports := s.portsOf(2, server); len(ports) < 1000 || ports[bpf.NewBE16(uint16(streaming.Port))] {
		t.Errorf("another tenant has %d ports: too few, or also the stream's", len(ports))
	}
}

func TestTenantsThatHaveLeftCostNoPortsAfterAReboot(t *testing.T) {
	s := newSite(t)
	for tenant := id.Tenant(10); tenant < 80; tenant++ {
		must(t, s.h1.wire(func() error { return s.h1.instance.nat.Dealer.Deal(map[id.Tenant]uint64{1: 1, tenant: 1}) }))
	}
	must(t, s.h1.reviewPortUsers(t.Context()))
	s.reboot()
	server := s.udp(s.world)
	s.flood(2, endOf(server), 1000)
	if got := len(s.portsOf(2, server)); got != 128 {
		t.Errorf("a new tenant has %d ports", got)
	}
}

func TestEveryNewcomerHasPortsAfterAReboot(t *testing.T) {
	s := newSite(t)
	for tenant := id.Tenant(100); tenant < 170; tenant++ { // Between them they are dealt twice as many blocks as there are.
		must(t, s.h1.wire(func() error { return s.h1.instance.nat.Dealer.Deal(map[id.Tenant]uint64{1: 1, tenant: 1}) }))
	}
	s.reboot()
	server, senders := s.udp(s.world), map[id.Tenant]func(int, netip.AddrPort, string){}
	for tenant := id.Tenant(2); tenant < 42; tenant++ { // More than there are spare blocks.
		senders[tenant] = s.stranger(tenant)
	}
	for tenant, send := range senders {
		send(1, endOf(server), "")
		if s.Settle(); len(s.portsOf(tenant, server)) != 1 {
			t.Errorf("tenant %d has no port", tenant)
		}
	}
}

func TestNoPortIsUsedThatTheNextBootWouldNotKnowOf(t *testing.T) {
	s := newSite(t)
	server, path := s.udp(s.world), filepath.Join(s.h1.config.Dir, portUsersFile)
	must(t, os.Remove(path))
	must(t, os.Mkdir(path, 0o700))
	send := s.stranger(2)
	send(1, endOf(server), "unrecorded")
	s.Settle()
	if faults := s.faults(); !strings.Contains(faults, "cannot record their ports") {
		t.Errorf("the host has the faults %q", faults)
	}
	must(t, os.Remove(path))
	if faults := s.faults(); faults != "" {
		t.Errorf("the host still has the faults %q", faults)
	}
	send(2, endOf(server), "recorded")
	s.hearsFirst(server, "recorded")
}

func TestASecondAddressRestsThoughTheLastMachinesRouteHadIt(t *testing.T) {
	s := newSite(t)
	s.routeSecond()
	s.h1.config.NAT.Addr, s.h1.config.NATIsNamed = second, true
	s.h1.restart()
	must(t, s.h1.Apply(s.snapshot(s.h2.Tunnel())))
	joined := s.snapshot(s.h2.Tunnel())
	joined.Routes[0].RestsFor = policy.Tag(s.h1.instance.state.Token)
	must(t, s.h1.Apply(joined))
	if faults := s.faults(); !strings.Contains(faults, "was another host's") {
		t.Errorf("the host has the faults %q", faults)
	}
}

func TestANewMachineAtAnOldHostsOwnAddressRestsFirst(t *testing.T) {
	s := newSite(t)
	stream := s.udp(s.world)
	streaming := s.call(s.udp(s.neighbour), stream)
	must(t, s.h1.Close())
	s.h1.do(device.Remove)
	s.h1.config.Dir = t.TempDir()
	s.h1.open()
	must(t, s.h1.Apply(s.snapshot(s.h2.Tunnel()))) // An agent loads the fleet before it joins.
	u := s.snapshot(s.h2.Tunnel())
	u.Routes[0].RestsFor = policy.Tag(s.h1.instance.state.Token)
	must(t, s.h1.Apply(u))
	s.h1.lease(time.Hour)
	server, send := s.udp(s.world), s.stranger(2)
	send(1, endOf(server), "during the rest")
	s.Sleep(nat.Rest)
	s.send(stream, streaming, "the rest of the stream")
	s.Settle()
	s.Sleep(time.Minute)
	send(2, endOf(server), "after it")
	s.hearsFirst(server, "after it")
	if resting := s.holders(s.h1.instance.nat.Resting, endOf(stream)); len(resting) != 1 {
		t.Errorf("%d ports rest for the peer that goes on sending", len(resting))
	}
}
