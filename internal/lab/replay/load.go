package replay

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

const (
	vmMemoryMiB = 512
	firstTunnel = 172<<24 | 16<<16 | 1
)

// load makes the workload's hosts and tenants as the bench does, and leaves every change enforced and every VM running.
func (r *recorder) load() {
	r.operator = r.one(apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: model.HashToken("operator"), Revision: revision.Current}}).Token
	spec := r.world.Spec
	for h := range workload.HostIx(spec.Fleet.Hosts) {
		r.enrol(h)
	}
	want := uint32(spec.Tenants.VMs + spec.SpareAddresses + spec.JobVMs())
	for made := uint32(0); made < want; {
		size := bits.Len32(want-made) - 1
		r.one(apply.Command{Actor: r.operator, AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: policy.Addr(workload.PoolBase + made), Bits: uint8(32 - size)}}})
		made += 1 << size
	}
	r.settle(id.Fleet)
	r.groups, r.vms = make([]id.Group, len(r.world.Groups)), make([]id.VM, len(r.world.VMs))
	for t := 0; t < len(r.world.Tenants) && r.err == nil; t++ {
		r.loadTenant(workload.TenantIx(t))
		release(r.replica)
	}
}

func (r *recorder) enrol(h workload.HostIx) {
	spec, name := r.world.Spec, fmt.Sprint("host-", h+1)
	cpus := 2*(spec.Tenants.VMs+spec.JobVMs())/spec.Fleet.Hosts + 64 + workload.MaxEdits/spec.Fleet.Hosts
	host := r.one(apply.Command{Actor: r.operator, EnrolHost: &apply.EnrolHost{
		Name: name, Zone: fmt.Sprint("zone-", spec.HostZone(h)+1), Rack: fmt.Sprint("rack-", spec.Rack(h)+1),
		Capacity: model.Size{CPUs: cpus, MemoryMiB: cpus * vmMemoryMiB}, Key: model.HashToken(name),
	}}).Host
	tunnel := policy.Endpoint{Addr: firstTunnel + policy.Addr(h), Port: 4789}
	r.one(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: host, Token: 1, Lease: 5 * time.Second, Tunnel: tunnel}}})
	r.hosts = append(r.hosts, host)
}

func (r *recorder) loadTenant(t workload.TenantIx) {
	const plenty = 1 << 30
	name, quotas := fmt.Sprint("tenant-", t+1), model.DefaultQuotas()
	quotas.VMs, quotas.CPUs, quotas.MemoryMiB, quotas.Groups, quotas.Rules = plenty, plenty, plenty, plenty, plenty
	owner := r.one(apply.Command{Actor: r.operator, CreateTenant: &apply.CreateTenant{Name: name, Quotas: &quotas}}).Tenant
	token := r.one(apply.Command{Actor: r.operator, CreateToken: &apply.CreateToken{Role: model.RoleTenant, Tenant: owner, Hash: model.HashToken(name)}}).Token
	r.tenants, r.tokens = append(r.tenants, owner), append(r.tokens, token)
	c := func(edits []change.Edit) model.Result {
		return r.one(apply.Command{Actor: r.operator, Change: &change.Change{Tenant: owner, Edits: edits}})
	}

	tenant := &r.world.Tenants[t]
	groups := tenant.Groups
	if tenant.Large != workload.None {
		groups = append(slices.Clip(groups), tenant.Large)
	}
	var first []workload.Edit
	for some := range slices.Chunk(groups, workload.MaxEdits) {
		edits := make([]change.Edit, len(some))
		for i, g := range some {
			edits[i].CreateGroup = &change.CreateGroup{Name: fmt.Sprint("group-", g+1)}
			for _, rule := range r.world.Groups[g].Rules() {
				first = append(first, workload.Edit{Kind: workload.RuleAdd, Group: g, Rule: rule})
			}
		}
		for i, made := range c(edits).Groups {
			r.groups[some[i]] = made
		}
	}
	for _, v := range tenant.VMs {
		first = append(first, workload.Edit{Kind: workload.VMCreate, VM: v, Groups: r.world.VMs[v].Groups()})
	}
	for some := range slices.Chunk(first, workload.MaxEdits) {
		edits := r.edits(some)
		for i, e := range some {
			if e.Kind == workload.VMCreate {
				edits[i].CreateVM.Host = r.hosts[r.world.VMs[e.VM].Host]
			}
		}
		made := c(edits).Made
		r.learn(some, &made)
		r.settle(owner)
		if reports := r.reportsOf(owner, made.VMs); reports != nil {
			r.one(apply.Command{Reports: reports})
		}
	}
}

// settle has every host acknowledge all that a tenant has done.
func (r *recorder) settle(t id.Tenant) {
	for r.err == nil && r.replica.State().Ledger().Oldest(t) != id.Forever {
		v := r.version()
		r.one(apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: t, Cleared: v, Opened: v}}}})
	}
}

// one applies a command in a run of its own.
func (r *recorder) one(c apply.Command) model.Result {
	result := r.apply([][]byte{r.encode(c)})[0].Result
	if result.Err != nil && r.err == nil {
		r.err = fmt.Errorf("a command of the first load was refused: %w", result.Err)
	}
	return result
}
