package trail

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/usage"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

func TestATenantIsNotBilledForADeletedOneWithItsID(t *testing.T) {
	s := state.New()
	operator := s.Apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: model.HashToken("secret"), Revision: revision.Current}}).Token
	heir := model.Asset{Tenant: s.Apply(&apply.Command{Actor: operator, CreateTenant: &apply.CreateTenant{Name: "heir"}}).Tenant}
	totals := []usage.Total{{Asset: heir, TenantName: "old", TenantLabels: "kept"}, {Asset: heir, TenantName: "heir", TenantLabels: "stale"}}
	for only, want := range map[id.Tenant]string{0: "old:kept heir: ", heir.Tenant: "heir: "} {
		var got string
		for _, total := range relabel(s.Freeze(), totals, only) {
			got += fmt.Sprintf("%s:%s ", total.TenantName, string(total.TenantLabels))
		}
		if got != want {
			t.Errorf("the report for tenant %d has %q, want %q", only, got, want)
		}
	}
}
