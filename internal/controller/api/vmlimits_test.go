package api_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestOnlyOperatorsChangeLimits(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "web"}))
	more := client.LimitsPatch{BandwidthMbit: new(4096)}
	_, ownErr := acme.LimitVM(ctx, "web", more)
	_, defaultErr := acme.Client.SetDefaultLimits(ctx, more)
	if client.CodeOf(ownErr) != client.CodeForbidden || client.CodeOf(defaultErr) != client.CodeForbidden {
		t.Errorf("a tenant gets %v and %v", ownErr, defaultErr)
	}
	apitest.Must(c.Operator.Tenant("acme").LimitVM(ctx, "web", more))
	apitest.Must(c.Operator.SetDefaultLimits(ctx, client.LimitsPatch{BandwidthMbit: new(10), DiskIOPS: new(20), DiskMiBPerSecond: new(30)}))
	want := client.Limits{BandwidthMbit: 4096, PacketsPerSecond: 1_000_000, DiskIOPS: 20, DiskMiBPerSecond: 30}
	if got := apitest.Must(acme.VM(ctx, "web")).Limits; got != want {
		t.Errorf("the limits are %+v, want %+v", got, want)
	}
	if e := apitest.Must(acme.Explain(ctx, "web", "198.51.100.7", "tcp/443")); e.Egress.BandwidthMbit != 4096 || e.Ingress.BandwidthMbit != 0 {
		t.Errorf("the explanation is %+v", e)
	}
}
