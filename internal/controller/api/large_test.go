package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/admission"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
)

// keptWaiting returns a queue whose leader answers each claim of the slot, and never grants one.
func keptWaiting(claimed *atomic.Bool) (writes *admission.Queue) {
	var leader, holder *admission.Queue
	never := func() bool { return false }
	var holds atomic.Pointer[[]byte]
	leader = admission.New(never, func(e scheduler.Envelope) {
		if e.To == 2 {
			writes.Receive(1, e.Payload)
		}
	})
	holder = admission.New(never, func(e scheduler.Envelope) { holds.CompareAndSwap(nil, &e.Payload) })
	holder.SetLeader(1)
	holder.Leave(must(holder.Enter(context.Background(), scheduler.Request{Impact: change.Impact{Work: 5000}, Deadline: time.Now().Add(time.Hour)})), true, 1)
	writes = admission.New(never, func(e scheduler.Envelope) {
		claimed.Store(true)
		leader.Receive(3, *holds.Load())
		leader.Receive(2, e.Payload)
	})
	writes.SetLeader(1)
	return writes
}

func TestOnlyLargeChangesWaitForATurn(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	file := func(port int) string {
		var b strings.Builder
		b.WriteString("groups:\n")
		for g := range 25 {
			fmt.Fprintf(&b, "  g%d:\n    rules:\n", g)
			for r := range 200 {
				fmt.Fprintf(&b, "      - egress tcp/%d to 192.0.2.%d/32\n", port, r)
			}
		}
		return b.String()
	}
	must(acme.Apply(t.Context(), file(80)))
	apply := func(file string) string { return string(must(json.Marshal(client.ApplyRequest{File: file}))) }
	synctest.Test(t, func(t *testing.T) {
		for _, try := range []struct {
			what, method, path, body string
			turns, status            int
		}{
			{"a new policy", http.MethodPut, "policy", apply(file(443)), 1, http.StatusServiceUnavailable},
			{"one line of it", http.MethodPut, "policy", apply(strings.Replace(file(80), "tcp/80", "tcp/81", 1)), 0, http.StatusOK},
			{"a rule fewer in each group", http.MethodPut, "policy", apply(strings.ReplaceAll(file(80), "      - egress tcp/80 to 192.0.2.0/32\n", "")), 1, http.StatusOK},
			{"those rules again", http.MethodPut, "policy", apply(file(80)), 1, http.StatusServiceUnavailable},
			{"a quarantine", http.MethodPost, "changes", `{"edits": [{"quarantine": {"whole_tenant": true}}]}`, 1, http.StatusOK},
			{"its end", http.MethodPost, "changes", `{"edits": [{"lift_quarantine": {"whole_tenant": true}}]}`, 1, http.StatusServiceUnavailable},
			{"an empty policy", http.MethodPut, "policy", apply("groups: {}"), 1, http.StatusOK},
		} {
			r := httptest.NewRequestWithContext(t.Context(), try.method, "/v1/tenants/self/"+try.path, strings.NewReader(try.body))
			r.Header.Set("Authorization", "Bearer "+acme.Token.Secret)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var claimed atomic.Bool
			w := httptest.NewRecorder()
			api.New(c.Backend, api.Options{Writes: keptWaiting(&claimed)}).ServeHTTP(w, r.WithContext(ctx))
			if w.Code != try.status || claimed.Load() != (try.turns > 0) {
				t.Errorf("%s claimed the slot: %v, and got %d %s", try.what, claimed.Load(), w.Code, w.Body)
			}
		}
	})
}
