package kernel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// These tests are of masquerading, with real IP stacks. The outside has no route to neighbour.

func (s *site) host() machine { return machine{s.h1.netns, s.h1.config.Tunnel.Addr()} }

// enforce gives the first host a version and its floor.
func (s *site) enforce(tenant id.Tenant, ops ...policy.Op) {
	s.Helper()
	head := s.h1.instance.tables.Held.Head
	must(s, s.h1.Apply(&policy.Update{Epoch: 1, From: head, To: head + 1, Edits: []policy.Edit{{Tenant: tenant, Floor: head + 1, Ops: policy.AppendChange(nil, head+1, ops...)}}}))
}

func (s *site) udpAt(m machine, port int) (c *net.UDPConn) {
	s.Helper()
	must(s, m.Do(func() (err error) {
		c, err = net.ListenUDP("udp4", &net.UDPAddr{IP: m.addr.AsSlice(), Port: port})
		return err
	}))
	s.Cleanup(func() { c.Close() })
	return c
}

// call opens a flow, and returns whom the server sees, which must be the host.
func (s *site) call(client, server *net.UDPConn) *net.UDPAddr {
	s.Helper()
	seen, _ := s.arrives(client, server, server.LocalAddr(), 1).(*net.UDPAddr)
	if seen == nil || seen.AddrPort().Addr().Unmap() != s.host().addr || s.arrives(server, client, seen, 1) == nil {
		s.Fatalf("the call came from %v, or had no answer", seen)
	}
	return seen
}

// raw opens a socket that hears a protocol, and sends whole IP packets.
func (s *site) raw(m machine, proto int) (c *net.IPConn) {
	must(s, m.Do(func() (err error) {
		c, err = net.ListenIP(fmt.Sprint("ip4:", proto), nil)
		return err
	}))
	s.Cleanup(func() { c.Close() })
	return c
}

// inject sends IP packets as they are.
func (s *site) inject(m machine, packets ...[]byte) {
	must(s, m.Do(func() error {
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
		defer unix.Close(socket)
		for _, p := range packets {
			err = errors.Join(err, unix.Sendto(socket, p, 0, &unix.SockaddrInet4{Addr: [4]byte(p[dstAt:])}))
		}
		return err
	}))
}

// hears returns the sender and the IP payload of the next packet that has the text.
func hears(c net.PacketConn, text string, wait time.Duration) (net.Addr, []byte) {
	_ = c.SetReadDeadline(time.Now().Add(wait))
	for b := make([]byte, 1<<16); ; {
		if n, from, err := c.ReadFrom(b); err != nil {
			return nil, nil
		} else if bytes.Contains(b[:n], []byte(text)) {
			return from, b[:n]
		}
	}
}

func datagramOf(from machine, port int, to netip.AddrPort) packet.Header {
	return packet.Header{Src: policy.AddrFrom(from.addr), Dst: policy.AddrFrom(to.Addr().Unmap()), Proto: packet.UDP, SrcPort: uint16(port), DstPort: to.Port()}
}

func endOf(c net.Conn) netip.AddrPort { return netip.MustParseAddrPort(c.LocalAddr().String()) }

func (h *testHost) mappings() int { return entries(h.t, h.instance.nat.Mappings) }

func entries(t testing.TB, mappings *ebpf.Map) (n int) {
	var k layout.MappingKey
	var m layout.Mapping
	all := mappings.Iterate()
	for all.Next(unsafe.Pointer(&k), unsafe.Pointer(&m)) {
		n++
	}
	must(t, all.Err())
	return n
}

func (s *site) statistics(m machine, name string) (text string) {
	must(s, m.Do(func() error {
		b, err := os.ReadFile("/proc/thread-self/net/" + name)
		text = string(b)
		return err
	}))
	return text
}

func TestAnAddressesNextOwnerGetsNoMasqueradedFlow(t *testing.T) {
	s := newSite(t)
	server := s.udp(s.world)
	old := s.call(s.udpAt(s.neighbour, 7000), server)
	// The old VM keeps its port, so nothing has been swept.
	next := siteVMs[1]
	next.ID = 9
	s.enforce(1, policy.Op{Kind: policy.PutVM, VM: next})
	heir := s.udpAt(machine{stackVM(t, s.h1.Filter, next), s.neighbour.addr}, 7000)
	if s.passes(server, heir, old) {
		t.Error("the next owner got the old flow's answer")
	}
	s.call(heir, server)
	if s.passes(server, heir, old) {
		t.Error("it got that answer once it had a flow on the same ports")
	}
	s.h1.do(func() error { return namespace.DeleteDevice(device.GateName) })
	_ = s.h1.Unplug(2) // The routes may be gone.
	if n := s.h1.mappings(); n != 1 {
		t.Errorf("the host has %d mappings for one flow", n)
	}
}

func TestAnAnswerToTheHostsAddressOpensNothing(t *testing.T) {
	s := newSite(t)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	seen := s.call(client, server)
	s.enforce(1, policy.Op{Kind: policy.RemoveRule, Group: 1, Rule: allEgress})
	if s.passes(server, client, seen) || s.passes(client, server, server.LocalAddr()) {
		t.Error("the flow goes on with its egress revoked")
	}
	s.enforce(1, addRule(1, allEgress))
	s.call(client, server)
}

func TestAVMMasqueradesOnlyItsShare(t *testing.T) {
	s := newSite(t)
	s.connect(s.near, s.far)
	s.connect(s.world, s.near)
	idle, server := s.connect(s.neighbour, s.world)
	s.reaches(s.near, s.far) // Until ARP is done, the VM holds few packets.
	floodTo := func(from, to int) int {
		var flood [][]byte
		for i := from; i < to; i++ {
			flood = append(flood, datagramOf(s.near, 1+i>>15, netip.AddrPortFrom(s.world.addr, uint16(10_000+i&(1<<15-1)))).Append(nil, nil))
		}
		s.inject(s.near, flood...)
		s.reaches(s.neighbour, s.far) // Meanwhile the last of them arrive.
		return s.h1.mappings() - 1
	}
	began := s.Now()
	if n := floodTo(0, flow.MinRoom/4); n != flow.MinRoom/4 {
		t.Errorf("%d of %d flows are mapped", n, flow.MinRoom/4)
	}
	if n := floodTo(flow.MinRoom/4, flow.MinRoom); n < flow.MinRoom*99/100 {
		t.Errorf("%d of %d flows are mapped", n, flow.MinRoom)
	}
	if n := floodTo(flow.MinRoom, 5*flow.MinRoom); n > 2*flow.MinRoom {
		t.Errorf("%d flows are mapped for a VM whose room has %d places", n, 2*flow.MinRoom)
	}
	// The places are the VM's own. Of what it shares with its neighbours it holds, in use or at rest, no more than it has records.
	shared := 0
	for _, m := range []*ebpf.Map{s.h1.instance.nat.Mappings, s.h1.instance.nat.Resting} {
		for k := range s.allHolders(m) {
			if binary.BigEndian.Uint16(k.Port[:]) < nat.Private.First {
				shared++
			}
		}
	}
	if most := 3 + int(flow.MinRoom*(flow.DatagramIdle+s.Now().Sub(began))/flow.DatagramIdle); shared > most {
		t.Errorf("%d shared ports are held, and the VM may have %d", shared, most)
	}
	refused := func(want uint64, when string) {
		if drops, err := s.h1.Drops(1); err != nil || drops.From[packet.FlowLimit] != want {
			t.Errorf("%s, %d refusals are counted, want %d: %v", when, drops.From[packet.FlowLimit], want, err)
		}
	}
	refused(0, "after a flood of datagrams")
	s.call(s.udp(s.neighbour), s.udp(s.world))
	if tracked, err := s.h1.net.Host.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET); err != nil || len(tracked) > 0 {
		t.Errorf("the host tracks %d flows: %v", len(tracked), err)
	}
	must(t, errors.Join(download(idle, server), s.h1.Unplug(1)))
	if n := s.h1.mappings(); n != 2 {
		t.Errorf("%d flows are mapped for a VM that is gone", n-2)
	}
	stackVM(t, s.h1.Filter, siteVMs[0])
	refused(0, "for the address's next owner")
}

// Each tenant in turn sends to one service from more ports than the host has.
func TestTenantsShareThePortsToOneService(t *testing.T) {
	s := newSite(t)
	resolver := s.udp(s.world)
	first := s.udp(s.neighbour)
	seen := s.call(first, resolver)
	for tenant := id.Tenant(2); tenant < 10; tenant++ {
		send, sink := s.stranger(tenant), s.raw(s.world, packet.UDP)
		for i := range 20 {
			send(60_000+i, endOf(resolver), "quiet")
			if from, _ := hears(sink, "quiet", patience); from == nil {
				t.Fatalf("tenant %d finds no port", tenant)
			}
		}
		for i := range nat.SharedCount {
			send(1+i, endOf(resolver), "")
		}
		s.Settle()
		if tenant == 2 && s.h1.mappings() > 1+nat.SharedCount/2+mostPrivate {
			t.Errorf("one tenant has %d of the ports", s.h1.mappings()-1)
		}
		if s.arrives(resolver, first, seen, 1) == nil {
			t.Error("the first tenant has lost its flow")
		}
	}
}

func TestAMasqueradedFlowLastsAsItsRecordDoes(t *testing.T) {
	s := newSite(t)
	asker, answerer := s.udp(s.neighbour), s.udp(s.world)
	seen := s.call(asker, answerer)
	client, server := s.connect(s.neighbour, s.world)
	must(t, client.(*net.TCPConn).CloseWrite())
	s.h1.do(func() error {
		uplink, err := netlink.LinkByName(namespace.Uplink)
		return errors.Join(err, netlink.LinkSetDown(uplink), netlink.AddrDel(uplink, &netlink.Addr{IPNet: netlink.NewIPNet(s.host().addr.AsSlice())}),
			namespace.Configure(namespace.Uplink, s.host().addr, namespace.HubAddr(1), namespace.HubMAC),
			os.WriteFile("/proc/sys/net/ipv4/conf/"+namespace.Uplink+"/forwarding", []byte("0"), 0))
	})
	must(t, errors.Join(s.hub.Do(func() error { return namespace.AwaitCarrier(namespace.PortOf(s.host().addr)) }), s.h1.wire(s.h1.look)))
	must(t, s.hub.Do(func() error { // The hub forgot its neighbour with the carrier.
		port, err := netlink.LinkByName(namespace.PortOf(s.host().addr))
		return errors.Join(err, netlink.NeighSet(&netlink.Neigh{LinkIndex: port.Attrs().Index, IP: s.host().addr.AsSlice(), HardwareAddr: namespace.UplinkMAC, State: netlink.NUD_PERMANENT}))
	}))
	s.Sleep(flow.DatagramIdle * 3 / 4)
	if s.arrives(answerer, asker, seen, 1) == nil {
		t.Error("a late answer was lost")
	}
	s.Sleep(flow.ConnectionIdle * 3 / 4)
	s.h1.lease(time.Hour)
	must(t, download(client, server))
}

// A router further on may cut the datagrams up, and their pieces then have only this to tell them apart.
func TestNoVMChoosesTheIdentifierOfADatagramThatMayBeCut(t *testing.T) {
	s := newSite(t)
	server := s.udp(s.world)
	s.call(s.udp(s.neighbour), server)
	sink, b, identifiers := s.raw(s.world, packet.UDP), make([]byte, 100), map[uint16]bool{}
	must(t, sink.SetReadDeadline(time.Now().Add(patience)))
	h := datagramOf(s.neighbour, 7000, endOf(server))
	h.IPID = 77
	for range 4 {
		s.inject(s.neighbour, h.Append(nil, nil))
		_, _, _, _, err := sink.ReadMsgIP(b, nil)
		must(t, err)
		identifiers[binary.BigEndian.Uint16(b[ipIDAt:])] = true
	}
	if len(identifiers) == 1 {
		t.Errorf("each left with %v", identifiers)
	}
}
