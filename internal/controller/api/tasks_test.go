package api_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

// The routes that each task opens, with T for a tenant's path. Every route that is not here must be refused.
const (
	routesOfAnyTask = `GET /v1/whoami, DELETE /v1/tokens/{token}, POST /v1/sign-in-links, POST /v1/session, DELETE /v1/session, GET /openapi.json, GET /v1/time,
		GET /v1/search, GET /v1/images, GET /v1/pools, GET /v1/zones, GET T, GET T/enforcement, GET T/spread-groups,
		POST T/changes, POST T/changes/check, POST T/changes/preview, GET T/changes/{version},
		GET T/vms, GET T/vms/{vm}, GET T/snapshots, GET T/snapshots/{snapshot}, GET T/floating-addresses, GET T/floating-addresses/{address},
		GET T/groups, GET T/groups/{group}, GET T/groups/{group}/members, GET T/address-lists, GET T/address-lists/{list}, GET T/blocks, GET T/policy,`
	routesOfAttaching = "PUT T/floating-addresses/{address}/vm/{vm}, DELETE T/floating-addresses/{address}/vm,"
	routesOfPower     = "POST T/vms/{vm}/start, POST T/vms/{vm}/stop, POST T/vms/{vm}/reboot,"
)

var routesOfTask = map[client.Task]string{
	client.TaskSnapshotCreate: "POST T/snapshots",
	client.TaskSnapshot:       "POST T/snapshots, DELETE T/snapshots/{snapshot}",
	client.TaskFloatingAttach: routesOfAttaching,
	client.TaskFloating:       routesOfAttaching + "POST T/floating-addresses, DELETE T/floating-addresses/{address}",
	client.TaskPower:          routesOfPower,
	client.TaskVM:             routesOfPower + "POST T/vms, PATCH T/vms/{vm}, DELETE T/vms/{vm}, POST T/vms/{vm}/recover, GET T/vms/{vm}/seed-digests, POST T/seed-digests",
	client.TaskPolicy: `POST T/groups, PATCH T/groups/{group}, DELETE T/groups/{group}, POST T/groups/{group}/rules, DELETE T/groups/{group}/rules/{rule},
		PUT T/groups/{group}/members/{vm}, DELETE T/groups/{group}/members/{vm}, PUT T/groups/{group}/rule-sets/{set}, DELETE T/groups/{group}/rule-sets/{set},
		PUT T/address-lists/{list}, DELETE T/address-lists/{list}, POST T/blocks, POST T/blocks/remove, PUT T/blocks,
		PUT T/policy, POST T/policy/plan, GET T/explain, GET T/vms/{vm}/drops`,
}

func TestATaskOpensItsRoutesAndNoOthers(t *testing.T) {
	c, acme := withVM(t)
	for task, own := range routesOfTask {
		token := must(acme.Client.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleTenant, Allow: []client.Task{task}}))
		fill := strings.NewReplacer("{tenant}", string(acme.ID), "{token}", string(token.ID), "{", "", "}", "")
		var want, open []string
		for route := range strings.SplitSeq(routesOfAnyTask+own, ",") {
			if route = strings.TrimSpace(route); route != "" {
				want = append(want, strings.Replace(route, " T", " /v1/tenants/{tenant}", 1))
			}
		}
		const endsIt = "DELETE /v1/tokens/{token}"
		routes := slices.DeleteFunc(routesOf(c), func(route string) bool {
			return route == endsIt || slices.Contains(slices.Concat(openToAll, loginRoutes), route)
		})
		for _, route := range append(routes, endsIt) {
			if got := send(t, c, token.Secret, fill.Replace(route), "{}"); got.status != http.StatusForbidden {
				open = append(open, route)
			}
		}
		for _, route := range slices.Concat(want, open) {
			if slices.Contains(open, route) != slices.Contains(want, route) {
				t.Errorf("the task %s opens %s: %v", task, route, slices.Contains(open, route))
			}
		}
	}
}

func TestATokenLimitedToTasksIsToldNothingOfThePast(t *testing.T) {
	c, acme := withVM(t)
	token := must(acme.Client.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleTenant, Allow: []client.Task{client.TaskPolicy}}))
	for at, want := range map[string]int{"": http.StatusOK, "&at=1": http.StatusForbidden} {
		if got := send(t, c, token.Secret, "GET /v1/tenants/self/explain?from=a&to=1.1.1.1&traffic=tcp/80"+at, ""); got.status != want {
			t.Errorf("explain at %q gets %+v, want %d", at, got, want)
		}
	}
}

func TestAChangeIsRefusedWholeForOneEditOutsideItsTokensTasks(t *testing.T) {
	_, acme := withVM(t)
	ctx := t.Context()
	_, holder := mint(t, acme.Client, client.TokenSpec{Allow: []client.Task{" Power", client.TaskSnapshot}})
	if me := must(holder.WhoAmI(ctx)); !slices.Equal(me.Allow, []client.Task{client.TaskSnapshot, client.TaskPower}) {
		t.Errorf("the token is %+v", me)
	}
	limited := holder.Tenant(client.Self)
	for want, edit := range map[string]client.Edit{
		"allows vm":                          {DeleteVM: "a"},
		"allows policy":                      {AddRule: &client.AddRule{Group: "default", Rule: rule("ingress any from default")}},
		"allows floating or floating-attach": {DetachAddress: "192.0.2.1"},
		"needs one that is not":              {ResetDisk: "a"},
	} {
		refusal(t, errOf(limited.Change(ctx, []client.Edit{{StopVM: "a"}, edit})), client.CodeForbidden, "(snapshot, power)", want)
		refusal(t, limited.Check(ctx, []client.Edit{edit}), client.CodeForbidden, want)
	}
	if a := must(limited.VM(ctx, "a")); a.State != client.VMRunning {
		t.Errorf("refused changes have left the VM %s", a.State)
	}
	must(limited.Change(ctx, []client.Edit{{StopVM: "a"}}))

	_, holder = mint(t, acme.Client, client.TokenSpec{Allow: []client.Task{client.TaskPower}, Groups: []client.GroupID{"default"}})
	must(acme.CreateVM(ctx, client.VMSpec{Name: "b", Groups: []client.GroupID{"default"}}))
	must(acme.CreateVM(ctx, client.VMSpec{Name: "outside", Groups: []client.GroupID{}}))
	must(holder.Tenant(client.Self).Change(ctx, []client.Edit{{StopVM: "b"}}))
	refusal(t, errOf(holder.Tenant(client.Self).Change(ctx, []client.Edit{{DeleteVM: "b"}})), client.CodeForbidden, "some tasks")
	refusal(t, errOf(holder.Tenant(client.Self).Change(ctx, []client.Edit{{StopVM: "outside"}})), client.CodeForbidden, "some groups")
}

func TestATokenLimitedToTasksMakesAndRevokesNoOther(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	var all []client.Task
	for task := range routesOfTask {
		all = append(all, task)
	}
	_, holder := mint(t, acme.Client, client.TokenSpec{Allow: all})
	for _, allow := range [][]client.Task{nil, all, {client.TaskPower}} {
		refusal(t, errOf(holder.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Allow: allow})), client.CodeForbidden, "some tasks")
	}
	refusal(t, holder.RevokeToken(ctx, acme.Token.ID), client.CodeForbidden, "some tasks")
	for want, spec := range map[string]client.TokenSpec{
		"at least one task":     {Role: client.RoleTenant, Tenant: acme.ID, Allow: []client.Task{}},
		`no task "snapshots"`:   {Role: client.RoleTenant, Tenant: acme.ID, Allow: []client.Task{"snapshots"}},
		"does no task":          {Role: client.RoleTenant, Tenant: acme.ID, Allow: all, ReadOnly: true},
		"to the whole tenant":   {Role: client.RoleTenant, Tenant: acme.ID, Allow: all, Groups: []client.GroupID{"default"}},
		"only a tenant's token": {Role: client.RoleOperator, Allow: all},
	} {
		refusal(t, errOf(c.Operator.CreateToken(ctx, spec)), client.CodeInvalid, want)
	}
}
