package api_test

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestExplainFollowsAHostsOtherAddresses(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	must(acme.AddRule(ctx, "web", rule("egress tcp/1 to 0.0.0.0/0")))
	c.AddHost("host-4")
	host, _ := id.ParseHost(string(must(c.Operator.Host(ctx, "host-4")).ID))
	allowed := map[time.Time]bool{}
	report := func(addr policy.Addr) {
		must(c.Submit(ctx, &state.Command{Note: &state.HostNote{Host: host, Others: policy.Others{addr}}}))
	}
	const addr = 192<<24 | 2<<8 | 7
	for i, step := range []func(){
		func() {}, func() { report(addr) }, func() { report(addr + 1) }, func() { report(addr) },
		func() { c.Set(apitest.Faults{HostsSilent: true}); must(c.Operator.DeclareHostOff(ctx, "host-4")) },
		func() { report(addr) }, func() { must(0, c.Operator.RemoveHost(ctx, "host-4")) },
	} {
		step()
		allowed[tick()] = i%2 == 0
	}
	for at, want := range allowed {
		if got := must(acme.ExplainAt(ctx, client.AtTime(at), "a", "192.0.2.7", "tcp/1")); got.Allowed != want {
			t.Errorf("got %+v, want allowed: %v", got, want)
		}
	}
}
