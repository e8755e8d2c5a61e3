package signin

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/oauth2"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// flaky is a provider that only describes itself, and only while it is up.
type flaky struct {
	up    bool
	calls int
	more  string // members of the description
}

func (f *flaky) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	if f.calls++; !f.up {
		answer.WriteHeader(http.StatusBadGateway)
	}
	fmt.Fprintf(answer, `{"issuer": "https://%s"%s}`, r.URL.Host, f.more)
	return answer.Result(), nil
}

func TestADescriptionOutlastsFailedRefreshesButNeverItsFiveMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		remote, began := new(flaky), time.Now()
		p := &provider{issuer: "https://id.example", http: &http.Client{Transport: remote}}
		for _, step := range []struct {
			second, calls int
			up, described bool
		}{
			{0, 1, true, true}, {149, 1, false, true}, {151, 2, false, true}, {152, 2, false, true}, {299, 3, false, true},
			{301, 3, true, false}, {302, 4, true, true}, {453, 5, true, true}, {750, 6, false, true}, {754, 7, false, false},
		} {
			time.Sleep(time.Until(began.Add(time.Duration(step.second) * time.Second)))
			remote.up = step.up
			if known, err := p.describe(); (known != nil) != step.described || (err == nil) != step.described || remote.calls != step.calls {
				t.Fatalf("at %+v: it is described: %v, after %d calls, with the error %v", step, known != nil, remote.calls, err)
			}
		}
	})
}

func TestAClientsSecretGoesWhereTheProviderTakesIt(t *testing.T) {
	for offered, want := range map[string]oauth2.AuthStyle{
		`null`: oauth2.AuthStyleInHeader, `["client_secret_post", "client_secret_basic"]`: oauth2.AuthStyleInHeader, `["client_secret_post"]`: oauth2.AuthStyleInParams,
	} {
		p := &provider{issuer: "https://id.example", http: &http.Client{Transport: &flaky{up: true, more: `, "token_endpoint_auth_methods_supported": ` + offered}}}
		known, err := p.describe()
		if err != nil {
			t.Fatal(err)
		}
		if got := oauthConfig(known, &model.SignInRule{ClientSecret: "s"}).Endpoint.AuthStyle; got != want {
			t.Errorf("for %s the style is %v, want %v", offered, got, want)
		}
	}
}
