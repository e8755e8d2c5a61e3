package api_test

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func askLocally(t *testing.T, c *apitest.Cluster, method, path, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	c.API.Local().ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader(body)))
	return w
}

func TestWithoutAQuorumOnlyRootLearnsOfTenantsVMsAndHosts(t *testing.T) {
	c, _ := withVM(t)
	c.Set(apitest.Faults{NoQuorum: true})

	status := send(t, c, c.Access.Token, "GET /v1/status", "").body
	if !strings.Contains(status, "has no quorum") || !strings.Contains(status, `"withheld":true`) || regexp.MustCompile(`"(tenants|vms|pending|total|unknown)"`).MatchString(status) {
		t.Errorf("a token is told %s", status)
	}
	metrics := send(t, c, c.Access.Token, "GET /metrics", "").body
	for _, line := range regexp.MustCompile(`(?m)^palisade_(host|vms|tenants|rules|addresses|changes|oldest|witnesses|joins|fences|leases).*`).FindAllString(metrics, -1) {
		if !strings.HasSuffix(line, " -1") {
			t.Errorf("a token is told %s", line)
		}
	}
	if !strings.Contains(metrics, "palisade_is_leader 1\n") {
		t.Errorf("the controller's own health is missing from\n%s", metrics)
	}

	if status := askLocally(t, c, "GET", "/v1/status", "").Body.String(); !strings.Contains(status, `"vms":1`) {
		t.Errorf("root is told %s", status)
	}
	if metrics := askLocally(t, c, "GET", "/metrics", "").Body.String(); !strings.Contains(metrics, "palisade_vms 1\n") {
		t.Errorf("root is told\n%s", metrics)
	}
	if answer := askLocally(t, c, "POST", "/v1/tenants", `{"name":"x"}`); answer.Code != http.StatusForbidden {
		t.Errorf("a write on the local socket gets %d", answer.Code)
	}
}

func TestAControllerThatLagsGivesARevokedTokenNoMetrics(t *testing.T) {
	c := apitest.Start(t)
	token := must(c.Operator.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleOperator}))
	lag := setBack(c)
	must(0, c.Operator.RevokeToken(t.Context(), token.ID))
	lag()
	if answer := send(t, c, token.Secret, "GET /metrics", ""); answer.err.Code != client.CodeUnauthorized {
		t.Errorf("it is told %.200s", answer.body)
	}
}
