package api_test

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func lastEntry(t *testing.T, tenant *client.TenantClient) client.AuditEntry {
	t.Helper()
	return must(client.All(tenant.Audit(t.Context(), client.AuditQuery{NewestFirst: true})))[0]
}

func TestWhatTheTrailSaysOfAVM(t *testing.T) {
	c, acme := withWeb(t)
	operator := c.Operator.Tenant(acme.ID)
	const key = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIAABAgMEBQYHCAkKCwwNDg8QERITFBUWFxgZGhscHR4f"
	create := &client.VMSpec{Name: "db", Groups: []client.GroupID{}, Host: "host-1", CPUs: 2, Labels: map[string]string{"a": "1", "b": ""}, SSHKeys: []string{key}, UserData: "#!secret"}
	for _, step := range []struct {
		edit client.Edit
		want string
	}{
		{client.Edit{CreateVM: create}, ": cpus 2, host host-1, label a=1, label b=, memory_mib 512, pinned yes, ssh_keys SHA256:ZkAslGjFiUHdGf/WUL8rQvkib4PTvQatUV0OUQSncCA, user_data_bytes 8"},
		{client.Edit{UpdateVM: &client.UpdateVM{VM: "db", VMPatch: client.VMPatch{CPUs: 1}}}, "resize VM db: cpus from 2 to 1; reboot VM db"},
		{
			client.Edit{UpdateVM: &client.UpdateVM{VM: "db", VMPatch: client.VMPatch{Labels: &map[string]string{"a": "2", "c": "3"}}}},
			`relabel VM db: label a=2 in place of "1", remove label b=, label c=3`,
		},
		{client.Edit{RebootVM: "db", Force: true}, "reboot VM db: cut its power"},
		{client.Edit{StopVM: "db", Force: true}, "stop VM db: cut its power"},
		{client.Edit{MoveVM: &client.MoveVM{VM: "db", Host: "host-2"}}, "move VM db: host from host-1 to host-2"},
	} {
		must(operator.Change(t.Context(), []client.Edit{step.edit}))
		if got := lastEntry(t, operator).Summary; !strings.HasSuffix(got, step.want) {
			t.Errorf("got %q, want %q", got, step.want)
		}
	}
	if got := send(t, c, acme.Token.Secret, "GET /v1/tenants/self/audit", "").body; strings.Contains(got, "host-") || strings.Contains(got, "secret") {
		t.Errorf("the tenant is told of a host, or user data is shown: %s", got)
	}
}

func TestTheTrailSaysWhenVMsDidAsTheyWereAsked(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	c.Set(apitest.Faults{HostsSilent: true})
	must(acme.Change(ctx, []client.Edit{{StopVM: "a"}}, client.NoWait()))
	if e := lastEntry(t, acme.TenantClient); !e.Pending || e.EnforcedAt != nil || e.RolledOutAt == nil {
		t.Errorf("before the VM has stopped, the entry is %+v", e)
	}
	c.Set(apitest.Faults{VMFailure: "no room"})
	if e := lastEntry(t, acme.TenantClient); e.Pending || e.EnforcedAt == nil {
		t.Errorf("once it has, the entry is %+v", e)
	}

	start, _ := acme.Change(ctx, []client.Edit{{StartVM: "a"}})
	for _, final := range []bool{false, true} {
		e := must(client.All(acme.Audit(ctx, client.AuditQuery{After: start.Version - 1})))[0]
		if e.Pending == final || e.EnforcedAt != nil || e.Failure != "VM a is failed: no room" {
			t.Errorf("the failed start's entry is %+v", e)
		}
		refusal(t, errOf(acme.Client.Wait(ctx, &client.Change{Tenant: acme.ID, Version: start.Version})), client.CodeVMFailed, "no room")
		if !final {
			must(acme.DeleteVM(ctx, "a"))
		}
	}
}

func TestATenantsDeletionNamesItsTokens(t *testing.T) {
	c, acme := withWeb(t)
	must(c.Operator.Tenant(acme.ID).Delete(t.Context()))
	if got := send(t, c, c.Access.Token, "GET /v1/tenants/"+string(acme.ID)+"/audit?order=newest&limit=1", "").body; !strings.Contains(got, string(acme.Token.ID)) {
		t.Error(got)
	}
}
