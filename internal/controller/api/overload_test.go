package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// lagging is a cluster whose hosts are far behind.
type lagging struct{ api.Backend }

func (lagging) Lag() time.Duration { return time.Second }

func TestWhenHostsLagOnlyTheFloodingTenantIsRefused(t *testing.T) {
	c := apitest.Start(t)
	loud, quiet := c.NewTenant("loud"), c.NewTenant("quiet")
	synctest.Test(t, func(t *testing.T) {
		server := api.New(lagging{c.Backend}, api.Options{})
		var mu sync.Mutex
		var all sync.WaitGroup
		answers := map[string]int{}
		change := func(who, secret string) {
			r := httptest.NewRequestWithContext(t.Context(), http.MethodPatch, "/v1/tenants/self/groups/default?wait=committed", strings.NewReader(`{"description": "x"}`))
			r.Header.Set("Authorization", "Bearer "+secret)
			w := httptest.NewRecorder()
			server.ServeHTTP(w, r)
			mu.Lock()
			defer mu.Unlock()
			answers[who+" "+http.StatusText(w.Code)+" "+w.Header().Get("Retry-After")]++
		}
		for i := range 4000 {
			all.Go(func() { change("loud", loud.Token.Secret) })
			if i%100 == 0 {
				all.Go(func() { change("quiet", quiet.Token.Secret) })
			}
			time.Sleep(time.Second / 4000)
		}
		all.Wait()
		if len(answers) != 3 || answers["quiet OK "] != 40 || answers["loud OK "] == 0 || answers["loud Too Many Requests 1"] == 0 {
			t.Errorf("the answers were %v", answers)
		}
	})
}
