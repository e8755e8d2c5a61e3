package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestALinkSignsInOnceWithItsTokensRights(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	c.NewTenant("acme")
	reader := must(c.Operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: "acme", ReadOnly: true, TTLSeconds: 3600}))
	expect := func(want int, token, route, body string) {
		t.Helper()
		if got := send(t, c, token, route, body); got.status != want {
			t.Fatalf("%s: got %d %s, want %d", route, got.status, got.body, want)
		}
	}
	makeLink := func() string {
		_, secret, _ := strings.Cut(must(c.Operator.WithToken(reader.Secret).SignInLink(ctx)), "sign-in=")
		return secret
	}
	hashOf := func(secret string) string { return fmt.Sprintf(`{"secret_sha256": "%x"}`, model.HashToken(secret)) }

	link := makeLink()
	expect(http.StatusUnauthorized, link, "GET /v1/whoami", "")
	expect(http.StatusConflict, reader.Secret, "POST /v1/session", hashOf("first"))
	expect(http.StatusConflict, link, "POST /v1/session", hashOf(link))
	expect(http.StatusNoContent, link, "POST /v1/session", hashOf("first"))
	expect(http.StatusNoContent, reader.Secret, "POST /v1/sign-in-links", hashOf(link)) // A late retry does not revive it.
	expect(http.StatusUnauthorized, link, "POST /v1/session", hashOf("second"))
	expect(http.StatusOK, "first", "GET /v1/tenants/self/vms", "")
	expect(http.StatusForbidden, "first", "POST /v1/tenants/self/vms", "{}")
	expect(http.StatusForbidden, "first", "GET /v1/hosts", "")
	expect(http.StatusForbidden, "first", "POST /v1/sign-in-links", hashOf("renewal"))

	expect(http.StatusNoContent, makeLink(), "POST /v1/session", hashOf("second"))
	expect(http.StatusNoContent, "first", "DELETE /v1/session", "")
	expect(http.StatusUnauthorized, "first", "GET /v1/whoami", "")
	expect(http.StatusOK, "second", "GET /v1/whoami", "")

	unused := makeLink()
	must(c.Operator.Revoke(ctx, reader.ID, client.RevokeOptions{}))
	expect(http.StatusUnauthorized, "second", "GET /v1/whoami", "")
	expect(http.StatusUnauthorized, unused, "POST /v1/session", hashOf("third"))
}

func TestASessionCannotOutlastItselfByAToken(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	_, link, _ := strings.Cut(must(c.Operator.SignInLink(t.Context())), "sign-in=")
	send(t, c, link, "POST /v1/session", fmt.Sprintf(`{"secret_sha256": "%x"}`, model.HashToken("session")))
	_, err := c.Operator.WithToken("session").CreateToken(t.Context(), client.TokenSpec{Role: client.RoleOperator})
	if client.CodeOf(err) != client.CodeForbidden {
		t.Errorf("a session that asks for a token gets %v", err)
	}
}
