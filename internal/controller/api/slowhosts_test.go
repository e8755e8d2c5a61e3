package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestASlowHostIsNamedAndGetsNoNewVM(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	slow := must(c.Operator.Tenant("acme").VM(ctx, "a")).HostName
	c.FindSlow(slow)
	if problems := strings.Join(must(c.Operator.Status(ctx)).Problems, ""); !strings.Contains(problems, slow+" is slow") || !strings.Contains(problems, "(1) wait about 1s") {
		t.Errorf("the problems are %q", problems)
	}
	if metrics := send(t, c, c.Access.Token, "GET /metrics", "").body; !strings.Contains(metrics, fmt.Sprintf("palisade_slow_host_tenants{host=%q,zone=\"\"} 1\n", slow)) {
		t.Errorf("the metrics are\n%s", metrics)
	}
	afterCreates := func() *client.Host {
		for range 6 {
			must(acme.CreateVM(ctx, client.VMSpec{}))
		}
		return must(c.Operator.Host(ctx, client.HostID(slow)))
	}
	if h := afterCreates(); h.VMs != 1 || h.Slow == nil {
		t.Errorf("while it is slow, the host is %+v", h)
	}
	c.FindSlow()
	if h := afterCreates(); h.VMs == 1 || h.Slow != nil {
		t.Errorf("afterwards the host is %+v", h)
	}
	if problems := strings.Join(must(c.Operator.Status(ctx)).Problems, ""); strings.Contains(problems, " is slow") {
		t.Errorf("afterwards the problems are %q", problems)
	}
}

func TestACrashedVMIsListedUntilItIsStarted(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	target, _ := id.ParseVM(string(must(acme.VM(ctx, "a")).ID))
	c.ReportCrash(target, "it was killed")
	if list := must(client.All(c.Operator.FailedVMs(ctx))); len(list) != 1 || list[0].TenantName != "acme" || list[0].Reason != "it was killed" {
		t.Errorf("the list is %+v", list)
	}
	if metrics := send(t, c, c.Access.Token, "GET /metrics", "").body; !strings.Contains(metrics, "palisade_vms_crashed 1\n") {
		t.Errorf("the metrics are\n%s", metrics)
	}
	must(acme.Change(ctx, []client.Edit{{StartVM: "a"}}))
	if list := must(client.All(c.Operator.FailedVMs(ctx))); len(list) != 0 {
		t.Errorf("after a start, the list is %+v", list)
	}
}
