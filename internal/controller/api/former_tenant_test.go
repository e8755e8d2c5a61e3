package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// The deleted tenant's records are stored under the next tenant's id, as a restore of 0.6.0 could leave them.
func TestATenantReadsNothingOfADeletedOneWithItsID(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	c.Restore()
	c.Resume()
	var ids [2]id.Tenant
	c.Peek(func(st *store.View) {
		counter := st.Issued().Tenants
		for i := range ids {
			ids[i] = change.Issue(st, &counter, id.TenantBits, func(id.Tenant) bool { return false })
		}
	})
	c.Set(apitest.Faults{Store: func(r model.Record) model.Record {
		if r.Tenant == ids[0] {
			r.Tenant = ids[1]
		}
		return r
	}})
	old := c.NewTenant("old")
	apitest.Must(old.CreateGroup(ctx, client.GroupSpec{Name: "payroll"}))
	var then id.Version
	c.Peek(func(st *store.View) { then = st.Ledger().Version() })
	apitest.Must(c.Operator.Tenant(old.ID).Delete(ctx))
	heir := c.NewTenant("heir")
	apitest.Must(heir.CreateGroup(ctx, client.GroupSpec{Name: "web"}))

	var trail any
	err := heir.Client.Get(ctx, "/v1/tenants/self/audit", &trail)
	if text := fmt.Sprint(trail); err != nil || string(heir.ID) != ids[1].String() || strings.Contains(text, "payroll") || !strings.Contains(text, "web") {
		t.Errorf("the trail of %s is %s: %v", heir.ID, text, err)
	}
	_, err = heir.ExplainAt(ctx, client.AtVersion(client.Version(then)), "10.64.0.1", "10.64.0.2", "icmp")
	refusal(t, err, client.CodeNoHistory, "did not exist then")
}
