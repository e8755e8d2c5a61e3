package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// unenforced is a cluster whose hosts never take a change.
type unenforced struct{ api.Backend }

func (unenforced) AwaitEnforced(ctx context.Context, _ id.Tenant, _ id.Version) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestATenantCreatesOneLotOfVMsAtATime(t *testing.T) {
	c := apitest.Start(t)
	busy, other := c.NewTenant("busy").Token.Secret, c.NewTenant("other").Token.Secret
	for i := range 100 {
		c.AddHost(fmt.Sprint("more-", i))
	}
	synctest.Test(t, func(t *testing.T) {
		server := api.New(unenforced{c.Backend}, api.Options{})
		create := func(what, secret string, count, want int) {
			body := `{"edits": [` + strings.Repeat(`{"create_vm": {}},`, count-1) + `{"create_vm": {}}]}`
			r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/tenants/self/changes?wait=committed", strings.NewReader(body))
			r.Header.Set("Authorization", "Bearer "+secret)
			w := httptest.NewRecorder()
			if server.ServeHTTP(w, r); w.Code != want {
				t.Errorf("%s: got %d %s, want %d", what, w.Code, w.Body, want)
			}
		}
		create("the first lot", busy, 100, http.StatusOK)
		create("a second, while hosts load the first", busy, 100, http.StatusTooManyRequests)
		create("a few more", busy, 99, http.StatusOK)
		create("another tenant's lot", other, 100, http.StatusOK)
		time.Sleep(timing.Lease)
		create("a second, once the first has had its time", busy, 100, http.StatusOK)
		time.Sleep(time.Hour)
	})
}
