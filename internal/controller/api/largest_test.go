//go:build !race

// The largest requests must get through within the client's own time limits, which the race detector would use up.

package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestLargestRequests(t *testing.T) {
	t.Run("what export prints, apply takes", applyTheLargestExport)
	t.Run("an edit of rules and name counts once", sendTheMostEdits)
	t.Run("a list that too many renames overtook is refused", overtakeAList)
}

func applyTheLargestExport(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	from, to := c.NewTenant("from"), c.NewTenant("to")
	must(from.Apply(ctx, fullPolicy(strings.Repeat("<d", 40))))
	file := must(from.Export(ctx))
	if len(file.File) < 4<<20 || must(from.Export(ctx)).File != file.File {
		t.Fatalf("two exports of %d bytes differ", len(file.File))
	}
	must(from.Apply(ctx, file.File))
	if must(from.Export(ctx)).ETag != file.ETag {
		t.Error("applying the export changed the tenant")
	}
	must(to.Apply(ctx, file.File))
	if must(to.Export(ctx)).File != file.File {
		t.Error("another tenant exports the same policy differently")
	}
	refusal(t, errOf(to.Apply(ctx, file.File+"  one-more:\n")), client.CodeQuota, "10001 groups")
}

func sendTheMostEdits(t *testing.T) {
	_, acme := withWeb(t)
	edits := make([]client.Edit, model.MaxEdits)
	for i := range edits {
		edits[i].UpdateGroup = &client.UpdateGroup{Group: "web", GroupPatch: client.GroupPatch{Rules: &[]client.Rule{}, Description: new(fmt.Sprint(i))}}
	}
	must(acme.Change(t.Context(), edits))
}

func overtakeAList(t *testing.T) {
	_, acme := withWeb(t)
	ctx := t.Context()
	edits := make([]client.Edit, model.MaxEdits)
	for i := range edits {
		edits[i].CreateGroup = &client.GroupSpec{Name: fmt.Sprint("g", i)}
	}
	groups := must(acme.Change(ctx, edits)).Results
	var first client.Page[client.Group]
	must(0, acme.Client.Do(ctx, http.MethodGet, "/v1/tenants/self/groups", nil, &first))
	for round := range 3 {
		for i, g := range groups {
			edits[i] = client.Edit{UpdateGroup: &client.UpdateGroup{Group: g.Group, GroupPatch: client.GroupPatch{Name: new(fmt.Sprint("g", i, "-", round))}}}
		}
		must(acme.Change(ctx, edits))
	}
	refusal(t, acme.Client.Do(ctx, http.MethodGet, "/v1/tenants/self/groups?cursor="+first.Next, nil, nil), client.CodeConflict, "start again")
}
