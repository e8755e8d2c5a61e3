package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/spacing"
)

// noLargeTurns is a cluster whose line of large changes never moves.
type noLargeTurns struct {
	api.Backend
	asked *int
}

func (b noLargeTurns) LargeTurn(context.Context, spacing.Change, time.Duration) func() {
	*b.asked++
	return nil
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
	for _, try := range []struct {
		what, method, path, body string
		turns, status            int
	}{
		{"a new policy", http.MethodPut, "policy", apply(file(443)), 1, http.StatusTooManyRequests},
		{"one line of it", http.MethodPut, "policy", apply(strings.Replace(file(80), "tcp/80", "tcp/81", 1)), 0, http.StatusOK},
		{"a rule fewer in each group", http.MethodPut, "policy", apply(strings.ReplaceAll(file(80), "      - egress tcp/80 to 192.0.2.0/32\n", "")), 1, http.StatusOK},
		{"those rules again", http.MethodPut, "policy", apply(file(80)), 1, http.StatusTooManyRequests},
		{"a quarantine", http.MethodPost, "changes", `{"edits": [{"quarantine": {"whole_tenant": true}}]}`, 1, http.StatusOK},
		{"its end", http.MethodPost, "changes", `{"edits": [{"lift_quarantine": {"whole_tenant": true}}]}`, 1, http.StatusTooManyRequests},
		{"an empty policy", http.MethodPut, "policy", apply("groups: {}"), 1, http.StatusOK},
	} {
		r := httptest.NewRequestWithContext(t.Context(), try.method, "/v1/tenants/self/"+try.path, strings.NewReader(try.body))
		r.Header.Set("Authorization", "Bearer "+acme.Token.Secret)
		w, turns := httptest.NewRecorder(), 0
		if api.New(noLargeTurns{c.Backend, &turns}, api.Options{}).ServeHTTP(w, r); w.Code != try.status || turns != try.turns {
			t.Errorf("%s asked for %d turns, and got %d %s", try.what, turns, w.Code, w.Body)
		}
	}
}
