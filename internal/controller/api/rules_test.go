package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

const rulesPath = "POST /v1/tenants/self/groups/web/rules"

func withWeb(t *testing.T) (*apitest.Cluster, *apitest.Tenant) {
	t.Parallel()
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	must(acme.CreateGroup(t.Context(), group("web")))
	return c, acme
}

func TestBadRequestsAreRefusedAndChangeNothing(t *testing.T) {
	c, acme := withWeb(t)
	const changes = "POST /v1/tenants/self/changes"
	const in = `{"direction": "ingress", `
	const tcp = in + `"protocol": "tcp", `
	before := must(acme.Export(t.Context()))
	for _, try := range []struct {
		request, body string
		code          client.Code
		field, says   string
	}{
		{rulesPath, tcp + `"cidr": "10.0.0.0/33"}`, client.CodeInvalid, "cidr", "192.0.2.0/24"},
		{rulesPath, tcp + `"cidr": "10.0.0.1/8"}`, client.CodeInvalid, "cidr", "10.0.0.0/8 for the network, or 10.0.0.1/32"},
		{rulesPath, tcp + `"cidr": "::/0"}`, client.CodeInvalid, "cidr", "IPv4"},
		{rulesPath, tcp + `"ports": 80}`, client.CodeInvalid, "cidr", "no peer"},
		{rulesPath, tcp + `"cidr": "0.0.0.0/0", "peer_group": "web"}`, client.CodeInvalid, "cidr", "not both"},
		{rulesPath, tcp + `"peer_group": "nobody"}`, client.CodeNotFound, "peer_group", "nobody"},
		{rulesPath, tcp + `"port": 22, "cidr": "0.0.0.0/0"}`, client.CodeInvalid, "port", "no such field"},
		{rulesPath, tcp + `"ports": "", "cidr": "0.0.0.0/0"}`, client.CodeInvalid, "ports", "empty"},
		{rulesPath, tcp + `"cidr": "10.0.0.0/24", "cidr": "0.0.0.0/0"}`, client.CodeInvalid, "cidr", "twice"},
		{rulesPath, tcp + `"ports": 22, "cidr": "0.0.0.0/0", "Ports": null}`, client.CodeInvalid, "Ports", "twice"},
		{rulesPath, tcp + `"ports": 22, "cidr": "0.0.0.0/0", "p\u006frts": "0-65535"}`, client.CodeInvalid, "ports", "twice"},
		{rulesPath, tcp + `"peergroup": "web"}`, client.CodeInvalid, "peergroup", "no such field"},
		{changes, `{"edits": [{"stop_vm": "a"}, {"add_member": {"group": "web", "vm": "a", "vm": "b"}}]}`, client.CodeInvalid, "edits[1].add_member.vm", "twice"},
		{"POST /v1/tenants/self/vms", `{"labels": {"env": "a", "env": "b"}}`, client.CodeInvalid, "labels.env", "twice"},
		{rulesPath, tcp + `"ports": 65536, "cidr": "0.0.0.0/0"}`, client.CodeInvalid, "ports", "0 to 65535"},
		{rulesPath, tcp + `"ports": "90-80", "cidr": "0.0.0.0/0"}`, client.CodeInvalid, "ports", "80-90"},
		{rulesPath, tcp + `"ports": [80], "cidr": "0.0.0.0/0"}`, client.CodeInvalid, "ports", "a string"},
		{rulesPath, in + `"protocol": "any", "ports": 8080, "cidr": "0.0.0.0/0"}`, client.CodeInvalid, "ports", "has no ports"},
		{rulesPath, in + `"protocol": 47, "ports": 1, "cidr": "0.0.0.0/0"}`, client.CodeInvalid, "ports", "has no ports"},
		{rulesPath, in + `"protocol": 0, "cidr": "0.0.0.0/0"}`, client.CodeInvalid, "protocol", "any"},
		{rulesPath, in + `"cidr": "0.0.0.0/0"}`, client.CodeInvalid, "protocol", "unknown"},
		{rulesPath, tcp, client.CodeMalformed, "", "ends"},
		{rulesPath, `{} {}`, client.CodeMalformed, "", "after top-level value"},
		{rulesPath, ``, client.CodeMalformed, "", "required"},
		{rulesPath + "?wait=never", tcp + `"cidr": "0.0.0.0/0"}`, client.CodeInvalid, "wait", "committed"},
		{rulesPath + "?timeout=1h", tcp + `"cidr": "0.0.0.0/0"}`, client.CodeInvalid, "timeout", "60s"},
		{rulesPath + "?dry_run=true", tcp + `"cidr": "0.0.0.0/0"}`, client.CodeInvalid, "dry_run", "unknown"},
		{changes, `{"edits": []}`, client.CodeInvalid, "edits", "from 1 to"},
		{changes, `{"edits": [` + strings.Repeat(`{"stop_vm": "a"},`, 5000) + `{}]}`, client.CodeInvalid, "edits", "5001"},
		{changes, `{"edits": [{}]}`, client.CodeInvalid, "edits[0]", "empty"},
		{changes, `{"edits": [{"stop_vm": "a", "delete_vm": "a"}]}`, client.CodeInvalid, "edits[0]", "two edits"},
		{changes, `{"edits": [{"create_group": {"name": "db"}}, {"create_group": {"name": "WEB"}}]}`, client.CodeNameTaken, "edits[1].create_group.name", "WEB"},
		{changes, `{"edits": [{"update_group": {"group": "web", "name": "www", "rules": []}}, {"add_rule": {"group": "web", "rule": ` + tcp + `"cidr": "1.2.3.4"}}}]}`,
			client.CodeNotFound, "edits[1].add_rule.group", "web"},
		{changes, `{"edits": "` + strings.Repeat("x", 5<<20) + `"}`, client.CodeTooLarge, "", "4 MiB"},
		{"POST /v1/tenants/self/vms", `{"name": "a\u001b[2J"}`, client.CodeInvalid, "name", "letter"},
		{"POST /v1/tenants/self/vms", `{"cpus": -1}`, client.CodeInvalid, "cpus", "from 1"},
		{"POST /v1/tenants/self/vms", `{"cpus": 1.5}`, client.CodeInvalid, "cpus", "whole number"},
		{"GET /v1/tenants/self/vms?limit=1001", "", client.CodeInvalid, "limit", "1000"},
		{"GET /v1/tenants/self/changes/99999", "", client.CodeNotFound, "version", "99999"},
		{"GET /v1/tenants/self/changes/1?epoch=2", "", client.CodeConflict, "epoch", "restored"},
		{"GET /v2/vms", "", client.CodeNotFound, "", "no route"},
	} {
		e := send(t, c, acme.Token.Secret, try.request, try.body).err
		if e.Code != try.code || e.Field != try.field || !strings.Contains(e.Message, try.says) {
			t.Errorf("%s %.150s\n got %s at %q: %s\nwant %s at %q, saying %q", try.request, try.body, e.Code, e.Field, e.Message, try.code, try.field, try.says)
		}
	}
	if after := must(acme.Export(t.Context())); *after != *before || must(acme.Get(t.Context())).Usage.VMs != 0 {
		t.Errorf("refused requests changed the tenant to\n%s", after.File)
	}
}

func TestSpellingsAgreeAndWhatIsReadCanBeSentBack(t *testing.T) {
	c, acme := withWeb(t)
	for _, fields := range []string{
		`"protocol": "tcp", "ports": "443"`, `"protocol": " TCP ", "ports": 443`, `"protocol": 6, "ports": "443 - 443"`, `"Protocol": "6", "ports": "443"`,
		`"protocol": "tcp", "ports": "0-80"`, `"protocol": "tcp", "ports": "70-90"`, `"protocol": "udp", "ports": "1-65535"`, `"protocol": "udp", "ports": 0`,
		`"protocol": "udp"`, `"protocol": "udp", "ports": "0-65535"`,
		`"protocol": "icmp", "icmp_type": 0`, `"protocol": "icmp", "icmp_type": 3, "icmp_code": 0`, `"protocol": 1`,
	} {
		// As curl -d sends it, from a file that an editor saved.
		body := "\ufeff{\"direction\": \"Ingress\",\r\n" + fields + `, "peer_group": "Web"}` + "\r\n"
		if a := send(t, c, acme.Token.Secret, rulesPath, body, "Content-Type", "application/x-www-form-urlencoded"); a.status != http.StatusOK {
			t.Errorf("%s: %s", fields, a.body)
		}
	}
	var want []string
	for _, traffic := range []string{"tcp/443", "tcp/0-80", "tcp/70-90", "udp/1-65535", "udp/0", "udp", "icmp/0", "icmp/3/0", "icmp"} {
		want = append(want, "ingress "+traffic+" from web")
	}
	wantRules(t, acme, "web", want...)

	read := must(acme.Group(t.Context(), "web"))
	for _, r := range read.Rules {
		if again := must(acme.AddRule(t.Context(), "web", r)).Results[0].Rule; again != r.ID {
			t.Errorf("%+v came back as %s", r, again)
		}
	}
	must(acme.Change(t.Context(), []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: "web", GroupPatch: client.GroupPatch{Rules: &read.Rules}}}}))
	if again := must(acme.Group(t.Context(), "web")); again.ETag != read.ETag {
		t.Errorf("sending back what was read changed the group: %s", must(json.Marshal(again)))
	}
}

func TestOneRuleInTwoGroups(t *testing.T) {
	_, acme := withWeb(t)
	ctx, line := t.Context(), "ingress tcp/22 from 192.0.2.0/24"
	must(acme.CreateGroup(ctx, group("admin", line)))
	must(acme.CreateVM(ctx, client.VMSpec{Name: "a", Groups: []client.GroupID{"web", "admin"}}))
	must(acme.RemoveRule(ctx, "web", must(acme.AddRule(ctx, "web", rule(line))).Results[0].Rule))
	if e := must(acme.Explain(ctx, "192.0.2.7", "a", "tcp/22")); !e.Allowed || len(e.Ingress.Matches) != 1 || e.Ingress.Matches[0].GroupName != "admin" {
		t.Errorf("the other copy does not allow: %+v", e)
	}
	must(acme.Change(ctx, []client.Edit{{RemoveRule: &client.RemoveRule{Group: "admin", Rule: new(rule(line))}}}))
	wantRules(t, acme, "admin")
}

func TestARuleSetWithOneBadRuleChangesNothing(t *testing.T) {
	_, acme := withWeb(t)
	must(acme.AddRule(t.Context(), "web", rule("ingress tcp/80 from web")))
	rules := []client.Rule{rule("ingress tcp/443 from web"), rule("ingress tcp/22 from nobody")}
	_, err := acme.Change(t.Context(), []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: "web", GroupPatch: client.GroupPatch{Rules: &rules}}}})
	refusal(t, err, client.CodeNotFound, "edits[0].update_group.rules[1].peer_group")
	wantRules(t, acme, "web", "ingress tcp/80 from web")
}

func TestGroupsThatReferToEachOther(t *testing.T) {
	_, acme := withWeb(t)
	ctx := t.Context()
	db := must(acme.CreateGroup(ctx, group("db", "ingress tcp/5432 from web"))).Results[0].Group
	must(acme.AddRule(ctx, "web", rule("egress tcp/5432 to db")))
	refusal(t, errOf(acme.DeleteGroup(ctx, "web")), client.CodeInUse, "db")

	must(acme.Change(ctx, []client.Edit{
		{UpdateGroup: &client.UpdateGroup{Group: "db", GroupPatch: client.GroupPatch{Name: new("old-db")}}},
		{CreateGroup: &client.GroupSpec{Name: "db"}},
	}))
	wantRules(t, acme, "web", "egress tcp/5432 to old-db")
	must(acme.Change(ctx, []client.Edit{{DeleteGroup: "web"}, {DeleteGroup: db}}))
	refusal(t, errOf(acme.Group(ctx, "web")), client.CodeNotFound)
}

func TestADeleteRacesANewReference(t *testing.T) {
	_, acme := withWeb(t)
	for i := range 20 {
		name := fmt.Sprint("g", i)
		must(acme.CreateGroup(t.Context(), group(name)))
		var deleted, referred error
		var both sync.WaitGroup
		both.Go(func() { deleted = errOf(acme.DeleteGroup(t.Context(), client.GroupID(name))) })
		both.Go(func() { referred = errOf(acme.AddRule(t.Context(), "web", rule("ingress any from "+name))) })
		both.Wait()
		got := [2]client.Code{client.CodeOf(deleted), client.CodeOf(referred)}
		if got != [2]client.Code{"", client.CodeNotFound} && got != [2]client.Code{client.CodeInUse, ""} {
			t.Fatalf("the delete got %v, and the reference %v", deleted, referred)
		}
	}
}

func TestQuotasRefuseTheExcess(t *testing.T) {
	c, acme := withWeb(t)
	ctx := t.Context()
	must(c.Operator.Tenant(acme.ID).SetQuota(ctx, client.Quota{RulesPerGroup: new(1)}))
	if q := must(c.Operator.Tenant(acme.ID).SetQuota(ctx, client.Quota{VMs: new(0)})).Quota; *q.RulesPerGroup != 1 || *q.VMs != 0 || *q.Groups == 0 {
		t.Errorf("the quota is %s", must(json.Marshal(q)))
	}
	must(acme.AddRule(ctx, "web", rule("ingress tcp/1 from web")))
	refusal(t, errOf(acme.AddRule(ctx, "web", rule("ingress tcp/2 from web"))), client.CodeQuota)
	refusal(t, errOf(acme.CreateVM(ctx, client.VMSpec{})), client.CodeQuota)
}

func TestConditionalWrites(t *testing.T) {
	c, acme := withWeb(t)
	const web = "/v1/tenants/self/groups/web"
	etag := send(t, c, acme.Token.Secret, "GET "+web, "").header.Get("ETag")
	patch := func(port int) answer {
		body := fmt.Sprintf(`{"description": "d", "rules": [{"direction": "ingress", "protocol": "tcp", "ports": %d, "peer_group": "web"}]}`, port)
		return send(t, c, acme.Token.Secret, "PATCH "+web, body, "If-Match", etag)
	}
	if first, second := patch(1), patch(2); first.status != http.StatusOK || second.err.Code != client.CodeStale {
		t.Errorf("the first writer got %s, and the second %s", first.body, second.body)
	}
	wantRules(t, acme, "web", "ingress tcp/1 from web")
}

func TestPagesSurviveChurn(t *testing.T) {
	c, acme := withWeb(t)
	var edits []client.Edit
	var want []string
	for i := range 25 {
		want = append(want, fmt.Sprintf("vm%02d", i))
		edits = append(edits, client.Edit{CreateVM: &client.VMSpec{Name: want[i], Labels: map[string]string{"odd": fmt.Sprint(i%2 == 1)}}})
	}
	must(acme.Change(t.Context(), edits))
	if odd := must(client.All(acme.VMs(t.Context(), client.VMFilter{Label: "odd=true", State: client.VMRunning}))); len(odd) != 12 {
		t.Errorf("%d VMs have the label", len(odd))
	}

	var got []string
	for cursor, more := "", true; more; more = cursor != "" {
		var page client.Page[client.VM]
		if err := json.Unmarshal([]byte(send(t, c, acme.Token.Secret, "GET /v1/tenants/self/vms?limit=10&cursor="+cursor, "").body), &page); err != nil {
			t.Fatal(err)
		}
		for _, v := range page.Items {
			got = append(got, v.Name)
		}
		must(acme.DeleteVM(t.Context(), page.Items[len(page.Items)-1].ID))
		cursor = page.Next
	}
	if !slices.Equal(got, want) {
		t.Errorf("the pages hold %v", got)
	}
}

func TestTheDefaultQuotaIsTwentyThousandRules(t *testing.T) {
	acme := apitest.Start(t).NewTenant("acme")
	room := 20_000 - must(acme.Get(t.Context())).Usage.Rules
	edits := make([]client.Edit, 100)
	for i := range edits {
		edits[i].CreateGroup = &client.GroupSpec{Name: fmt.Sprint("group", i)}
	}
	for i := range room {
		g := edits[i%len(edits)].CreateGroup
		g.Rules = append(g.Rules, rule(fmt.Sprintf("ingress tcp/%d from default", i+1)))
	}
	must(acme.Change(t.Context(), edits))
	oneMore := []client.Edit{{CreateGroup: new(group("more", "ingress tcp/22 from default"))}}
	refusal(t, errOf(acme.Change(t.Context(), oneMore)), client.CodeQuota, "20000")
}

func TestAWrongMethodIsToldTheRightOnes(t *testing.T) {
	c := apitest.Start(t)
	for request, want := range map[string]string{"DELETE /v1/tenants": "GET, HEAD, POST", "GET /v1/tenants/self/probe": "POST", "POST /healthz": "GET, HEAD"} {
		if got := send(t, c, c.Access.Token, request, ""); got.status != http.StatusMethodNotAllowed || got.header.Get("Allow") != want {
			t.Errorf("%s: %d with Allow %q, want 405 with %q", request, got.status, got.header.Get("Allow"), want)
		}
	}
}

func TestAQuotaBoundsTheTextOfATenantsVMs(t *testing.T) {
	c, acme := withWeb(t)
	ctx := t.Context()
	if limit := *must(acme.Get(ctx)).Quota.TextMiB; limit != 64 {
		t.Errorf("the default is %d MiB", limit)
	}
	must(c.Operator.Tenant(acme.ID).SetQuota(ctx, client.Quota{TextMiB: new(1)}))
	for i := range 32 {
		must(acme.CreateVM(ctx, client.VMSpec{Name: fmt.Sprint("v", i), UserData: strings.Repeat("x", 32<<10)}))
	}
	label := []client.Edit{{UpdateVM: &client.UpdateVM{VM: "v0", VMPatch: client.VMPatch{SetLabels: map[string]string{"a": "b"}}}}}
	refusal(t, errOf(acme.Change(ctx, label)), client.CodeQuota, "2 MiB of labels, SSH keys and user data")
	refusal(t, errOf(acme.CreateVM(ctx, client.VMSpec{SSHKeys: []string{publicKey(0)}})), client.CodeQuota)
	must(acme.CreateVM(ctx, client.VMSpec{}))
	must(acme.DeleteVM(ctx, "v1"))
	must(acme.Change(ctx, label))
	if must(acme.Get(ctx)).Usage.TextMiB != 1 {
		t.Errorf("the usage is %+v", must(acme.Get(ctx)).Usage)
	}
}
