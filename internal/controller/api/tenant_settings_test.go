package api_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func lastOfTrail(t *testing.T, c *apitest.Cluster) string {
	return must(client.All(c.Operator.Audit(t.Context(), client.AuditQuery{NewestFirst: true})))[0].Summary
}

func TestOnlyNewTenantsGetTheDefaultQuota(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	old := c.NewTenant("old")
	must(c.Operator.SetDefaultQuota(ctx, client.Quota{VMs: new(1), Snapshots: new(3)}))
	must(c.Operator.SetDefaultQuota(ctx, client.Quota{Floating: new(0)}))
	if said := lastOfTrail(t, c); !strings.Contains(said, "floating_addresses") {
		t.Errorf("the trail says %q", said)
	}
	refusal(t, errOf(c.Operator.SetDefaultQuota(ctx, client.Quota{VMs: new(-1)})), client.CodeInvalid)

	q := must(c.Operator.CreateTenant(ctx, client.TenantSpec{Name: "new", Quota: client.Quota{Snapshots: new(9)}})).Quota
	if got := [...]int{*q.VMs, *q.Snapshots, *q.Floating, *must(c.Operator.DefaultQuota(ctx)).Snapshots, *must(old.Get(ctx)).Quota.Floating}; got != [...]int{1, 9, 0, 3, 5} {
		t.Errorf("the limits are %v", got)
	}
	must(c.Operator.Tenant("new").CreateVM(ctx, client.VMSpec{}))
	refusal(t, errOf(c.Operator.Tenant("new").CreateVM(ctx, client.VMSpec{})), client.CodeQuota)
}

func TestAnOperatorLabelsATenant(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	must(c.Operator.CreateTenant(ctx, client.TenantSpec{Name: "acme", Labels: map[string]string{"customer": "4711", "plan": "gold"}}))
	acme := c.Operator.Tenant("acme")
	want := map[string]string{"customer": "4711", "note": "a=b, c", "empty": ""}
	must(acme.Update(ctx, client.TenantPatch{SetLabels: map[string]string{"note": "a=b, c", "empty": ""}, RemoveLabels: []string{"PLAN"}}))
	if said := lastOfTrail(t, c); !strings.Contains(said, "a=b, c") {
		t.Errorf("the trail says %q", said)
	}
	long := strings.Repeat("x", 250)
	refusal(t, errOf(acme.Update(ctx, client.TenantPatch{SetLabels: map[string]string{"a": long, "b": long}})), client.CodeInvalid, "512 bytes")
	for _, odd := range []map[string]string{{"a": "b\x00c"}, {"a\x00b": "c"}} {
		refusal(t, errOf(acme.Update(ctx, client.TenantPatch{SetLabels: odd})), client.CodeInvalid)
	}
	if got := must(acme.Get(ctx)).Labels; !maps.Equal(got, want) {
		t.Errorf("its labels are %v", got)
	}
}
