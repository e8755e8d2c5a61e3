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

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/masquerade"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// These tests are of what masqueraded flows share with the host: its address, its sockets, its containers and its firewall.

const esp = 50

func (s *site) sendESP(from, to machine, text string) {
	s.inject(from, packet.Header{Src: policy.AddrFrom(from.addr), Dst: policy.AddrFrom(to.addr), Proto: esp}.Append(nil, []byte(text)))
}

// hearsFirst requires that the next packet on a socket has the text. So what was sent to it before that has not come.
func (s *site) hearsFirst(c net.PacketConn, text string) {
	s.Helper()
	if _, got := hears(c, "", patience); !strings.Contains(string(got), text) {
		s.Errorf("%s got %.40q, want %q", c.LocalAddr(), got, text)
	}
}

func (s *site) send(from *net.UDPConn, to net.Addr, text string) {
	s.Helper()
	_, err := from.WriteTo([]byte(text), to)
	must(s, err)
}

// faults looks at the first host afresh.
func (s *site) faults() string {
	must(s, s.h1.wire(func() error {
		s.h1.uplinks.ListedAt = time.Time{}
		return s.h1.look()
	}))
	state, err := s.h1.State()
	must(s, err)
	return strings.Join(state.Faults, "\n")
}

func (s *site) dropsOf(vm id.VM) packet.Drops {
	drops, err := s.h1.Drops(vm)
	must(s, err)
	return drops
}

// addTable gives the first host a table of its operator's, with one chain.
func (s *site) addTable(name string, kind nftables.ChainType, at *nftables.ChainHook, priority *nftables.ChainPriority, rules ...[]expr.Any) {
	s.h1.do(func() error {
		var conn nftables.Conn
		table := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: name})
		chain := conn.AddChain(&nftables.Chain{Table: table, Name: "own", Type: kind, Hooknum: at, Priority: priority})
		for _, each := range rules {
			conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: each})
		}
		return conn.Flush()
	})
}

// masqueradeFrom is the rule "ip saddr source masquerade".
func masqueradeFrom(source netip.Addr) []expr.Any {
	const srcAt = 12
	return []expr.Any{&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: srcAt, Len: 4}, &expr.Cmp{Register: 1, Data: source.AsSlice()}, &expr.Masq{}}
}

// addContainer gives the first host a machine that it masquerades by tracking, as Docker does.
func (s *site) addContainer() machine {
	box := machine{newNet(s), netip.MustParseAddr("172.17.0.2")}
	s.addTable("containers", nftables.ChainTypeNAT, nftables.ChainHookPostrouting, nftables.ChainPriorityNATSource, masqueradeFrom(box.addr))
	s.wireTo(box, "box", "172.17.0.1/16")
	must(s, box.Do(func() error { return netlink.RouteAdd(&netlink.Route{Gw: net.IPv4(172, 17, 0, 1)}) }))
	s.set("ipv4/ip_forward", "1")
	return box
}

func TestMasqueradingNeedsNeitherTheAgentNorTheRules(t *testing.T) {
	s := newSite(t)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	seen := s.call(client, server)
	caller, called := s.connect(s.neighbour, s.world)
	must(t, s.h1.Close())
	s.h1.do(flushRuleset)
	if now := s.call(client, server); now.String() != seen.String() {
		t.Errorf("the flow moved from %s to %s", seen, now)
	}
	s.call(s.udp(s.neighbour), server)
	must(t, errors.Join(download(caller, called), download(s.connect(s.neighbour, s.world))))
	s.h1.open()
	must(t, download(caller, called))
}

func TestAHostsSocketOnAMasqueradingPortGetsNothingAndIsNamed(t *testing.T) {
	s := newSite(t)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	seen := s.call(client, server)
	if faults := s.faults(); faults != "" {
		t.Errorf("a sound host has the faults %q", faults)
	}
	hosts := s.udpAt(s.host(), seen.Port)
	s.send(hosts, server.LocalAddr(), "the host's")
	s.send(client, server.LocalAddr(), "the VM's")
	s.hearsFirst(server, "the VM's")
	s.send(server, seen, "an answer")
	s.hearsFirst(client, "an answer")
	s.send(s.udp(s.host()), seen, "from the host itself")
	s.hearsFirst(hosts, "from the host itself")
	want := fmt.Sprint("--host-ports ", seen.Port, ",")
	var foreseen []string
	s.h1.do(func() (err error) {
		foreseen, err = masquerade.Check(s.h1.cfg.NAT)
		return err
	})
	if faults := s.faults(); !strings.Contains(faults, want) || !slices.Equal(foreseen, []string{faults}) {
		t.Errorf("the faults are %q, and were foreseen as %q", faults, foreseen)
	}

	s.h1.config.NAT.HostPorts = []nat.Ports{{First: uint16(seen.Port), Last: uint16(seen.Port)}}
	s.h1.restart()
	s.send(server, seen, "for the host")
	s.hearsFirst(hosts, "for the host")
	s.call(hosts, server)
	if s.call(client, server).Port == seen.Port || s.faults() != "" {
		t.Errorf("the VM's flow has stayed on the host's port, or there are faults: %s", s.faults())
	}
}

// Another host takes every port of the masquerading ranges for a VM's, and so lets a floating address answer it.
func TestAFloatingAddressReachesNoPortThatTheHostKeeps(t *testing.T) {
	s := newSite(t)
	server := s.udp(s.world)
	kept := s.call(s.udp(s.neighbour), server)
	s.h1.config.NAT.HostPorts = []nat.Ports{{First: uint16(kept.Port), Last: uint16(kept.Port)}}
	s.h1.restart()
	hosts := s.udpAt(s.host(), kept.Port)
	for _, pools := range [][]policy.Prefix{{{Addr: policy.AddrFrom(s.world.addr), Bits: 32}}, nil} {
		u := s.snapshot(s.h2.Tunnel())
		u.Network.Pools, u.Network.Floating = append(u.Network.Pools, pools...), pools
		must(t, s.h1.Apply(u))
		s.send(server, kept, fmt.Sprint("floating: ", pools != nil))
	}
	s.hearsFirst(hosts, "floating: false")
}

func TestNoVMIsGivenAPortThatTheHostKeeps(t *testing.T) {
	s := newSite(t)
	s.h1.config.NAT.HostPorts = []nat.Ports{{First: nat.Shared.First + 100, Last: nat.Shared.Last}, {First: nat.Private.First, Last: nat.Private.Last - 2000}}
	s.h1.restart()
	server := s.udp(s.world)
	s.spendAllowance(1)
	for range mostPrivate {
		if port := s.call(s.udp(s.neighbour), server).Port; port <= int(nat.Private.Last-2000) {
			t.Fatalf("a VM was given port %d", port)
		}
	}
}

// The VM sends first, and the host has no socket at that time.
func TestAPacketWithNoPortsIsAlwaysTheHosts(t *testing.T) {
	s := newSite(t)
	vms, peer := s.raw(s.near, esp), s.raw(s.world, esp)
	s.sendESP(s.near, s.world, "the VM's")
	s.call(s.udp(s.near), s.udp(s.world))
	own := s.raw(s.host(), esp)
	s.sendESP(s.host(), s.world, "the host's")
	s.hearsFirst(peer, "the host's")
	s.sendESP(s.world, s.host(), "for the host")
	s.hearsFirst(own, "for the host")
	s.sendESP(s.world, s.near, "for the VM's own address")
	s.hearsFirst(vms, "for the VM's own address")
	if n := s.dropsOf(1).From[packet.NeedsFloating]; n != 1 {
		t.Errorf("%d packets are counted as needing a floating address", n)
	}
}

func (s *site) ping(from machine, identifiers int, first uint16) {
	s.Helper()
	replies := s.raw(from, packet.ICMP)
	defer replies.Close()
	for i := range uint16(identifiers) {
		h := packet.Header{Src: policy.AddrFrom(from.addr), Dst: policy.AddrFrom(s.world.addr), Proto: packet.ICMP, Type: packet.EchoRequest, EchoID: first + i}
		s.inject(from, h.Append(nil, []byte("echo")))
		if _, reply := hears(replies, "echo", patience); reply == nil || binary.BigEndian.Uint16(reply[4:]) != h.EchoID {
			s.Fatalf("echo %d from %s had the reply %x", i, from.addr, reply)
		}
	}
}

func TestTheHostAndItsContainersPingWithAnyIdentifier(t *testing.T) {
	s := newSite(t)
	s.ping(s.neighbour, 2000, 1)
	s.ping(s.host(), 300, nat.Shared.First)
	s.ping(s.addContainer(), 300, nat.Shared.First+1000)
	s.ping(s.neighbour, 2000, 1)
}

func TestAContainerSharesTheAddressButNoPort(t *testing.T) {
	s := newSite(t)
	box, client, server := s.addContainer(), s.udp(s.neighbour), s.udp(s.world)
	s.call(s.udp(box), server)
	must(t, errors.Join(download(s.connect(box, s.world)), download(s.connect(s.neighbour, s.world))))
	// Linux would keep the container's port, and the VM would get its answers.
	s.send(s.udpAt(box, s.call(client, server).Port), server.LocalAddr(), "from the VM's port")
	s.send(s.udp(box), server.LocalAddr(), "from another")
	s.hearsFirst(server, "from another")
	tracked, err := s.h1.net.Host.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)
	must(t, err)
	for _, flow := range tracked {
		if !flow.Forward.SrcIP.Equal(box.addr.AsSlice()) {
			t.Errorf("the host tracks %s", flow)
		}
	}
}

func TestAContainerWhosePortIsTakenDrawsUntilItHasOneOfTheHosts(t *testing.T) {
	s := newSite(t)
	box := s.addContainer()
	// The port is one that Linux might have drawn.
	h := packet.Header{Src: policy.AddrFrom(box.addr), Dst: policy.AddrFrom(s.world.addr), Proto: packet.TCP, SrcPort: nat.Shared.First, DstPort: 80, Flags: packet.SYN}
	s.set("netfilter/nf_conntrack_checksum", "0")
	s.inject(box, h.Append(nil, nil))
	s.call(s.udp(box), s.udp(s.world))
	tracked, err := s.h1.net.Host.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)
	must(t, err)
	if len(tracked) != 1 {
		t.Errorf("the host keeps the port for the next SYN: %v", tracked)
	}
}

func TestTheHostsOwnTunnelsSendFromAnyPort(t *testing.T) {
	s := newSite(t)
	const vxlanPort = 8472
	tunnel := &netlink.Vxlan{LinkAttrs: netlink.LinkAttrs{Name: "own"}, VxlanId: 9, Port: vxlanPort, Group: s.world.addr.AsSlice()}
	tunnel.PortLow, tunnel.PortHigh = int(nat.Shared.First), int(nat.Shared.Last)
	s.h1.do(func() error {
		return errors.Join(netlink.LinkAdd(tunnel), namespace.DisableIPv6("own"), netlink.LinkSetARPOff(tunnel), addPrefix("own", "172.18.0.1/24"))
	})
	must(t, s.h1.wire(s.h1.look))
	from, peer, server := s.udpAt(s.host(), int(nat.Shared.First)), s.udpAt(s.world, vxlanPort), s.udp(s.world)
	s.send(from, peer.LocalAddr(), "tunnelled")
	s.hearsFirst(peer, "tunnelled")
	s.send(s.udp(s.host()), &net.UDPAddr{IP: net.IPv4(172, 18, 0, 2), Port: 9}, "through the device")
	s.hearsFirst(peer, "through the device")
	s.send(from, server.LocalAddr(), "from a VM's port")
	s.send(s.udp(s.host()), server.LocalAddr(), "from another")
	s.hearsFirst(server, "from another")
}

// A saved ruleset is loaded after a flush, and masquerades whatever Linux tracks.
func TestNoRuleOfTheOperatorsGivesAVMItsHostsAddress(t *testing.T) {
	s := newFloatingSite(t)
	must(t, s.h1.Close())
	s.h1.do(flushRuleset)
	s.addTable("saved", nftables.ChainTypeNAT, nftables.ChainHookPostrouting, nftables.ChainPriorityNATSource, []expr.Any{&expr.Masq{}})
	server := s.udp(s.world)
	s.send(s.udpAt(s.neighbour, int(nat.Shared.First)), server.LocalAddr(), "as the host, from a masquerading port")
	s.send(s.udp(s.neighbour), server.LocalAddr(), "as the host")
	s.send(s.udp(s.near), server.LocalAddr(), "masqueraded by the gate")
	s.hearsFirst(server, "masqueraded by the gate")
	s.h1.open()
	if seen := s.exchange(s.udp(s.neighbour), server); seen.AddrPort().Addr().Unmap() == s.host().addr {
		t.Error("the VM has its host's address")
	}
}

func TestRefusedAnswersLeaveNoFragmentsInTheHostsQueue(t *testing.T) {
	s := newSite(t)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	seen, large := s.call(client, server), strings.Repeat("x", 8000)
	for range 1000 {
		s.send(server, seen, large)
	}
	s.call(client, server)
	if held := s.statistics(s.host(), "sockstat"); !strings.Contains(held, "FRAG: inuse 0 ") {
		t.Errorf("the host has %s", held)
	}
	refused, err := s.h1.Refusals(siteVMs[1].ID, flow.FirstOutsideLane+flow.Lane(policy.AddrFrom(s.world.addr)%flow.OutsideLanes))
	must(t, err)
	if len(refused.List) != 1 || refused.List[0].Service != endOf(client).Port() {
		t.Errorf("the outsider's lane has %+v, for answers to port %d", refused, endOf(client).Port())
	}
	if own := s.udp(s.host()); s.arrives(server, own, own.LocalAddr(), len(large)) == nil {
		t.Error("the host's own large answer is lost")
	}
}

func TestAHostDoesNotMasqueradeAsAnothersAddress(t *testing.T) {
	s := newSite(t)
	for _, taken := range []policy.Addr{second, s.h2.Tunnel().Addr} {
		s.h1.config.NAT.Addr, s.h1.config.NATIsNamed = taken, true
		s.h1.restart()
		u := s.snapshot(s.h2.Tunnel())
		u.Routes[0].NAT, u.Routes[1].NAT = taken, second
		must(t, s.h1.Apply(u))
		if faults := s.faults(); !strings.HasPrefix(faults, nat.Stopped+"another host has") {
			t.Errorf("as %s, the host has the faults %q", taken, faults)
		}
		server := s.udp(s.world)
		s.send(s.udp(s.neighbour), server.LocalAddr(), "the VM's")
		s.send(s.udp(s.host()), server.LocalAddr(), "the host's")
		s.hearsFirst(server, "the host's")
		if !s.reaches(s.near, s.far) {
			t.Errorf("as %s, the host is cut off from the other", taken)
		}
	}
	s.load(s.h1)
	s.name(second)
	if s.faults() != "" {
		t.Errorf("at an address that is its alone, the host has the faults %q", s.faults())
	}
	u := s.snapshot(s.h2.Tunnel())
	u.Routes[1].NAT = second
	must(t, s.h1.Apply(u))
	s.load(s.h1)
	if !strings.Contains(s.faults(), "was another host's") {
		t.Errorf("once the other has given the address up, the host has the faults %q", s.faults())
	}
}

// The host would answer each segment with a reset.
func TestAConnectionOutlivesTheLossOfItsUplinksPrograms(t *testing.T) {
	s := newSite(t)
	client, server := s.connect(s.neighbour, s.world)
	must(t, s.h1.wire(func() error {
		uplink, err := s.h1.net.Host.LinkByName(namespace.Uplink)
		must(t, errors.Join(err, s.h1.net.Host.QdiscDel(clsact(uplink))))
		_, err = server.Write([]byte("news"))
		must(t, download(s.connect(s.world, s.host()))) // Meanwhile that arrives.
		return errors.Join(err, s.h1.look())
	}))
	must(t, download(client, server))
}

func TestTheTunnelKeepsOffTheMasqueradingPorts(t *testing.T) {
	s := newSite(t)
	s.h1.do(func() error {
		return os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", fmt.Append(nil, nat.Shared.First-100, nat.Shared.Last), 0)
	})
	for range 20 {
		if !s.reaches(s.near, s.far) {
			t.Fatal("a flow between hosts is lost")
		}
		s.call(s.udp(s.host()), s.udp(s.world))
	}
}

// The VM has closed the port that the outside answers to.
func TestAnErrorQuotesTheHeaderThatWasSent(t *testing.T) {
	const icmpLen, text = 8, "too late"
	s := newSite(t)
	for _, size := range []int{0, 1472} {
		client, server, errs := s.udp(s.neighbour), s.udp(s.world), s.raw(s.world, int(packet.ICMP))
		seen := s.call(client, server)
		must(t, client.Close())
		s.send(server, seen, fmt.Sprintf("%-*s", size, text))
		_, message := hears(errs, text, patience)
		if message == nil {
			t.Fatal("no error came")
		}
		sum := 0
		for i := icmpLen; i < icmpLen+program.IPLen; i += 2 {
			sum += int(binary.BigEndian.Uint16(message[i:]))
		}
		if sum%0xffff != 0 || device.AddrOf(message[icmpLen+dstAt:][:4]).IP() != s.host().addr || int(binary.BigEndian.Uint16(message[icmpLen+program.IPLen+2:])) != seen.Port {
			t.Errorf("the error quotes %x, for a packet to %s", message[icmpLen:][:program.IPLen+4], seen)
		}
	}
}

func TestPortsRestWhenTheKernelsStateIsReplaced(t *testing.T) {
	for name, lose := range map[string]func(*site){
		"another format": func(s *site) { s.h1.instance.state.Format++ },
		"no pins": func(s *site) {
			must(s, s.h1.wire(func() error { return unix.Unmount(s.h1.instance.dir, unix.MNT_DETACH) }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			server := s.udp(s.world)
			for range 100 {
				s.call(s.udp(s.neighbour), server)
				s.call(s.udp(s.near), server)
			}
			old := s.holders(s.h1.instance.nat.Mappings, endOf(server))
			must(t, s.h1.Unplug(1)) // Its ports are at rest already.
			lose(s)
			s.h1.restart()
			s.load(s.h1)
			s.flood(2, endOf(server), 8000)
			now := s.holders(s.h1.instance.nat.Mappings, endOf(server))
			for k := range now {
				if old[k] != 0 {
					t.Fatal("another tenant has the port")
				}
			}
			if len(old) != 200 || len(now) < 7000 {
				t.Errorf("%d flows had ports before, and %d after", len(old), len(now))
			}
		})
	}
}

func TestAnAddressThatWasAnotherHostsRestsFirst(t *testing.T) {
	s := newSite(t)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	earlier := s.call(client, server)
	s.routeSecond()
	s.h1.config.NAT.Addr, s.h1.config.NATIsNamed = second, true
	s.h1.restart()
	closed := func(when string) {
		s.send(s.udp(s.neighbour), server.LocalAddr(), when)
		s.send(s.udp(s.host()), server.LocalAddr(), "the host's")
		s.hearsFirst(server, "the host's")
		s.send(server, &net.UDPAddr{IP: second.IP().AsSlice(), Port: earlier.Port}, "for the last host's tenant, "+when)
		s.send(s.udp(s.near), client.LocalAddr(), "a neighbour's")
		s.hearsFirst(client, "a neighbour's")
	}
	closed("before the join")
	u := s.snapshot(s.h2.Tunnel())
	u.Routes[0].RestsFor = policy.Tag(s.h1.instance.state.Token)
	must(t, s.h1.Apply(u))
	s.Sleep(nat.Rest - time.Minute)
	s.h1.restart()
	closed("during the rest")
	if faults := s.faults(); !strings.Contains(faults, "was another host's") {
		t.Errorf("the host has the faults %q", faults)
	}
	s.Sleep(2 * time.Minute)
	if seen := s.exchange(s.udp(s.neighbour), server); device.AddrOf(seen.IP) != second || s.faults() != "" {
		t.Errorf("after the rest a call comes from %s, and the host has the faults %q", seen, s.faults())
	}
}

var second = policy.AddrFrom(netip.MustParseAddr("198.18.5.1"))

func (s *site) routeSecond() {
	must(s, s.hub.Do(func() error {
		return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(second.IP().AsSlice()), Gw: s.host().addr.AsSlice()})
	}))
}

func TestNoRuleOfTheOperatorsGivesAVMItsHostsAddressBesideASecond(t *testing.T) {
	s := newFloatingSite(t)
	s.h1.config.NAT.Addr, s.h1.config.NATIsNamed = second, true
	s.h1.restart()
	head := s.h1.instance.tables.Held.Head
	must(t, s.h1.Apply(&policy.Update{Epoch: 1, From: head, To: head + 1, Routes: []policy.Route{s.h1.route()}}))
	must(t, s.h1.Close())
	s.h1.do(flushRuleset)
	s.addTable("saved", nftables.ChainTypeNAT, nftables.ChainHookPostrouting, nftables.ChainPriorityNATSource, []expr.Any{&expr.Masq{}})
	server := s.udp(s.world)
	s.send(s.udp(s.neighbour), server.LocalAddr(), "a floating VM's")
	s.send(s.udp(s.near), server.LocalAddr(), "a masqueraded VM's")
	s.send(s.udp(s.host()), server.LocalAddr(), "the host's")
	s.hearsFirst(server, "the host's")
	s.h1.open()
	s.send(s.udp(s.near), server.LocalAddr(), "after the repair")
	s.hearsFirst(server, "after the repair")
}

// collidingFlows gives a container's sockets whose ports the host is using towards the same server.
func (s *site) collidingFlows(box machine, server *net.UDPConn) (flows []*net.UDPConn) {
	const first, count = 40_000, 60
	for port := first; port < first+count; port++ {
		s.send(s.udpAt(s.host(), port), server.LocalAddr(), "the host's")
		s.hearsFirst(server, "the host's")
		flows = append(flows, s.udpAt(box, port))
	}
	return flows
}

// losesADatagram sends one, and then a marker from a flow that works.
func (s *site) losesADatagram(from, working, server *net.UDPConn) bool {
	s.send(from, server.LocalAddr(), "the container's")
	s.send(working, server.LocalAddr(), "the next")
	if _, first := hears(server, "", patience); string(first) == "the next" {
		return true
	}
	s.hearsFirst(server, "the next")
	return false
}

// The socket is on a port that no VM is using.
func TestKnownAHostsServiceOnAMasqueradingPortIsCutOff(t *testing.T) {
	s := newSite(t)
	client := s.udp(s.world)
	known.Issue(t, s.losesADatagram(s.udpAt(s.host(), 27017), s.udpAt(s.host(), 50_000), client))
}

func TestKnownAContainerLosesThePacketThatLinuxGivesAMasqueradingPort(t *testing.T) {
	s := newSite(t)
	box, server := s.addContainer(), s.udp(s.world)
	working := s.udpAt(box, 50_000)
	s.call(working, server)
	known.Issue(t, slices.ContainsFunc(s.collidingFlows(box, server), func(flow *net.UDPConn) bool { return s.losesADatagram(flow, working, server) }))
}

func TestAContainersDatagramsDrawUntilTheyHaveAPortOfTheHosts(t *testing.T) {
	const mostDraws = 30 // Three draws in ten fail.
	s := newSite(t)
	box, server := s.addContainer(), s.udp(s.world)
	working := s.udpAt(box, 50_000)
	s.call(working, server)
	for _, flow := range s.collidingFlows(box, server) {
		for draws := 1; s.losesADatagram(flow, working, server); draws++ {
			if draws == mostDraws {
				t.Fatalf("the flow from %s is lost", flow.LocalAddr())
			}
		}
		s.call(flow, server)
	}
}

// Release 0.3.0 had Linux track and masquerade VMs' flows, in the table that 0.3.1 went on to use.
func TestAnOlderReleasesRulesAndTrackedFlowsGo(t *testing.T) {
	s := newSite(t)
	must(t, s.h1.Close())
	tuple := func(src netip.Addr, srcPort uint16, dst netip.Addr, dstPort uint16) netlink.IPTuple {
		return netlink.IPTuple{Protocol: packet.UDP, SrcIP: src.AsSlice(), SrcPort: srcPort, DstIP: dst.AsSlice(), DstPort: dstPort}
	}
	s.h1.do(func() (err error) {
		for i, from := range []netip.Addr{s.neighbour.addr, netip.MustParseAddr("172.17.0.2")} {
			port := nat.Shared.First + uint16(i)
			err = errors.Join(err, netlink.ConntrackCreate(netlink.ConntrackTable, unix.AF_INET, &netlink.ConntrackFlow{
				FamilyType: unix.AF_INET, TimeOut: 600, Forward: tuple(from, port, s.world.addr, 53), Reverse: tuple(s.world.addr, 53, s.host().addr, port),
			}))
		}
		var conn nftables.Conn
		conn.AddChain(&nftables.Chain{Table: conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade_nat"}), Name: "masquerade"})
		return errors.Join(err, conn.Flush())
	})
	s.h1.open()
	s.h1.do(func() error {
		tables, err := new(nftables.Conn).ListTables()
		tracked, listErr := netlink.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)
		if len(tables) != 1 || tables[0].Name != "palisade_host" || len(tracked) != 1 || tracked[0].Forward.SrcIP.Equal(s.neighbour.addr.AsSlice()) {
			t.Errorf("the host has %d tables, and tracks %v", len(tables), tracked)
		}
		return errors.Join(err, listErr)
	})
	if n := entries(t, s.h1.instance.nat.Resting); n != 1 {
		t.Errorf("%d ports rest", n)
	}
}
