package console_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestARangeIsAddedAndRemoved(t *testing.T) {
	t.Parallel()
	b, cluster := newBrowser(t), apitest.Start(t)
	acme := cluster.NewTenant("acme")
	b.open(cluster, "/tenants/acme/ranges", acme.Token.Secret)
	b.click("Add range")
	b.fill("cidr", "172.20.0.0/16")
	b.clickIn("dialog", "Review")
	b.see(".effects", "add range 172.20.0.0/16, which closes the outside")
	b.finish("Apply", "Enforced")
	b.see("main", "172.20.0.0/16")
	apitest.Must(acme.Change(t.Context(), []client.Edit{{RemoveRange: "172.20.0.0/16"}}))
	b.see("main", "This tenant has no ranges")
}
