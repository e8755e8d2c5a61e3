package api_test

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

func TestAReplacementByANilListEmptiesIt(t *testing.T) {
	_, acme := withVM(t)
	ctx := t.Context()
	must(acme.AddRule(ctx, "web", rule("ingress tcp/22 from 0.0.0.0/0")))
	must(acme.Change(ctx, []client.Edit{{UpdateVM: &client.UpdateVM{VM: "a", VMPatch: client.VMPatch{Groups: &[]client.GroupID{"web"}, SetLabels: map[string]string{"k": "v"}}}}}))
	rules := client.GroupPatch{Rules: new([]client.Rule)}
	must(acme.Change(ctx, []client.Edit{
		{UpdateGroup: &client.UpdateGroup{Group: "web", GroupPatch: rules}},
		{UpdateVM: &client.UpdateVM{VM: "a", VMPatch: client.VMPatch{Groups: new([]client.GroupID), Labels: new(map[string]string)}}},
	}))
	wantRules(t, acme, "web")
	if v := must(acme.VM(ctx, "a")); len(v.Groups)+len(v.Labels) > 0 || *rules.Rules != nil {
		t.Errorf("the VM is %+v, and the caller's patch %v", v, *rules.Rules)
	}
}

func TestNoBlankPassesForAbsent(t *testing.T) {
	c, acme := withVM(t)
	const tenant = " /v1/tenants/acme"
	for _, try := range [][3]string{
		{"POST" + tenant + "/groups/web/rules", `{"direction": "ingress", "protocol": "tcp", "cidr": "0.0.0.0/0", "ports": null}`, "ports"},
		{"POST" + tenant + "/groups/web/rules", `{"direction": "ingress", "protocol": "icmp", "cidr": "0.0.0.0/0", "icmp_type": null}`, "icmp_type"},
		{"POST" + tenant + "/groups/web/rules", `{"direction": "ingress", "protocol": "tcp", "cidr": "0.0.0.0/0", "expires": "0001-01-01T00:00:00Z"}`, "expires"},
		{"POST" + tenant + "/blocks", `{"blocks": [{"cidr": "192.0.2.7", "expires": "0000-12-31T23:00:00-01:00"}]}`, "blocks[0].expires"},
		{"POST" + tenant + "/blocks", `{"blocks": [{"cidr": "192.0.2.7", "protocol": ""}]}`, "blocks[0].protocol"},
		{"PUT" + tenant + "/blocks", `{"blocks": [], "set": ""}`, "set"},
		{"PUT" + tenant + "/blocks", `{"blocks": [], "set": " "}`, "set"},
		{"PUT" + tenant + "/blocks", `{"blocks": [], "by": ""}`, "by"},
		{"PUT" + tenant + "/blocks", `{"blocks": [], "by": " "}`, "by"},
		{"PATCH" + tenant + "/groups/web", `{"rules": null}`, "rules"},
		{"PATCH" + tenant + "/vms/a", `{"groups": null}`, "groups"},
		{"POST" + tenant + "/vms", `{"groups": null}`, "groups"},
		{"POST" + tenant + "/vms", `null`, ""},
		{"POST" + tenant + "/vms", `{"Host": ""}`, "Host"},
		{"POST" + tenant + "/changes", `{"edits": [{"move_vm": {"vm": "a", "host": ""}}]}`, "edits[0].move_vm.host"},
		{"POST" + tenant + "/floating-addresses", `{"vm": ""}`, "vm"},
		{"PATCH" + tenant + "/quota", `{"vms": null}`, "vms"},
		{"POST /v1/tokens", `{"role": "host-join", "uses": 0}`, "uses"},
		{"POST /v1/tokens", `{"role": "operator", "tenant": ""}`, "tenant"},
		{"POST /v1/tokens", `{"role": "operator", "read_only": null}`, "read_only"},
		{"POST /v1/tokens", `{"role": "operator", "ttl_seconds": null}`, "ttl_seconds"},
		{"POST /v1/tokens", `{"role": "tenant", "tenant": "acme", "groups": null}`, "groups"},
	} {
		if got := send(t, c, c.Access.Token, try[0], try[1]); got.err.Code != client.CodeInvalid || got.err.Field != try[2] {
			t.Errorf("%q: got %d %s", try, got.status, got.body)
		}
	}
	if got := send(t, c, c.Access.Token, "POST"+tenant+"/vms", `{"name": "null", "cpus": 0, "labels": {"host": ""}}`); got.err.Code != "" {
		t.Errorf("got %s", got.body)
	}
	for _, header := range []string{"If-Match", "Idempotency-Key"} {
		if got := send(t, c, c.Access.Token, "POST"+tenant+"/vms", `{}`, header, ""); !strings.Contains(got.err.Message, "no value") {
			t.Errorf("an empty %s: got %s", header, got.body)
		}
	}
	refusal(t, errOf(acme.DeleteVM(t.Context(), "a", client.IfMatch(""))), client.CodeInvalid, "If-Match")
	refusal(t, errOf(client.All(acme.VMs(t.Context(), client.VMFilter{Labels: []string{""}}))), client.CodeInvalid, "label")
}
