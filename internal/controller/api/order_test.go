package api_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestTheNaturalOrderHoldsAcrossPages(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("default")
	var names []string
	for i := range 23 {
		name := fmt.Sprint([]string{"web-", "Web-"}[i%2], i*7)
		names = append(names, name)
		must(c.Operator.CreateTenant(ctx, client.TenantSpec{Name: name}))
		must(acme.CreateGroup(ctx, group(name)))
		must(c.Operator.Tenant(acme.ID).CreateVM(ctx, client.VMSpec{Name: name, Host: "host-1"}))
	}
	// A group that has few of its tenant's VMs is listed in another way.
	crowd := must(c.Operator.CreateTenant(ctx, client.TenantSpec{Name: "x"}))
	edits := slices.Repeat([]client.Edit{{CreateVM: &client.VMSpec{Host: "host-2", Groups: []client.GroupID{}}}}, 10*len(names))
	for _, name := range names {
		edits = append(edits, client.Edit{CreateVM: &client.VMSpec{Name: name, Host: "host-2", Labels: map[string]string{"tier": "web"}}})
	}
	must(c.Operator.Tenant(crowd.ID).Change(ctx, edits))
	withDefault := append([]string{"default"}, names...)
	for list, want := range map[string][]string{
		"tenants/x/vms?label=tier&": names, "tenants/x/groups/default/members?": names,
		"tenants?": slices.Concat(withDefault, []string{"x"}), "tenants/default/groups?": withDefault, "tenants/default/vms?": names,
		"tenants/default/vms?state=running&": names, "tenants/default/groups/default/members?": names, "hosts/host-1/vms?": names,
	} {
		var got []string
		for cursor := ""; cursor != "&cursor="; {
			answer := send(t, c, c.Access.Token, "GET /v1/"+list+"order=natural&limit=4"+cursor, "")
			var page client.Page[struct{ Name string }]
			if err := json.Unmarshal([]byte(answer.body), &page); err != nil {
				t.Fatal(err)
			}
			for _, item := range page.Items {
				got = append(got, item.Name)
			}
			cursor = "&cursor=" + page.Next
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s lists %q", list, got)
		}
	}
}
