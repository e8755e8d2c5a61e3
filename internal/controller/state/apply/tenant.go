package apply

import (
	"cmp"
	"fmt"
	"math"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (w *write) createTenant(c *CreateTenant) *model.Error {
	name, err := change.CleanName(c.Name, id.ParseTenant)
	if err != nil {
		return err
	}
	quotas := w.DefaultQuotas()
	if c.Quotas != nil {
		quotas = *c.Quotas
	}
	if err := quotas.Check(); err != nil {
		return err
	}
	labels, err := c.Labels.Over("")
	if err != nil {
		return err
	}
	ranges, err := change.FirstRanges(c.Ranges, name, quotas)
	if err != nil {
		return err
	}
	if _, taken := w.TenantNamed(name); taken {
		return model.Refuse(model.CodeNameTaken, "name", "there is a tenant called %s already", name)
	}
	if w.TenantCount() >= model.MaxTenants {
		return model.Refuse(model.CodeQuota, "", "there are %d tenants already, which is the limit", model.MaxTenants)
	}

	// A deleted tenant's window, snapshots and kept disks can outlive it.
	t := change.Issue(w.View, &w.Settings().Issued.Tenants, id.TenantBits, func(t id.Tenant) bool {
		return w.TenantEntry(t) != nil || w.Ledger().HasWindow(t) || w.DiskSnapshots(t, "", 1, nil).Items != nil || len(w.KeptWithoutVM(t)) > 0
	})
	d := w.newDraft()
	g := d.NewGroup(t, model.DefaultGroupName)
	g.Description = "VMs join this group when no other is named."
	g.Rules = []policy.Rule{{Direction: policy.Egress, Proto: policy.AnyProto, Hi: math.MaxUint16}}
	w.StoreTenant(model.Tenant{ID: t, Name: name, Labels: labels, Created: w.at, Quotas: quotas, DefaultGroup: g.ID})
	w.blockByDefault(d, t)
	d.SetRanges(t, ranges)
	e := w.commit(d)
	w.result.Tenant = t
	first := w.record(t, "create the tenant")
	first.Blocks, first.Ranges = e.Blocks, e.Ranges
	w.recordDiffs(first, e.Groups, nil)
	w.record(id.Fleet, fmt.Sprintf("create tenant %s (%s)", name, t))
	return nil
}

// labelTenant leaves the trail to recordObjects.
func (w *write) labelTenant(c *LabelTenant) *model.Error {
	t := w.EditTenant(c.Tenant)
	if t == nil {
		return change.NoTenant(c.Tenant)
	}
	labels, err := c.Labels.Over(t.Labels)
	if err == nil {
		t.Labels = labels
	}
	return err
}

// QuotaPatch sets the quotas that are not nil.
type QuotaPatch struct {
	_ struct{} `cbor:",toarray"`

	VMs, CPUs, MemoryMiB, Groups, Rules, RulesPerGroup, GroupsPerVM, MembersPerGroup, Floating, TextMiB *int
}

// Over returns q as the patch alters it.
func (p *QuotaPatch) Over(q model.Quotas) model.Quotas {
	or := func(value *int, present int) int { return *cmp.Or(value, &present) }
	return model.Quotas{
		VMs: or(p.VMs, q.VMs), CPUs: or(p.CPUs, q.CPUs), MemoryMiB: or(p.MemoryMiB, q.MemoryMiB),
		Groups: or(p.Groups, q.Groups), Rules: or(p.Rules, q.Rules), RulesPerGroup: or(p.RulesPerGroup, q.RulesPerGroup),
		GroupsPerVM: or(p.GroupsPerVM, q.GroupsPerVM), MembersPerGroup: or(p.MembersPerGroup, q.MembersPerGroup),
		Floating: cmp.Or(p.Floating, q.Floating), TextMiB: cmp.Or(p.TextMiB, q.TextMiB), DiskMiB: q.DiskMiB, Blocks: q.Blocks,
	}
}

// Over returns the quotas that take the place of q.
func (c *SetQuotas) Over(q model.Quotas) model.Quotas {
	if c.Patch == nil {
		return c.Quotas
	}
	quotas := c.Patch.Over(q)
	quotas.DiskMiB = cmp.Or(c.PatchDiskMiB, quotas.DiskMiB)
	quotas.Snapshots, quotas.SnapshotMiB = cmp.Or(c.PatchSnapshots, q.Snapshots), cmp.Or(c.PatchSnapshotMiB, q.SnapshotMiB)
	quotas.Blocks = cmp.Or(c.PatchBlocks, quotas.Blocks)
	quotas.Lists, quotas.ListEntries = cmp.Or(c.PatchLists, q.Lists), cmp.Or(c.PatchListEntries, q.ListEntries)
	quotas.Domains, quotas.Ranges = cmp.Or(c.PatchDomains, q.Domains), cmp.Or(c.PatchRanges, q.Ranges)
	return quotas
}

// setDefaultQuotas leaves the trail to recordObjects.
func (w *write) setDefaultQuotas(c *SetQuotas) *model.Error {
	quotas := c.Over(w.DefaultQuotas())
	if err := quotas.Check(); err != nil {
		return err
	}
	w.Settings().DefaultQuotas = &quotas
	return nil
}

func (w *write) setQuotas(c *SetQuotas) *model.Error {
	t := w.EditTenant(c.Tenant)
	if t == nil {
		return change.NoTenant(c.Tenant)
	}
	if c.IfStill != nil && c.IfStill.String() != t.Quotas.String() {
		return model.QuotasChanged()
	}
	quotas := c.Over(t.Quotas)
	if err := quotas.Check(); err != nil {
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
