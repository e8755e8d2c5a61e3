package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// Each group of the first tenants may have a rule for a DNS name. In a few of those groups, a swap takes it to a wildcard that also covers that name, or back.
const (
	namedPort, swappedGroups = 7, 16
	// The resolver and the sites are in fleet.Outside, apart from the callers.
	nameServer, firstSite, sites = firstCaller + 53, firstCaller + 100, 4
	// lookupShare is that of the probes that are queries. Each is followed by a call.
	lookupShare = 0.1
)

var namedEditions = [2]record.Name{record.APIName, record.BeneathApex}

func apiNamedRule(edition int) client.Rule {
	return client.Rule{Direction: client.Egress, Protocol: client.UDP, Ports: client.Ports(fmt.Sprint(namedPort)), PeerDNS: namedEditions[edition%2].String()}
}

func namedEdit(op record.Op, g workload.GroupIx, edition int) record.Edit {
	return record.Edit{Op: op, Group: groupNumber(g), Rule: record.Rule{Egress: true, Proto: record.UDP, Low: namedPort, High: namedPort, PeerGroup: namedEditions[edition%2].Group()}}
}

// domainOf is zero for a pattern that the bench never writes.
func domainOf(pattern string) record.Group {
	if i := slices.IndexFunc(namedEditions[:], func(n record.Name) bool { return n.String() == pattern }); i >= 0 {
		return namedEditions[i].Group()
	}
	return 0
}

func (r *run) namedTenants() int { return min(r.spec.Tenants.Named, len(r.world.Tenants)) }

// namedGroups are those of a tenant that have such a rule.
func (r *run) namedGroups(t workload.TenantIx) []workload.GroupIx {
	if int(t) >= r.namedTenants() {
		return nil
	}
	return allGroups(&r.world.Tenants[t])
}

func (r *run) loadNames(ctx context.Context, api *client.TenantClient, t workload.TenantIx) error {
	var edits []client.Edit
	for _, g := range r.namedGroups(t) {
		edits = append(edits, client.Edit{AddRule: &client.AddRule{Group: r.names.groups[g], Rule: apiNamedRule(0)}})
	}
	return r.loadExtraRules(ctx, api, edits)
}

// firstNames is what loadNames has made, as the record has it.
func (r *run) firstNames(t workload.TenantIx) (edits []record.Edit) {
	for _, g := range r.namedGroups(t) {
		edits = append(edits, namedEdit(record.AddRule, g, 0))
	}
	return edits
}

// swapNames shares the swaps of a second among the tenants. One that cannot tell what became of a swap makes no more.
func (r *run) swapNames(ctx, answering context.Context, flying *sync.WaitGroup) {
	if r.spec.Tenants.NameSwapsPerS == 0 {
		return
	}
	gap := workload.Seconds(float64(r.namedTenants()) / r.spec.Tenants.NameSwapsPerS)
	for t := range workload.TenantIx(r.namedTenants()) {
		flying.Go(func() {
			for at, edition := rand.N(gap), 0; at < r.spec.Length() && r.until(ctx, at); at = max(at+gap, fleet.Now().Sub(r.start)) {
				switch r.swapName(answering, t, edition) {
				case record.Unknown:
					return
				case record.Refused:
				default:
					edition++
				}
			}
		})
	}
}

func (r *run) swapName(ctx context.Context, t workload.TenantIx, from int) record.Outcome {
	var edits []client.Edit
	var facts []record.Edit
	groups := r.namedGroups(t)
	for _, g := range groups[:min(len(groups), swappedGroups)] {
		edits = append(edits, client.Edit{RemoveRule: &client.RemoveRule{Group: r.names.groups[g], Rule: new(apiNamedRule(from))}},
			client.Edit{AddRule: &client.AddRule{Group: r.names.groups[g], Rule: apiNamedRule(from + 1)}})
		facts = append(facts, namedEdit(record.RemoveRule, g, from), namedEdit(record.AddRule, g, from+1))
	}
	return r.swap(t, facts, func() (*client.Change, error) {
		return r.names.tenants[t].Change(ctx, edits, client.NoRetryOverloaded())
	})
}

// lookupOrder draws a query, and leaves a call of its address for the next order. Only a userspace filter can be handed one.
func (r *run) lookupOrder() (o fleet.Order, ok bool) {
	vms := r.world.VMsInReach(workload.TenantIx(rand.IntN(r.namedTenants())))
	if len(vms) == 0 {
		return o, false
	}
	v := vms[rand.IntN(len(vms))]
	o.Send = record.Send{
		From: vmNumber(v), Host: hostNumber(r.world.VMs[v].Host), Dst: firstSite + record.Addr(rand.IntN(sites)),
		SrcPort: uint16(20000 + rand.IntN(30000)), DstPort: namedPort, Proto: record.UDP, Role: record.Opens,
	}
	r.nextCall = new(o)
	o.Query = record.Query{Asks: 1 + record.Name(rand.IntN(int(record.LastName))), Gives: o.Dst, Seconds: 2}
	o.Dst, o.DstPort = nameServer, 53
	return o, true
}
