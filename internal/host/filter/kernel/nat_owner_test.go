package kernel

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// These tests are of packets that look like a masqueraded VM's, and are another's.

func TestAnUnreachableGoesOnlyToWhomItQuotes(t *testing.T) {
	for _, source := range []string{"203.0.113.1", "192.0.2.9"} {
		t.Run(source, func(t *testing.T) {
			s := newSite(t)
			nobody := machine{addr: netip.MustParseAddr("203.0.113.9")}
			s.h1.do(func() error {
				err := netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "lan"}, PeerName: "empty"})
				_, upErr := namespace.Up("empty")
				return errors.Join(err, upErr)
			})
			s.addAddress("lo", "192.0.2.9/32")
			s.addAddress("lan", "203.0.113.1/24")
			s.h1.do(func() error {
				lan, err := netlink.LinkByName("lan")
				if err != nil {
					return err
				}
				return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(nobody.addr.AsSlice()), LinkIndex: lan.Attrs().Index, Scope: netlink.SCOPE_LINK})
			})
			s.call(s.udp(s.neighbour), s.udp(s.world))
			const icmp = 1
			reports := s.raw(s.host(), icmp)
			s.sendESP(s.neighbour, nobody, "the VM's")
			s.sendESP(machine{s.h1.netns, netip.MustParseAddr(source)}, nobody, "the host's")
			if from, _ := hears(reports, "the host's", patience); from == nil {
				t.Error("the report on the host's packet went elsewhere")
			}
		})
	}
}

func TestTheHostKeepsAStreamThatItOnlyReceives(t *testing.T) {
	s := newSite(t)
	hostGets, peer := s.watchESP(), s.raw(s.world, esp)
	streams := func() {
		if !hostGets("news") {
			t.Fatal("the host has lost its stream")
		}
	}
	streams()
	s.sendESP(s.neighbour, s.world, "the VM's")
	hears(peer, "the VM's", patience)
	streams()
	s.h1.loseEachTable(streams)
}

func TestTheUpgradeLeavesTheHostItsConnectionFromAnotherAddress(t *testing.T) {
	s := newSite(t)
	second := namespace.HubAddr(77)
	s.addAddress("lo", second.String()+"/32")
	must(t, s.hub.Do(func() error {
		return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(second.AsSlice()), Gw: s.host().addr.AsSlice()})
	}))
	s.leaveAsRelease030()
	client, server := s.connect(s.neighbour, s.world)
	var listener net.Listener
	must(t, s.world.Do(func() (err error) {
		listener, err = net.Listen("tcp4", server.LocalAddr().String())
		return err
	}))
	defer listener.Close()
	var own net.Conn
	must(t, s.host().Do(func() (err error) {
		from := &net.TCPAddr{IP: second.AsSlice(), Port: server.RemoteAddr().(*net.TCPAddr).Port}
		own, err = (&net.Dialer{LocalAddr: from, Timeout: patience}).Dial("tcp4", server.LocalAddr().String())
		return err
	}))
	defer own.Close()
	served, err := listener.Accept()
	must(t, err)
	defer served.Close()
	s.upgrade()
	s.h1.loseEachTable(func() { must(t, errors.Join(download(own, served), download(client, server))) })
}

// addContainer gives the first host a machine that it masquerades by tracking, as Docker does.
func (s *site) addContainer() machine {
	box := machine{newNet(s), netip.MustParseAddr("172.17.0.2")}
	s.h1.do(func() error {
		var conn nftables.Conn
		table := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "containers"})
		conn.AddRule(&nftables.Rule{Table: table, Exprs: append(inIP(srcAt, 4).is(box.addr.AsSlice()...), &expr.Masq{}), Chain: conn.AddChain(&nftables.Chain{
			Table: table, Name: "leave", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityNATSource,
		})})
		return errors.Join(conn.Flush(), namespace.Link(namespace.End{Name: "box"}, namespace.End{Name: "eth0"}, box.Net, 1500))
	})
	must(s, box.Do(func() error {
		link, err := namespace.Up("eth0")
		return errors.Join(err, netlink.AddrAdd(link, &netlink.Addr{IPNet: &net.IPNet{IP: box.addr.AsSlice(), Mask: net.CIDRMask(16, 32)}}),
			netlink.RouteAdd(&netlink.Route{Gw: net.IPv4(172, 17, 0, 1)}))
	}))
	s.addAddress("box", "172.17.0.1/16")
	s.h1.do(func() error {
		link, err := netlink.LinkByName("box")
		if err != nil {
			return err
		}
		return errors.Join(namespace.AwaitCarrier("box"),
			netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(box.addr.AsSlice()), LinkIndex: link.Attrs().Index, Scope: netlink.SCOPE_LINK}))
	})
	must(s, box.Do(func() error { return namespace.AwaitCarrier("eth0") }))
	return box
}

// containerOnAKeptPort gives two sockets with one port, of which the VM's has had a flow to the server since release 0.3.0.
func (s *site) containerOnAKeptPort() (vms, containers, server *net.UDPConn) {
	s.leaveAsRelease030()
	vms, server = s.udpAt(s.neighbour, 50_000), s.udp(s.world)
	s.call(vms, server)
	s.upgrade()
	box := s.addContainer()
	s.call(s.udpAt(box, 50_001), server)
	return vms, s.udpAt(box, 50_000), server
}

func TestAVMGetsNoAnswerOfAContainersAfterTheUpgrade(t *testing.T) {
	s := newSite(t)
	vms, containers, server := s.containerOnAKeptPort()
	if seen := s.arrives(containers, server, server.LocalAddr(), 1, time.Second); seen != nil && s.arrives(server, vms, seen, 1, time.Second) != nil {
		t.Error("the VM got the answer")
	}
	s.call(vms, server)
}
