package kernel

import (
	"net"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

func TestAFloatingAddressIsAnsweredOnceItsUpdateIsApplied(t *testing.T) {
	s := newSite(t)
	address := filtertest.FloatingPool.Addr + 1
	dst := netlink.NewIPNet(address.IP().AsSlice())
	must(t, s.hub.Do(func() error {
		return netlink.RouteAdd(&netlink.Route{Dst: dst, Gw: s.h1.config.Tunnel.Addr().AsSlice()})
	}))
	u := &policy.Update{Epoch: 1, To: 1, Network: &policy.Network{Pools: []policy.Prefix{filtertest.Pool, filtertest.FloatingPool}}}
	give := func(near, neighbour policy.Addr) {
		a, b := siteVMs[0], siteVMs[1]
		a.Floating, b.Floating = near, neighbour
		u.From, u.To = u.To, u.To+1
		u.Edits = []policy.Edit{{Tenant: 1, Floor: u.To, Ops: policy.AppendChange(nil, u.To, policy.Op{Kind: policy.PutVM, VM: a}, policy.Op{Kind: policy.PutVM, VM: b})}}
		must(t, s.h1.Filter.Apply(u))
	}
	answered := func(m machine) {
		t.Helper()
		inside, outside := s.udp(m), s.udp(s.world)
		from, _ := s.arrives(inside, outside, outside.LocalAddr(), 1).(*net.UDPAddr)
		if from == nil || !from.IP.Equal(dst.IP) || s.arrives(outside, inside, from, 1) == nil {
			t.Errorf("%s sent from %v, and got no answer at %s", m.addr, from, address)
		}
	}

	// The plumbing is busy throughout, as it can be while a VM is plugged, so nothing repairs the flush.
	must(t, s.h1.wire(func() error {
		give(address, 0)
		answered(s.near)
		give(0, address)
		answered(s.neighbour)
		s.h1.do(flushRuleset)
		answered(s.neighbour)
		give(0, 0)
		return nil
	}))
	must(t, s.h1.wire(s.h1.look))
	if left, err := s.h1.net.Host.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{Dst: dst}, netlink.RT_FILTER_DST); err != nil || len(left) > 0 {
		t.Errorf("once the address has left, the host has %v: %v", left, err)
	}
}

// The agent gets no further than the commit, as if it were short of CPU.
func TestAFloatingAddressWorksFromTheInstantThatItIsInForce(t *testing.T) {
	s := newSite(t)
	v := siteVMs[1]
	v.Floating = filtertest.FloatingPool.Addr + 1
	must(t, s.hub.Do(func() error {
		return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(v.Floating.IP().AsSlice()), Gw: s.host().addr.AsSlice()})
	}))
	client, server := s.udp(s.neighbour), s.udp(s.world)
	s.exchange(client, server)
	edit := policy.Edit{Tenant: 1, Floor: 2, Ops: policy.AppendChange(nil, 2, policy.Op{Kind: policy.PutVM, VM: v})}
	must(t, s.h1.instance.tables.Apply(&policy.Update{Epoch: 1, From: 1, To: 2, Edits: []policy.Edit{edit}}))
	if seen := s.exchange(client, server); device.AddrOf(seen.IP) != v.Floating {
		t.Errorf("the stream comes from %s", seen)
	}
}

// The address leaves and returns, and no agent that could end its flows sees it leave.
func TestADetachmentThatANewAgentMissedEndsItsFlows(t *testing.T) {
	for name, unseen := range map[string]*policy.Update{
		"the tenant is away":                     {Drops: []id.Tenant{1}},
		"the agent was killed as it detached it": {Edits: []policy.Edit{{Tenant: 1, Floor: 3, Ops: policy.AppendChange(nil, 3, policy.Op{Kind: policy.PutVM, VM: siteVMs[1]})}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			floating := siteVMs[1]
			floating.Floating = filtertest.FloatingPool.Addr + 1
			must(t, s.hub.Do(func() error {
				return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(floating.Floating.IP().AsSlice()), Gw: s.h1.config.Tunnel.Addr().AsSlice()})
			}))
			attachAt := func(v id.Version) {
				table, err := policy.LoadTable(policy.AppendChange(nil, v, addRule(1, allEgress), policy.Op{Kind: policy.PutVM, VM: floating}), v)
				must(t, err)
				u := s.snapshot(s.h2.Tunnel())
				u.To, u.Loads[0].Table, u.Loads[0].Attached = v, table, policy.Attached{floating.Floating: v}
				must(t, s.h1.Apply(u))
			}
			client, masqueraded, server := s.udp(s.neighbour), s.udp(s.neighbour), s.udp(s.world)
			own := s.call(masqueraded, server)
			attachAt(2)
			seen := s.arrives(client, server, server.LocalAddr(), 1)
			s.h1.restart()
			if s.arrives(server, client, seen, 1) == nil {
				t.Fatal("a restart ended a flow under an address that is attached")
			}
			unseen.Epoch, unseen.From, unseen.To = 1, 2, 3
			must(t, s.h1.instance.tables.Apply(unseen))
			s.h1.restart()
			attachAt(4)
			if s.passes(server, client, seen) {
				t.Error("the flow outlived the detachment")
			}
			if s.arrives(server, masqueraded, own, 1) == nil {
				t.Error("a flow that had no floating address has ended")
			}
		})
	}
}

// Updates wait for a detachment, so its cost may not grow with the room. It is held against one sweep of the same room.
func TestADetachmentVisitsNoRecord(t *testing.T) {
	s := newSite(t)
	in, a := s.h1.instance, policy.Attachment{Tenant: 1, Floating: filtertest.FloatingPool.Addr + 1}
	fastest := func(work func() error) time.Duration {
		least := time.Hour
		for range 10 {
			start := time.Now()
			must(t, work())
			least = min(least, time.Since(start))
		}
		return least
	}
	must(t, s.h1.wire(func() error {
		large := layout.Identity{VM: 99, Tenant: 1, Device: 1 << 20, Records: flow.MaxRoom}
		must(t, in.rooms.provide(large))
		in.attached[a] = large.VM
		detach := fastest(func() error { return in.endFlows([]policy.Attachment{a}) })
		r := in.rooms.byVM[large.VM]
		if sweep := fastest(func() error { return in.rooms.sweeper.DropMappings(r.slot, r.Records) }); detach > sweep/10 {
			t.Errorf("a detachment takes %v, and a sweep %v", detach, sweep)
		}
		return nil
	}))
}
