package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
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
