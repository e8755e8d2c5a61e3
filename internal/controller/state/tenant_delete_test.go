package state

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (f *fixture) tenantDeletion() apply.Command {
	return apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant}}
}

// The applier takes one command at a time, so every revocation waits for all the VMs that one handles.
func TestALargeTenantIsDeletedInSteps(t *testing.T) {
	const all = 3*model.SweptAtOnce + 20
	f := newFixture(t, 40, "10.0.0.0/20")
	f.change(createVMs("a", all/2))
	f.change(createVMs("b", all/2))
	f.clear(f.tenant)
	f.report(f.vm("a-1"), vm.Failed, "a VM in trouble must not fail the deletion")
	token := f.tenantToken(f.tenant)
	waits := func(when string, want bool, writes ...model.Result) {
		t.Helper()
		for _, r := range writes {
			op := f.Operation(f.tenant, r.Version)
			got := [...]bool{op.Open != nil, f.AwaitsVMs(f.tenant, r.Version), f.AwaitsVMs(id.Fleet, r.Version)}
			equal(t, "the write and both trails wait "+when, got, [...]bool{want, want, want})
			equal(t, "its problem", op.Problem(), "")
		}
	}

	first := f.must(f.tenantDeletion())
	equal(t, "VMs left", f.VMCount(), all-model.SweptAtOnce)
	equal(t, "the answer waits", first.WaitsForVMs, true)
	equal(t, "its token", f.Token(token), nil)
	f.clear(f.tenant)
	equal(t, "groups whose rules hosts have", f.groupsWithRulesAtHosts(), 0)
	waits("for later steps", true, first)
	f.refused(f.edits(resumeTenant), model.CodeConflict, "is being deleted")
	f.refused(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken("late")}}, model.CodeConflict, "is being deleted")
	f.refused(apply.Command{CreateSnapshot: &apply.CreateSnapshot{Tenant: f.tenant, VM: model.VMRef{Name: "b-1"}}}, model.CodeConflict, "is being deleted")

	again := f.must(f.tenantDeletion())
	for left := 20; left >= 0; left -= 20 {
		f.clear(f.tenant)
		f.Live = reload(t, f.Live)
		f.must(apply.Command{PowerSweep: f.NextPowerSweep(0)})
		equal(t, "VMs left", f.VMCount(), left)
	}
	equal(t, "tenants and sweeps left", f.TenantCount()+lenOf(f.View, "powerSweeps"), 0)
	f.Live = reload(t, f.Live)
	waits("for the hosts", true, first, again)
	f.clear(f.tenant)
	waits("at the end", false, first, again)
	equal(t, "debts and operations left", lenOf(f.View, "operations.debts")+lenOf(f.View, "operations.all"), 0)
}

func BenchmarkDeleteTheLargestTenant(b *testing.B) {
	var took []time.Duration
	for b.Loop() {
		b.StopTimer()
		f := withLargestTenant(b)
		b.StartTimer()
		took = append(took, f.timeSweep(f.tenantDeletion())...)
	}
	reportCommands(b, took)
}
