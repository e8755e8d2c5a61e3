package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestAConditionalEditOfQuotasYieldsToAnEarlierOne(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	read, _ := f.Tenant(f.tenant)
	edit := func(vms int) apply.Command {
		return apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Patch: &apply.QuotaPatch{VMs: &vms}, IfStill: &read.Quotas}}
	}
	f.must(edit(1))
	f.refused(edit(2), model.CodeVersionMismatch)
}

func TestTheDefaultQuotaAndLabelsOutlastASnapshot(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.must(apply.Command{DefaultQuotas: &apply.SetQuotas{Patch: &apply.QuotaPatch{VMs: new(3)}}})
	label := apply.Command{LabelTenant: &apply.LabelTenant{Tenant: f.tenant, Labels: change.TenantLabelsPatch{Set: map[string]string{"customer": "4711"}}}}
	f.must(label)
	equal(t, "entries of a labelling that changes nothing", len(f.must(label).Records), 0)
	f.Live = reload(t, f.Live)
	equal(t, "the label", f.TenantEntry(f.tenant).Labels.Map()["customer"], "4711")
	equal(t, "a new tenant's quota", f.TenantEntry(f.newTenant("late")).Quotas.VMs, 3)
	label.Actor = f.tenantToken(f.tenant)
	f.refused(label, model.CodeForbidden)
}
