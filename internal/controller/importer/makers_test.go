package importer

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestAnOldTokenNamesItsMakerOnlyIfThatIsCertain(t *testing.T) {
	for _, old := range bridgetest.States(t, "0.5.0") {
		if len(old.Tokens) < 2 || len(old.Retired) > 0 || old.Tokens[1].Independent {
			continue
		}
		child := old.Tokens[1]
		child.Parent = old.Tokens[0].ID
		maker := func() model.TokenID { return upgraded(t, old).Token(model.TokenID(child.ID)).Maker }
		certain := maker()
		child.Independent = true
		ifIndependent := maker()
		child.Independent, old.Retired = false, map[handover.TenantID][]handover.SecretMark{child.Tenant: {1}}
		if afterRotation := maker(); certain != model.TokenID(child.Parent) || ifIndependent != 0 || afterRotation != 0 {
			t.Fatalf("the makers are %v, %v and %v, want only the first to be %v", certain, ifIndependent, afterRotation, child.Parent)
		}
		return
	}
	t.Fatal("no recorded state has two tokens")
}
