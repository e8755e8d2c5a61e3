package api_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// openToTenants lists the routes that a tenant may call outside its own path, and
// closedToTenants those inside it that it may not. Every other route follows its path,
// so a new one is expected to be closed until it is listed here.
var (
	openToAll       = []string{"GET /healthz", "GET /readyz"}
	loginRoutes     = []string{"GET /v1/login/{rule}", "POST /v1/login/{rule}"}
	openToTenants   = []string{"GET /v1/whoami", "POST /v1/sign-in-links", "POST /v1/session", "DELETE /v1/session", "POST /v1/tokens", "DELETE /v1/tokens/{token}", "GET /v1/images", "GET /v1/zones", "GET /v1/pools", "GET /v1/search", "GET /v1/time", "GET /openapi.json"}
	closedToTenants = []string{"PATCH /v1/tenants/{tenant}", "DELETE /v1/tenants/{tenant}", "PATCH /v1/tenants/{tenant}/quota", "POST /v1/tenants/{tenant}/suspend", "POST /v1/tenants/{tenant}/resume",
		"PATCH /v1/tenants/{tenant}/vms/{vm}/limits"}
	openToJoiners = map[client.Role]string{client.RoleHostJoin: "POST /v1/enrol/host", client.RoleControllerJoin: "POST /v1/enrol/controller"}
)

func routesOf(c *apitest.Cluster) (routes []string) {
	for path, item := range c.API.OpenAPI().Paths {
		for _, op := range []*huma.Operation{item.Get, item.Put, item.Post, item.Patch, item.Delete} {
			if op != nil {
				routes = append(routes, op.Method+" "+path)
			}
		}
	}
	return slices.Sorted(slices.Values(routes))
}

func TestEveryRouteChecksItsCaller(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	owner, other := c.NewTenant("owner"), c.NewTenant("other")
	made := must(owner.Change(ctx, []client.Edit{
		{CreateGroup: &client.GroupSpec{Name: "web"}},
		{AddRule: &client.AddRule{Group: "web", Rule: rule("ingress tcp/80 from web")}},
		{CreateVM: &client.VMSpec{Name: "a"}},
	}))
	revoked := must(c.Operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleOperator}))
	if err := c.Operator.RevokeToken(ctx, revoked.ID); err != nil {
		t.Fatal(err)
	}
	joiners := map[client.Role]string{}
	for role := range maps.Keys(openToJoiners) {
		joiners[role] = must(c.Operator.CreateToken(ctx, client.TokenSpec{Role: role})).Secret
	}
	fill := strings.NewReplacer("{tenant}", string(owner.ID), "{group}", string(made.Results[0].Group), "{rule}", string(made.Results[1].Rule),
		"{vm}", string(made.Results[2].VM), "{version}", fmt.Sprint(made.Version), "{host}", "host-1", "{address}", "10.64.0.0", "{token}", string(owner.Token.ID))
	before := must(c.Operator.Digest(ctx, 0))

	routes := routesOf(c)
	if len(routes) < 50 {
		t.Fatalf("only %d routes were found", len(routes))
	}
	for _, route := range routes {
		expect := func(who, token string, want int) {
			if got := send(t, c, token, fill.Replace(route), "{}"); got.status != want {
				t.Errorf("%s with %s: got %d %s, want %d", route, who, got.status, got.body, want)
			}
		}
		if slices.Contains(openToAll, route) {
			expect("no token", "", http.StatusNoContent)
			continue
		}
		if slices.Contains(loginRoutes, route) { // They take a provider's word, and no token.
			if got := send(t, c, c.Access.Token, fill.Replace(route), "{}"); got.status < http.StatusBadRequest {
				t.Errorf("%s with nothing but a token: got %d", route, got.status)
			}
			continue
		}
		expect("no token", "", http.StatusUnauthorized)
		expect("a made-up token", client.NewSecret(), http.StatusUnauthorized)
		expect("a revoked token", revoked.Secret, http.StatusUnauthorized)
		for role, secret := range joiners {
			if route != openToJoiners[role] {
				expect(string(role), secret, http.StatusForbidden)
			}
		}
		switch {
		case slices.Contains(openToTenants, route):
		case strings.Contains(route, "{tenant}") && !slices.Contains(closedToTenants, route):
			expect("another tenant's token", other.Token.Secret, http.StatusNotFound)
		default:
			expect("the tenant's token", owner.Token.Secret, http.StatusForbidden)
			expect("another tenant's token", other.Token.Secret, http.StatusForbidden)
		}
	}
	if after := must(c.Operator.Digest(ctx, 0)); *after != *before {
		t.Errorf("refused requests changed the state from %v to %v", before, after)
	}
}

func TestAnotherTenantsObjectLooksMissing(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	owner, other := c.NewTenant("owner"), c.NewTenant("other")
	made := must(owner.Change(ctx, []client.Edit{
		{CreateGroup: &client.GroupSpec{Name: "web"}},
		{AddRule: &client.AddRule{Group: "web", Rule: rule("ingress tcp/80 from 0.0.0.0/0")}},
		{CreateVM: &client.VMSpec{Name: "a"}},
	})).Results
	must(other.CreateGroup(ctx, group("web", "ingress tcp/80 from 0.0.0.0/0")))

	const self = "/v1/tenants/self"
	for _, try := range []struct{ request, body, real string }{
		{"GET /v1/tenants/ID", "", string(owner.ID)},
		{"GET /v1/tenants/ID/vms", "", "owner"},
		{"GET " + self + "/groups/ID", "", string(made[0].Group)},
		{"GET " + self + "/groups/ID/members", "", string(made[0].Group)},
		{"PATCH " + self + "/groups/ID", `{"rules": []}`, string(made[0].Group)},
		{"DELETE " + self + "/groups/ID", "", string(made[0].Group)},
		{"POST " + self + "/groups/web/rules", `{"direction": "ingress", "protocol": "any", "peer_group": "ID"}`, string(made[0].Group)},
		{"DELETE " + self + "/groups/web/rules/ID", "", string(made[1].Rule)},
		{"GET " + self + "/vms/ID", "", string(made[2].VM)},
		{"GET " + self + "/vms/ID/console-log", "", string(made[2].VM)},
		{"GET " + self + "/vms/ID/drops", "", string(made[2].VM)},
		{"GET " + self + "/vms/ID/flows", "", string(made[2].VM)},
		{"DELETE " + self + "/vms/ID", "", string(made[2].VM)},
		{"PUT " + self + "/groups/web/members/ID", "", string(made[2].VM)},
		{"GET " + self + "/explain?from=ID&to=192.0.2.1&traffic=icmp", "", string(made[2].VM)},
		{"DELETE /v1/tokens/ID", "", string(owner.Token.ID)},
		{"POST /v1/tokens", `{"role": "tenant", "tenant": "ID"}`, string(owner.ID)},
	} {
		ask := func(ref string) client.Error {
			e := send(t, c, other.Token.Secret, strings.ReplaceAll(try.request, "ID", ref), strings.ReplaceAll(try.body, "ID", ref)).err
			e.Message, e.RequestID = strings.ReplaceAll(e.Message, ref, "ID"), ""
			return e
		}
		unused := try.real[:len(try.real)-1] + map[bool]string{true: "1", false: "0"}[strings.HasSuffix(try.real, "0")]
		if theirs, nobodys := ask(try.real), ask(unused); theirs != nobodys || theirs.Code != client.CodeNotFound {
			t.Errorf("%s: another tenant's gives %+v, and a missing one %+v", try.request, theirs, nobodys)
		}
	}
	wantRules(t, owner, "web", "ingress tcp/80 from 0.0.0.0/0")
}

func TestATenantCannotRaiseItself(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	for _, role := range []client.Role{client.RoleOperator, client.RoleHostJoin, client.RoleControllerJoin} {
		refusal(t, errOf(acme.Client.CreateToken(ctx, client.TokenSpec{Role: role})), client.CodeForbidden)
	}
	for _, host := range []client.HostID{"host-1", "no-such-host"} {
		refusal(t, errOf(acme.CreateVM(ctx, client.VMSpec{Host: host})), client.CodeForbidden)
	}
	must(c.Operator.Tenant("ACME").CreateVM(ctx, client.VMSpec{Name: "a", Host: "host-2"}))
	refusal(t, errOf(acme.Change(ctx, []client.Edit{{MoveVM: &client.MoveVM{VM: "a"}}})), client.CodeForbidden)
	if own, operators := must(acme.VM(ctx, "a")), must(c.Operator.Tenant(acme.ID).VM(ctx, "a")); own.Host != "" || own.HostName != "" || operators.HostName != "host-2" {
		t.Errorf("the tenant sees the host %q, and the operator %q", own.HostName, operators.HostName)
	}

	lent := must(acme.Client.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, TTLSeconds: 3600}))
	child := must(acme.Client.WithToken(lent.Secret).CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant}))
	if child.Expires == nil || child.Expires.After(*lent.Expires) {
		t.Errorf("a token that ends at %v made one that ends at %v", lent.Expires, child.Expires)
	}
}

func TestAStaleReplicaJudgesTokensByTheLog(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	old := c.NewTenant("old")
	var saved bytes.Buffer
	if err := c.Backup(ctx, &saved); err != nil {
		t.Fatal(err)
	}
	fresh := c.NewTenant("fresh")
	if err := c.Operator.RevokeToken(ctx, old.Token.ID); err != nil {
		t.Fatal(err)
	}
	stale := apitest.Faults{Stale: must(state.Load(&saved)).View}
	for _, try := range []func(){
		func() { must(fresh.Get(ctx)) },
		func() { must(c.Operator.Tenant("fresh").Get(ctx)) },
		func() { refusal(t, errOf(old.Get(ctx)), client.CodeUnauthorized) },
		func() { refusal(t, errOf(old.CreateGroup(ctx, group("web"))), client.CodeUnauthorized) },
	} {
		c.Set(stale)
		try()
	}
}

// unborn is a controller whose log works, but does not yet hold the cluster's first command.
type unborn struct{ api.Backend }

func (unborn) Peek(f func(*store.View)) { f(state.New().View) }

func (u unborn) Read(_ context.Context, f func(*store.View)) error {
	u.Peek(f)
	return nil
}

func TestAStartingClusterCallsNoTokenUnknown(t *testing.T) {
	c := apitest.Start(t)
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/status", nil)
	r.Header.Set("Authorization", "Bearer "+c.Access.Token)
	api.New(unborn{c.Backend}, api.Options{}).ServeHTTP(w, r)
	if w.Code != http.StatusServiceUnavailable {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}
