package kernel

import (
	"net/netip"
	"testing"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
)

// sendAs sends a datagram from the outside, with any source.
func (s *site) sendAs(from policy.Addr, port int, to netip.AddrPort, text string) {
	s.inject(s.world, datagramOf(machine{addr: from.IP()}, port, to).Append(nil, []byte(text)))
}

// The host has strict rp_filter. Its two floating addresses end alike, so a table by their low bits could not hold both.
func TestAHostTakesItsOwnFloatingAddressFromOutsideOnlyInItsMove(t *testing.T) {
	for name, setUp := range map[string]func(*site){"one address": func(*site) {}, "two": func(s *site) { s.name(second) }} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			setUp(s)
			caller, called := siteVMs[0], siteVMs[1]
			caller.Floating, called.Floating = filtertest.FloatingPool.Addr+1+1<<16, filtertest.FloatingPool.Addr+1
			must(t, s.hub.Do(func() error {
				return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(called.Floating.IP().AsSlice()), Gw: s.host().addr.AsSlice()})
			}))
			server := s.udp(s.neighbour)
			at := netip.AddrPortFrom(called.Floating.IP(), endOf(server).Port())
			for _, seconds := range [][2]id.Host{{0, 0}, {2, 0}, {2, 2}, {0, 2}} {
				caller.Second, called.Second = seconds[0], seconds[1]
				s.enforce(1, policy.Op{Kind: policy.PutVM, VM: caller}, policy.Op{Kind: policy.PutVM, VM: called})
				if got := s.delivers(func() { s.sendAs(caller.Floating, 1000, at, "\a") }, server); got != (caller.Second != 0) {
					t.Errorf("with the second hosts %v, the call's arrival is %v", seconds, got)
				}
			}
		})
	}
}

func TestAMovingVMAnswersACallerThatIsMasqueradedAsASecondAddress(t *testing.T) {
	s := newSite(t)
	s.routeSecond()
	s.name(second)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	seen := s.exchange(client, server)
	// The server's address becomes that of a VM which is moving to the caller's host.
	v := siteVMs[2]
	v.Floating, v.Second = policy.AddrFrom(s.world.addr), 1
	s.enforce(1, policy.Op{Kind: policy.PutVM, VM: v})
	s.send(server, seen, "an answer")
	s.hearsFirst(client, "an answer")
}
