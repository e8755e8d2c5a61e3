package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// warmStubs tells the stubs which tenants they hold, so that they need not pull those.
func (r *run) warmStubs(ctx context.Context) error {
	status, err := r.operator.Status(ctx)
	if err != nil {
		return err
	}
	warmth := make([]fleet.Warmth, len(r.workers))
	for w := range warmth {
		warmth[w] = fleet.Warmth{Head: id.Version(status.Version), Tenants: map[record.Host][]id.Tenant{}}
	}
	held := make([][]id.Tenant, len(r.hosts))
	for t, a := range r.names.access {
		tenant, ok := id.ParseTenant(string(a.ID))
		if !ok {
			return fmt.Errorf("%q is not a tenant's id", a.ID)
		}
		for _, v := range r.world.Tenants[t].VMs {
			h := r.world.VMs[v].Host
			held[h] = append(held[h], tenant)
		}
	}
	for h, kind := range r.kinds {
		if kind == fleet.Stub {
			warmth[r.dealt[h]].Tenants[hostNumber(workload.HostIx(h))] = slices.Compact(held[h])
		}
	}
	_, err = callAll[fleet.None](ctx, r.workers, "Warm", func(w int) any { return warmth[w] })
	return err
}

// startHosts returns once every one holds a lease. They start all at once, but after a cold load in turn.
// Those that are meant to be witnesses go ahead, since the oldest sessions get the seats.
func (r *run) startHosts(ctx context.Context) error {
	first := r.conditions()
	first.Zones = r.zones()
	if err := tell(ctx, r.keepers, "Impose", first); err != nil {
		return err
	}
	if r.layout.witnesses > 0 {
		if err := tell(ctx, r.workers[len(r.workers)-1:], "Impose", first); err != nil {
			return err
		}
		if err := r.awaitHosts(ctx, r.layout.witnesses, 0); err != nil {
			return err
		}
	}
	defer func(began time.Time) { r.joined = time.Since(began) }(time.Now())
	how := "Impose"
	if r.loadsCold() {
		how = "JoinInTurn"
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return tell(ctx, r.workers, how, first) })
	group.Go(func() error { return r.awaitHosts(ctx, r.live, 0) })
	return group.Wait()
}

// awaitHosts returns once so many hosts hold a lease, and run so many VMs.
func (r *run) awaitHosts(ctx context.Context, hosts, vms int) error {
	var best, now fleet.Status
	for advanced := time.Now(); time.Since(advanced) < patience; sleep(ctx, 100*time.Millisecond) {
		all, err := statuses(ctx, r.workers)
		now = sumOf(all)
		if err != nil || now.Leased == hosts && now.VMs >= vms {
			return err
		}
		if now.Leased+now.VMs > best.Leased+best.VMs {
			best, advanced = now, time.Now()
		}
	}
	return fmt.Errorf("nothing has advanced for %v: %d of %d hosts hold a lease, and %d of %d VMs run%s", patience, now.Leased, hosts, now.VMs, vms, r.problems(ctx))
}

func sumOf(workers []fleet.Status) (sum fleet.Status) {
	for _, s := range workers {
		sum.Leased, sum.VMs = sum.Leased+s.Leased, sum.VMs+s.VMs
		sum.StubResets, sum.Collections = sum.StubResets+s.StubResets, sum.Collections+s.Collections
	}
	return sum
}

// problems is what the controllers say is wrong, to end a sentence with.
func (r *run) problems(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	status, err := r.operator.Status(ctx)
	if err != nil {
		return fmt.Sprint("; the controllers give no status: ", err)
	}
	return fmt.Sprintf("; the controllers report %q", status.Problems[:min(len(status.Problems), 3)])
}

// liveVMs counts the VMs on hosts that run, and returns the newest on each of those.
func (r *run) liveVMs() (count int, newest map[workload.HostIx]workload.VMIx) {
	newest = map[workload.HostIx]workload.VMIx{}
	for _, t := range r.world.Tenants {
		for _, v := range t.VMs {
			if h := r.world.VMs[v].Host; r.kinds[h] != fleet.Idle {
				count, newest[h] = count+1, max(newest[h], v)
			}
		}
	}
	return count, newest
}

// awaitVMs returns once every VM of the load runs, and the controllers have heard so.
func (r *run) awaitVMs(ctx context.Context) error {
	count, newest := r.liveVMs()
	if err := r.awaitHosts(ctx, r.live, count); err != nil || !r.loadsCold() {
		return err
	}
	// A host reports all its VMs together, so one stands for the rest.
	return forEach(ctx, len(r.hosts), 64, func(ctx context.Context, h int) error {
		v, has := newest[workload.HostIx(h)]
		for began := time.Now(); has; sleep(ctx, 250*time.Millisecond) {
			vm, err := r.readVM(ctx, r.world.VMs[v].Tenant, r.names.vms[v])
			if err != nil || vm.State == client.VMRunning {
				return err
			} else if time.Since(began) > patience {
				return fmt.Errorf("%s on %s is still %s after %v%s", vm.Name, vm.HostName, vm.State, patience, r.problems(ctx))
			}
		}
		return nil
	})
}
