package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

const outsider = "198.51.100.9"

var wholeTenant = client.QuarantineTarget{WholeTenant: true}

// openTenant makes a tenant whose VMs a, b and c allow everything.
func openTenant(t *testing.T, c *apitest.Cluster, name string) *apitest.Tenant {
	tenant := c.NewTenant(name)
	must(tenant.Change(t.Context(), []client.Edit{
		{AddRule: &client.AddRule{Group: "default", Rule: rule("ingress any from 0.0.0.0/0")}},
		{CreateVM: &client.VMSpec{Name: "a"}}, {CreateVM: &client.VMSpec{Name: "b"}}, {CreateVM: &client.VMSpec{Name: "c"}},
	}))
	return tenant
}

// wantFlows asks both explain and the window that hosts are sent. Each flow is "FROM TO".
func wantFlows(t *testing.T, c *apitest.Cluster, tenant *apitest.Tenant, want bool, flows ...string) {
	t.Helper()
	for _, flow := range flows {
		from, to, _ := strings.Cut(flow, " ")
		if e := must(tenant.Explain(t.Context(), from, to, "tcp/80")); e.Allowed != want || !e.InForce {
			t.Errorf("%s: explain says %+v, want allowed: %v", flow, e, want)
		}
		c.Peek(func(st *store.View) {
			owner, _ := id.ParseTenant(string(tenant.ID))
			end := func(name string) policy.End {
				if v := st.VM(owner, model.VMRef{Name: name}); v != nil {
					return policy.End{Addr: v.Addr, VM: v.ID}
				}
				return policy.End{Addr: 1 << 24}
			}
			if got := st.Ledger().Table(owner).Judge(policy.Flow{From: end(from), To: end(to), Proto: policy.TCP, Port: 80}); (got == policy.Allow) != want {
				t.Errorf("%s: hosts say %q, want allowed: %v", flow, got, want)
			}
		})
	}
}

func TestQuarantineOfAVMOutlastsItsTenantsEdits(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme, other := openTenant(t, c, "acme"), openTenant(t, c, "other")
	operator := c.Operator.Tenant(acme.ID)
	a := client.QuarantineTarget{VM: client.VMID(must(acme.VM(ctx, "a")).Address)}
	flowsOfA := []string{"a b", "b a", "a " + outsider, outsider + " a"}
	refusal(t, errOf(other.Quarantine(ctx, client.AddQuarantine{QuarantineTarget: a})), client.CodeNotFound)
	refusal(t, errOf(acme.Quarantine(ctx, client.AddQuarantine{})), client.CodeInvalid, "whole_tenant")

	// Neither it nor a repeat of it is confirmed before the hosts have it.
	c.Set(apitest.Faults{HostsSilent: true})
	for range 2 {
		if change := must(operator.Quarantine(ctx, client.AddQuarantine{QuarantineTarget: a, Reason: "spam"}, client.NoWait())); change.Done() {
			t.Error("a quarantine was confirmed while the hosts were silent")
		}
	}
	if e := must(acme.Explain(ctx, "a", "b", "tcp/80")); e.Allowed || e.InForce || !strings.Contains(e.Egress.Reason, "operator's quarantine (spam)") {
		t.Errorf("while it rolls out, explain says %+v", e)
	}
	c.Set(apitest.Faults{})
	wantFlows(t, c, acme, false, flowsOfA...)
	wantFlows(t, c, acme, true, "b c")

	must(acme.Change(ctx, []client.Edit{
		{CreateGroup: new(group("open", "ingress any from 0.0.0.0/0", "egress any to 0.0.0.0/0"))},
		{AddMember: &client.Member{Group: "open", VM: "a"}}, {RebootVM: "a"},
	}))
	must(operator.Change(ctx, []client.Edit{{MoveVM: &client.MoveVM{VM: "a"}}}))
	refusal(t, errOf(acme.LiftQuarantine(ctx, client.LiftQuarantine{QuarantineTarget: a, All: true})), client.CodeForbidden, "only the operator")
	must(acme.Quarantine(ctx, client.AddQuarantine{QuarantineTarget: a}))
	must(acme.LiftQuarantine(ctx, client.LiftQuarantine{QuarantineTarget: a, All: true}))
	wantFlows(t, c, acme, false, flowsOfA...)

	// Nor does the operator end the tenant's by accident.
	must(acme.Quarantine(ctx, client.AddQuarantine{QuarantineTarget: a}))
	must(operator.LiftQuarantine(ctx, client.LiftQuarantine{QuarantineTarget: a}))
	refusal(t, errOf(operator.LiftQuarantine(ctx, client.LiftQuarantine{QuarantineTarget: a})), client.CodeConflict, "tenant's own")
	wantFlows(t, c, acme, false, flowsOfA...)
	must(operator.LiftQuarantine(ctx, client.LiftQuarantine{QuarantineTarget: a, All: true}))
	wantFlows(t, c, acme, true, flowsOfA...)
	if v := must(acme.VM(ctx, "a")); len(v.Groups) != 2 || v.Quarantines != nil {
		t.Errorf("afterwards the VM is %+v", v)
	}
}

func TestQuarantineOfATenantCoversWhatItMakesLater(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme, other := openTenant(t, c, "acme"), openTenant(t, c, "other")
	operator := c.Operator.Tenant(acme.ID)
	must(operator.Change(ctx, []client.Edit{
		{CreateGroup: new(group("early", "ingress any from 0.0.0.0/0", "egress any to 0.0.0.0/0"))},
		{Quarantine: &client.AddQuarantine{QuarantineTarget: wholeTenant}},
	}))
	must(acme.Change(ctx, []client.Edit{
		{CreateGroup: new(group("late", "ingress any from 0.0.0.0/0", "egress any to 0.0.0.0/0"))},
		{CreateVM: &client.VMSpec{Name: "d", Groups: []client.GroupID{"early"}}},
		{CreateVM: &client.VMSpec{Name: "e", Groups: []client.GroupID{"late"}}},
		{RemoveRule: &client.RemoveRule{Group: "default", Rule: new(rule("ingress any from 0.0.0.0/0"))}},
	}))
	kept := []string{"a d", "d e", "a " + outsider, "d " + outsider, outsider + " e"}
	refusal(t, errOf(acme.LiftQuarantine(ctx, client.LiftQuarantine{QuarantineTarget: wholeTenant})), client.CodeForbidden)
	refusal(t, errOf(acme.LiftQuarantine(ctx, client.LiftQuarantine{QuarantineTarget: client.QuarantineTarget{VM: "d"}})), client.CodeConflict, "whole tenant")
	wantFlows(t, c, acme, false, kept...)
	wantFlows(t, c, other, true, "a b")
	if q := must(acme.VM(ctx, "e")).Quarantines; len(q) != 1 || !q[0].WholeTenant || q[0].By != client.RoleOperator {
		t.Errorf("a new VM shows %+v", q)
	}

	must(operator.LiftQuarantine(ctx, client.LiftQuarantine{QuarantineTarget: wholeTenant}))
	wantFlows(t, c, acme, true, kept...)
	wantFlows(t, c, acme, false, "a b")
}

func TestAConsoleEndsWhenItsTenantIsSuspended(t *testing.T) {
	c, acme := withConsole(t, echoing)
	console := must(openDB(t, acme.TenantClient))
	for _, request := range []string{"POST /v1/tenants/acme/suspend?force=true", "POST /v1/tenants/acme/resume"} {
		if got := send(t, c, c.Access.Token, request, ""); got.status != http.StatusOK {
			t.Fatal(got.body)
		}
		if must(acme.Get(t.Context())).Suspension != nil {
			refusal(t, errOf(io.ReadAll(console)), client.CodeSuspended)
			console = nil
		}
	}
	if console != nil || must(acme.VM(t.Context(), "db")).Stopped {
		t.Error("the tenant was never suspended, or its VM has stayed off")
	}
}

func TestAConditionalLiftEndsOnlyTheQuarantineThatWasSeen(t *testing.T) {
	t.Parallel()
	acme, ctx := openTenant(t, apitest.Start(t), "acme"), t.Context()
	a := client.QuarantineTarget{VM: "a"}
	must(acme.Quarantine(ctx, client.AddQuarantine{QuarantineTarget: a}))
	since := must(acme.VM(ctx, "a")).Quarantines[0].Since
	lift := func(seen client.SeenQuarantine) []client.Edit {
		return []client.Edit{{LiftQuarantine: &client.LiftQuarantine{QuarantineTarget: a}, IfQuarantine: &seen}}
	}
	for _, other := range []client.SeenQuarantine{{Since: since.AddDate(0, 0, -1)}, {Since: since, Reason: "drill"}} {
		refusal(t, errOf(acme.Change(ctx, lift(other))), client.CodeStale)
	}
	refusal(t, errOf(acme.Change(ctx, []client.Edit{{StartVM: "a", IfQuarantine: &client.SeenQuarantine{Since: since}}})), client.CodeInvalid)
	must(acme.Change(ctx, lift(client.SeenQuarantine{Since: since})))
}
