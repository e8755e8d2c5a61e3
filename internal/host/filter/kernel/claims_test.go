package kernel

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// The VM sends first, and the host neither sends nor has received anything.
func TestNoVMGetsATunnelThatItsHostWaitsFor(t *testing.T) {
	named := netlink.LinkAttrs{Name: "own"}
	for name, c := range map[string]struct {
		proto  uint8
		listen func(s *site, own, peer net.IP) error
	}{
		"a raw socket": {unix.IPPROTO_GRE, func(s *site, _, _ net.IP) error { s.raw(s.host(), unix.IPPROTO_GRE); return nil }},
		"a connected raw socket": {unix.IPPROTO_GRE, func(s *site, _, peer net.IP) error {
			c, err := net.DialIP("ip4:47", nil, &net.IPAddr{IP: peer})
			s.Cleanup(func() { c.Close() })
			return err
		}},
		"IPsec": {esp, func(_ *site, own, peer net.IP) error {
			_, err := netlink.XfrmStateAllocSpi(&netlink.XfrmState{Src: peer, Dst: own, Proto: netlink.XFRM_PROTO_ESP})
			return err
		}},
		"gre": {unix.IPPROTO_GRE, func(_ *site, own, peer net.IP) error {
			return netlink.LinkAdd(&netlink.Gretun{LinkAttrs: named, Local: own, Remote: peer})
		}},
		"gretap": {unix.IPPROTO_GRE, func(_ *site, own, peer net.IP) error {
			return netlink.LinkAdd(&netlink.Gretap{LinkAttrs: named, Local: own, Remote: peer})
		}},
		"ipip": {unix.IPPROTO_IPIP, func(_ *site, own, peer net.IP) error {
			return netlink.LinkAdd(&netlink.Iptun{LinkAttrs: named, Local: own, Remote: peer})
		}},
		"sit": {unix.IPPROTO_IPV6, func(_ *site, own, peer net.IP) error {
			return netlink.LinkAdd(&netlink.Sittun{LinkAttrs: named, Local: own, Remote: peer})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.call(s.udp(s.neighbour), s.udp(s.world))
			passes := func(from, to machine, heard net.PacketConn, wait time.Duration) bool {
				s.inject(from, packet.Header{Src: policy.AddrFrom(from.addr), Dst: policy.AddrFrom(to.addr), Proto: c.proto}.Append(nil, []byte("tunnelled")))
				sender, _ := hears(heard, "tunnelled", wait)
				return sender != nil
			}
			vms, peers := s.raw(s.neighbour, int(c.proto)), s.raw(s.world, int(c.proto))
			if !passes(s.neighbour, s.world, peers, patience) {
				t.Fatal("the VM cannot speak a protocol that its host has no use for")
			}
			err := s.host().Do(func() error { return c.listen(s, s.host().addr.AsSlice(), s.world.addr.AsSlice()) })
			if errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.EPROTONOSUPPORT) {
				t.Skip("this kernel has no", name)
			}
			must(t, err)
			for start := time.Now(); passes(s.neighbour, s.world, peers, brief); time.Sleep(brief) {
				if time.Since(start) > patience {
					t.Fatal("the VM goes on sending into the host's tunnel")
				}
			}
			s.h1.noteClaims() // The last packet may only have been late.
			s.h1.restart()
			s.h1.Tamper()
			if passes(s.world, s.host(), vms, brief) {
				t.Error("the VM gets the host's tunnel")
			}
			other := machine{s.hub.Net, namespace.HubAddr(1)}
			if name != "a raw socket" && !passes(s.neighbour, other, s.raw(other, int(c.proto)), patience) {
				t.Error("the VM cannot reach another peer")
			}
		})
	}
}

func TestAClaimEndsWithItsSocket(t *testing.T) {
	s := newSite(t)
	own, peer := s.raw(s.host(), esp), s.raw(s.world, esp)
	s.h1.noteClaims()
	must(t, own.Close())
	for start := time.Now(); ; {
		s.sendESP(s.neighbour, s.world, "the VM's")
		if from, _ := hears(peer, "the VM's", brief); from != nil {
			return
		} else if time.Since(start) > patience {
			t.Fatal("the VM is still refused")
		}
	}
}

func TestAVMsTunnelOutlivesAPassingClaim(t *testing.T) {
	s := newSite(t)
	s.call(s.udp(s.neighbour), s.udp(s.world))
	vms := s.raw(s.neighbour, esp)
	peer := s.raw(s.world, esp)
	s.sendESP(s.neighbour, s.world, "the VM's")
	hears(peer, "the VM's", patience)
	own := s.raw(s.host(), esp)
	s.h1.noteClaims()
	s.sendESP(s.world, s.host(), "during")
	if from, _ := hears(own, "during", patience); from == nil {
		t.Fatal("the host lacks what it has claimed")
	}
	s.h1.stop()
	s.h1.repairs.Wait()
	must(t, own.Close())
	s.h1.noteClaims()
	s.sendESP(s.world, s.host(), "after")
	if from, _ := hears(vms, "after", patience); from == nil {
		t.Error("the VM no longer hears its peer")
	}
}
