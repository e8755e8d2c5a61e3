package api_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// waitCounter counts the requests that wait for a change by its version.
type waitCounter struct {
	http.RoundTripper
	waits atomic.Int32
}

func (w *waitCounter) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.Contains(r.URL.Path, "/changes/") {
		w.waits.Add(1)
	}
	return w.RoundTripper.RoundTrip(r)
}

func countingWaits(c *apitest.Cluster, token string) (*client.TenantClient, *waitCounter) {
	counter := &waitCounter{RoundTripper: c.HTTP.Client().Transport}
	cfg := client.Config{Endpoints: c.Access.Endpoints, Token: token, HTTPClient: &http.Client{Transport: counter}}
	return must(client.New(cfg)).Tenant(client.Self), counter
}

func TestASlowChangeTakesOneRequest(t *testing.T) {
	c, acme := withVM(t)
	tenant, counter := countingWaits(c, acme.Token.Secret)
	c.Set(apitest.Faults{HostsSilent: true})
	told := 0
	done := must(tenant.CreateVM(t.Context(), client.VMSpec{Name: "b"}, client.OnProgress(func(change *client.Change) {
		if len(change.Results) != 1 {
			t.Errorf("report %d is %+v", told, change)
		}
		if told++; told == 4 {
			c.Set(apitest.Faults{})
		}
	})))
	if !done.Done() || done.Results[0].VM == "" || counter.waits.Load() != 0 {
		t.Errorf("it ended as %+v, after %d further requests", done, counter.waits.Load())
	}
	if metrics := send(t, c, c.Access.Token, "GET /metrics", "").body; !strings.Contains(metrics, `stage="unread"`) {
		t.Error("the metrics have no stage for unread requests")
	}
}

func TestAFollowedVMThatFailsIsAnError(t *testing.T) {
	c, acme := withVM(t)
	c.Set(apitest.Faults{HostsSilent: true})
	change, err := acme.CreateVM(t.Context(), client.VMSpec{}, client.OnProgress(func(*client.Change) { c.Set(apitest.Faults{VMFailure: "no such image"}) }))
	if e := refusal(t, err, client.CodeVMFailed, "no such image"); e.Status != http.StatusConflict || len(change.Results) != 1 {
		t.Errorf("got %+v with %+v", e, change)
	}
}

func TestAControllerThatIsCutOffLetsItsFollowersGo(t *testing.T) {
	c, acme := withVM(t)
	c.Set(apitest.Faults{HostsSilent: true})
	req := must(http.NewRequestWithContext(t.Context(), http.MethodDelete, c.HTTP.URL+"/v1/tenants/self/groups/web/members/a?timeout=0", nil))
	req.Header = http.Header{"Authorization": {"Bearer " + acme.Token.Secret}, client.FollowHeader: {client.FollowStages}}
	resp := must(c.HTTP.Client().Do(req)) //nolint:bodyclose // the next line does
	defer resp.Body.Close()
	var first client.Change
	var last client.Error
	lines := json.NewDecoder(resp.Body)
	must(0, lines.Decode(&first))
	c.Set(apitest.Faults{HostsSilent: true, NoQuorum: true})
	stop := time.AfterFunc(client.MaxHold/2, func() { _ = resp.Body.Close() })
	defer stop.Stop()
	if err := lines.Decode(&last); err != nil || first.Stage != client.Committed || last.Code != client.CodeWaitTimeout || last.Change.Version != first.Version {
		t.Errorf("the lines are %+v and %+v: %v", first, last, err)
	}
}
