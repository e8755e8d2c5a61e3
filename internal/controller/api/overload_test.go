package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/admission"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// lagging is a cluster whose hosts acknowledge nothing.
type lagging struct {
	api.Backend
	writes *admission.Queue
}

func (l lagging) Submit(ctx context.Context, cmd *apply.Command) (model.Result, error) {
	result, err := l.Backend.Submit(ctx, cmd)
	l.Peek(func(st *store.View) {
		l.writes.Applied(scheduler.Change{Cost: apply.Cost{Tenant: cmd.Change.Tenant, Deliveries: cmd.Impact(st).Deliveries}, Version: result.Version})
	})
	return result, err
}

// settledQueue runs a queue whose start is too long ago to explain a backlog.
func settledQueue(t *testing.T) *admission.Queue {
	writes := admission.Alone()
	go writes.Run(t.Context())
	writes.Leave(must(writes.Enter(t.Context(), scheduler.Request{})), true, 1)
	time.Sleep(timing.Recovery)
	return writes
}

func TestWhenHostsLagOnlyTheFloodingTenantIsRefused(t *testing.T) {
	c := apitest.Start(t)
	loud, quiet := c.NewTenant("loud"), c.NewTenant("quiet")
	for i := range 100 {
		c.AddHost(fmt.Sprint("more-", i))
		must(loud.CreateVM(t.Context(), client.VMSpec{}))
	}
	const grant = `{"edits": [{"add_rule": {"group": "default", "rule": {"direction": "egress", "protocol": "tcp", "ports": "80", "peer_group": "default"}}}]}`
	synctest.Test(t, func(t *testing.T) {
		writes := settledQueue(t)
		server := api.New(lagging{c.Backend, writes}, api.Options{Writes: writes})
		var mu sync.Mutex
		var all sync.WaitGroup
		answers := map[string]int{}
		change := func(who, secret string) {
			r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/tenants/self/changes?wait=committed", strings.NewReader(grant))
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

// slowLog commits 200 commands a second.
type slowLog struct {
	api.Backend
	turn chan struct{}
}

func (l slowLog) Submit(ctx context.Context, cmd *apply.Command) (model.Result, error) {
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	time.Sleep(5 * time.Millisecond)
	return l.Backend.Submit(ctx, cmd)
}

func TestARunawayTokenShutsNoOtherOut(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	other := must(c.Operator.CreateToken(t.Context(), client.TokenSpec{Name: "other", Role: client.RoleTenant, Tenant: acme.ID}))
	synctest.Test(t, func(t *testing.T) {
		server := api.New(slowLog{c.Backend, make(chan struct{}, 1)}, api.Options{})
		send := func(secret, method, path, body string) int {
			r := httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader(body))
			r.Header.Set("Authorization", "Bearer "+secret)
			w := httptest.NewRecorder()
			server.ServeHTTP(w, r)
			return w.Code
		}
		var runaway sync.WaitGroup
		for range 3000 {
			runaway.Go(func() {
				for send(acme.Token.Secret, http.MethodDelete, "/v1/tenants/acme/vms/missing", "") != http.StatusUnauthorized {
					time.Sleep(time.Second)
				}
			})
		}
		served := func(secret, method, path, body string) {
			began := time.Now()
			if status := send(secret, method, path, body); status >= http.StatusMultipleChoices || time.Since(began) > time.Second/4 {
				t.Errorf("%s %s got %d after %v", method, path, status, time.Since(began))
			}
		}
		for range 8 {
			time.Sleep(2 * time.Second)
			served(other.Secret, http.MethodPatch, "/v1/tenants/acme/groups/default", `{"rules": []}`)
			served(other.Secret, http.MethodPatch, "/v1/tenants/acme/groups/default", `{"description": "x"}`)
			served(c.Access.Token, http.MethodPatch, "/v1/tenants/acme/groups/default", `{"rules": []}`)
		}
		served(c.Access.Token, http.MethodDelete, "/v1/tokens/"+string(acme.Token.ID), "")
		runaway.Wait()
	})
}

func TestAControllerThatLagsSaysSo(t *testing.T) {
	writes := admission.Alone()
	server := api.New(apitest.Start(t).Backend, api.Options{Writes: writes})
	for lag, want := range map[time.Duration]string{timing.Beat: "", timing.Share: "200"} {
		writes.Hear(&scheduler.Backlog{Lag: lag})
		w := httptest.NewRecorder()
		server.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/readyz", http.NoBody))
		if got := w.Result().Header.Get(client.LagHeader); got != want {
			t.Errorf("at a lag of %v it says %q, with status %d", lag, got, w.Code)
		}
	}
}
