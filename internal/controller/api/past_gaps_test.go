package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

func TestAnswersNameTheGapThatAFloodHasLeft(t *testing.T) {
	c, acme := withVM(t)
	ctx, noisy, floating := t.Context(), c.NewTenant("noisy"), giveFloating(t, c.Operator, "a")
	for i := range 20 {
		var list client.BlockList
		for j := range 100 {
			list.Blocks = append(list.Blocks, client.Block{CIDR: fmt.Sprintf("100.%d.0.%d", i, j), Description: new(strings.Repeat("x", 200))})
		}
		must(noisy.AddBlocks(ctx, list))
		c.History.Flush()
	}
	c.History.Prune(time.Now(), 0)

	owners := must(c.Operator.PortOwners(ctx, floating, 0, client.PortQuery{Within: time.Hour}))
	if len(owners.Holders) == 0 || len(owners.Gaps) == 0 {
		t.Errorf("got %+v", owners)
	}
	for tenant, flooded := range map[*client.TenantClient]bool{noisy.TenantClient: true, acme.TenantClient: false} {
		var err error
		for _, failed := range tenant.Audit(ctx, client.AuditQuery{VM: "gone"}) {
			err = failed
		}
		if client.CodeOf(err) != client.CodeNotFound || strings.Contains(err.Error(), "history") != flooded {
			t.Errorf("got %v", err)
		}
	}
}
