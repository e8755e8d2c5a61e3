package cli_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// refuse has later commands go through a proxy, which answers the requests for some paths with an error.
func refuse(t *testing.T, cluster *httptest.Server, partOfPath string, status int, code string) {
	proxy := httputil.NewSingleHostReverseProxy(apitest.Must(url.Parse(cluster.URL)))
	proxy.Transport = cluster.Client().Transport
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.URL.Path, partOfPath) {
			proxy.ServeHTTP(w, r)
			return
		}
		w.WriteHeader(status)
		_, _ = w.Write([]byte(`{"code": "` + code + `", "message": "no"}`))
	}))
	t.Cleanup(server.Close)
	t.Setenv("PALISADE_ENDPOINT", server.URL)
}

func TestAddingARuleSaysThatItsPreviewWasRefused(t *testing.T) {
	c, _, acme := setUp(t)
	for status, code := range map[int]string{429: "overloaded", 413: "too_large", 500: "internal"} {
		refuse(t, c.HTTP, "/preview", status, code)
		if _, errs, ok := acme.run("", strings.Fields("rule add default ingress tcp/22 from 192.0.2.0/24")...); !ok || !strings.Contains(errs, "no preview came") {
			t.Errorf("after %s it says %q", code, errs)
		}
	}
}
