package api_test

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// stageOf asks how far a change has come.
func stageOf(t *testing.T, c *apitest.Cluster, token string, change *client.Change) client.Stage {
	t.Helper()
	path := "/v1"
	if change.Tenant != "" {
		path += "/tenants/" + string(change.Tenant)
	}
	got := send(t, c, token, fmt.Sprintf("GET %s/changes/%d?timeout=0", path, change.Version), "")
	switch got.err.Code {
	case "":
		return client.Enforced
	case client.CodeWaitTimeout:
		return got.err.Change.Stage
	}
	t.Fatal(got.body)
	return ""
}

func TestNothingIsEnforcedInARestoresHold(t *testing.T) {
	c, acme := withVM(t)
	ctx, empty := t.Context(), c.NewTenant("empty")
	must(empty.Apply(ctx, "groups: {default: {rules: []}}"))
	changes := map[string]*client.Change{"a quarantine from before": must(acme.Change(ctx, []client.Edit{{Quarantine: quarantineOf("a")}}))}
	c.Restore()
	changes["the same again"] = must(acme.Change(ctx, []client.Edit{{Quarantine: quarantineOf("a")}}, client.NoWait()))
	changes["an apply"] = must(acme.Apply(ctx, must(acme.Export(ctx)).File, client.NoWait()))
	changes["an apply to a tenant with no facts"] = must(empty.Apply(ctx, must(empty.Export(ctx)).File, client.NoWait()))
	for _, want := range []client.Stage{client.Committed, client.Enforced} {
		for what, change := range changes {
			if got := stageOf(t, c, c.Access.Token, change); got != want {
				t.Errorf("%s is %s, want %s", what, got, want)
			}
		}
		c.Resume()
	}
}

func quarantineOf(vm client.VMID) *client.AddQuarantine {
	return &client.AddQuarantine{QuarantineTarget: client.QuarantineTarget{VM: vm}}
}

func TestAWaitIsNotFooledByAnotherTenantsVersion(t *testing.T) {
	c, acme := withVM(t)
	other := c.NewTenant("other")
	c.Set(apitest.Faults{HostsSilent: true})
	change := must(acme.Change(t.Context(), []client.Edit{{Quarantine: quarantineOf("a")}}, client.NoWait()))
	change.Tenant = "other"
	for _, want := range []client.Stage{client.Committed, client.Enforced} {
		for _, token := range []string{c.Access.Token, other.Token.Secret} {
			if got := stageOf(t, c, token, change); got != want {
				t.Errorf("it is %s, want %s", got, want)
			}
		}
		c.Set(apitest.Faults{})
	}
}

func TestAWaitIsNotFooledByAVersionThatARestoreUndid(t *testing.T) {
	c, acme := withVM(t)
	kept := must(acme.Change(t.Context(), []client.Edit{{Quarantine: quarantineOf("a")}}))
	c.Restore()
	c.Resume()
	must(acme.Client.Wait(t.Context(), &client.Change{Tenant: kept.Tenant, Version: kept.Version}))
	refusal(t, errOf(acme.Client.Wait(t.Context(), &client.Change{Tenant: kept.Tenant, Version: kept.Version + 100})), client.CodeConflict, "restored")
}
