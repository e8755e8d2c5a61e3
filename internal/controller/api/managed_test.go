package api_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// A program such as the Terraform provider needs this to tell what is in force.

func TestEnforcementStopsShortOfWhatHostsLack(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	if e := must(acme.Enforcement(ctx)); e.Enforced != e.Committed || e.Enforced == 0 {
		t.Errorf("with nothing pending: %+v", e)
	}
	c.Set(apitest.Faults{HostsSilent: true})
	removal := must(acme.RemoveMember(ctx, "web", "a", client.NoWait()))
	must(acme.Change(ctx, []client.Edit{{StopVM: "a"}}, client.NoWait()))
	if e := must(acme.Enforcement(ctx)); e.Enforced != removal.Version-1 || e.Committed <= removal.Version {
		t.Errorf("behind version %d: %+v", removal.Version, e)
	}
	if !must(acme.VM(ctx, "a")).Stopped {
		t.Error("the VM does not show that it was told to stop")
	}
	c.Restore()
	if e := must(acme.Enforcement(ctx)); e.Enforced != 0 {
		t.Errorf("in a restore's hold: %+v", e)
	}
}
