package api_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func withVM(t *testing.T) (*apitest.Cluster, *apitest.Tenant) {
	c, acme := withWeb(t)
	must(acme.CreateVM(t.Context(), client.VMSpec{Name: "a", Groups: []client.GroupID{"web"}}))
	return c, acme
}

// releasing lets the hosts answer once a wait has reported progress, and keeps that report.
func releasing(c *apitest.Cluster, seen *client.Change) client.WriteOption {
	return client.OnProgress(func(change *client.Change) {
		*seen = *change
		c.Set(apitest.Faults{})
	})
}

func TestATimeoutNamesHostsToTheOperatorOnly(t *testing.T) {
	c, acme := withVM(t)
	c.Set(apitest.Faults{HostsSilent: true})
	const request = "DELETE /v1/tenants/acme/groups/web/members/a?timeout=1ms"
	own := send(t, c, acme.Token.Secret, request, "")
	if own.err.Code != client.CodeWaitTimeout || own.err.Change.Stage != client.Committed || !strings.Contains(own.body, "2 of 3 hosts") || strings.Contains(own.body, "host-1") {
		t.Errorf("the tenant got %s", own.body)
	}
	// This one changes nothing, but what it asks for is not yet in force either.
	if again := send(t, c, c.Access.Token, request, ""); !strings.Contains(again.err.Message, "2 of 3 hosts; host-1 loses its lease in 3.1 s") {
		t.Errorf("the operator got %s", again.body)
	}
}

func TestReturnAtCommitAndWaitLater(t *testing.T) {
	c, acme := withVM(t)
	c.Set(apitest.Faults{HostsSilent: true})
	change := must(acme.CreateVM(t.Context(), client.VMSpec{Name: "b"}, client.NoWait()))
	if change.Stage != client.Committed || len(change.PendingVMs) != 1 || must(acme.VM(t.Context(), "b")).State != client.VMStarting {
		t.Fatalf("at commit the change is %+v", change)
	}

	ctx, cancel := context.WithCancel(t.Context())
	stopped, err := acme.Client.Wait(ctx, change, client.OnProgress(func(*client.Change) { cancel() }))
	refusal(t, err, client.CodeWaitTimeout, "will take effect")
	if stopped.Version != change.Version {
		t.Errorf("the abandoned wait returned %+v", stopped)
	}

	done := must(acme.Client.Wait(t.Context(), change, releasing(c, new(client.Change))))
	if b := must(acme.VM(t.Context(), "b")); !done.Done() || b.State != client.VMRunning || done.Results[0].Address != b.Address {
		t.Errorf("the wait ended with %+v, and the VM is %+v", done, b)
	}
}

func TestWritesWaitForTheirVMs(t *testing.T) {
	c, acme := withVM(t)
	for _, step := range []struct {
		edit client.Edit
		want client.VMState
	}{{client.Edit{StopVM: "a"}, client.VMStopped}, {client.Edit{StartVM: "a"}, client.VMRunning}, {client.Edit{RebootVM: "a"}, client.VMRunning}} {
		c.Set(apitest.Faults{HostsSilent: true})
		var seen client.Change
		must(acme.Change(t.Context(), []client.Edit{step.edit}, releasing(c, &seen)))
		if got := must(acme.VM(t.Context(), "a")).State; got != step.want || len(seen.PendingVMs) != 1 {
			t.Errorf("%+v waited for %v, and left the VM %s", step.edit, seen.PendingVMs, got)
		}
	}

	c.Set(apitest.Faults{VMFailure: "its rules could not be installed"})
	change, err := acme.CreateVM(t.Context(), client.VMSpec{Name: "b"})
	refusal(t, err, client.CodeVMFailed, "VM b", "its rules could not be installed")
	if change.Results[0].VM == "" {
		t.Errorf("the failed create does not name its VM: %+v", change)
	}
}

func TestAWaitGivesUpOnAHostOnlyWhenItsLeaseIsLost(t *testing.T) {
	for name, edit := range map[string]client.Edit{"a stop": {StopVM: "a"}, "a reboot": {RebootVM: "a"}, "a start of a VM that was running": {StartVM: "a"}} {
		t.Run(name, func(t *testing.T) {
			c, acme := withVM(t)
			host := must(c.Operator.Tenant(acme.ID).VM(t.Context(), "a")).HostName
			c.Set(apitest.Faults{HostsSilent: true, HostsUnheard: true})
			asked := must(acme.Change(t.Context(), []client.Edit{edit}, client.NoWait()))
			wait := fmt.Sprintf("GET /v1/tenants/self/changes/%d?timeout=0", asked.Version)
			for _, want := range []client.Code{client.CodeWaitTimeout, client.CodeVMFailed} {
				c.Fence(host)
				if got := send(t, c, acme.Token.Secret, wait, ""); got.err.Code != want {
					t.Errorf("got %s, want %s", got.body, want)
				}
			}
		})
	}
}

func TestARetryAfterALostAnswerAppliesOnce(t *testing.T) {
	c, acme := withWeb(t)
	ctx := t.Context()
	c.Set(apitest.Faults{LoseAnswers: 2})
	made := must(acme.CreateVM(ctx, client.VMSpec{}, client.IdempotencyKey("k"))).Results[0]
	if vms := must(client.All(acme.VMs(ctx, client.VMFilter{}))); len(vms) != 1 || vms[0].ID != made.VM || vms[0].Address != made.Address {
		t.Errorf("the create answered %+v, and made %+v", made, vms)
	}
	refusal(t, errOf(acme.CreateVM(ctx, client.VMSpec{CPUs: 2}, client.IdempotencyKey("k"))), client.CodeKeyReused)

	c.Set(apitest.Faults{LoseAnswers: 1})
	token := must(acme.Client.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, TTLSeconds: 3600}))
	if me := must(acme.Client.WithToken(token.Secret).WhoAmI(ctx)); me.ID != token.ID {
		t.Errorf("the secret of %s is that of %s", token.ID, me.ID)
	}

	etag := must(acme.Export(ctx)).ETag
	c.Set(apitest.Faults{LoseAnswers: 1})
	must(acme.Apply(ctx, "groups: {db: {rules: [ingress any from db]}}", client.IfMatch(etag)))
	wantRules(t, acme, "db", "ingress any from db")
}

func TestASecretThatWasLostIsNotReplacedByAnother(t *testing.T) {
	c, acme := withWeb(t)
	create := func() answer {
		return send(t, c, acme.Token.Secret, "POST /v1/tokens", `{"role": "tenant"}`, "Idempotency-Key", "k")
	}
	if first, second := create(), create(); !strings.Contains(first.body, `"secret":"pal_`) || second.err.Code != client.CodeAlreadyApplied {
		t.Errorf("the first request got %s, and its retry %s", first.body, second.body)
	}
}

func TestNoQuorum(t *testing.T) {
	c, acme := withWeb(t)
	c.Set(apitest.Faults{NoQuorum: true})
	for token, request := range map[string]string{
		acme.Token.Secret: "DELETE /v1/tenants/self/groups/web", c.Access.Token: "GET /v1/tenants", "": "GET /readyz", "too new to know": "GET /v1/whoami",
	} {
		if a := send(t, c, token, request, ""); a.err.Code != client.CodeUnavailable || a.header.Get("Retry-After") == "" {
			t.Errorf("%s got %d %s", request, a.status, a.body)
		}
	}
	if status := must(c.Operator.Status(t.Context())); status.Healthy || status.Quorum || !status.Withheld {
		t.Errorf("the status is %+v", status)
	}
	if health, metrics := send(t, c, "", "GET /healthz", ""), send(t, c, c.Access.Token, "GET /metrics", ""); health.status != http.StatusNoContent ||
		!strings.Contains(metrics.body, `palisade_api_errors_total{code="unavailable"} 4`) {
		t.Errorf("health is %d, and the metrics are\n%s", health.status, metrics.body)
	}
}

func TestDrainAndRemoveAHost(t *testing.T) {
	c, acme := withWeb(t)
	ctx := t.Context()
	address := must(c.Operator.Tenant(acme.ID).CreateVM(ctx, client.VMSpec{Name: "a", Host: "host-1"})).Results[0].Address
	refusal(t, c.Operator.RemoveHost(ctx, "host-1"), client.CodeInUse)
	refusal(t, errOf(c.Operator.DeclareHostOff(ctx, "host-1")), client.CodeConflict, "heard from")

	c.Set(apitest.Faults{HostsSilent: true})
	drain := must(c.Operator.DrainHost(ctx, "host-1", client.DrainRequest{}, client.NoWait()))
	if byVersion := send(t, c, c.Access.Token, fmt.Sprintf("GET /v1/changes/%d?timeout=0", drain.Version), ""); byVersion.err.Code != client.CodeWaitTimeout {
		t.Errorf("with its tenants' hosts silent, the drain is %s", byVersion.body)
	}
	var seen client.Change
	must(c.Operator.Wait(ctx, drain, releasing(c, &seen)))
	if v := must(c.Operator.Tenant(acme.ID).VM(ctx, "a")); v.HostName == "host-1" || v.Address != address || v.State != client.VMRunning || len(seen.PendingVMs) != 1 {
		t.Errorf("the drain waited for %+v, and left %+v", seen, v)
	}
	if h := must(c.Operator.Host(ctx, "HOST-1")); !h.Cordoned || h.VMs != 0 {
		t.Errorf("the drained host is %+v", h)
	}

	c.Set(apitest.Faults{HostsSilent: true})
	if problems := must(c.Operator.Status(ctx)).Problems; len(problems) != 1 || problems[0] != "quiet hosts: host-1, host-2, host-3" {
		t.Errorf("the problems are %q", problems)
	}
	must(c.Operator.DeclareHostOff(ctx, "host-1"))
	if err := c.Operator.RemoveHost(ctx, "host-1"); err != nil {
		t.Fatal(err)
	}
	refusal(t, errOf(c.Operator.Host(ctx, "host-1")), client.CodeNotFound)
}

func TestDeletingATenantWaitsForItsHosts(t *testing.T) {
	c, acme := withVM(t)
	c.Set(apitest.Faults{HostsSilent: true})
	var seen client.Change
	if done := must(c.Operator.Tenant("acme").DeleteWithVMs(t.Context(), releasing(c, &seen))); seen.Stage != client.Committed || !done.Done() {
		t.Errorf("the delete went from %+v to %+v", seen, done)
	}
	refusal(t, errOf(acme.Get(t.Context())), client.CodeUnauthorized)
	refusal(t, errOf(c.Operator.Tenant(acme.ID).Get(t.Context())), client.CodeNotFound)
}

func TestAuditFollowsChanges(t *testing.T) {
	c, acme := withVM(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	past := must(client.All(acme.Audit(ctx, client.AuditQuery{})))
	last := past[len(past)-1]
	if last.Actor != acme.Token.ID || last.ActorName != "acme-admin" || last.EnforcedAt == nil {
		t.Errorf("the last entry is %+v", last)
	}

	c.Set(apitest.Faults{HostsSilent: true})
	var next *client.Change
	for entry, err := range acme.Audit(ctx, client.AuditQuery{After: last.Version - 1, Follow: true}) {
		if err != nil {
			t.Fatal(err)
		}
		if entry.Version == last.Version {
			next = must(acme.DeleteVM(ctx, "a", client.NoWait()))
			continue
		}
		if entry.Version != next.Version || entry.EnforcedAt != nil || !strings.Contains(entry.Summary, "delete") {
			t.Errorf("following found %+v", entry)
		}
		break
	}
}
