package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// flowList is one answer to `vm flows`.
type flowList struct {
	Guest           int
	Asked, Answered instant
	Connections     []client.FlowEnds
	Gaps            []string
}

// tracing is one answer to `owner`, about the address and port from which a packet reached the outside.
type tracing struct {
	Packet int
	VMs    []string
	Gaps   []string
}

const (
	tracedWithin = 2 * time.Second
	logLags      = 10 * time.Second // flows.md: a crash loses this much of a host's log of ports
)

// keepListingFlows asks for one guest's connections after another, as its tenant.
func (a *audit) keepListingFlows(load context.Context, rng *rand.Rand) {
	for sleep(load, slack) {
		vms := a.liveVMs()
		if len(vms) == 0 {
			continue
		}
		s := pick(rng, vms)
		list := flowList{Guest: s.index, Asked: now()}
		got, err := a.operator.WithToken(a.tenants[s.Tenant].token).Tenant(client.Self).Flows(load, client.VMID(s.VM), client.FlowsQuery{Limit: client.MaxPage})
		if err != nil || got.TotalConnections > len(got.Connections) { // It may be gone, or the controllers down.
			continue
		}
		list.Answered, list.Gaps = now(), got.Gaps
		for _, conn := range got.Connections {
			list.Connections = append(list.Connections, conn.FlowEnds)
		}
		a.note(func(r *record) { r.FlowLists = append(r.FlowLists, list) })
	}
}

// tryOwners asks who was behind some of the packets that reached the outside, from all through the run.
func (a *audit) tryOwners(ctx context.Context) error {
	const samples = 400
	var tags []int
	var seen []packet
	a.note(func(r *record) {
		for tag, p := range r.Packets {
			if p.Kind == request && len(p.Arrivals) > 0 && r.Guests[p.Arrivals[0].Guest].Tenant == outsider {
				tags, seen = append(tags, tag), append(seen, *p)
			}
		}
	})
	for i := 0; i < len(seen); i += len(seen)/samples + 1 {
		p, source := seen[i], seen[i].Arrivals[0].Source
		query := client.PortQuery{At: began.Add(p.Sent), Within: tracedWithin, Peer: netip.AddrPortFrom(outsideAddress, p.Port).String(), Protocol: p.Protocol}
		got, err := a.operator.PortOwners(ctx, source.Addr().String(), source.Port(), query)
		if err != nil {
			return fmt.Errorf("the owner of %v: %w", source, err)
		}
		t := tracing{Packet: tags[i], Gaps: got.Gaps}
		for _, owner := range got.Masqueraded {
			t.VMs = append(t.VMs, owner.VMName)
		}
		for _, holder := range got.Holders {
			t.VMs = append(t.VMs, holder.VMName)
		}
		a.note(func(r *record) { r.Tracings = append(r.Tracings, t) })
	}
	return nil
}

// owners checks that each answer names the sender, or has a gap for which its host gave cause.
// Towards one peer's port, two tenants are minutes apart at a NAT address, so it must name no other tenant's VM.
func (c *checker) owners() {
	for _, t := range c.Tracings {
		p := c.Packets[t.Packet]
		sender, source := c.Guests[p.From], p.Arrivals[0].Source.Addr()
		cause := c.anyFault(func(f *fault) bool {
			return f.touches(sender.Host) && f.overlaps(p.Sent, p.Sent+logLags+tracedWithin, healing)
		})
		why := c.describe(p, p.To, "the owners of %v are %q, with the gaps %q", p.Arrivals[0].Source, t.VMs, t.Gaps)
		c.expect(ownersTold, slices.Contains(t.VMs, sender.VM) || len(t.Gaps) > 0 && cause, why)
		if !floatingPool.Contains(source) {
			c.expect(ownersTold, !slices.ContainsFunc(t.VMs, func(vm string) bool { return c.tenantOf[vm] != sender.Tenant }), why)
		}
	}
}

// flows checks that a list names no other tenant's VM and no flow from the audit's client port that nobody sent.
// Unless a fault gives it a gap, it must also have each flow of datagrams that has just been delivered.
func (c *checker) flows() {
	type flow struct {
		vm            string
		way           client.Direction
		traffic, peer string
	}
	ends := func(p *packet, to int) [2]flow {
		traffic, from := fmt.Sprintf("%s/%d", p.Protocol, p.Port), c.Guests[p.From]
		return [2]flow{{from.VM, client.Egress, traffic, c.Guests[to].Address.String()}, {c.Guests[to].VM, client.Ingress, traffic, from.Address.String()}}
	}
	sent := map[flow]bool{}
	for _, p := range c.Packets {
		f := ends(p, p.To)[0]
		if p.Kind == hairpin {
			f.peer = p.Public.Addr().String()
		}
		sent[f] = true
	}
	for _, list := range c.FlowLists {
		g, since := c.Guests[list.Guest], list.Asked-long
		why := func(format string, args ...any) func() string {
			return func() string {
				return fmt.Sprintf("the flows of %v at %v%s: ", g, list.Asked, c.during(list.Asked)) + fmt.Sprintf(format, args...)
			}
		}
		listed := map[flow]bool{}
		for _, conn := range list.Connections {
			f := flow{g.VM, conn.Direction, strings.Replace(conn.Traffic, "icmp/8/0", "icmp/8", 1), conn.Peer}
			c.expect(flowsTold, conn.PeerName == "" || c.tenantOf[conn.PeerName] == g.Tenant, why("%+v is with another tenant", conn))
			if conn.SourcePort == clientPort {
				listed[f] = true
				c.expect(flowsTold, conn.Direction == client.Ingress || sent[f], why("it never opened %+v", conn))
			}
		}
		if len(list.Gaps) > 0 {
			c.figures["lists of flows with a gap"]++
			continue
		}
		// Packets are recorded in the order of their sending.
		after := func(t instant) int {
			return sort.Search(len(c.Packets), func(i int) bool { return c.Packets[i].Sent > t })
		}
		for _, p := range c.Packets[after(since):after(list.Asked)] {
			if p.Kind != request || p.Protocol != client.UDP || len(p.Arrivals) == 0 || p.Arrivals[0].At > list.Asked {
				continue
			}
			to := p.Arrivals[0].Guest
			end := slices.Index([]int{p.From, to}, list.Guest)
			if end >= 0 && c.settled(p.From, p.Sent, list.Answered) && c.settled(to, p.Sent, list.Answered) {
				c.expect(flowsTold, listed[ends(p, to)[end]], why("%v, delivered at %v, is missing", ends(p, to)[end], p.Sent))
			}
		}
	}
}

// settled reports whether a guest ran on a healthy host between two times, with nothing asked that would end its records of flows.
func (c *checker) settled(guest int, from, to instant) bool {
	g := c.Guests[guest]
	if !c.fit(guest, from, to, true) {
		return false
	}
	if g.Tenant == outsider {
		return true
	}
	h, floating := c.tenants[g.Tenant], c.confirmedAt(g.Tenant, from).floatingOf(g.VM)
	return h.find(h.allConfirmed.step(from), h.allAsked.step(to), func(s policy) bool {
		return s.vms[g.VM].host != g.Host || s.suspended || s.floatingOf(g.VM) != floating
	}) < 0
}
