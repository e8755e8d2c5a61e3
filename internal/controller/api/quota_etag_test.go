package api_test

import (
	"sync"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestOnlyOneOfTheEditsOfAQuotaAsItWasReadIsMade(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := c.Operator.Tenant(c.NewTenant("acme").ID)
	read := must(acme.SetQuota(ctx, client.Quota{Snapshots: new(0), Blocks: new(0), Floating: new(0), DiskMiB: new(7)}))
	var edits sync.WaitGroup
	errs := make([]error, 8)
	for i := range errs {
		edits.Go(func() { _, errs[i] = acme.SetQuota(ctx, client.Quota{VMs: &i}, client.IfMatch(read.QuotaETag)) })
	}
	edits.Wait()
	made := *must(acme.Get(ctx)).Quota.VMs
	if made >= len(errs) || errs[made] != nil {
		t.Fatalf("the quota is %d after %v", made, errs)
	}
	for i, err := range errs {
		if i != made && client.CodeOf(err) != client.CodeStale {
			t.Errorf("edit %d got %v, though edit %d stands", i, err, made)
		}
	}
}
