package api_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestAListTakesOnlyItsOwnCursors(t *testing.T) {
	c := apitest.Start(t)
	must(c.NewTenant("acme").Change(t.Context(), []client.Edit{{CreateGroup: new(group("web"))}}))
	get := func(path string) answer { return send(t, c, c.Access.Token, "GET /v1/"+path, "") }
	var first, second client.Page[client.Group]
	const groups = "tenants/acme/groups"
	if err := json.Unmarshal([]byte(get(groups+"?limit=1").body), &first); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal([]byte(get(groups+"?cursor="+first.Next).body), &second); err != nil || len(second.Items) != 1 || second.Items[0].Name != "web" {
		t.Fatalf("the second page is %+v: %v", second, err)
	}
	for _, list := range []string{
		groups, groups + "/web/members", "tenants", "hosts", "hosts/host-1/vms", "images", "tokens", "audit",
		"tenants/acme/vms", "tenants/acme/tokens", "tenants/acme/audit",
	} {
		bad := []string{"garbage", "zzzzzzzz", "%00", "7", first.Next[:len(first.Next)-2]}
		if list != groups {
			bad = append(bad, first.Next)
		}
		for _, cursor := range bad {
			if got := get(list + "?cursor=" + cursor); got.status != http.StatusUnprocessableEntity || got.err.Field != "cursor" {
				t.Errorf("%s with the cursor %s: %d %s", list, cursor, got.status, got.body)
			}
		}
	}
}
