package console_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestARuleForADNSNameIsAddedAndExplained(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	apitest.Must(acme.CreateGroup(ctx, client.GroupSpec{Name: "build"}))
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "ci", Groups: []client.GroupID{"build"}}))
	b.open(cluster, "/tenants/acme/groups/build", acme.Token.Secret)
	b.click("Add rule")
	b.fill("direction", "egress", "ports", "443", "peer_kind", "dns", "peer_dns", "https://pypi.org/simple")
	b.clickIn("dialog", "Review")
	b.see("#field-peer_dns-notes", "write dns:pypi.org")
	b.fill("peer_dns", "*.PyPI.org")
	b.clickIn("dialog", "Review")
	b.see(".opens", "egress tcp/443 to dns:*.pypi.org")
	b.finish("Apply", "Enforced")
	b.see("main", "dns:*.pypi.org")
	b.visit("/tenants/acme/explain?from=ci&to=dns:files.pypi.org&traffic=tcp/443")
	b.see("main", "Allowed", "dns:*.pypi.org")
}
