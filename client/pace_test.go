package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

func TestAPacedClientSendsItsShareAndRefusesTheRestAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Int32
		tenant, _ := connect(t, client.Config{Token: "a", NoRetryOverloaded: true}, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				reads.Add(1)
				w.Header().Set(client.PaceHeader, "10000")
			}
			enforced(w, r)
		})
		var all sync.WaitGroup
		for range 2000 {
			time.Sleep(time.Millisecond)
			all.Go(func() {
				began := time.Now()
				if _, err := tenant.Get(t.Context()); err != nil && (client.CodeOf(err) != client.CodeOverloaded || time.Since(began) > 0) {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			})
		}
		for _, edit := range []client.Edit{{StartVM: "a"}, {StopVM: "a"}} {
			if _, err := tenant.Change(t.Context(), []client.Edit{edit}); err != nil {
				t.Errorf("the pace of reads held back a write: %v", err)
			}
		}
		if all.Wait(); reads.Load() < 195 || reads.Load() > 215 {
			t.Errorf("%d reads were sent in 2 s, at a pace of 100 a second", reads.Load())
		}
	})
}

func TestRetriesFallWhileAllAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, played := connect(t, client.Config{}, overloaded)
		var all sync.WaitGroup
		for range 900 {
			all.Go(func() { _, _ = tenant.Get(t.Context()) })
		}
		if all.Wait(); len(played.requests) > 900+400 {
			t.Errorf("900 calls made %d requests", len(played.requests))
		}
	})
}

// queueing is a connection in which reads wait until they are released.
type queueing struct {
	release chan struct{}
	methods []string
}

func (q *queueing) RoundTrip(r *http.Request) (*http.Response, error) {
	if q.methods = append(q.methods, r.Method); r.Method == http.MethodGet {
		<-q.release
	}
	w := httptest.NewRecorder()
	enforced(w, r)
	return w.Result(), nil
}

func TestARevocationSharesNoConnectionWithCallsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var connections []*queueing
		c, _ := client.New(client.Config{Endpoints: []string{"c0.test"}, NewTransport: func() http.RoundTripper {
			connections = append(connections, &queueing{release: make(chan struct{})})
			return connections[len(connections)-1]
		}})
		tenant, common, apart := c.Tenant(client.Self), connections[0], connections[1]
		_, _ = tenant.DeleteVM(t.Context(), "alone")
		go func() { _, _ = tenant.Get(t.Context()) }()
		synctest.Wait()
		_, _ = tenant.DeleteVM(t.Context(), "beside-a-read")
		_, _ = tenant.Change(t.Context(), []client.Edit{{StartVM: "ordinary"}})
		if close(common.release); len(common.methods) != 3 || len(apart.methods) != 1 {
			t.Errorf("the common connection had %v, and the other %v", common.methods, apart.methods)
		}
	})
}
