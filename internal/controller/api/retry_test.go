package api_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/palisade-cloud/palisade/client"
)

func TestAReadOnlyTokenTakesNoKey(t *testing.T) {
	c, acme := withWeb(t)
	reader := must(acme.Client.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleTenant, ReadOnly: true}))
	for key, request := range []string{"DELETE /v1/tokens/anything", "DELETE /v1/tokens/" + string(acme.Token.ID), "POST /v1/tenants/other/vms"} {
		send(t, c, reader.Secret, request, "", "Idempotency-Key", fmt.Sprint(key))
		must(acme.CreateVM(t.Context(), client.VMSpec{}, client.IdempotencyKey(fmt.Sprint(key))))
	}
}

func TestARefusalQuotesLittle(t *testing.T) {
	c, acme := withWeb(t)
	for range 2 {
		got := send(t, c, acme.Token.Secret, "PUT /v1/tenants/self/policy", `{"file": "groups: *`+strings.Repeat("a", 20_000)+`"}`, "Idempotency-Key", "k")
		if got.err.Code != client.CodeInvalid || len(got.body) > 4096 {
			t.Errorf("got %q in %d bytes", got.err.Code, len(got.body))
		}
	}
}

func TestAKeyCoversWhatTheQueryAsks(t *testing.T) {
	c, acme := withWeb(t)
	try := func(request string) client.Code {
		return send(t, c, c.Access.Token, request, "", "Idempotency-Key", request[:12]).err.Code
	}
	revoke := "DELETE /v1/tokens/" + string(acme.Token.ID)
	if kept, all := try(revoke+"?keep_children=true"), try(revoke); kept != "" || all != client.CodeKeyReused {
		t.Errorf("got %q, then %q", kept, all)
	}
	const remove = "DELETE /v1/tenants/acme/groups/web"
	for _, query := range []string{"", "?wait=committed", "?timeout=5s"} {
		if got := send(t, c, c.Access.Token, remove+query, "", "Idempotency-Key", "k"); got.err.Code != "" {
			t.Errorf("%q: got %s", query, got.body)
		}
	}
}

func TestABodyThatIsCutShortGetsNoVerdict(t *testing.T) {
	c, acme := withWeb(t)
	for _, size := range []int64{100, 1000} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/tenants/self/vms", io.MultiReader(strings.NewReader(`{"na`), iotest.ErrReader(io.ErrUnexpectedEOF)))
		r.ContentLength, r.Header = size, http.Header{"Authorization": {"Bearer " + acme.Token.Secret}, "Idempotency-Key": {"k"}}
		w := httptest.NewRecorder()
		c.API.ServeHTTP(w, r)
		if w.Code != http.StatusServiceUnavailable {
			t.Errorf("got %s", w.Body)
		}
	}
}

func TestAnAttemptWithNoDateDoesNothing(t *testing.T) {
	c, acme := withWeb(t)
	if got := send(t, c, acme.Token.Secret, "POST /v1/tenants/self/vms", "{}", "Idempotency-Key", "k", client.VersionHeader, "0"); got.err.Code != client.CodeOutdated {
		t.Errorf("got %s", got.body)
	}
}
