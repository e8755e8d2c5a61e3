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
	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// unenforced is a cluster in which one host never takes a change.
type unenforced struct{ api.Backend }

func (unenforced) AwaitEnforced(ctx context.Context, _ id.Tenant, _ id.Version) error {
	<-ctx.Done()
	return ctx.Err()
}

// createLot returns the status of the answer.
func createLot(t *testing.T, server *api.Server, secret string, count int) int {
	body := `{"edits": [` + strings.Repeat(`{"create_vm": {}},`, count-1) + `{"create_vm": {}}]}`
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/tenants/self/changes?wait=committed", strings.NewReader(body))
	r.Header.Set("Authorization", "Bearer "+secret)
	w := httptest.NewRecorder()
	server.ServeHTTP(w, r)
	return w.Code
}

func TestLotsThatWaitForADeadHostHoldUpNoOthers(t *testing.T) {
	c := apitest.Start(t)
	one, two, other := c.NewTenant("one").Token.Secret, c.NewTenant("two").Token.Secret, c.NewTenant("other").Token.Secret
	for i := range 100 {
		c.AddHost(fmt.Sprint("more-", i))
	}
	synctest.Test(t, func(t *testing.T) {
		writes := settledQueue(t)
		go func() { // the median host has everything at once
			for range 1000 {
				time.Sleep(timing.Beat)
				writes.Hear(&scheduler.Backlog{Spread: id.Forever - 1, Leader: id.Forever})
			}
		}()
		server := api.New(lagging{unenforced{c.Backend}, writes}, api.Options{Writes: writes})
		for i, secret := range []string{one, two, other, one} {
			began := time.Now()
			if status := createLot(t, server, secret, 100); status != http.StatusOK || time.Since(began) > time.Second/2 {
				t.Errorf("lot %d got %d after %v", i, status, time.Since(began))
			}
		}
		time.Sleep(time.Hour)
	})
}

func TestATenantCreatesOneLotOfVMsAtATime(t *testing.T) {
	c := apitest.Start(t)
	busy, other := c.NewTenant("busy").Token.Secret, c.NewTenant("other").Token.Secret
	for i := range 100 {
		c.AddHost(fmt.Sprint("more-", i))
	}
	synctest.Test(t, func(t *testing.T) {
		writes := settledQueue(t)
		server := api.New(lagging{c.Backend, writes}, api.Options{Writes: writes})
		create := func(what, secret string, count, want int) {
			if got := createLot(t, server, secret, count); got != want {
				t.Errorf("%s: got %d, want %d", what, got, want)
			}
		}
		create("the first lot", busy, 100, http.StatusOK)
		create("a second, while hosts load the first", busy, 100, http.StatusTooManyRequests)
		create("a few more", busy, 99, http.StatusOK)
		create("another tenant's lot", other, 100, http.StatusOK)
		writes.Hear(&scheduler.Backlog{Spread: id.Forever - 1, Leader: id.Forever})
		create("a second, once hosts have the first", busy, 100, http.StatusOK)
		create("a few more, straight after that", busy, 99, http.StatusOK)
		time.Sleep(timing.Lease)
		writes.Hear(&scheduler.Backlog{Leader: id.Forever})
		create("a third, once the second has had its time", busy, 100, http.StatusOK)
		time.Sleep(time.Hour)
	})
}
