package state

import "testing"

func TestAConditionalEditOfQuotasYieldsToAnEarlierOne(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	read, _ := f.Tenant(f.tenant)
	edit := func(vms int) Command {
		return Command{SetQuotas: &SetQuotas{Tenant: f.tenant, Patch: &QuotaPatch{VMs: &vms}, IfStill: &read.Quotas}}
	}
	f.must(edit(1))
	f.refused(edit(2), CodeVersionMismatch)
}
