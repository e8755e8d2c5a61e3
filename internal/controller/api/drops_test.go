package api_test

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAVMAtItsFlowLimitShows(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	a, _ := id.ParseVM(string(must(acme.VM(ctx, "a")).ID))
	must(acme.AddRule(ctx, "web", rule("egress tcp/443 to 0.0.0.0/0")))
	check := func(want bool) {
		t.Helper()
		shown, explained := must(acme.VM(ctx, "a")), must(acme.Explain(ctx, "a", "203.0.113.7", "tcp/443"))
		counted := strings.Contains(send(t, c, c.Access.Token, "GET /metrics", "").body, "palisade_vms_at_flow_limit 1\n")
		if shown.AtFlowLimit != want || counted != want || !explained.Allowed || explained.InForce == want {
			t.Errorf("want at its limit: %v; the VM is %+v, the metric says %v, and explain %+v", want, shown, counted, explained)
		}
	}
	c.Report(a, vm.AtFlowLimit)
	check(true)
	c.Report(a, 0)
	check(false)
	c.Report(a, vm.AtFlowLimit)
	must(acme.Change(ctx, []client.Edit{{RebootVM: "a"}}))
	check(false)
}
