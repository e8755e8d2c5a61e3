package console_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestARuleForTheAPIIsAdded(t *testing.T) {
	t.Parallel()
	b, cluster := newBrowser(t), apitest.Start(t)
	b.open(cluster, "/tenants/acme/groups/default", cluster.NewTenant("acme").Token.Secret)
	b.click("Add rule")
	b.fill("direction", "egress", "ports", "443", "peer_kind", "service")
	b.clickIn("dialog", "Review")
	b.see(".opens", "egress tcp/443 to service:api")
	b.finish("Apply", "Enforced")
	b.see("main", "service:api")
}
