package kernel

import (
	"errors"
	"net/netip"
	"testing"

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
