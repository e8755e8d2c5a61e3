package api_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

func TestAListHasEachItemOnceWhateverIsRenamed(t *testing.T) {
	_, acme := withWeb(t)
	ctx, r := t.Context(), rand.New(rand.NewPCG(1, 1))
	name := func() string { return fmt.Sprint("n", r.IntN(60)) }
	create := func() []client.EditResult {
		if change, err := acme.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: name()}}, {CreateGroup: &client.GroupSpec{Name: name()}}}); err == nil {
			return change.Results
		}
		return nil // a name is taken
	}
	for range 25 {
		create()
	}
	for range 5 {
		for _, path := range []string{"/v1/tenants/self/vms?", "/v1/tenants/self/groups?"} {
			var all client.Page[struct{ ID string }]
			must(0, acme.Client.Do(ctx, http.MethodGet, path, nil, &all))
			seen := map[string]int{}
			for cursor, more := "", true; more; more = cursor != "" {
				var page client.Page[struct{ ID string }]
				must(0, acme.Client.Do(ctx, http.MethodGet, path+"limit=3&cursor="+cursor, nil, &page))
				for _, item := range page.Items {
					seen[item.ID]++
				}
				cursor = page.Next
				made := create()
				for range 10 { // most find nothing of that name
					_, _ = acme.Change(ctx, []client.Edit{{UpdateVM: &client.UpdateVM{VM: client.VMID(name()), VMPatch: client.VMPatch{Name: new(name())}}}})
					_, _ = acme.Change(ctx, []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: client.GroupID(name()), GroupPatch: client.GroupPatch{Name: new(name())}}}})
				}
				if made != nil {
					must(acme.Change(ctx, []client.Edit{{DeleteVM: made[0].VM}, {DeleteGroup: made[1].Group}}))
				}
			}
			for _, item := range all.Items {
				if seen[item.ID] != 1 {
					t.Fatalf("%s has %s %d times", path, item.ID, seen[item.ID])
				}
			}
		}
	}
}
