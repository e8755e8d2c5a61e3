package api_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/rules"
)

func TestAListsTextIsReadWithinLimits(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	for _, try := range []struct {
		as, text string
		status   int
		says     string
	}{
		{"entries", "ip,netmask\n192.0.2.0,255.255.255.0\n2001:db8::,32", http.StatusOK, `{"entries":["192.0.2.0/24"],"ipv6":1}`},
		{"blocks", "192.0.2.7 # scans", http.StatusOK, `"description":"scans"`},
		{"blocks", "# nothing", http.StatusUnprocessableEntity, "no IPv4 entry"},
		{"rules", "192.0.2.7", http.StatusUnprocessableEntity, "neither"},
		{"entries", "\n192.0.2.0 255.255.255.0", http.StatusUnprocessableEntity, "line 2"},
		{"entries", strings.Repeat("0.0.0.1-255.255.255.254\n", 10_000), http.StatusUnprocessableEntity, "too large"},
		{"entries", strings.Repeat("192.0.2.7\n", 110_000), http.StatusRequestEntityTooLarge, "over 1 MiB"},
	} {
		body := apitest.Must(json.Marshal(rules.ListText{As: try.as, Text: try.text}))
		if got := send(t, c, acme.Token.Secret, "POST /v1/tenants/acme/read-list", string(body)); got.status != try.status || !strings.Contains(got.body, try.says) {
			t.Errorf("%.60q as %s: got %d %.200s", try.text, try.as, got.status, got.body)
		}
	}
}
