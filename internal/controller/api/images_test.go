package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestTheTrailHasOnlyTheServerOfAnImagesURL(t *testing.T) {
	const address = "https://SECRET:SECRET@images.example/SECRET/a.qcow2?signature=SECRET#SECRET"
	c := apitest.Start(t)
	operator, _ := id.ParseAPIToken(string(must(c.Operator.WhoAmI(t.Context())).ID))
	added := must(c.Submit(t.Context(), &apply.Command{Actor: operator, AddImage: &model.Image{Name: "new", URL: address, SHA256: [32]byte{1}}}))
	if stored := fmt.Sprint(added.Records); strings.Contains(stored, "SECRET") {
		t.Errorf("the history stores %s", stored)
	}
	c.Set(apitest.Faults{Store: func(r model.Record) model.Record { // as release 0.4.0 did
		r.Objects = []model.ObjectChange{{Kind: "image", Name: "old", Created: true, Values: []model.Value{{Name: "url", To: address}}}}
		return r
	}})
	must(c.Submit(t.Context(), &apply.Command{Actor: operator, AddImage: &model.Image{Name: "old", URL: address, SHA256: [32]byte{2}}}))
	shown := fmt.Sprint(must(client.All(c.Operator.Audit(t.Context(), client.AuditQuery{}))))
	if strings.Contains(shown, "SECRET") || !strings.Contains(shown, "image old: url https://images.example") {
		t.Errorf("the trail shows %s", shown)
	}
}
