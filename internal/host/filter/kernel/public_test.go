package kernel

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
)

// These VMs leave their checksums and their segments to be made, and search for the path's MTU.
func TestRealStacksTalkBetweenFloatingAddresses(t *testing.T) {
	for name, mtu := range map[string]int{"over a wide path": 1500, "over a narrow one": 1300} {
		t.Run(name, func(t *testing.T) {
			s, near, far := newFloatingPair(t, mtu)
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

// newFloatingPair gives two VMs on different hosts floating addresses, with a path of this MTU between them.
func newFloatingPair(t *testing.T, mtu int) (*site, policy.VM, policy.VM) {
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
	return s, near, far
}

// heedlessCall is from a socket that allows fragments, and ignores the path's MTU, over a path of 1,000 bytes.
// Its function sends a datagram and then a short one, and reports whether the first arrived intact.
func heedlessCall(t *testing.T) (arrives func(size int) bool) {
	s, _, far := newFloatingPair(t, 1000)
	caller, called := s.udp(s.near), s.udp(s.far)
	raw, err := caller.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_OMIT)
	}))
	must(t, err)
	at := net.UDPAddrFromAddrPort(netip.AddrPortFrom(far.Floating.IP(), endOf(called).Port()))
	if s.arrives(caller, called, at, 100) == nil {
		t.Fatal("a short datagram did not arrive")
	}
	return func(size int) bool {
		sent, got := make([]byte, size), make([]byte, size+1)
		for i := range sent {
			sent[i] = byte(i % 251)
		}
		for _, b := range [][]byte{sent, {0}} {
			_, err := caller.WriteTo(b, at)
			must(t, err)
		}
		must(t, called.SetReadDeadline(time.Now().Add(patience)))
		intact := false
		for range 2 {
			n, _, err := called.ReadFrom(got)
			intact = intact || err == nil && bytes.Equal(got[:n], sent)
			must(t, called.SetReadDeadline(time.Now().Add(time.Second)))
		}
		return intact
	}
}

func TestTheGateCutsUpWhatItsWrapperKeepsRoutersFromCutting(t *testing.T) {
	arrives := heedlessCall(t)
	arrives(1420) // The gate learns the path's MTU.
	for _, size := range []int{936, 937, 1420, 1422, 20_000, 65_000} {
		if !arrives(size) {
			t.Errorf("a datagram of %d bytes did not arrive intact", size)
		}
	}
}

func TestKnownTheFirstLongDatagramOnANarrowFloatingPathIsLost(t *testing.T) {
	known.Issue(t, !heedlessCall(t)(1420))
}
