package api_test

import (
	"fmt"
	"testing"
	"time"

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

func TestARevocationWaitsForTheGrantsThatItRestatesAndNoOthers(t *testing.T) {
	const file = "groups:\n  default: {rules: [ingress tcp/1 from web%s]}\n  web: {rules: [ingress tcp/2 from web%s]}\n  db: {}\n"
	change := func(edits ...client.Edit) func(*apitest.Tenant) *client.Change {
		return func(acme *apitest.Tenant) *client.Change {
			return must(acme.Change(t.Context(), edits, client.NoWait()))
		}
	}
	keep := func(g client.GroupID, line string) client.Edit {
		return client.Edit{UpdateGroup: &client.UpdateGroup{Group: g, GroupPatch: client.GroupPatch{Rules: &[]client.Rule{rule(line)}}}}
	}
	leave := client.Edit{RemoveMember: &client.Member{Group: "web", VM: "a"}}
	for name, try := range map[string]struct {
		revoke func(*apitest.Tenant) *client.Change
		want   client.Stage
	}{
		"a file": {func(acme *apitest.Tenant) *client.Change {
			return must(acme.Apply(t.Context(), fmt.Sprintf(file, "", ", ingress tcp/9 from web"), client.NoWait()))
		}, client.Committed},
		"a list of rules":         {change(keep("web", "ingress tcp/9 from web")), client.Committed},
		"a list of groups":        {change(client.Edit{UpdateVM: &client.UpdateVM{VM: "a", VMPatch: client.VMPatch{Groups: &[]client.GroupID{"db"}}}}), client.Committed},
		"another group's list":    {change(keep("default", "ingress tcp/1 from web")), client.Enforced},
		"the removal of a member": {change(leave), client.Enforced},
	} {
		t.Run(name, func(t *testing.T) {
			c, acme := withVM(t)
			must(acme.Apply(t.Context(), fmt.Sprintf(file, ", ingress tcp/3 from web", "")))
			c.Set(apitest.Faults{HostsSilent: true})
			must(acme.AddRule(t.Context(), "web", rule("ingress tcp/9 from web"), client.NoWait()))
			must(acme.AddMember(t.Context(), "db", "a", client.NoWait()))
			revocation := try.revoke(acme)
			c.ClearRevocations()
			if got := stageOf(t, c, acme.Token.Secret, revocation); got != try.want {
				t.Errorf("%s is %s, want %s", name, got, try.want)
			}
			c.Set(apitest.Faults{})
			if stageOf(t, c, acme.Token.Secret, revocation) != client.Enforced {
				t.Errorf("%s is never enforced", name)
			}
		})
	}
}

func TestADrainWaitsForWhatLeftTheHostBefore(t *testing.T) {
	for _, byDrain := range []bool{true, false} {
		t.Run(fmt.Sprint("by a drain: ", byDrain), func(t *testing.T) {
			c, acme := withVM(t)
			ctx, operator := t.Context(), c.Operator.Tenant(acme.ID)
			a := must(operator.VM(ctx, "a"))
			drain := func() *client.Change {
				return must(c.Operator.DrainHost(ctx, a.Host, client.DrainRequest{}, client.NoWait()))
			}
			c.Set(apitest.Faults{HostsSilent: true})
			if byDrain {
				drain()
			} else {
				must(acme.DeleteVM(ctx, "a", client.NoWait()))
			}
			again := drain()
			if again.Stage != client.Committed || stageOf(t, c, c.Access.Token, again) != client.Committed || byDrain && len(again.PendingVMs) != 1 {
				t.Errorf("while the old copy runs, the drain is %+v", again)
			}
			c.Set(apitest.Faults{})
			if !must(c.Operator.Wait(ctx, again)).Done() || len(drain().Results) != 0 {
				t.Errorf("the drain does not end")
			}
		})
	}
}

func TestExplainSaysInForceOnlyOfWhatIsConfirmed(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	acme := openTenant(t, c, "acme")
	must(acme.CreateGroup(ctx, group("shut")))
	must(acme.CreateVM(ctx, client.VMSpec{Name: "d", Groups: []client.GroupID{"shut"}}))
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.0/24", Floating: true}))
	floating := must(acme.TakeAddress(ctx, client.FloatingSpec{VM: "a"})).Results[0].Address
	tenant := client.QuarantineTarget{WholeTenant: true}
	inForce := func(from, to string) bool { return must(acme.Explain(ctx, from, to, "tcp/80")).InForce }
	for _, step := range []struct {
		edit      client.Edit
		from, to  string
		bystander bool
	}{
		{client.Edit{AttachAddress: &client.AttachAddress{Address: floating, VM: "d"}}, outsider, floating, true},
		{client.Edit{AddRule: &client.AddRule{Group: "shut", Rule: rule("ingress tcp/80 from default")}}, "b", "d", true},
		{client.Edit{AddMember: &client.Member{Group: "default", VM: "d"}}, "d", "b", true},
		{client.Edit{Quarantine: &client.AddQuarantine{QuarantineTarget: tenant}}, "a", "b", false},
		{client.Edit{LiftQuarantine: &client.LiftQuarantine{QuarantineTarget: tenant}}, "a", "b", false},
	} {
		c.Set(apitest.Faults{HostsSilent: true})
		must(acme.Change(ctx, []client.Edit{step.edit}, client.NoWait()))
		if inForce(step.from, step.to) || inForce(outsider, "b") != step.bystander {
			t.Errorf("while %+v is pending, its flow is in force, or another is misjudged", step.edit)
		}
		c.Set(apitest.Faults{})
		if !inForce(step.from, step.to) {
			t.Errorf("%+v never comes into force", step.edit)
		}
	}
	c.Restore()
	if inForce("b", "192.0.2.1") || must(acme.Explain(ctx, "a", "224.0.0.1", "tcp/80")).InForce {
		t.Error("a verdict is in force during a restore's hold")
	}
}

// Hosts may enforce either version, so a verdict that a pending edit has changed is not in force.
func TestExplainCallsNothingInForceThatAPendingDetachmentChanges(t *testing.T) {
	const floating = "203.0.113.1"
	for name, edits := range map[string][]client.Edit{
		"detached":          {{DetachAddress: floating}},
		"moved, shut":       {{AttachAddress: &client.AttachAddress{Address: floating, VM: "d"}}},
		"its VM deleted":    {{DeleteVM: "a"}},
		"out of its group":  {{RemoveMember: &client.Member{Group: "default", VM: "a"}}},
		"in another group":  {{UpdateVM: &client.UpdateVM{VM: "a", VMPatch: client.VMPatch{Groups: &[]client.GroupID{"shut"}}}}},
		"detached, and out": {{DetachAddress: floating}, {RemoveMember: &client.Member{Group: "default", VM: "a"}}},
	} {
		t.Run(name, func(t *testing.T) {
			c, ctx := apitest.Start(t), t.Context()
			acme := openTenant(t, c, "acme")
			must(acme.CreateGroup(ctx, group("shut")))
			must(acme.CreateVM(ctx, client.VMSpec{Name: "d", Groups: []client.GroupID{"shut"}}))
			must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: floating + "/32", Floating: true}))
			must(acme.TakeAddress(ctx, client.FloatingSpec{VM: "a"}))
			a := must(acme.VM(ctx, "a")).Address
			flows := [][2]string{{outsider, floating}, {floating, outsider}, {a, "b"}, {"b", a}}
			c.Set(apitest.Faults{HostsSilent: true})
			must(acme.Change(ctx, edits, client.NoWait()))
			for _, pending := range []bool{true, false} {
				for _, f := range flows { // each was allowed
					if e := must(acme.Explain(ctx, f[0], f[1], "tcp/80")); !e.Allowed && e.InForce == pending {
						t.Errorf("%v, pending: %v: %+v", f, pending, e)
					}
				}
				c.Set(apitest.Faults{})
			}
		})
	}
}

func TestAQuarantineIsPendingUntilItIsEnforced(t *testing.T) {
	for _, target := range []client.QuarantineTarget{{VM: "a"}, {WholeTenant: true}} {
		t.Run(fmt.Sprint(target), func(t *testing.T) {
			c, acme := withVM(t)
			ctx := t.Context()
			c.Set(apitest.Faults{HostsSilent: true})
			must(acme.Quarantine(ctx, client.AddQuarantine{QuarantineTarget: target}, client.NoWait()))
			for _, want := range []bool{true, false} {
				for _, q := range append(must(acme.VM(ctx, "a")).Quarantines, must(acme.Get(ctx)).Quarantines...) {
					if q.Pending != want {
						t.Errorf("%s: want pending to be %t", q, want)
					}
				}
				must(acme.CreateVM(ctx, client.VMSpec{}, client.NoWait()))
				c.ClearRevocations()
			}
		})
	}
}

func TestATenantsDeletionWaitsForItsEarlierRevocations(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	c.Set(apitest.Faults{HostsSilent: true})
	must(acme.DeleteVM(ctx, "a", client.NoWait()))
	must(acme.Apply(ctx, "groups: {default: {rules: []}}", client.NoWait()))
	deletion := must(c.Operator.Tenant(acme.ID).DeleteWithVMs(ctx, client.NoWait()))
	if deletion.Stage != client.Committed {
		t.Errorf("while its VM may still run, the deletion is %s", deletion.Stage)
	}
	c.Set(apitest.Faults{})
	must(c.Operator.Wait(ctx, deletion))
}

func TestThePastAndThePoolsDuringARestoresHold(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	c.Restore()
	if e := must(acme.ExplainAt(ctx, client.AtTime(time.Now()), "192.0.2.1", "a", "tcp/1")); e.InForce {
		t.Errorf("of a moment in the hold, explain says %+v", e)
	}
	if pools := must(client.All(c.Operator.Pools(ctx))); !pools[0].Ready {
		t.Error("the hold makes hosts forget a pool")
	}
}

func TestAWaitByVersionAloneWaitsForTheChangesVMs(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	pending := func(token string, change *client.Change) bool {
		got := send(t, c, token, fmt.Sprintf("GET /v1/tenants/acme/changes/%d?timeout=0", change.Version), "")
		return got.err.Code == client.CodeWaitTimeout && len(got.err.Change.PendingVMs) == 1
	}
	change := func(edit client.Edit) *client.Change {
		return must(acme.Change(ctx, []client.Edit{edit}, client.NoWait()))
	}
	c.Set(apitest.Faults{HostsSilent: true})
	stop, again := change(client.Edit{StopVM: "a"}), change(client.Edit{StopVM: "a"})
	rename := change(client.Edit{UpdateVM: &client.UpdateVM{VM: "a", VMPatch: client.VMPatch{Name: new("b")}}})
	for _, token := range []string{acme.Token.Secret, c.Access.Token} {
		if !pending(token, stop) || !pending(token, again) || pending(token, rename) {
			t.Error("the stops, and they alone, should wait for the VM")
		}
	}
	c.Set(apitest.Faults{VMFailure: "no room"})
	create := change(client.Edit{CreateVM: &client.VMSpec{}})
	refusal(t, errOf(c.Operator.Wait(ctx, &client.Change{Version: create.Version})), client.CodeVMFailed, "no room")
	must(c.Operator.Wait(ctx, &client.Change{Version: stop.Version}))
}
