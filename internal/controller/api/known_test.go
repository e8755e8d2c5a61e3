package api_test

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownAReplayFromBeforeTheRevisionNamesTheNewTenant(t *testing.T) {
	c := apitest.StartUnrevised(t)
	ctx, byName, key := t.Context(), c.Operator.Tenant("acme"), client.IdempotencyKey("k")
	c.NewTenant("acme")
	edits := []client.Edit{{CreateGroup: &client.GroupSpec{Name: "web"}}}
	first := must(byName.Change(ctx, edits, key))
	must(byName.Delete(ctx))
	successor := c.NewTenant("acme")
	again := must(byName.Change(ctx, edits, key))
	if again.Version != first.Version || successor.ID == first.Tenant {
		t.Fatalf("%+v is no replay of %+v, or %s is no new tenant", again, first, successor.ID)
	}
	known.Issue(t, again.Tenant == successor.ID)
}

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
