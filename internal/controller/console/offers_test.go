package console_test

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestAnOperatorIsToldWhoseVMItIsAndWhatHoldsItBack(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "db", Safeguards: client.Safeguards{Protect: new(true)}}))
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "job", Safeguards: client.Safeguards{TTLSeconds: new(3600)}}))
	b.open(cluster, "/tenants/acme/vms", cluster.Access.Token)
	b.see("table", "protected", "to be deleted at")
	b.click("db")
	b.click("Quarantine")
	b.see("dialog h2", "db of tenant acme")
	b.clickIn("dialog", "Cancel")

	apitest.Must(cluster.Operator.Tenant("acme").Change(ctx, []client.Edit{{SuspendTenant: &client.SuspendTenant{}}}))
	b.see(".facts", "stopped", "suspended")
	want(t, "an offer to start it", strings.Contains(b.text("main button"), "Start"), false)

	apitest.Must(cluster.Operator.DrainHost(ctx, "host-1", client.DrainRequest{Maintenance: true}, client.NoWait()))
	b.visit("/hosts/host-1")
	b.see(".title", "maintenance")
	b.click("Uncordon")
	b.see("dialog", "ends its maintenance")
}

func TestALimitedTokenIsOfferedOnlyWhatItMayDo(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	apitest.Must(acme.CreateGroup(ctx, client.GroupSpec{Name: "web"}))
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "db"}))
	spec := client.TokenSpec{Role: client.RoleTenant, Tenant: acme.ID, Groups: []client.GroupID{"web"}}
	b.open(cluster, "/tenants/acme/groups/web", apitest.Must(cluster.Operator.CreateToken(ctx, spec)).Secret)
	b.click("Describe")
	want(t, "an offer to rename", strings.Contains(b.text("main button"), "Rename"), false)
	b.fill("description", "the shop")
	b.finish("Save", "Enforced")
	b.see("main", "the shop")

	b.click("Sign out")
	spec.Groups, spec.Allow = nil, []client.Task{"power"}
	b.enter("token", apitest.Must(cluster.Operator.CreateToken(ctx, spec)).Secret+"\r")
	b.see("main", "Group web")
	b.visit("/tenants/acme/vms/db")
	b.see("main", "VM db")
	b.seeCount(".loading", 0)
	want(t, "the errors", strings.TrimSpace(b.text("main .error")), "")
}
