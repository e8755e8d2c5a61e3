package kernel

import (
	"net"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/net/ipv4"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
)

// The shields of the operator's machines let in whatever has a higher TTL.
func TestNoPacketLeavesForTheOutsideWithAHighTTL(t *testing.T) {
	s := newSite(t)
	sendsEach := func(as string, sizes ...int) {
		client, server := ipv4.NewPacketConn(s.udp(s.neighbour)), ipv4.NewPacketConn(s.udp(s.world))
		must(t, server.SetControlMessage(ipv4.FlagTTL, true))
		for _, ttl := range []int{2, policy.MaxOutsideTTL, policy.MaxOutsideTTL + 1, 64, 255} {
			for _, size := range sizes {
				must(t, client.SetTTL(ttl))
				_, err := client.WriteTo(make([]byte, size), nil, server.LocalAddr().(*net.UDPAddr))
				must(t, err)
				must(t, server.SetReadDeadline(time.Now().Add(patience)))
				_, came, _, err := server.ReadFrom(make([]byte, size))
				must(t, err)
				if want := min(ttl, policy.MaxOutsideTTL) - 1; came.TTL != want {
					t.Errorf("%s, %d bytes with the TTL %d came with %d, want %d", as, size, ttl, came.TTL, want)
				}
			}
		}
	}
	sendsEach("masqueraded", 1)

	v := siteVMs[1]
	v.Floating = filtertest.FloatingPool.Addr + 1
	must(t, s.hub.Do(func() error {
		return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(v.Floating.IP().AsSlice()), Gw: s.host().addr.AsSlice()})
	}))
	edit := policy.Edit{Tenant: 1, Floor: 2, Ops: policy.AppendChange(nil, 2, policy.Op{Kind: policy.PutVM, VM: v})}
	must(t, s.h1.Filter.Apply(&policy.Update{Epoch: 1, From: 1, To: 2, Edits: []policy.Edit{edit}}))
	sendsEach("from a floating address", 1, 4000)

	// A VM in a range may even have an address that its host has gained, and the host stays out of its reach there.
	gained := filtertest.Office.Addr + 1
	must(t, s.host().Do(func() error {
		return netlink.AddrAdd(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}, &netlink.Addr{IPNet: netlink.NewIPNet(gained.IP().AsSlice())})
	}))
	v = policy.VM{ID: 4, Addr: gained, Host: 1, Groups: v.Groups}
	pooled := s.udp(s.near)
	s.neighbour = machine{stackOf(t, s.h1.Filter, vm.Spec{ID: v.ID, Tenant: 1, Addr: gained, Ranged: true, Limits: outOfReach}), gained.IP()}
	edit = policy.Edit{Tenant: 1, Floor: 3, Ops: policy.AppendChange(nil, 3, policy.Op{Kind: policy.PutVM, VM: v}, policy.RangeOp(policy.AddRange, filtertest.Office))}
	must(t, s.h1.Filter.Apply(&policy.Update{Epoch: 1, From: 2, To: 3, Edits: []policy.Edit{edit}}))
	sendsEach("from a range", 1)
	if ranged := s.udp(s.neighbour); s.arrives(pooled, ranged, ranged.LocalAddr(), 1) == nil {
		t.Error("a packet for a VM at an address of its host's does not reach that VM")
	}
}
