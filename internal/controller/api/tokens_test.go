package api_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// mint makes a token, and a client that acts with it.
func mint(t *testing.T, maker *client.Client, spec client.TokenSpec) (client.TokenID, *client.Client) {
	t.Helper()
	if spec.Role == "" {
		spec.Role = client.RoleTenant
	}
	token := must(maker.CreateToken(t.Context(), spec))
	return token.ID, maker.WithToken(token.Secret)
}

func TestRevokingALeakedTokenShutsItsHolderOut(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	leaked, thief := mint(t, acme.Client, client.TokenSpec{Name: "leaked"})
	between, thief2 := mint(t, thief, client.TokenSpec{Name: "between"})
	_, thief3 := mint(t, thief2, client.TokenSpec{Name: "hidden"})
	_, thief4 := mint(t, thief3, client.TokenSpec{Name: "deeper"})
	must(thief2.Revoke(ctx, between, client.RevokeOptions{KeepChildren: true}))
	must(thief3.WhoAmI(ctx))

	for range 2 { // a retry names the same tokens
		got := send(t, c, acme.Token.Secret, "DELETE /v1/tokens/"+string(leaked), "", "Idempotency-Key", "k")
		if strings.Count(got.body, "tok-") != 3 || !strings.Contains(got.body, "hidden") || !strings.Contains(got.body, "deeper") {
			t.Errorf("the revocation names %s", got.body)
		}
	}
	for _, holder := range []*client.Client{thief, thief3, thief4} {
		refusal(t, errOf(holder.WhoAmI(ctx)), client.CodeUnauthorized)
	}
	must(acme.Client.WhoAmI(ctx))

	operator, second := mint(t, c.Operator, client.TokenSpec{Role: client.RoleOperator})
	_, planted := mint(t, second, client.TokenSpec{Tenant: acme.ID})
	must(c.Operator.Revoke(ctx, operator, client.RevokeOptions{}))
	refusal(t, errOf(planted.WhoAmI(ctx)), client.CodeUnauthorized)
}

func TestReplacingATokenLocksNobodyOut(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme, first := c.NewTenant("acme"), must(c.Operator.WhoAmI(ctx)).ID
	mint(t, c.Operator, client.TokenSpec{Role: client.RoleOperator, ReadOnly: true})
	refusal(t, errOf(c.Operator.Revoke(ctx, first, client.RevokeOptions{KeepChildren: true})), client.CodeConflict, "last operator token")
	_, next := mint(t, c.Operator, client.TokenSpec{Role: client.RoleOperator})
	refusal(t, next.RevokeToken(ctx, first), client.CodeConflict, "would go with it")
	refusal(t, c.Operator.RevokeToken(ctx, first), client.CodeConflict, "every operator token")
	must(next.Revoke(ctx, first, client.RevokeOptions{KeepChildren: true}))
	must(next.WhoAmI(ctx))
	must(acme.Client.WhoAmI(ctx))
}

func TestATokenCannotRevokeOneThatOutlivesOrOutranksIt(t *testing.T) {
	c, acme := withWeb(t)
	ctx := t.Context()
	permanent, _ := mint(t, acme.Client, client.TokenSpec{})
	day, _ := mint(t, acme.Client, client.TokenSpec{TTLSeconds: 86400})
	minute, _ := mint(t, acme.Client, client.TokenSpec{TTLSeconds: 60})
	_, hour := mint(t, acme.Client, client.TokenSpec{TTLSeconds: 3600})
	_, lentOperator := mint(t, c.Operator, client.TokenSpec{Role: client.RoleOperator, TTLSeconds: 3600})
	for _, holder := range []*client.Client{hour, lentOperator} {
		refusal(t, holder.RevokeToken(ctx, permanent), client.CodeForbidden, "lasts longer")
		refusal(t, holder.RevokeToken(ctx, day), client.CodeForbidden, "lasts longer")
	}
	for _, spec := range []client.TokenSpec{{ReadOnly: true}, {Groups: []client.GroupID{"web"}}} {
		own, limited := mint(t, acme.Client, spec)
		refusal(t, limited.RevokeToken(ctx, minute), client.CodeForbidden)
		refusal(t, errOf(limited.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant})), client.CodeForbidden)
		must(limited.Revoke(ctx, own, client.RevokeOptions{}))
	}
	must(hour.Revoke(ctx, minute, client.RevokeOptions{}))
}

func TestAReadOnlyTokenChangesNothing(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	token := must(c.Operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleOperator, ReadOnly: true}))
	fill := strings.NewReplacer("{tenant}", string(acme.ID), "{token}", string(acme.Token.ID), "{", "", "}", "")
	// Every other route is open if its method is GET.
	exceptions := []string{
		"GET /v1/backup", "GET /v1/snapshot-repository/key", "GET /v1/disks/{disk}/content", "GET /v1/tenants/{tenant}/vms/{vm}/disk", "GET /v1/tenants/{tenant}/vms/{vm}/console-log",
		"POST /v1/tenants/{tenant}/policy/plan", "POST /v1/tenants/{tenant}/changes/check", "POST /v1/tenants/{tenant}/seed-digests",
		"POST /v1/tenants/{tenant}/changes/preview", "POST /v1/sign-in-links", "POST /v1/session", "DELETE /v1/session", "POST /v1/login/{rule}",
	}
	for _, route := range routesOf(c) {
		open := strings.HasPrefix(route, "GET") != slices.Contains(exceptions, route)
		if got := send(t, c, token.Secret, fill.Replace(route), "{}"); open == (got.status == http.StatusForbidden) {
			t.Errorf("%s: got %d %.200s", route, got.status, got.body)
		}
	}
	reader, before := c.Operator.WithToken(token.Secret).Tenant(acme.ID), must(c.Operator.Status(ctx)).Version
	if plan := must(reader.Plan(ctx, "groups: {web: {}, db: {}}")); !slices.Equal(plan.Creates, []string{"db"}) {
		t.Errorf("the plan is %+v", plan)
	}
	if err := reader.Check(ctx, []client.Edit{{DeleteVM: "a"}}); err != nil {
		t.Error(err)
	}
	must(acme.VM(ctx, "a"))
	if after := must(c.Operator.Status(ctx)).Version; after != before {
		t.Errorf("the version has gone from %d to %d", before, after)
	}
}

func TestATokenLimitedToGroupsReachesNoOthers(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	must(acme.Apply(ctx, twoTiers))
	must(acme.CreateVM(ctx, client.VMSpec{Name: "db-1", Groups: []client.GroupID{"db"}}))
	must(acme.CreateVM(ctx, client.VMSpec{Name: "both", Groups: []client.GroupID{"db", "web"}}))
	must(acme.CreateVM(ctx, client.VMSpec{Name: "bare", Groups: []client.GroupID{}}))
	_, holder := mint(t, acme.Client, client.TokenSpec{Groups: []client.GroupID{"WEB"}})
	web := holder.Tenant(client.Self)
	if me := must(holder.WhoAmI(ctx)); !slices.Equal(me.GroupNames, []string{"web"}) || me.Parent != acme.Token.ID {
		t.Errorf("the token is %+v", me)
	}

	must(web.AddRule(ctx, "web", rule("ingress tcp/22 from db")))
	must(web.CreateVM(ctx, client.VMSpec{Name: "web-1", Groups: []client.GroupID{"web"}}))
	must(web.Apply(ctx, strings.Replace(twoTiers, "80-90", "443", 1)))
	must(web.ConsoleLog(ctx, "web-1"))
	before := must(acme.Export(ctx))
	for _, edit := range []client.Edit{
		{AddRule: &client.AddRule{Group: "db", Rule: rule("ingress any from web")}},
		{UpdateGroup: &client.UpdateGroup{Group: "web", GroupPatch: client.GroupPatch{Name: new("www")}}},
		{CreateGroup: &client.GroupSpec{Name: "new"}},
		{DeleteGroup: "web"},
		{AddMember: &client.Member{Group: "web", VM: "db-1"}},
		{AddMember: &client.Member{Group: "web", VM: "bare"}},
		{AddMember: &client.Member{Group: "db", VM: "web-1"}},
		{RemoveMember: &client.Member{Group: "db", VM: "both"}},
		{CreateVM: &client.VMSpec{Name: "in-default"}},
		{StopVM: "both"},
		{DeleteVM: "db-1"},
		{TakeAddress: &client.FloatingSpec{}},
	} {
		refusal(t, errOf(web.Change(ctx, []client.Edit{edit})), client.CodeForbidden, "limited to some groups")
	}
	refusal(t, errOf(web.Apply(ctx, strings.Replace(twoTiers, "5432", "1", 1))), client.CodeForbidden, "db is not among them")
	refusal(t, errOf(web.ConsoleLog(ctx, "db-1")), client.CodeForbidden)
	must(web.Drops(ctx, "db-1"))
	if after := must(acme.Export(ctx)); after.ETag != before.ETag {
		t.Error("a refused edit changed the tenant")
	}
	for _, spec := range []client.TokenSpec{
		{Role: client.RoleTenant, Tenant: acme.ID, Groups: []client.GroupID{}},
		{Role: client.RoleTenant, Tenant: acme.ID, Groups: []client.GroupID{"web"}, ReadOnly: true},
		{Role: client.RoleOperator, Groups: []client.GroupID{"web"}},
		{Role: client.RoleHostJoin, ReadOnly: true},
	} {
		refusal(t, errOf(c.Operator.CreateToken(ctx, spec)), client.CodeInvalid)
	}
}

func TestATokenKeepsItsMakerThroughARotation(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	acme, operator := c.NewTenant("acme"), must(c.Operator.WhoAmI(ctx)).ID
	made := c.Operator.WithToken(must(acme.Client.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant})).Secret)
	if me := must(made.WhoAmI(ctx)); me.Parent != acme.Token.ID || me.Guardian != "" {
		t.Errorf("at first it has the parent %q and the guardian %q", me.Parent, me.Guardian)
	}
	must(made.Revoke(ctx, acme.Token.ID, client.RevokeOptions{KeepChildren: true}))
	if me := must(made.WhoAmI(ctx)); me.Parent != acme.Token.ID || me.Guardian != operator {
		t.Errorf("it has the parent %q and the guardian %q, want %q and %q", me.Parent, me.Guardian, acme.Token.ID, operator)
	}
}
