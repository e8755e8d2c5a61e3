package api_test

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownAResumedWaitForADeletedVMWaitsForLaterChanges(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	must(acme.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: "b"}}}))
	stop := must(acme.Change(ctx, []client.Edit{{StopVM: "a"}}))
	must(acme.Change(ctx, []client.Edit{{DeleteVM: "a"}}))
	c.Set(apitest.Faults{HostsSilent: true})
	must(acme.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: "c"}}}, client.NoWait()))
	wait := fmt.Sprintf("GET /v1/tenants/self/changes/%d?timeout=1ms&pending_vms=%s", stop.Version, stop.Results[0].VM)
	known.Issue(t, send(t, c, acme.Token.Secret, wait, "").err.Code == client.CodeWaitTimeout)
}
