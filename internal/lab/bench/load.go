package bench

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// tenantsAtOnce is how many tenants are loaded, or read back, at a time. Each waits for several rounds, which take longer in a large fleet.
func (r *run) tenantsAtOnce() int {
	return max(128, 16*runtime.NumCPU(), 32*len(r.keepers), min(len(r.hosts)/8, 1000))
}

// loadsCold tells whether the tenants are made before any agent starts. Each host then takes its policy once,
// and no change waits for a round. That is several times quicker, which is what a run on stubs is for.
func (r *run) loadsCold() bool { return r.stubs > 0 || r.live < r.spec.Fleet.Hosts }

// load makes the world in the cluster.
func (r *run) load(ctx context.Context) error {
	w := r.world
	r.names = names{
		tenants: make([]*client.TenantClient, len(w.Tenants)), asOperator: make([]*client.TenantClient, len(w.Tenants)),
		access: make([]TenantAccess, len(w.Tenants)),
		groups: make([]client.GroupID, len(w.Groups)), vms: make([]client.VMID, len(w.VMs)),
		hostOf: map[client.HostID]workload.HostIx{},
	}
	if l := r.cached(); l != nil {
		r.restoreLoad(l)
	} else if err := r.makeTenants(ctx); err != nil {
		return err
	}
	r.names.prepareReads(r.clients)
	for h, host := range r.hosts {
		r.names.hostOf[client.HostID(host.ID.String())] = workload.HostIx(h)
	}
	r.say("the tenants are loaded")
	return tell(ctx, r.readers, "Prepare", Preparation{*r.clientSpec(), r.names.access, r.names.groups})
}

func (r *run) makeTenants(ctx context.Context) error {
	r.say("loading %d tenants with %d groups and %d VMs", len(r.world.Tenants), len(r.world.Groups), len(r.world.VMs))
	if err := r.addPools(ctx); err != nil {
		return err
	}
	return forEach(ctx, len(r.world.Tenants), r.tenantsAtOnce(), func(ctx context.Context, t int) error {
		if err := r.loadTenant(ctx, workload.TenantIx(t)); err != nil {
			return fmt.Errorf("load tenant %d: %w", t+1, err)
		}
		return nil
	})
}

// addPools adds exactly as many addresses as the workload has: one pool for
// each bit of their number.
func (r *run) addPools(ctx context.Context) error {
	want := uint32(r.spec.Tenants.VMs + r.spec.SpareAddresses + r.spec.JobVMs())
	for made := uint32(0); made < want; {
		size := bits.Len32(want-made) - 1
		pool := prefix(workload.PoolBase+made, 32-size)
		if _, err := r.operator.AddPool(ctx, client.PoolSpec{CIDR: pool.String()}); err != nil {
			return fmt.Errorf("add the pool %v: %w", pool, err)
		}
		r.pools = append(r.pools, record.PrefixOf(pool))
		made += 1 << size
	}
	return nil
}

func allGroups(t *workload.Tenant) []workload.GroupIx {
	if t.Large == workload.None {
		return t.Groups
	}
	return append(slices.Clip(t.Groups), t.Large)
}

// firstEdits are the rules and VMs of a tenant that no change has touched yet.
func firstEdits(w *workload.World, t *workload.Tenant) (edits []workload.Edit) {
	for _, g := range allGroups(t) {
		for _, rule := range w.Groups[g].Rules() {
			edits = append(edits, workload.Edit{Kind: workload.RuleAdd, Group: g, Rule: rule})
		}
	}
	for _, v := range t.VMs {
		edits = append(edits, workload.Edit{Kind: workload.VMCreate, VM: v, Groups: w.VMs[v].Groups()})
	}
	return edits
}

// loadTenant writes only to the tenant's own entries of the world and the names.
func (r *run) loadTenant(ctx context.Context, t workload.TenantIx) error {
	const plenty = 1 << 30
	c := r.clientOf(t)
	created, err := c.CreateTenant(ctx, client.TenantSpec{
		Name: fmt.Sprint("tenant-", tenantNumber(t)), Ranges: r.rangesOf(t),
		Quota: client.Quota{VMs: new(plenty), CPUs: new(plenty), MemoryMiB: new(plenty), Groups: new(plenty), Rules: new(plenty)},
	})
	if err != nil {
		return err
	}
	token, err := c.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: created.ID})
	if err != nil {
		return err
	}
	r.nameTenant(t, TenantAccess{created.ID, token.Secret})
	api, tenant := r.names.asOperator[t], &r.world.Tenants[t]
	if err := r.loadBlocks(ctx, api, t); err != nil {
		return err
	}
	// Most tenants are one change, in which a group goes by its name.
	groups, edits := allGroups(tenant), firstEdits(r.world, tenant)
	size, atOnce := workload.MaxEdits, 1
	if r.loadsCold() {
		size, atOnce = coldEdits, workload.MaxEdits/coldEdits
	}
	for len(groups) > 0 {
		someGroups := groups[:min(len(groups), workload.MaxEdits)]
		someEdits := edits[:min(len(edits), max(0, size-len(someGroups)))]
		if err := r.loadChange(ctx, api, someGroups, someEdits); err != nil {
			return err
		}
		groups, edits = groups[len(someGroups):], edits[len(someEdits):]
	}
	rest := slices.Collect(slices.Chunk(edits, size))
	if err := forEach(ctx, len(rest), atOnce, func(ctx context.Context, i int) error { return r.loadChange(ctx, api, nil, rest[i]) }); err != nil {
		return err
	}
	return errors.Join(r.loadList(ctx, api, t), r.loadNames(ctx, api, t))
}

// coldEdits is the size of a cold load's changes. Each stays an open operation until its hosts start, and costs every report of one of its VMs by its size.
const coldEdits = 125

func (r *run) nameTenant(t workload.TenantIx, a TenantAccess) {
	c := r.clientOf(t)
	r.names.access[t], r.names.asOperator[t], r.names.tenants[t] = a, c.Tenant(a.ID), c.WithToken(a.Token).Tenant(a.ID)
}

// loadChange creates some groups, and then makes some edits.
func (r *run) loadChange(ctx context.Context, api *client.TenantClient, groups []workload.GroupIx, edits []workload.Edit) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request := make([]client.Edit, 0, len(groups)+len(edits))
	for _, g := range groups {
		r.names.groups[g] = client.GroupID(groupName(g))
		request = append(request, client.Edit{CreateGroup: &client.GroupSpec{Name: groupName(g)}})
	}
	for _, e := range edits {
		edit := r.names.apiEdit(e)
		if e.Kind == workload.VMCreate {
			edit.CreateVM.Host = client.HostID(r.hosts[r.world.VMs[e.VM].Host].ID.String())
		}
		request = append(request, edit)
	}
	var options []client.WriteOption
	if r.loadsCold() {
		options = append(options, client.NoWait())
	}
	// All tenants create their VMs at once, and must take turns.
	change, err := persist(ctx, func() (*client.Change, error) { return api.Change(ctx, request, options...) })
	if err != nil {
		return err
	}
	for i, g := range groups {
		r.names.groups[g] = change.Results[i].Group
	}
	for i, e := range edits {
		if result := change.Results[len(groups)+i]; e.Kind == workload.VMCreate {
			addr, err := parseAddr(result.Address)
			if err != nil {
				return err
			}
			r.names.vms[e.VM], r.world.VMs[e.VM].Addr = result.VM, uint32(addr)
		}
	}
	return nil
}

// persist repeats a call for as long as it is refused. The client does so only while few other calls are.
func persist[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		result, err := call()
		if !refusedAsOverloaded(err) || !sleep(ctx, 100*time.Millisecond+rand.N(time.Second)) {
			return result, err
		}
	}
}

func refusedAsOverloaded(err error) bool {
	e, ok := errors.AsType[*client.Error](err)
	return ok && e.Code == client.CodeOverloaded && !e.InDoubt && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, context.Canceled)
}

// firstLoad is the load as the record has it. It must precede every change.
func (r *run) firstLoad() []record.Change {
	changes := make([]record.Change, len(r.world.Tenants))
	for t := range changes {
		changes[t] = record.Change{Tenant: tenantNumber(workload.TenantIx(t)), Outcome: record.Initial, Edits: append(r.firstList(workload.TenantIx(t)), r.firstNames(workload.TenantIx(t))...)}
		changes[t].Edits = appendRanges(changes[t].Edits, r.rangesOf(workload.TenantIx(t)))
		for _, e := range firstEdits(r.world, &r.world.Tenants[t]) {
			changes[t].Edits = appendEdit(changes[t].Edits, r.world, e)
		}
	}
	return changes
}
