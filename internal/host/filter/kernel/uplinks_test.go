package kernel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/masquerade"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// These tests are of the ways in which operators connect a host. Each host checks its packets' sources strictly.

func addPrefix(device, prefix string) error {
	link, err := namespace.Up(device)
	addr, parseErr := netlink.ParseAddr(prefix)
	if err = errors.Join(err, parseErr); err != nil {
		return err
	}
	return netlink.AddrAdd(link, addr)
}

// wireTo joins the first host to a machine by a new pair of devices. The host's end has this address and network.
func (s *site) wireTo(m machine, name, prefix string) {
	own := netip.MustParsePrefix(prefix)
	s.h1.do(func() error {
		return errors.Join(namespace.Link(namespace.End{Name: name}, namespace.End{Name: name}, m.Net, 1500), addPrefix(name, prefix))
	})
	must(s, m.Do(func() error {
		return errors.Join(addPrefix(name, netip.PrefixFrom(m.addr, own.Bits()).String()), namespace.AwaitCarrier(name))
	}))
	s.h1.do(func() error { return namespace.AwaitCarrier(name) })
	must(s, s.h1.wire(s.h1.look))
}

// masqueradesAs requires that TCP and the largest whole datagrams pass both ways, and that errors do.
func (s *site) masqueradesAs(addr netip.Addr, peer machine) {
	s.Helper()
	client, server := s.udp(s.neighbour), s.udp(peer)
	var seen net.Addr
	for _, size := range []int{1, 1422, 1423, 1472} {
		seen = s.arrives(client, server, server.LocalAddr(), size)
		if seen == nil || seen.(*net.UDPAddr).AddrPort().Addr().Unmap() != addr || s.arrives(server, client, seen, size) == nil {
			s.Fatalf("%d bytes came from %v, or had no answer", size, seen)
		}
	}
	caller, called := s.connect(s.neighbour, peer)
	must(s, errors.Join(download(caller, called), download(called, caller), server.Close()))
	for want, ttl := range map[error]int{unix.ECONNREFUSED: 64, unix.EHOSTUNREACH: 1} {
		if err := s.errorFor(endOf(server), ttl, 1); !errors.Is(err, want) {
			s.Errorf("a datagram with the TTL %d gave %v, want %v", ttl, err, want)
		}
	}
}

// errorFor is the error that neighbour hears about a datagram.
func (s *site) errorFor(to netip.AddrPort, ttl, size int) error {
	c := s.udp(s.neighbour)
	raw, err := c.SyscallConn()
	must(s, err)
	must(s, raw.Control(func(fd uintptr) {
		must(s, errors.Join(unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_TTL, ttl), unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_RECVERR, 1)))
	}))
	_, err = c.WriteToUDPAddrPort(make([]byte, size), to)
	must(s, errors.Join(err, c.SetReadDeadline(time.Now().Add(patience))))
	_, err = c.Read(make([]byte, 1))
	return err
}

func TestAPlainUplinkMasquerades(t *testing.T) {
	s := newSite(t)
	s.masqueradesAs(s.host().addr, s.world)
}

// moveAddress gives the first host's address and route to a device that has its uplink as a port.
func (s *site) moveAddress(master netlink.Link) {
	s.h1.do(func() error {
		uplink, err := netlink.LinkByName(namespace.Uplink)
		if err != nil {
			return err
		}
		name := master.Attrs().Name
		return errors.Join(netlink.AddrDel(uplink, &netlink.Addr{IPNet: netlink.NewIPNet(s.host().addr.AsSlice())}),
			netlink.LinkSetDown(uplink), netlink.LinkSetMaster(uplink, master), netlink.LinkSetUp(uplink),
			namespace.Configure(name, s.host().addr, namespace.HubAddr(1), namespace.HubMAC), namespace.AwaitCarrier(name))
	})
	must(s, s.hub.Do(func() error { // The hub forgot its neighbour with the carrier.
		port, err := netlink.LinkByName(namespace.PortOf(s.host().addr))
		return errors.Join(err, namespace.AwaitCarrier(port.Attrs().Name),
			netlink.NeighSet(&netlink.Neigh{LinkIndex: port.Attrs().Index, IP: s.host().addr.AsSlice(), HardwareAddr: namespace.UplinkMAC, State: netlink.NUD_PERMANENT}))
	}))
	s.h1.restart()
}

// addDevice skips the test if the kernel lacks the kind.
func (s *site) addDevice(link netlink.Link) {
	err := s.h1.netns.Do(func() error { return netlink.LinkAdd(link) })
	if errors.Is(err, unix.EOPNOTSUPP) {
		s.Skipf("this kernel has no %s devices", link.Type())
	}
	must(s, err)
}

func TestABondedUplinkMasquerades(t *testing.T) {
	s := newSite(t)
	bond := netlink.NewLinkBond(netlink.LinkAttrs{Name: "bond0", HardwareAddr: namespace.UplinkMAC})
	s.addDevice(bond)
	s.moveAddress(bond)
	s.masqueradesAs(s.host().addr, s.world)
}

// With br_netfilter, a host that tracks flows puts fragments together before the bridge's own device has them.
func TestABridgedUplinkMasquerades(t *testing.T) {
	s := newSite(t)
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "br0", HardwareAddr: namespace.UplinkMAC}}
	s.addDevice(bridge)
	s.moveAddress(bridge)
	s.addContainer()
	if err := s.h1.netns.Do(func() error { return device.RaiseSetting("bridge/bridge-nf-call-iptables", 1) }); !errors.Is(err, os.ErrNotExist) {
		must(t, err)
	}
	s.masqueradesAs(s.host().addr, s.world)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	seen := s.call(client, server)
	s.send(server, seen, strings.Repeat("in pieces", 300))
	s.send(server, seen, "whole")
	s.hearsFirst(client, "whole")
}

// The host's address is on another device, as with BGP on unnumbered links.
func TestAnUplinkWithNoAddressMasquerades(t *testing.T) {
	s := newSite(t)
	s.h1.do(func() error {
		uplink, err := netlink.LinkByName(namespace.Uplink)
		if err != nil {
			return err
		}
		hub, device := namespace.HubAddr(1).AsSlice(), uplink.Attrs().Index
		return errors.Join(addPrefix("lo", s.host().addr.String()+"/32"), netlink.AddrDel(uplink, &netlink.Addr{IPNet: netlink.NewIPNet(s.host().addr.AsSlice())}),
			netlink.NeighSet(&netlink.Neigh{LinkIndex: device, IP: hub, HardwareAddr: namespace.HubMAC, State: netlink.NUD_PERMANENT}),
			netlink.RouteReplace(&netlink.Route{LinkIndex: device, Gw: hub, Flags: unix.RTNH_F_ONLINK}))
	})
	s.h1.restart()
	s.masqueradesAs(s.host().addr, s.world)
}

// The packets of PPP and of most VPNs have no Ethernet header.
func TestAnUplinkWithNoLinkLayerMasquerades(t *testing.T) {
	s := newSite(t)
	peer := machine{newNet(t), netip.MustParseAddr("192.0.2.1")}
	var ends []*os.File
	for _, m := range []machine{{s.h1.netns, netip.MustParseAddr("192.0.2.2")}, peer} {
		must(t, m.Do(func() error {
			tun := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: "tun0"}, Mode: netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true}
			if err := netlink.LinkAdd(tun); err != nil {
				return err
			}
			ends = append(ends, tun.Fds[0])
			t.Cleanup(func() { tun.Fds[0].Close() })
			return addPrefix(tun.Name, m.addr.String()+"/24")
		}))
	}
	for i, from := range ends {
		go func() {
			for b := make([]byte, 2048); ; {
				n, err := from.Read(b)
				if err != nil {
					return
				}
				_, _ = ends[1-i].Write(b[:n]) // A lost packet fails the test.
			}
		}()
	}
	must(t, errors.Join(s.h1.wire(s.h1.look), peer.Do(func() error { return netlink.RouteAdd(&netlink.Route{Gw: net.IPv4(192, 0, 2, 2)}) })))
	s.masqueradesAs(s.host().addr, peer)
}

// The host's route hashes on ports, and a mark then picks one uplink. Neither changes the address, nor does a new one.
func TestTwoUplinksMasqueradeAsOneAddress(t *testing.T) {
	const mark, marked = 7, 100
	s := newSite(t)
	router := newNet(t)
	peer := machine{router, netip.MustParseAddr("203.0.113.1")}
	there, back := &netlink.Route{Dst: netlink.NewIPNet(peer.addr.AsSlice())}, &netlink.Route{Dst: netlink.NewIPNet(s.host().addr.AsSlice())}
	for n := range byte(2) {
		s.wireTo(machine{router, netip.AddrFrom4([4]byte{192, 0, 2 + n, 1})}, fmt.Sprint("up", n), fmt.Sprintf("192.0.%d.2/24", 2+n))
		there.MultiPath = append(there.MultiPath, &netlink.NexthopInfo{Gw: net.IPv4(192, 0, 2+n, 1)})
		back.MultiPath = append(back.MultiPath, &netlink.NexthopInfo{Gw: net.IPv4(192, 0, 2+n, 2)})
	}
	hashOnPorts := func() error { return device.RaiseSetting("ipv4/fib_multipath_hash_policy", 1) }
	must(t, router.Do(func() error {
		return errors.Join(hashOnPorts(), os.WriteFile("/proc/sys/net/ipv4/icmp_ratemask", []byte("0"), 0), addPrefix("lo", peer.addr.String()+"/32"), netlink.RouteAdd(back))
	}))
	s.h1.do(func() error { return errors.Join(hashOnPorts(), netlink.RouteAdd(there)) })
	for range 10 {
		s.masqueradesAs(s.host().addr, peer)
	}

	client, server := s.udp(s.neighbour), s.udp(peer)
	before := s.call(client, server)
	s.h1.do(func() error {
		byMark := netlink.NewRule()
		byMark.Mark, byMark.Table = mark, marked
		err := errors.Join(netlink.RuleAdd(byMark), netlink.RouteAdd(&netlink.Route{Table: marked, Dst: there.Dst, Gw: net.IPv4(192, 0, 3, 1)}), addPrefix("up1", "203.0.113.2/32"))
		for i := range 40 {
			err = errors.Join(err, addPrefix("lo", fmt.Sprintf("192.0.4.%d/32", 1+i)))
		}
		return err
	})
	s.addTable("marks", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, nftables.ChainPriorityMangle, []expr.Any{
		&expr.Meta{Key: expr.MetaKeyIIFNAME, Register: 1}, &expr.Cmp{Register: 1, Data: []byte(device.GateName + "\x00")},
		&expr.Immediate{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, mark)}, &expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: 1},
	})
	must(t, s.h1.wire(s.h1.look))
	if after := s.call(client, server); after.String() != before.String() {
		t.Errorf("the flow moved from %s to %s", before, after)
	}
}

func TestAVMFindsThePathsMTUAndAMissingNeighbour(t *testing.T) {
	s := newSite(t)
	narrow := machine{newNet(t), netip.MustParseAddr("192.0.2.1")}
	s.wireTo(narrow, "narrow", "192.0.2.2/24")
	s.h1.do(func() error {
		link, err := netlink.LinkByName("narrow")
		return errors.Join(err, netlink.LinkSetMTU(link, 1000), os.WriteFile("/proc/sys/net/ipv4/neigh/narrow/retrans_time_ms", []byte("100"), 0))
	})
	must(t, narrow.Do(func() error { return netlink.RouteAdd(&netlink.Route{Gw: net.IPv4(192, 0, 2, 2)}) }))
	client, server := s.connect(s.neighbour, narrow)
	must(t, download(server, client))
	if err := s.errorFor(netip.MustParseAddrPort("192.0.2.9:53"), 64, 1); !errors.Is(err, unix.EHOSTUNREACH) {
		t.Errorf("a call to nobody gave %v", err)
	}
	// The VM now cuts this up, and the uplink cannot carry it whole.
	asker, answerer := s.udp(s.neighbour), s.udp(narrow)
	s.send(asker, answerer.LocalAddr(), strings.Repeat("large", 240))
	s.send(asker, answerer.LocalAddr(), "small")
	s.hearsFirst(answerer, "small")
	if s.dropsOf(2).From[packet.NeedsFloating] != 1 {
		t.Errorf("the VM's drops are %v", s.dropsOf(2).From)
	}

	// A router further on is narrow too.
	must(t, s.hub.Do(func() error {
		port, err := netlink.LinkByName(namespace.PortOf(s.h2.config.Tunnel.Addr()))
		if err != nil {
			return err
		}
		return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(net.IPv4(203, 0, 113, 9)), LinkIndex: port.Attrs().Index, MTU: 1200, MTULock: true})
	}))
	if err := s.errorFor(netip.MustParseAddrPort("203.0.113.9:53"), 64, 1300); !errors.Is(err, unix.EMSGSIZE) {
		t.Errorf("a datagram that is too large for a router gave %v", err)
	}
}

func (s *site) uplinkFilters() (filters []netlink.Filter) {
	h := s.h1.net.Host
	uplink, err := h.LinkByName(namespace.Uplink)
	must(s, err)
	for _, parent := range []uint32{netlink.HANDLE_MIN_INGRESS, netlink.HANDLE_MIN_EGRESS} {
		some, err := h.FilterList(uplink, parent)
		must(s, err)
		filters = append(filters, some...)
	}
	return filters
}

func (s *site) useSecondAddress() netip.Addr {
	s.routeSecond()
	s.name(second)
	return second.IP()
}

func TestASecondAddressSharesNothingWithTheHost(t *testing.T) {
	s := newSite(t)
	s.masqueradesAs(s.useSecondAddress(), s.world)
	s.ping(s.neighbour, 1, 1)
	s.call(s.udpAt(s.host(), int(nat.Shared.First)), s.udp(s.world))
	var programs []string
	for _, f := range s.uplinkFilters() {
		program, err := ebpf.NewProgramFromID(ebpf.ProgramID(f.(*netlink.BpfFilter).Id))
		must(t, err)
		info, err := program.Info()
		must(t, errors.Join(err, program.Close()))
		programs = append(programs, info.Name)
	}
	if faults := s.faults(); !slices.Equal(programs, []string{"palisade_float", "palisade_out"}) || faults != "" {
		t.Errorf("the uplink has the programs %q, and the host the faults %q", programs, faults)
	}
}

func TestStrictSourceChecksPassACallFromAnAddressThatTheHostRoutesToo(t *testing.T) {
	t.Parallel()
	t.Run("shared address", func(t *testing.T) { newSite(t).callFromAMovingNeighbour() })
	t.Run("second address", func(t *testing.T) {
		s := newSite(t)
		s.useSecondAddress()
		s.callFromAMovingNeighbour()
	})
}

// callFromAMovingNeighbour has the world play the other host of a live move.
func (s *site) callFromAMovingNeighbour() {
	t := s.T
	called, moving := siteVMs[0], siteVMs[1]
	moving.Second = 2
	called.Floating, moving.Floating = filtertest.FloatingPool.Addr+1, filtertest.FloatingPool.Addr+2
	must(t, s.hub.Do(func() error {
		return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(called.Floating.IP().AsSlice()), Gw: s.h1.config.Tunnel.Addr().AsSlice()})
	}))
	server := s.udp(s.near)
	call := packet.Header{Src: moving.Floating, Dst: called.Floating, Proto: packet.UDP, SrcPort: 7, DstPort: endOf(server).Port()}
	pools := []policy.Prefix{filtertest.Pool, filtertest.FloatingPool}
	must(t, s.h1.Apply(&policy.Update{Epoch: 1, From: 1, To: 1, Network: &policy.Network{Pools: pools, Floating: pools[1:]}}))
	s.enforce(1, policy.Op{Kind: policy.PutVM, VM: called}, policy.Op{Kind: policy.PutVM, VM: moving})
	s.inject(s.world, (&packet.Packet{Header: call, Bytes: call.Append(nil, []byte("call"))}).Wrapped(0))
	s.hearsFirst(server, "call")
}

func TestAPlainIngressQdiscStopsMasqueradingAndIsNamed(t *testing.T) {
	s := newSite(t)
	var foreseen []string
	must(t, s.h1.wire(func() error {
		s.h1.do(func() error {
			uplink, err := netlink.LinkByName(namespace.Uplink)
			must(t, errors.Join(err, netlink.QdiscDel(clsact(uplink)), netlink.QdiscAdd(&netlink.Ingress{QdiscAttrs: *clsact(uplink).Attrs()})))
			foreseen, err = masquerade.Check(s.h1.cfg.NAT)
			return err
		})
		return nil
	}))
	const want = "eth0 has a plain ingress qdisc"
	if faults := s.faults(); !strings.Contains(faults, want) || len(foreseen) != 1 || !strings.Contains(foreseen[0], want) {
		t.Errorf("the faults are %q, and were foreseen as %q", faults, foreseen)
	}
	server := s.udp(s.world)
	s.send(s.udp(s.neighbour), server.LocalAddr(), "the VM's")
	s.send(s.udp(s.host()), server.LocalAddr(), "the host's")
	if !s.reaches(s.neighbour, s.far) || s.dropsOf(2).From[packet.NoRoute] != 1 {
		t.Errorf("the VM is cut off from others, or its drops are %v", s.dropsOf(2).From)
	}
	s.hearsFirst(server, "the host's")
	uplink, err := s.h1.net.Host.LinkByName(namespace.Uplink)
	must(t, errors.Join(err, s.h1.net.Host.QdiscDel(&netlink.Ingress{QdiscAttrs: *clsact(uplink).Attrs()})))
	if faults := s.faults(); faults != "" {
		t.Errorf("without the qdisc the faults are %q", faults)
	}
	s.masqueradesAs(s.host().addr, s.world)
}

// The operator's filter drops all that arrives, and stays.
func TestAnUplinksOtherFiltersStillRun(t *testing.T) {
	s := newSite(t)
	dropper, err := s.h1.instance.Load("dropper", bpf.OwnLicence, asm.Instructions{asm.Mov.Imm(asm.R0, 2), asm.Return()})
	must(t, err)
	uplink, err := s.h1.net.Host.LinkByName(namespace.Uplink)
	must(t, err)
	own := &netlink.BpfFilter{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: uplink.Attrs().Index, Parent: netlink.HANDLE_MIN_INGRESS, Handle: 1, Priority: 2, Protocol: unix.ETH_P_ALL},
		Fd:          dropper.FD(), DirectAction: true,
	}
	must(t, s.h1.net.Host.FilterAdd(own))
	s.h1.restart()
	client, server, hosts := s.udp(s.neighbour), s.udp(s.world), s.udp(s.host())
	s.send(server, hosts.LocalAddr(), "filtered")
	s.call(client, server)
	must(t, s.h1.net.Host.FilterDel(own))
	s.send(server, hosts.LocalAddr(), "unfiltered")
	if _, got := hears(hosts, "", patience); string(got) != "unfiltered" {
		t.Errorf("the host got %q", got)
	}
}
