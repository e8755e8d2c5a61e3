package kernel

import (
	"errors"
	"net"
	"net/netip"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
)

// These VMs leave their checksums and their segments to be made, and search for the path's MTU.
func TestRealStacksTalkBetweenFloatingAddresses(t *testing.T) {
	for name, mtu := range map[string]int{"over a wide path": 1500, "over a narrow one": 1300} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			near, far, pools := siteVMs[0], siteVMs[2], []policy.Prefix{filtertest.Pool, filtertest.FloatingPool}
			near.Floating, far.Floating = pools[1].Addr+1, pools[1].Addr+2
			for i, h := range s.hosts {
				must(t, h.Apply(&policy.Update{
					Epoch: 1, From: 1, To: 2, Network: &policy.Network{Pools: pools, Floating: pools[1:], Secrets: policy.Secrets{Send: 7}},
					Edits: []policy.Edit{{Tenant: 1, Floor: 2, Ops: policy.AppendChange(nil, 2, policy.Op{Kind: policy.PutVM, VM: near}, policy.Op{Kind: policy.PutVM, VM: far})}},
				}))
				h.do(func() error {
					other := netlink.NewIPNet((far.Floating - policy.Addr(i)).IP().AsSlice())
					routes, err := netlink.RouteGet(s.world.addr.AsSlice())
					must(t, err)
					return netlink.RouteAdd(&netlink.Route{Dst: other, Gw: routes[0].Gw, LinkIndex: routes[0].LinkIndex, Flags: unix.RTNH_F_ONLINK, MTU: mtu})
				})
				must(t, s.hub.Do(func() error {
					return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet((near.Floating + policy.Addr(i)).IP().AsSlice()), Gw: h.config.Tunnel.Addr().AsSlice()})
				}))
			}

			listener := s.listen(s.far)
			defer listener.Close()
			var client net.Conn
			must(t, s.near.Do(func() (err error) {
				client, err = net.DialTimeout("tcp4", netip.AddrPortFrom(far.Floating.IP(), listener.Addr().(*net.TCPAddr).AddrPort().Port()).String(), patience)
				return err
			}))
			server, err := listener.Accept()
			must(t, err)
			must(t, errors.Join(download(client, server), download(server, client), client.Close(), server.Close()))

			caller, called := s.udp(s.near), s.udp(s.far)
			at := netip.AddrPortFrom(far.Floating.IP(), endOf(called).Port())
			if s.arrives(caller, called, net.UDPAddrFromAddrPort(at), 20_000) == nil {
				t.Error("a large datagram did not arrive")
			}
			s.sendAs(near.Floating, int(endOf(caller).Port()), at, "forged")
			s.sendAs(policy.AddrFrom(s.world.addr), 1000, at, "honest")
			s.hearsFirst(called, "honest")
		})
	}
}
