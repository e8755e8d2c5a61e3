package client_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// followed plays two controllers. The first follows a write, and either ends it after a time or freezes.
type followed struct {
	lasts         time.Duration
	freezes       bool
	calls, checks atomic.Int32
}

func (f *followed) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if r.URL.Path == "/readyz" {
		f.checks.Add(1)
		if f.freezes && strings.HasPrefix(r.Host, "first") {
			<-r.Context().Done()
			return nil, r.Context().Err()
		}
		return w.Result(), nil
	}
	if f.calls.Add(1); !strings.HasPrefix(r.Host, "first") {
		enforced(w, r)
		return w.Result(), nil
	}
	body, lines := io.Pipe()
	context.AfterFunc(r.Context(), func() { lines.CloseWithError(r.Context().Err()) })
	go func() {
		_ = json.NewEncoder(lines).Encode(client.Change{Version: 7, Stage: client.Committed})
		if !f.freezes {
			time.Sleep(f.lasts)
			_ = json.NewEncoder(lines).Encode(client.Change{Version: 7, Stage: client.Enforced})
			lines.Close()
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {client.LinesType}}, Body: body}, nil
}

func (f *followed) delete(t *testing.T) time.Duration {
	c, err := client.New(client.Config{Endpoints: []string{"first.test", "second.test"}, HTTPClient: &http.Client{Transport: f}})
	if err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	if change, err := c.Tenant(client.Self).DeleteVM(t.Context(), "a"); err != nil || !change.Done() {
		t.Fatalf("got %+v: %v", change, err)
	}
	took := time.Since(began)
	time.Sleep(time.Minute) // until the client's checks end
	return took
}

func TestAFollowedChangeIsNotAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &followed{lasts: 50 * time.Second}
		if took := f.delete(t); took != f.lasts || f.calls.Load() != 1 || f.checks.Load() > 30 {
			t.Errorf("it took %v, %d calls and %d signs of life", took, f.calls.Load(), f.checks.Load())
		}
	})
}

func TestAFollowedChangeOutlivesAFrozenController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &followed{freezes: true}
		if took := f.delete(t); took > 2500*time.Millisecond || f.calls.Load() != 2 {
			t.Errorf("it took %v and %d calls", took, f.calls.Load())
		}
	})
}
