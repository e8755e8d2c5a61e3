package api_test

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestAStopThatIsOvertakenWaitsForTheOldHost(t *testing.T) {
	for _, by := range []string{"drain", "delete"} {
		t.Run(by, func(t *testing.T) {
			c, acme := withVM(t)
			a := must(c.Operator.Tenant(acme.ID).VM(t.Context(), "a"))
			c.Set(apitest.Faults{HostsSilent: true})
			stop := must(acme.Change(t.Context(), []client.Edit{{StopVM: "a"}}, client.NoWait()))
			if by == "delete" {
				must(acme.Change(t.Context(), []client.Edit{{DeleteVM: "a"}}, client.NoWait()))
			} else {
				send(t, c, c.Access.Token, "POST /v1/hosts/"+a.HostName+"/drain?wait=committed", "")
				v, _ := id.ParseVM(string(a.ID))
				c.ReportStopped(v)
				if got := must(acme.VM(t.Context(), "a")).State; got != client.VMStopping {
					t.Errorf("on its new host's word alone, it is %s", got)
				}
			}
			wait := fmt.Sprintf("GET /v1/tenants/self/changes/%d?timeout=1ms&pending_vms=%s", stop.Version, a.ID)
			if got := send(t, c, acme.Token.Secret, wait, ""); got.err.Code != client.CodeWaitTimeout {
				t.Errorf("while its old host is silent, the wait got %s", got.body)
			}
			c.Set(apitest.Faults{})
			if done := must(acme.Client.Wait(t.Context(), stop)); !done.Done() {
				t.Errorf("the wait ended with %+v", done)
			}
		})
	}
}

func TestAWaitByVersionCoversAStoppingVMThatWasDeleted(t *testing.T) {
	c, acme := withVM(t)
	c.Set(apitest.Faults{HostsSilent: true})
	stop := must(acme.Change(t.Context(), []client.Edit{{StopVM: "a"}}, client.NoWait()))
	must(acme.Change(t.Context(), []client.Edit{{DeleteVM: "a"}}, client.NoWait()))
	got := send(t, c, acme.Token.Secret, fmt.Sprintf("GET /v1/tenants/self/changes/%d?timeout=1ms", stop.Version), "")
	if got.err.Code != client.CodeWaitTimeout {
		t.Errorf("while the VM can still send, the wait got %s", got.body)
	}
}

func TestAWaitForADeletedVMWaitsForNoLaterChange(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	c.Set(apitest.Faults{HostsSilent: true})
	stop := must(acme.Change(ctx, []client.Edit{{StopVM: "a"}}, client.NoWait()))
	must(acme.Change(ctx, []client.Edit{{DeleteVM: "a"}, {CreateVM: &client.VMSpec{Name: "b"}}}, client.NoWait()))
	c.Set(apitest.Faults{})
	c.Set(apitest.Faults{HostsSilent: true})
	must(acme.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: "c"}}}, client.NoWait()))
	wait := fmt.Sprintf("GET /v1/tenants/self/changes/%d?timeout=1ms&pending_vms=%s", stop.Version, stop.Results[0].VM)
	if got := send(t, c, acme.Token.Secret, wait, ""); got.err.Code != "" {
		t.Error(got.body)
	}
}
