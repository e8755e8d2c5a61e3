package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

const (
	readGap = 50 * time.Millisecond
	// readPatience outlasts a failover, so that a deposed leader has its chance to answer.
	readPatience = 10 * time.Second
)

// raceReads reads objects that are being changed, to put linearizability to the test.
func (r *run) raceReads(ctx context.Context) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	for at := readGap; at < r.spec.Length() && r.until(ctx, at); at += readGap {
		r.mu.Lock()
		c := r.edited
		r.edited = nil
		if c == nil && at%time.Second == 0 { // A workload with no changes is read too.
			c = &workload.Change{Edits: []workload.Edit{{Kind: workload.RuleAdd}}}
		}
		if c != nil && c.Kind != workload.VMCreate {
			e := c.Edits[0]
			vm := r.names.vms[e.VM]
			wg.Go(func() {
				// Once in the race with the change, and once when it has most likely been confirmed.
				r.read(ctx, c.Tenant, e, vm)
				sleep(ctx, readGap)
				r.read(ctx, c.Tenant, e, vm)
			})
		}
		r.mu.Unlock()
	}
	return nil
}

// read records what the API says of the object that e edits. A read that fails says nothing.
func (r *run) read(ctx context.Context, t workload.TenantIx, e workload.Edit, vmID client.VMID) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	api, read := r.names.asOperator[t], record.Read{Tenant: tenantNumber(t), Sent: fleet.Now()}
	var nonsense error
	if e.Kind == workload.RuleAdd || e.Kind == workload.RuleRemove {
		group, err := api.Group(ctx, r.names.groups[e.Group])
		if err != nil {
			return
		}
		read.Group = groupNumber(e.Group)
		read.Facts, nonsense = r.names.appendReadRules(nil, group)
	} else {
		read.VM = vmNumber(e.VM)
		if vm, err := api.VM(ctx, vmID); err == nil {
			read.Facts, nonsense = r.names.appendReadVM(nil, vm)
		} else if client.CodeOf(err) != client.CodeNotFound {
			return
		}
	}
	read.Answered = fleet.Now()
	if nonsense != nil {
		r.fail(nonsense)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads = append(r.reads, read)
}

// readFinal lists every tenant's state.
func (r *run) readFinal(ctx context.Context, rec *record.Record) error {
	if err := r.readExpiries(ctx, rec); err != nil {
		return err
	}
	final := make([]record.Final, len(r.world.Tenants))
	err := forEach(ctx, len(final), r.tenantsAtOnce(), func(ctx context.Context, t int) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		facts, err := r.names.readTenant(ctx, r.names.asOperator[t])
		if err == nil && r.spec.HasBlocks() {
			facts, err = r.names.appendReadBlocks(ctx, facts, r.names.asOperator[t])
		}
		if err == nil && r.hasList(workload.TenantIx(t)) {
			facts, err = appendReadList(ctx, facts, r.names.asOperator[t])
		}
		if err == nil && r.spec.Tenants.Ranged > 0 {
			facts, err = appendReadRanges(ctx, facts, r.names.asOperator[t])
		}
		if err != nil {
			return fmt.Errorf("read back tenant %d: %w", t+1, err)
		}
		final[t] = record.Final{Tenant: tenantNumber(workload.TenantIx(t)), Facts: facts}
		return nil
	})
	if err == nil {
		rec.Final = final
	}
	return err
}

func (n *names) readTenant(ctx context.Context, api *client.TenantClient) (facts []record.Edit, err error) {
	for group, err := range api.Groups(ctx) {
		if err == nil && group.Name != defaultGroup {
			facts, err = n.appendReadRules(facts, &group)
		}
		if err != nil {
			return nil, err
		}
	}
	for vm, err := range api.VMs(ctx, client.VMFilter{}) {
		if err == nil {
			facts, err = n.appendReadVM(facts, &vm)
		}
		if err != nil {
			return nil, err
		}
	}
	return facts, nil
}

// readDigests asks all replicas until they answer for one version. The cluster
// is idle by now, but for its own upkeep.
func (r *run) readDigests(ctx context.Context, rec *record.Record) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var newest record.Version
	for {
		digests := make([]record.Digest, len(r.replicas))
		err := forEach(ctx, len(digests), len(digests), func(ctx context.Context, i int) error {
			d, err := r.replicas[i].Digest(ctx, client.Version(newest))
			if err != nil {
				return fmt.Errorf("compare the replicas: %s: %w", controllerName(i), err)
			}
			digests[i] = record.Digest{Replica: controllerName(i), Version: record.Version(d.Version), Sum: d.SHA256}
			return nil
		})
		if err != nil {
			return err
		}
		rec.Digests = append(rec.Digests, digests...)
		for _, d := range digests {
			newest = max(newest, d.Version)
		}
		if !slices.ContainsFunc(digests, func(d record.Digest) bool { return d.Version != newest }) {
			return nil
		}
	}
}

// collect fetches what the hosts saw, onto the driver's clock. It returns each host's leases.
func (r *run) collect(ctx context.Context, rec *record.Record) ([][]fleet.Lease, error) {
	leases, tenants := make([][]fleet.Lease, len(r.hosts)), r.names.tenantNumbers()
	var mu sync.Mutex
	return leases, forEach(ctx, len(r.workers), 32, func(ctx context.Context, w int) error {
		var clock conversion
		if r.clocks != nil {
			if err := r.clocks[w].sample(ctx, r.workers[w]); err != nil {
				return err
			}
			clock = r.clocks[w].since(r.start)
			machine := record.Machine{Name: r.workers[w].Address, Uncertainty: clock.uncertainty()}
			for h := range workload.HostIx(len(r.hosts)) {
				if r.workerOf(h) == w {
					machine.Hosts = append(machine.Hosts, hostNumber(h))
				}
			}
			mu.Lock()
			rec.Machines = append(rec.Machines, machine)
			mu.Unlock()
		}
		// Leases keep coming, so it stops at the first that is newer than the record.
		for caughtUp := false; ; {
			e, err := fleet.Call[fleet.Entries](ctx, r.workers[w], "Collect", fleet.None{})
			if err != nil || e.Empty() || caughtUp && len(e.Sends)+len(e.Fates) == 0 {
				return err
			}
			for i := range e.Sends {
				e.Sends[i].At = clock.local(e.Sends[i].At)
			}
			for i := range e.Fates {
				e.Fates[i].At = clock.local(e.Fates[i].At)
			}
			for i := range e.Sheddings {
				s := &e.Sheddings[i]
				s.At, s.Tenant = clock.local(s.At), tenants[client.TenantID(id.Tenant(s.Tenant).String())]
			}
			for _, l := range e.Leases {
				l.Asked, l.At, l.Until = clock.local(l.Asked), clock.local(l.At), clock.local(l.Until)
				leases[l.Host-1] = append(leases[l.Host-1], l)
				caughtUp = caughtUp || l.At > rec.End
			}
			mu.Lock()
			rec.Sheddings = append(rec.Sheddings, e.Sheddings...)
			rec.Sends, rec.Fates = append(rec.Sends, e.Sends...), append(rec.Fates, e.Fates...)
			mu.Unlock()
		}
	})
}
