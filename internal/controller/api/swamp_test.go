package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// swamped is a cluster whose hosts take no more edits until a time.
type swamped struct {
	api.Backend
	until time.Time
}

func (b swamped) Admits(id.Tenant, int) bool { return !time.Now().Before(b.until) }

func TestATenantThatSwampsAHostCanStillTakeAccessAway(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	must(acme.Apply(t.Context(), "groups: {web: {rules: [ingress tcp/80 from web, ingress tcp/81 from web]}, db: {}}"))
	must(acme.CreateVM(t.Context(), client.VMSpec{Name: "a", Groups: []client.GroupID{"web", "db"}}))
	const grant = `{"edits": [{"add_member": {"group": "default", "vm": "a"}}]}`
	synctest.Test(t, func(t *testing.T) {
		for _, try := range []struct {
			what, method, path, body string
			lasts                    time.Duration
			inDoubt                  bool
			status                   int
		}{
			{"a grant", http.MethodPost, "changes", grant, timing.Renew, false, http.StatusTooManyRequests},
			{"another group", http.MethodPatch, "vms/a", `{"groups": ["web", "default"]}`, time.Hour, false, http.StatusTooManyRequests},
			{"another peer", http.MethodPut, "policy", `{"file": "groups: {web: {rules: [ingress tcp/80 from db]}, db: {}}"}`, time.Hour, false, http.StatusTooManyRequests},
			{"a group fewer", http.MethodPatch, "vms/a", `{"groups": ["web"]}`, time.Hour, false, http.StatusOK},
			{"a rule fewer", http.MethodPut, "policy", `{"file": "groups: {web: {rules: [ingress tcp/80 from web]}, db: {}}"}`, time.Hour, false, http.StatusOK},
			{"a quarantine", http.MethodPost, "changes", `{"edits": [{"quarantine": {"vm": "a"}}]}`, time.Hour, false, http.StatusOK},
			{"a grant in doubt", http.MethodPost, "changes", grant, time.Hour, true, http.StatusTooManyRequests},
			{"that again, as the host catches up", http.MethodPost, "changes", grant, timing.Renew, true, http.StatusOK},
			{"a grant before news of that has come", http.MethodPost, "changes", grant, timing.Share, false, http.StatusOK},
		} {
			r := httptest.NewRequestWithContext(t.Context(), try.method, "/v1/tenants/self/"+try.path+"?wait=committed", strings.NewReader(try.body))
			r.Header.Set("Authorization", "Bearer "+acme.Token.Secret)
			if try.inDoubt {
				r.Header.Set("Idempotency-Key", "0123456789abcdef0123456789abcdef")
				r.Header.Set(client.InDoubtHeader, "true")
			}
			w := httptest.NewRecorder()
			if api.New(swamped{c.Backend, time.Now().Add(try.lasts)}, api.Options{}).ServeHTTP(w, r); w.Code != try.status {
				t.Errorf("%s got %d %s", try.what, w.Code, w.Body)
			}
		}
	})
}
