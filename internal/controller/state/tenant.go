package state

import (
	"cmp"
	"fmt"
	"math"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Tenant owns VMs and groups.
type Tenant struct {
	ID           id.Tenant `cbor:"1,keyasint"`
	Name         string    `cbor:"2,keyasint"`
	Created      Time      `cbor:"3,keyasint"`
	Quotas       Quotas    `cbor:"4,keyasint"`
	DefaultGroup id.Group  `cbor:"5,keyasint"`
	// PolicyVersion is that of the last change to a group, a rule or a membership, and GroupsVersion to a group or a rule.
	GroupsVersion id.Version   `cbor:"80,keyasint,omitempty"`
	PolicyVersion id.Version   `cbor:"6,keyasint"`
	Quarantines   []Quarantine `cbor:"7,keyasint,omitempty"`
	// Lifted is the version that last ended its quarantines, and so gave hosts its rules back.
	Lifted id.Version `cbor:"60,keyasint,omitempty"`
	// ForgottenFailure is the newest of its failed operations that the state no longer keeps.
	ForgottenFailure id.Version `cbor:"61,keyasint,omitempty"`
	// PowerSweep is nil unless a suspension, a resumption or its deletion has VMs left to handle.
	PowerSweep *PowerSweep `cbor:"442,keyasint,omitempty"`
	Usage      Usage       `cbor:"-"`
}

type tenant struct {
	cow.Editable
	Tenant
	vmNames    cow.Sorted[string, id.VM]
	groupNames cow.Sorted[string, id.Group]
	floating   cow.Sorted[policy.Addr, *Floating]
	blocks     cow.Set[*Block]

	// dottedNames counts the holders of each name that has a dot, by fromTheRoot. Within one change there may be two.
	dottedNames  cow.Sorted[string, int]
	vmRenames    renames[id.VM]
	groupRenames renames[id.Group]
}

func (s *tenancy) storeTenant(t Tenant) {
	cow.Add(&s.tenants, s.gen, t.ID, &tenant{Tenant: t})
	s.tenantNames.Set(s.gen, fold.Text(t.Name), t.ID)
	if t.PowerSweep != nil {
		s.powerSweeps.Set(s.gen, t.ID, t.PowerSweep)
	}
}

// editTenant returns a tenant for writing, or nil. What tenants.Get returns may be in a frozen copy too.
func (s *tenancy) editTenant(target id.Tenant) *tenant { return cow.Edit(&s.tenants, s.gen, target) }

var emptyTenant tenant

// tenantOrNone returns one that owns nothing if there is no such tenant.
func (s *tenancy) tenantOrNone(target id.Tenant) *tenant {
	return cmp.Or(s.tenants.Get(target), &emptyTenant)
}

// Tenant returns a tenant by id.
func (s *tenancy) Tenant(target id.Tenant) (Tenant, bool) {
	if t := s.tenants.Get(target); t != nil {
		return t.Tenant, true
	}
	return Tenant{}, false
}

// TenantNamed returns a tenant by name.
func (s *tenancy) TenantNamed(name string) (Tenant, bool) {
	t := s.tenantNames.Get(fold.Text(name))
	return s.Tenant(t)
}

// Tenants lists the tenants.
func (s *tenancy) Tenants(cursor string, limit int) Page[Tenant] {
	return page(&s.tenantNames, cursor, limit, fold.Text, func(_ string, t id.Tenant) (Tenant, bool) { return s.Tenant(t) })
}

func noTenant(t id.Tenant) *Error { return refuse(CodeNotFound, "tenant", "there is no tenant %s", t) }

func (w *write) createTenant(c *CreateTenant) *Error {
	name, err := cleanName(c.Name, id.ParseTenant)
	if err != nil {
		return err
	}
	quotas := DefaultQuotas()
	if c.Quotas != nil {
		quotas = *c.Quotas
	}
	if err := quotas.check(); err != nil {
		return err
	}
	if _, taken := w.tenantNames.Lookup(fold.Text(name)); taken {
		return refuse(CodeNameTaken, "name", "there is a tenant called %s already", name)
	}
	if w.tenants.Len() >= MaxTenants {
		return refuse(CodeQuota, "", "there are %d tenants already, which is the limit", MaxTenants)
	}

	// A deleted tenant's window and snapshots can outlive it.
	t := issue(w.State, &w.issued.Tenants, id.TenantBits, func(t id.Tenant) bool {
		return w.tenants.Get(t) != nil || !w.ledger.Table(t).Empty() || w.DiskSnapshots(t, "", 1, nil).Items != nil
	})
	d := w.newDraft()
	g := d.newGroup(t, DefaultGroupName)
	g.Description = "VMs join this group when no other is named."
	g.Rules = []policy.Rule{{Direction: policy.Egress, Proto: policy.AnyProto, Hi: math.MaxUint16}}
	w.storeTenant(Tenant{ID: t, Name: name, Created: w.at, Quotas: quotas, DefaultGroup: g.ID})
	w.blockByDefault(d, t)
	e := w.commit(d)
	w.result.Tenant = t
	first := w.record(t, "create the tenant")
	first.Blocks = e.blocks
	w.recordDiffs(first, e.groups, nil)
	w.record(id.Fleet, fmt.Sprintf("create tenant %s (%s)", name, t))
	return nil
}

// QuotaPatch sets the quotas that are not nil.
type QuotaPatch struct {
	_ struct{} `cbor:",toarray"`

	VMs, CPUs, MemoryMiB, Groups, Rules, RulesPerGroup, GroupsPerVM, MembersPerGroup, Floating, TextMiB *int
}

// Over returns q as the patch alters it.
func (p *QuotaPatch) Over(q Quotas) Quotas {
	or := func(value *int, present int) int { return *cmp.Or(value, &present) }
	return Quotas{
		VMs: or(p.VMs, q.VMs), CPUs: or(p.CPUs, q.CPUs), MemoryMiB: or(p.MemoryMiB, q.MemoryMiB),
		Groups: or(p.Groups, q.Groups), Rules: or(p.Rules, q.Rules), RulesPerGroup: or(p.RulesPerGroup, q.RulesPerGroup),
		GroupsPerVM: or(p.GroupsPerVM, q.GroupsPerVM), MembersPerGroup: or(p.MembersPerGroup, q.MembersPerGroup),
		Floating: cmp.Or(p.Floating, q.Floating), TextMiB: cmp.Or(p.TextMiB, q.TextMiB), DiskMiB: q.DiskMiB, Blocks: q.Blocks,
	}
}

// QuotasChanged refuses an edit of quotas that are no longer those which its author read.
func QuotasChanged() *Error {
	return refuse(CodeVersionMismatch, "", "the quotas have changed since they were read; read them again and redo the change")
}

func (w *write) setQuotas(c *SetQuotas) *Error {
	t := w.editTenant(c.Tenant)
	if t == nil {
		return noTenant(c.Tenant)
	}
	if c.IfStill != nil && c.IfStill.String() != t.Quotas.String() {
		return QuotasChanged()
	}
	quotas := c.Quotas
	if c.Patch != nil {
		quotas = c.Patch.Over(t.Quotas)
		quotas.DiskMiB = cmp.Or(c.PatchDiskMiB, quotas.DiskMiB)
		quotas.Snapshots, quotas.SnapshotMiB = cmp.Or(c.PatchSnapshots, t.Quotas.Snapshots), cmp.Or(c.PatchSnapshotMiB, t.Quotas.SnapshotMiB)
		quotas.Blocks = cmp.Or(c.PatchBlocks, quotas.Blocks)
	}
	if err := quotas.check(); err != nil {
		return err
	}
	was := t.Quotas.String()
	t.Quotas = quotas
	if t.Quotas.String() == was {
		return nil
	}
	w.record(t.ID, "set the quotas to "+t.Quotas.String())
	w.record(id.Fleet, "set the quotas of tenant "+t.Name)
	return nil
}
