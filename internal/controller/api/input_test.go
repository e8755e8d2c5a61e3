package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

func TestNothingInARequestIsIgnored(t *testing.T) {
	c, acme := withVM(t)
	const vms = "GET /v1/tenants/self/vms?"
	for _, try := range [][4]string{
		{vms + "state=running&state=failed", "", "", "given twice"},
		{vms + "limit=1&%6cimit=2", "", "", "given twice"},
		{vms + "state=", "", "", "no value"},
		{vms + "label", "", "", "no value"},
		{vms + "label=a&label=+", "", "", "no value"},
		{vms + "label=100%", "", "", "not escaped"},
		{vms + "label=a;state=failed", "", "", "not escaped"},
		{vms + "lable%zz=a", "", "", "unknown"},
		{"GET /v1/tenants/self/vms", `{"state": "failed"}`, "", "takes no body"},
		{"DELETE /v1/tenants/self/vms/a", `{"dry_run": true}`, "", "takes no body"},
		{"DELETE /v1/tokens/" + string(acme.Token.ID), "", `"7"`, "cannot be made conditional"},
		{"POST /v1/tenants/self/vms", `{"labels": {"a": "1", "A": "2"}}`, "", "same key"},
		{"PATCH /v1/tenants/self/vms/a", `{"set_labels": {"a": "1", " a": "2"}}`, "", "same key"},
	} {
		var headers []string
		if try[2] != "" {
			headers = []string{"If-Match", try[2]}
		}
		if got := send(t, c, acme.Token.Secret, try[0], try[1], headers...); got.err.Code != client.CodeInvalid || !strings.Contains(got.err.Message, try[3]) {
			t.Errorf("%q: got %d %s", try, got.status, got.body)
		}
	}
	if got := send(t, c, acme.Token.Secret, vms+"label=a&label=b&cursor=", ""); got.status != http.StatusOK {
		t.Errorf("got %s", got.body)
	}
}

func TestShortListsHavePagesToo(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	must(c.Operator.AddPool(t.Context(), client.PoolSpec{CIDR: "10.1.0.0/24"}))
	var first, second client.Page[client.Pool]
	must(0, c.Operator.Do(t.Context(), http.MethodGet, "/v1/pools?limit=1", nil, &first))
	must(0, c.Operator.Do(t.Context(), http.MethodGet, "/v1/pools?limit=1&cursor="+first.Next, nil, &second))
	if len(first.Items) != 1 || len(second.Items) != 1 || second.Items[0].CIDR != "10.1.0.0/24" || second.Next != "" {
		t.Errorf("the pages are %+v and %+v", first, second)
	}
}

func TestWhatNeedsNoStateToRefuseStaysOutOfTheLog(t *testing.T) {
	c, acme := withVM(t)
	version := func() (v uint64) {
		c.Peek(func(st *store.View) { v = uint64(st.Ledger().Version()) })
		return v
	}
	const changes = "POST /v1/tenants/acme/changes"
	for _, try := range [][2]string{
		{"POST /v1/tenants/acme/vms", `{"user_data": "@"}`},
		{"POST /v1/tenants/acme/vms", `{"name": "@"}`},
		{"POST /v1/tenants/acme/vms", `{"image": "@"}`},
		{"POST /v1/tenants/acme/vms", `{"ssh_keys": ["@"]}`},
		{"POST /v1/tenants/acme/vms", `{"groups": ["@"]}`},
		{"POST /v1/tenants/acme/vms", `{"labels": {"@": "a"}}`},
		{"PATCH /v1/tenants/acme/vms/a", `{"set_labels": {"a": "@"}}`},
		{"PATCH /v1/tenants/acme/vms/a", `{"remove_labels": ["@"]}`},
		{"POST /v1/tenants/acme/groups", `{"name": "g", "description": "@"}`},
		{"PATCH /v1/tenants/acme/groups/web", `{"name": "@"}`},
		{"POST /v1/tenants/acme/groups/web/rules", `{"direction": "ingress", "protocol": "any", "peer_group": "@"}`},
		{"POST /v1/tenants/acme/groups/web/rules", `{"direction": "ingress", "protocol": "any", "peer_group": "web", "description": "@"}`},
		{changes, `{"edits": [{"delete_vm": "@"}]}`},
		{changes, `{"edits": [{"delete_group": "@"}]}`},
		{changes, `{"edits": [{"add_member": {"group": "web", "vm": "@"}}]}`},
		{"PUT /v1/tenants/acme/policy", `{"file": "groups: {web: {description: @}}"}`},
		{"POST /v1/tokens", `{"role": "operator", "name": "@"}`},
		{"POST /v1/tenants", `{"name": "@"}`},
		{"POST /v1/images", `{"name": "i", "url": "@", "sha256": "` + strings.Repeat("1", 64) + `"}`},
	} {
		before := version()
		got := send(t, c, c.Access.Token, try[0], strings.Replace(try[1], "@", strings.Repeat("x", 100_000), 1))
		if got.status/100 != 4 || version() != before || len(got.body) > 1000 {
			t.Errorf("%q: got %.300s, and the log went from %d to %d", try, got.body, before, version())
		}
	}
	// With a key, the refusal alone is logged, so that it is the key's one answer.
	create := func(body string) client.Code {
		return send(t, c, acme.Token.Secret, "POST /v1/tenants/self/vms", body, "Idempotency-Key", "k").err.Code
	}
	if first, second := create(`{"name": "?"}`), create(`{"name": "b"}`); first != client.CodeInvalid || second != client.CodeKeyReused {
		t.Errorf("got %q, then %q", first, second)
	}
}

// fullPolicy has as many groups and rules as the default quota allows.
func fullPolicy(description string) string {
	var file strings.Builder
	file.WriteString("groups:\n  default: {}\n")
	name := func(i int) string { return fmt.Sprintf("g%0*d-%s", i%7, i%9999, strings.Repeat("n", 50)) }
	for i := range 9999 {
		fmt.Fprintf(&file, "  %s:\n    description: %q\n    rules:\n", name(i), description)
		for port := range 2 {
			fmt.Fprintf(&file, "      - {direction: ingress, protocol: tcp, ports: %d, peer_group: %s, description: %q}\n", port, name((i+1)%9999), description)
		}
	}
	return file.String()
}
