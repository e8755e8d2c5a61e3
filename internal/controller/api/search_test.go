package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestSearchFindsOnlyWhatTheCallerMaySee(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	acme, zed := c.NewTenant("acme"), c.NewTenant("zed")
	var many []client.Edit
	for i := range 60 {
		many = append(many, client.Edit{CreateVM: &client.VMSpec{Name: fmt.Sprint("db-", i)}})
	}
	must(acme.Change(ctx, append(many, client.Edit{CreateVM: &client.VMSpec{Name: "Web-1"}}, client.Edit{CreateGroup: &client.GroupSpec{Name: "web"}})))
	theirs := must(zed.CreateVM(ctx, client.VMSpec{Name: "db"})).Results[0]

	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.0/28", Floating: true}))
	spare := must(zed.TakeAddress(ctx, client.FloatingSpec{})).Results[0].Address

	for _, s := range []struct {
		who        *client.Client
		text, want string
	}{
		{c.Operator, " WEB ", "group acme/web, vm acme/Web-1"},
		{c.Operator, theirs.Address, "vm zed/db"},
		{c.Operator, theirs.Address + "/32", "vm zed/db"},
		{c.Operator, string(theirs.VM), "vm zed/db"},
		{c.Operator, "zed/d", "vm zed/db, group zed/default"},
		{c.Operator, "host-", "host /host-1, host /host-2, host /host-3"},
		{c.Operator, "ac", "tenant /acme"},
		{c.Operator, spare, "floating_address zed/" + spare},
		{acme.Client, spare, ""},
		{zed.Client, "db", "vm zed/db"},
		{acme.Client, theirs.Address, ""},
		{acme.Client, string(theirs.VM), ""},
		{acme.Client, "host-1", ""},
		{acme.Client, "zed", ""},
	} {
		var got []string
		for _, hit := range must(s.who.Search(ctx, s.text)).Items {
			got = append(got, fmt.Sprintf("%s %s/%s", hit.Kind, hit.TenantName, hit.Name))
		}
		if strings.Join(got, ", ") != s.want {
			t.Errorf("%q finds %q, want %q", s.text, got, s.want)
		}
	}
	if found := must(c.Operator.Search(ctx, "db")); !found.More || found.Items[0].TenantName != "zed" {
		t.Errorf("near matches crowd out the exact one: %+v", found)
	}
	refusal(t, errOf(acme.Client.Search(ctx, "zed/db")), client.CodeNotFound)
	refusal(t, errOf(c.Operator.Search(ctx, "10.64.0.0/16")), client.CodeInvalid, "one address")
}

func BenchmarkSearch(b *testing.B) {
	c := apitest.Start(b)
	edits := make([]client.Edit, 13)
	for i := range edits {
		edits[i].CreateVM = &client.VMSpec{Name: fmt.Sprint("web-", i)}
	}
	must(c.Operator.AddPool(b.Context(), client.PoolSpec{CIDR: "10.66.0.0/15"}))
	c.Set(apitest.Faults{HostsSilent: true})
	for i := range 9000 {
		must(c.Operator.Tenant(must(c.Operator.CreateTenant(b.Context(), client.TenantSpec{Name: fmt.Sprint("t", i, "x")})).ID).Change(b.Context(), edits, client.NoWait()))
	}
	for _, text := range []string{"10.66.0.9", "web", "nothing"} {
		b.Run(text, func(b *testing.B) {
			for b.Loop() {
				must(c.Operator.Search(b.Context(), text))
			}
		})
	}
}

func TestSearchFindsATenantNamedLikeAnAddress(t *testing.T) {
	c, _ := withWeb(t)
	must(c.Operator.CreateTenant(t.Context(), client.TenantSpec{Name: "192.0.2.1"}))
	if found := must(c.Operator.Search(t.Context(), "192.0.2.1")); len(found.Items) != 1 {
		t.Errorf("found %+v", found)
	}
}
