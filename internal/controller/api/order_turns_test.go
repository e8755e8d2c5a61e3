package api_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
)

func TestSortsOfLongListsHoldUpOnlyEachOther(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	large, small := c.NewTenant("large"), c.NewTenant("small")
	edits := make([]client.Edit, 5000)
	for i := range edits {
		edits[i].CreateGroup = &client.GroupSpec{Name: fmt.Sprint("web-", i)}
	}
	for part := range slices.Chunk(edits, 250) {
		must(large.Change(ctx, part))
	}
	list := func(of *apitest.Tenant, query string) error {
		return of.Client.Get(ctx, "/v1/tenants/self/groups?"+query, new(client.Page[client.Group]))
	}

	sorts := c.API.LongReads
	defer sorts.Take(ctx, share.Holder{Tenant: 1}, time.Minute)()
	end := sorts.Take(ctx, share.Holder{Tenant: 2}, time.Minute)
	sorted := make(chan error, 1)
	go func() { sorted <- list(large, "order=natural") }()
	for sorts.Waiting() == 0 {
		select {
		case err := <-sorted:
			t.Fatalf("the long list was sorted in the turn of an ordinary read: %v", err)
		case <-time.After(time.Millisecond):
		}
	}
	shortErr, unsortedErr := list(small, "order=natural"), list(large, "limit=1")
	end()
	if err := errors.Join(shortErr, unsortedErr, <-sorted); err != nil {
		t.Error(err)
	}
}
