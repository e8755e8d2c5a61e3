package api_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// These are what a program such as the Terraform provider needs, to tell what is its own and what is in force.

func TestARulesOwnerLastsAndGuardsAnEdit(t *testing.T) {
	c, acme := withVM(t)
	ctx, before := t.Context(), must(acme.Group(t.Context(), "default"))
	mark := func(owner *string, etag string) error {
		_, err := acme.Change(ctx, []client.Edit{{UpdateGroup: &client.UpdateGroup{
			Group: "default", IfMatch: etag, GroupPatch: client.GroupPatch{Rules: &before.Rules, RulesOwner: owner},
		}}})
		return err
	}
	if err := mark(new("first"), before.ETag); err != nil {
		t.Fatal(err)
	}
	if err := mark(new("second"), before.ETag); client.CodeOf(err) != client.CodeStale {
		t.Errorf("an edit with the etag from before the mark: %v", err)
	}
	if err := mark(nil, ""); err != nil {
		t.Fatal(err)
	}
	c.Restore()
	if got := must(acme.Group(ctx, "default")).RulesOwner; got != "first" {
		t.Errorf("the owner is %q", got)
	}
}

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
