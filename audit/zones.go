package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

const (
	zoneCount = 3
	zoneAway  = 14 * time.Second
	zoneWait  = 8 * time.Second         // zone-loss.md: every change is confirmed within this
	goesDark  = 5500 * time.Millisecond // zone-loss.md: "within about 5 s"
)

func zoneName(i int) string { return fmt.Sprint("zone", i%zoneCount) }

// split parts the machines of a zone from the rest.
func split(machines []*machine, zone string) (in, out []*machine) {
	for _, m := range machines {
		if m.zone == zone {
			in = append(in, m)
		} else {
			out = append(out, m)
		}
	}
	return in, out
}

// ofZone is a round in which a zone's controllers and hosts meet the same fate at once. Half of the time the leader is among them.
func ofZone(hosts fault, inflict func(s scene, zone, others []*machine) error) [2]faultKind {
	half := func(own func(scene) []*machine) func(scene) error {
		return func(s scene) error {
			_, others := split(s.everyone(), s.victims[0].zone)
			return inflict(s, own(s), others)
		}
	}
	hosts.Zone = true
	return [2]faultKind{
		{fault{Kind: hosts.Kind, Controllers: true}, half(func(s scene) []*machine { return s.minority }), ""},
		{hosts, half(func(s scene) []*machine { return s.victims }), ""},
	}
}

var zoneFaults = [][2]faultKind{
	ofZone(fault{Kind: "zone-dead", Silent: true, PowerOff: true}, func(s scene, zone, _ []*machine) error { return s.unplugged(zone, zoneAway) }),
	ofZone(fault{Kind: "zone-cut", Silent: true}, func(s scene, zone, others []*machine) error {
		return errors.Join(s.cut(zone, others), s.cut(others, zone), s.hold(zoneAway), s.mend())
	}),
	ofZone(fault{Kind: "zone-mute", Silent: true}, func(s scene, zone, others []*machine) error {
		return errors.Join(s.cut(zone, others), s.hold(zoneAway), s.mend())
	}),
	ofZone(fault{Kind: "zone-deaf", Deaf: true}, func(s scene, zone, others []*machine) error {
		return errors.Join(s.cut(others, zone), s.hold(zoneAway), s.mend())
	}),
}

// zoneLosses checks that changes are confirmed in time without a zone, and that a zone which is cut off goes dark.
func (c *checker) zoneLosses() {
	for _, f := range c.Faults {
		if !f.Zone {
			continue
		}
		for _, ch := range c.accepted {
			if f.overlaps(ch.Asked, ch.Confirmed, 0) {
				took := ch.Confirmed - max(ch.Asked, f.Begun)
				c.longest("change without a zone", took)
				c.expect(zoneSurvived, took <= zoneWait+slack, func() string { return fmt.Sprintf("%v took %v%s", ch, took, c.during(ch.Confirmed)) })
			}
		}
		for _, p := range c.Packets {
			if f.Begun+goesDark+slack < p.Sent && p.Sent < f.Start+zoneAway && p.Left != 0 {
				passed := slices.ContainsFunc(p.Arrivals, func(a arrival) bool {
					return a.At < f.Start+zoneAway && f.touches(c.Guests[p.From].Host, c.Guests[a.Guest].Host)
				})
				if passed || f.touches(c.Guests[p.From].Host, c.Guests[p.To].Host) {
					c.expect(zoneDark, !passed, c.describe(p, p.To, "delivered"))
				}
			}
		}
	}
}

// keepSpreading has several clients create, move and delete VMs that must keep apart or stay in a zone, with one VM too many for the zones.
func (a *audit) keepSpreading(ctx, load context.Context, rng *rand.Rand) error {
	made, err := a.operator.CreateTenant(ctx, client.TenantSpec{Name: "spread"})
	if err != nil {
		return err
	}
	api := a.operator.Tenant(made.ID)
	zone := zoneName(rng.IntN(zoneCount))
	specs := slices.Concat(slices.Repeat([]client.VMSpec{{SpreadGroup: "db", SpreadOver: client.OverZones}}, zoneCount+1),
		slices.Repeat([]client.VMSpec{{SpreadGroup: "web", SpreadOver: client.OverHosts, Zone: zone}}, 3))
	asked := map[string]client.VMSpec{}
	for i := range specs {
		specs[i].Name = fmt.Sprint(specs[i].SpreadGroup, i)
		asked[specs[i].Name] = specs[i]
	}
	for sleep(load, brief/2) {
		var clients sync.WaitGroup
		for range 3 {
			spec := pick(rng, specs)
			name := client.VMID(spec.Name)
			edit := pick(rng, []client.Edit{{CreateVM: &spec}, {CreateVM: &spec}, {DeleteVM: name},
				{MoveVM: &client.MoveVM{VM: name}}, {MoveVM: &client.MoveVM{VM: name, Host: client.HostID(pick(rng, a.hosts).name)}}})
			key := fmt.Sprint("spread-", rng.Uint64())
			clients.Go(func() { a.submit(ctx, api, []client.Edit{edit}, key, client.NoWait()) }) // Most must be refused, and the list shows if they were not.
		}
		clients.Wait()
		vms, _ := client.All(api.VMs(ctx, client.VMFilter{})) // The controllers may be down.
		var list []placement
		for _, vm := range vms {
			list = append(list, placement{asked[vm.Name], vm.HostName, vm.Zone})
		}
		a.note(func(r *record) { r.Placements = append(r.Placements, list) })
	}
	_, err = api.DeleteWithVMs(ctx) // The trials need its addresses.
	return err
}

// placement is what a VM asked for, and where a list showed it.
type placement struct {
	Asked      client.VMSpec
	Host, Zone string
}

// spread holds each list to the zones that the audit gave the hosts.
func (c *checker) spread() {
	for _, list := range c.Placements {
		for i, vm := range list {
			zone := c.Zones[vm.Host]
			crowded := slices.ContainsFunc(list[:i], func(other placement) bool {
				return other.Asked.SpreadGroup == vm.Asked.SpreadGroup && (other.Host == vm.Host || vm.Asked.SpreadOver == client.OverZones && c.Zones[other.Host] == zone)
			})
			c.expect(spreadKept, !crowded && vm.Zone == zone && (vm.Asked.Zone == "" || vm.Asked.Zone == zone), func() string {
				return fmt.Sprintf("%s is out of place in %+v", vm.Asked.Name, list)
			})
		}
	}
}
