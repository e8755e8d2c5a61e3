package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// Each of the first tenants may have an address list, from which all its groups admit one port. A list has two editions,
// which share one entry, and a swap goes from one to the other. The record has only the entries that probes come from.
const (
	listName = "listed"
	listPort = 9
	theList  = record.Lists | 1
	// The callers are in fleet.Outside. The first is in both editions, the next two in one each, and the last in neither.
	firstCaller, callers = 203<<24 | 113<<8, 4
	// callerShare is that of the probes that come from the callers.
	callerShare = 0.2
)

func editionHas(edition, caller int) bool { return caller == 0 || caller == 1+edition%2 }

func apiEdition(size, edition int) client.AddressListSpec {
	const first, spacing = 16 << 24, 32_771
	var entries []string
	for caller := range callers {
		if editionHas(edition, caller) {
			entries = append(entries, prefix(firstCaller+uint32(caller), 32).String())
		}
	}
	for i := len(entries); i < size; i++ {
		entries = append(entries, prefix(first+uint32(i*spacing+edition%2*256), 32-i%2*8).Masked().String())
	}
	return client.AddressListSpec{Entries: entries}
}

func callerEdit(op record.Op, caller int) record.Edit {
	return record.EntryEdit(op, theList, record.Prefix{Addr: firstCaller + record.Addr(caller), Bits: 32})
}

func recordEdition(edition int) (edits []record.Edit) {
	for caller := range callers {
		op := record.RemoveRule
		if editionHas(edition, caller) {
			op = record.AddRule
		}
		edits = append(edits, callerEdit(op, caller))
	}
	return edits
}

func (r *run) hasList(t workload.TenantIx) bool { return int(t) < len(r.spec.Tenants.Listed) }

// loadList follows the tenant's groups.
func (r *run) loadList(ctx context.Context, api *client.TenantClient, t workload.TenantIx) error {
	if !r.hasList(t) {
		return nil
	}
	edits := []client.Edit{{PutAddressList: &client.PutAddressList{Name: listName, AddressListSpec: apiEdition(r.spec.Tenants.Listed[t], 0)}}}
	for _, g := range allGroups(&r.world.Tenants[t]) {
		rule := client.Rule{Direction: client.Ingress, Protocol: client.UDP, Ports: client.Ports(fmt.Sprint(listPort)), PeerList: listName}
		edits = append(edits, client.Edit{AddRule: &client.AddRule{Group: r.names.groups[g], Rule: rule}})
	}
	return r.loadExtraRules(ctx, api, edits)
}

// loadExtraRules makes room for one rule each way in a group, beside the most that the workload draws.
func (r *run) loadExtraRules(ctx context.Context, api *client.TenantClient, edits []client.Edit) error {
	if len(edits) == 0 {
		return nil
	}
	if _, err := api.SetQuota(ctx, client.Quota{RulesPerGroup: new(workload.MaxRules + 1)}); err != nil {
		return err
	}
	var options []client.WriteOption
	if r.loadsCold() {
		options = append(options, client.NoWait())
	}
	for some := range slices.Chunk(edits, workload.MaxEdits) {
		if _, err := persist(ctx, func() (*client.Change, error) { return api.Change(ctx, some, options...) }); err != nil {
			return err
		}
	}
	return nil
}

// firstList is what loadList has made, as the record has it.
func (r *run) firstList(t workload.TenantIx) (edits []record.Edit) {
	if !r.hasList(t) {
		return nil
	}
	for _, g := range allGroups(&r.world.Tenants[t]) {
		rule := record.Rule{Proto: record.UDP, Low: listPort, High: listPort, PeerGroup: theList}
		edits = append(edits, record.Edit{Op: record.AddRule, Group: groupNumber(g), Rule: rule})
	}
	return append(edits, slices.DeleteFunc(recordEdition(0), func(e record.Edit) bool { return e.Op != record.AddRule })...)
}

func appendReadList(ctx context.Context, facts []record.Edit, api *client.TenantClient) ([]record.Edit, error) {
	list, err := api.AddressList(ctx, listName)
	if err != nil {
		return nil, err
	}
	for caller := range callers {
		if slices.Contains(list.Entries, prefix(firstCaller+uint32(caller), 32).String()) {
			facts = append(facts, callerEdit(record.AddRule, caller))
		}
	}
	return facts, nil
}

// swapLists has each tenant wait for one swap before it sends the next, as a job that follows a feed would.
func (r *run) swapLists(ctx, answering context.Context, flying *sync.WaitGroup) {
	if r.spec.Tenants.ListSwapsPerS == 0 {
		return
	}
	gap := workload.Seconds(1 / r.spec.Tenants.ListSwapsPerS)
	for t, size := range r.spec.Tenants.Listed {
		flying.Go(func() {
			editions := [2]client.AddressListSpec{apiEdition(size, 0), apiEdition(size, 1)}
			for at, edition := rand.N(gap), 1; at < r.spec.Length() && r.until(ctx, at); at, edition = max(at+gap, fleet.Now().Sub(r.start)), edition+1 {
				r.swap(workload.TenantIx(t), recordEdition(edition), func() (*client.Change, error) {
					return r.names.tenants[t].PutAddressList(answering, listName, editions[edition%2], client.NoRetryOverloaded())
				})
			}
		})
	}
}

// swap makes and records a change of a list, or of DNS names.
func (r *run) swap(t workload.TenantIx, edits []record.Edit, write func() (*client.Change, error)) record.Outcome {
	c := record.Change{Tenant: tenantNumber(t), Due: fleet.Now(), Edits: edits}
	reply, err := write()
	c.Sent, c.Answered = c.Due, fleet.Now()
	if c.Outcome, c.Overloaded, _ = outcomeOf(reply, err); reply != nil {
		c.Version = record.Version(reply.Version)
	}
	if c.Outcome == record.Enforced {
		c.Confirmed = c.Answered
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log.swaps = append(r.log.swaps, c)
	return c.Outcome
}

// swapTimes is nil if there was no swap.
func swapTimes(swaps []record.Change) *Times {
	if len(swaps) == 0 {
		return nil
	}
	var took []time.Duration
	for _, c := range swaps {
		took = append(took, (&outcome{state: c.Outcome, due: c.Due, answered: c.Answered}).took())
	}
	return new(timesOf(took))
}

// callerOrder draws a probe from the outside, to a VM of a tenant that has a list. Only a userspace filter can be handed one.
func (r *run) callerOrder() (o fleet.Order, ok bool) {
	vms := r.world.VMsInReach(workload.TenantIx(rand.IntN(len(r.spec.Tenants.Listed))))
	if len(vms) == 0 {
		return o, false
	}
	v := vms[rand.IntN(len(vms))]
	o.Send = record.Send{
		To: vmNumber(v), Host: hostNumber(r.world.VMs[v].Host), Src: firstCaller + record.Addr(rand.IntN(callers)), Dst: record.Addr(r.world.VMs[v].Addr),
		SrcPort: uint16(20000 + rand.IntN(30000)), DstPort: listPort, Proto: record.UDP, Role: record.Opens,
	}
	return o, true
}

func (r *Report) writeListSwaps(w io.Writer) {
	if t := r.ListSwapsMs; t != nil {
		fmt.Fprintf(w, "swaps of lists and names: %d; ms p50 %v p99 %v max %v\n", t.Count, t.P50, t.P99, t.Max)
	}
}
